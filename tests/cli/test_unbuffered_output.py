import os
import resource
import subprocess
from contextlib import closing

from tests.support.black_box import EXECUTABLE, Cluster


def test_read_fails_after_a_short_write_to_unbuffered_output(tmp_path):
    with closing(Cluster(tmp_path)) as cluster:
        cluster.start()
        cluster.submit_job('job.source("events", JsonLinesSource("input")).sink("out")')
        cluster.append_records([{"text": os.urandom(400_000).hex()}])
        cluster.wait_for_output(1, timeout_s=90)
        with open(tmp_path / "output.jsonl", "w") as output:
            result = subprocess.run(
                [EXECUTABLE, "read", "case"],
                cwd=tmp_path,
                env=cluster.environment | {"PYTHONUNBUFFERED": "1"},
                stdout=output,
                stderr=subprocess.PIPE,
                text=True,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (500_000, 500_000)),
            )
    assert (tmp_path / "output.jsonl").stat().st_size == 500_000
    assert result.returncode != 0 and "File too large" in result.stderr
