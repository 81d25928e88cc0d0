"""Recognizes an edited copy of a deleted input file, as `sed -i` writes it. See journal/bugs/edit-by-replacement.md."""

import os
from collections import Counter
from contextlib import suppress

from streamscale.connectors.files.followed_file import FollowedFile

_SAMPLE_BYTES = 1 << 16
_MAX_FILE_COUNT = 16
_MIN_SHARED_LINE_COUNT = 3  # fewer are more often a header


class DeletedFileSamples:
    """Holds hashes of the first and the last lines that were read from the most recently deleted files."""

    def __init__(self) -> None:
        self._samples: dict[str, tuple[FollowedFile, list[Counter[int]]]] = {}  # by name

    def add_file(self, file: FollowedFile) -> None:
        """file is open, and was deleted or renamed to an editor's backup."""
        self._samples.pop(name := file.proof.name.removesuffix("~"), None)
        with suppress(OSError):  # NFS does not keep a file that another host deleted.
            self._samples[name] = file, _sample_lines(file.descriptor, file.proof.offset)
        if len(self._samples) > _MAX_FILE_COUNT:
            del self._samples[next(iter(self._samples))]

    def take_original(self, added: FollowedFile) -> FollowedFile | None:
        """Return the file that had the name of added, if added has most lines of its start or of its end."""
        file, samples = self._samples.pop(added.proof.name, (None, []))
        if file is None or file.proof.archive or (file.entry and not file.entry.name.endswith("~")):
            return None
        lines = set[int]().union(*_sample_lines(added.descriptor, added.size_bytes))
        for sample in samples:
            # A line that recurs within one file may recur in any other.
            shared_count = sum(count == 1 and line in lines for line, count in sample.items())
            if shared_count >= _MIN_SHARED_LINE_COUNT and 2 * shared_count > sample.total():
                return file
        return None


def _sample_lines(descriptor: int, size_bytes: int) -> list[Counter[int]]:
    length = min(size_bytes, _SAMPLE_BYTES)
    return [Counter(map(hash, os.pread(descriptor, length, each).splitlines())) for each in {0, size_bytes - length}]
