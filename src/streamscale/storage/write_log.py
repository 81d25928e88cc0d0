"""Counts the store writes of many processes, killed ones included, for benchmark reports.

With STREAMSCALE_STORE_WRITE_LOG=PATH, each write appends its size to PATH. Only `bench` and tests set
the variable, because the file grows without bound. See journal/object-store.md.
"""

import os
import struct
from pathlib import Path

WRITE_LOG_VARIABLE = "STREAMSCALE_STORE_WRITE_LOG"
_SIZE = struct.Struct("<Q")


def record_write(size_bytes: int) -> None:
    if path := os.environ.get(WRITE_LOG_VARIABLE):
        with open(path, "ab", buffering=0) as file:
            file.write(_SIZE.pack(size_bytes))


def read_write_totals(path: Path) -> tuple[int, int]:
    """Return (put_count, bytes_written)."""
    sizes = [size for (size,) in _SIZE.iter_unpack(path.read_bytes())] if path.exists() else []
    return len(sizes), sum(sizes)
