"""A file sink's cursors, in extended attributes of its directory, where they outlast the files that a consumer removes.

Each part index has one attribute. Without support or space for it, only the files show what has been published.
"""

import errno
import os
from collections.abc import Container, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import xxhash

# Parts whose receipts are not logged yet can be from before and after a takeover.
_MAX_TERM_COUNT = 2
_UNAVAILABLE_CODES = (errno.ENOTSUP, errno.ENOSYS, errno.ENODATA, errno.ENOENT, errno.EPERM, errno.EACCES, errno.EINVAL)
_CAPACITY_CODES = (errno.ENOSPC, errno.EDQUOT, errno.E2BIG, errno.ERANGE)


@contextmanager
def _suppress_unavailable_attribute() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _UNAVAILABLE_CODES + _CAPACITY_CODES:
            raise


class FileCursors:
    def __init__(self, directory: Path, owner: str) -> None:
        """owner identifies the job, the sink and the file format."""
        self._directory = directory
        self._prefix = f"user.streamscale.{xxhash.xxh3_64_hexdigest(owner.encode())}."

    def read_epoch(self, part_index: int, term_id: str) -> int:
        return self._read_attribute(f"{self._prefix}{part_index}").get(term_id, 0)

    def write_epoch(self, part_index: int, term_id: str, epoch: int) -> None:
        name = f"{self._prefix}{part_index}"
        epochs = self._read_attribute(name) | {term_id: epoch}
        content = msgspec.msgpack.encode(dict(list(epochs.items())[-_MAX_TERM_COUNT:]))
        with _suppress_unavailable_attribute():
            os.setxattr(self._directory, name, content)

    def list_epochs(self) -> list[tuple[str, int]]:
        """Return the term ID and the epoch of each cursor."""
        return [item for name in self._list_attributes() for item in self._read_attribute(name).items()]

    def remove_terms(self, term_ids: Container[str]) -> None:
        for name in self._list_attributes():
            if any(term_id in term_ids for term_id in self._read_attribute(name)):
                with _suppress_unavailable_attribute():
                    os.removexattr(self._directory, name)

    def _list_attributes(self) -> list[str]:
        names = []
        with _suppress_unavailable_attribute():
            names = os.listxattr(self._directory)
        return [name for name in names if name.startswith(self._prefix)]

    def _read_attribute(self, name: str) -> dict[str, int]:
        epochs = {}
        with _suppress_unavailable_attribute():
            epochs = msgspec.msgpack.decode(os.getxattr(self._directory, name), type=dict[str, int])
        return epochs
