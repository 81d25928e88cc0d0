"""Byte buffer types shared by storage and transport."""

from collections.abc import Iterable

Buffer = bytes | bytearray | memoryview


def count_bytes(buffers: Iterable[Buffer]) -> int:
    """Return the total size. len() of a memoryview counts items, which may be wider than a byte."""
    return sum([buffer.nbytes if isinstance(buffer, memoryview) else len(buffer) for buffer in buffers])
