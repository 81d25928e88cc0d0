"""Growable arrays that move from process memory to a memory-mapped file once they are large."""

import mmap
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

MAX_IN_MEMORY_BYTES = 64 << 20


class SpillingArray:
    """grow() invalidates every view of `data`, so callers must not keep one."""

    def __init__(self, dtype: DTypeLike, length: int, path: Path) -> None:
        self.data: NDArray[Any] = np.zeros(0, dtype)
        self._path = path
        self._is_mapped = False
        self.grow(length)

    def grow(self, length: int) -> None:
        """Extend data to length elements with zeros."""
        size_bytes = length * self.data.itemsize
        if size_bytes <= MAX_IN_MEMORY_BYTES:
            # realloc remaps the pages of a large array instead of copying them.
            self.data.resize(length, refcheck=False)
            return
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with open(self._path, "r+b" if self._is_mapped else "w+b") as file:
            if not self._is_mapped:
                file.write(self.data.view(np.uint8).data)
                file.flush()
            # Allocation reports a full disk here; a write to a sparse mapping would raise SIGBUS.
            os.posix_fallocate(file.fileno(), 0, size_bytes)
            self.data = np.frombuffer(mmap.mmap(file.fileno(), size_bytes), self.data.dtype)
        self._is_mapped = True

    def delete_file(self) -> None:
        if self._is_mapped:
            self._path.unlink()
