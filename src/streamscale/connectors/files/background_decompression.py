"""Decompresses archives outside the thread that runs the epochs."""

import threading
from collections.abc import Container, Hashable
from concurrent.futures import Future

from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry


class BackgroundDecompressor:
    """It has one archive at a time, which bounds its use of CPU and of TMPDIR."""

    def __init__(self) -> None:
        self._futures: dict[Hashable, Future[DecompressedEntry]] = {}

    def poll_entry(self, key: Hashable, compressed: Entry) -> DecompressedEntry | None:
        """Return None until compressed, which key identifies, is decompressed. Raise what DecompressedEntry raises."""
        if not self._futures:
            self._futures[key] = Future()
            # The thread of an executor would delay the exit of the process.
            threading.Thread(target=_decompress_entry, args=(compressed, self._futures[key]), daemon=True).start()
        return self._futures.pop(key).result() if key in self._futures and self._futures[key].done() else None

    def discard_results(self, retained_keys: Container[Hashable]) -> None:
        self._futures = {key: each for key, each in self._futures.items() if key in retained_keys or not each.done()}


def _decompress_entry(compressed: Entry, future: Future[DecompressedEntry]) -> None:
    try:
        future.set_result(DecompressedEntry(compressed))
    except Exception as error:
        future.set_exception(error)
