"""The kernel's count of out-of-memory kills, whose exit status equals that of any other SIGKILL."""

import re
from contextlib import suppress
from pathlib import Path

_VMSTAT_PATH = Path("/proc/vmstat")


def read_oom_kill_count() -> int | None:
    """Return the host's count, including all cgroups, or None if it is unknown. It rises before the signal is sent."""
    with suppress(OSError):
        if match := re.search(rb"^oom_kill (\d+)$", _VMSTAT_PATH.read_bytes(), re.MULTILINE):
            return int(match[1])
    return None
