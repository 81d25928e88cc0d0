"""Collects what a job writes to sys.stdout, sys.stderr and logging, for `streamscale logs`."""

import contextlib
import logging
import sys
import time
from collections import deque
from collections.abc import Iterable
from typing import Any, TextIO

from streamscale.redaction import escape_surrogates

MAX_LINE_COUNT = 100  # between two calls of take_printed_lines
MAX_LINE_LENGTH = 1000

_lines: deque[tuple[float, str]] = deque(maxlen=MAX_LINE_COUNT)
_dropped_count = 0


class _CapturingStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream
        self._partial_line = ""

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        global _dropped_count
        *lines, partial_line = (self._partial_line + text).split("\n")
        self._partial_line = partial_line[:MAX_LINE_LENGTH]
        _dropped_count += max(0, len(_lines) + len(lines) - MAX_LINE_COUNT)
        _lines.extend((time.time(), line[:MAX_LINE_LENGTH]) for line in lines)
        with contextlib.suppress(OSError):  # a full log disk must not fail the job
            self._stream.write(text)
        return len(text)

    def writelines(self, lines: Iterable[str]) -> None:
        self.write("".join(lines))


def capture_output() -> None:
    """The text still reaches the original streams, and so the node's log."""
    sys.stdout, sys.stderr = _CapturingStream(sys.stdout), _CapturingStream(sys.stderr)
    # As in a new interpreter: warnings go to the current sys.stderr, and the job's own basicConfig takes effect.
    logging.basicConfig(level=logging.WARNING, handlers=[], force=True)


def take_printed_lines() -> list[tuple[float, str]]:
    """Return the Unix time and the text of each line since the previous call."""
    global _dropped_count
    lines = [_lines.popleft() for _ in range(len(_lines))]
    if _dropped_count and lines:
        lines.insert(0, (lines[0][0], f"[{_dropped_count:,} lines are only in the node's log]"))
        _dropped_count = 0
    return [(time_s, escape_surrogates(text)) for time_s, text in lines]
