import pytest

from streamscale.cluster.config import NodeSize
from streamscale.cluster.resource_limits import detect_node_size


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({}, NodeSize()),
        ({"pod/agent/cpu.max": "max 100000", "pod/agent/memory.max": "max"}, NodeSize()),
        ({"pod/agent/cpu.max": "350000 100000", "memory.max": 1000 << 20}, NodeSize(slot_count=3, memory_mb=850)),
        ({"pod/agent/cpu.max": "400000 100000", "pod/cpu.max": "50000 100000"}, NodeSize(slot_count=1)),
        ({"pod/cpu.max": "6400000 100000"}, NodeSize(slot_count=8)),
    ],
)
def test_node_size_follows_the_lowest_cgroup_limit(tmp_path, monkeypatch, files, expected):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(8))
    (tmp_path / "proc/self").mkdir(parents=True)
    (tmp_path / "proc/self/cgroup").write_text("0::/pod/agent\n")
    (tmp_path / "sys/fs/cgroup/pod/agent").mkdir(parents=True)
    for name, content in files.items():
        (tmp_path / "sys/fs/cgroup" / name).write_text(f"{content}\n")
    assert detect_node_size(tmp_path) == expected
