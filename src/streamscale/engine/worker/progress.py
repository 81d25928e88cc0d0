"""Lets the agent name the operator in which a worker hung or crashed, without any help from that worker."""

import mmap
from pathlib import Path

_FILE_NAME = "current-operator"
_SIZE_BYTES = 128  # more than the longest operator name


class OperatorMarker:
    """The name of the running operator, in a memory-mapped file."""

    def __init__(self, state_directory: Path) -> None:
        self.operator = ""
        state_directory.mkdir(parents=True, exist_ok=True)
        with (state_directory / _FILE_NAME).open("w+b", buffering=0) as file:
            file.write(b" " * _SIZE_BYTES)
            self._memory = mmap.mmap(file.fileno(), _SIZE_BYTES)

    def set_operator(self, operator: str) -> None:
        self.operator = operator
        self.write_name(operator)

    def write_name(self, operator: str) -> None:
        """Call it alone for an operator that hangs on another thread."""
        self._memory[:] = operator.encode().ljust(_SIZE_BYTES)


def read_current_operator(state_directory: Path) -> str:
    """Return an empty string if no operator was running."""
    try:
        return (state_directory / _FILE_NAME).read_text().strip()
    except OSError:
        return ""
