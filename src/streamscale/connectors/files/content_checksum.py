"""A checksum of all bytes that were read from a file, which reveals an edit anywhere in them."""

import os
import time
import zlib
from typing import NamedTuple, Self

_BLOCK_BYTES = 1 << 20


class ContentChecksum(NamedTuple):
    """Unlike a faster hash, a CRC can be continued from its stored value."""

    start: int
    end: int
    crc: int = 0

    def extend_to(self, descriptor: int, end: int) -> Self:
        crc = self.crc
        for offset in range(self.end, end, _BLOCK_BYTES):
            crc = zlib.crc32(os.pread(descriptor, min(_BLOCK_BYTES, end - offset), offset), crc)
        return self._replace(end=end, crc=crc)


class ContentVerifier:
    """Computes a file's checksum again, in steps, whenever the file has been modified."""

    def __init__(self) -> None:
        self.finished_at_s = 0.0  # of the latest pass
        self._modified_ns = 0
        self._expected = self._actual = ContentChecksum(0, 0)

    def is_current(self, modified_ns: int) -> bool:
        return self._actual.end == self._expected.end and modified_ns == self._modified_ns

    def verify_bytes(self, descriptor: int, current: ContentChecksum, modified_ns: int, max_bytes: int) -> int | None:
        """Return the number of bytes that were verified, or None if they complete a pass that found an edit."""
        if self._actual.end == self._expected.end:
            self._expected, self._actual = current, ContentChecksum(current.start, current.start)
            self._modified_ns = modified_ns
        start = self._actual.end
        self._actual = self._actual.extend_to(descriptor, min(self._expected.end, start + max_bytes))
        if self._actual.end == self._expected.end:
            self.finished_at_s = time.monotonic()
            if self._actual != self._expected:
                return None
        return self._actual.end - start
