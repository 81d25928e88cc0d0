"""The CPU and memory limits of this process's cgroup (version 2)."""

import math
import os
from contextlib import suppress
from pathlib import Path

from streamscale.cluster.config import NodeSize

# The rest is for the agent and its fork server, so that the agent ends a worker before the kernel ends the container.
WORKER_MEMORY_FRACTION = 0.85


def get_core_count(root: Path = Path("/")) -> int:
    """Return the whole cores that this process can use."""
    return max(1, int(min(len(os.sched_getaffinity(0)), _read_limit(root, "cpu.max"))))


def detect_node_size(root: Path = Path("/")) -> NodeSize:
    """Return the size that the cgroup allows. A resource without a limit has its default."""
    default, memory_mb = NodeSize(), _read_limit(root, "memory.max") / 2**20
    return NodeSize(
        slot_count=get_core_count(root) if _read_limit(root, "cpu.max") < math.inf else default.slot_count,
        memory_mb=int(memory_mb * WORKER_MEMORY_FRACTION) if memory_mb < math.inf else default.memory_mb,
    )


def _read_limit(root: Path, file_name: str) -> float:
    """Return the lowest limit of the cgroup and its ancestors. A file holds a limit or "max", then any period."""
    lines = (root / "proc/self/cgroup").read_text().splitlines()
    group = Path(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    limit = math.inf
    for directory in (group, *group.parents):
        with suppress(OSError):  # the controller is not enabled at this level
            value, _, period = (root / "sys/fs/cgroup" / directory / file_name).read_text().strip().partition(" ")
            if value != "max":
                limit = min(limit, int(value) / int(period or 1))
    return limit
