"""Distinguishes generations with equal contents by their modification times. See journal/equal-generations.md."""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from functools import lru_cache

from streamscale.engine.connectors.compressed_files import Entry, get_decompressed_name
from streamscale.engine.connectors.file_names import (
    ReadOrder,
    get_counter,
    get_name_format,
    get_read_order,
    get_series,
    is_generation,
)
from streamscale.engine.connectors.followed_file import FollowedFile


class GenerationIndex:
    """It is valid for one listing, until a file is attached to another entry or gets an archive."""

    def __init__(self, files: Iterable[FollowedFile], entries: list[Entry]) -> None:
        """files are in the order of their partitions."""
        self._indexes = {file: index for index, file in enumerate(files)}
        self._entries_by_format = defaultdict[str, list[tuple[str, int]]](list)  # name and modification time
        self._listed_files = defaultdict[Hashable, list[FollowedFile]](list)  # by _get_content_key
        self._latest_discoveries_ns: dict[str, int] = {}  # by series: first_modified_ns of its latest file
        for entry in entries:
            name = get_decompressed_name(entry.name) or entry.name
            self._entries_by_format[get_name_format(name)].append((name, entry.stat().st_mtime_ns))
        self._listed_inodes = {entry.stat().st_ino for entry in entries}
        listed_times_ns = {entry.stat().st_mtime_ns for entry in entries}
        for file in self._indexes:
            proof = file.proof
            self._latest_discoveries_ns[get_series(file.partition.file_name)] = proof.first_modified_ns or 0
            has_changed_time = proof.archive and proof.archive.has_changed_time
            if proof.get_last_modified_ns() in listed_times_ns and not has_changed_time:
                self._listed_files[_get_content_key(file)].append(file)

    def is_successor(self, entry: Entry, file: FollowedFile) -> bool:
        """Return whether a rotation produced entry after file, so that it is no copy of file even if it equals it.

        That is shown if file, or a later file with its content, is listed under such a name and is no newer than entry.
        """
        name, modified_ns = get_decompressed_name(entry.name) or entry.name, entry.stat().st_mtime_ns
        if modified_ns <= file.proof.get_last_modified_ns():
            return False
        name_format, input_name = get_name_format(name), file.partition.file_name
        order = _get_name_order(name, input_name)
        others = [
            (_get_name_order(each, input_name), time_ns)
            for each, time_ns in self._entries_by_format[name_format]
            if time_ns != modified_ns and is_generation(each, input_name)
        ]
        times_ns = {modified_ns}
        # A rotation gives each generation its own name, which follows those of all older generations.
        if all(each < order if time_ns < modified_ns else each != order for each, time_ns in others):
            times_ns.update(time_ns for _, time_ns in others if time_ns < modified_ns)
        # Otherwise a copy of the directory may have reset the times, in any order.
        has_original_times = min(times_ns) <= self._latest_discoveries_ns[get_series(input_name)]
        return any(
            each.proof.get_last_modified_ns() in times_ns and self._get_listed_format(each) in (None, name_format)
            for each in self._listed_files.get(_get_content_key(file), ())
            if each is file or (has_original_times and self._indexes[each] > self._indexes[file])
        )

    def _get_listed_format(self, file: FollowedFile) -> str | None:
        """file.entry may be that of an earlier listing."""
        is_removed = file.is_open and file.proof.inode not in self._listed_inodes
        return get_name_format(file.entry.name) if file.entry and not is_removed else None


def _get_content_key(file: FollowedFile) -> Hashable:
    return get_series(file.partition.file_name), file.proof.prefix, file.size_bytes


@lru_cache(1 << 14)
def _get_name_order(name: str, input_name: str) -> tuple[ReadOrder, int]:
    """Return a sort key for rising dates and falling counters."""
    return get_read_order(name, input_name, 0), -(get_counter(name) or 0)
