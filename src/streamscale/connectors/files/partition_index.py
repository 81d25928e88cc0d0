"""What every worker knows of all partitions: their names. It follows which worker examines a listed file."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain

from streamscale.connectors.files.file_names import (
    PartitionName,
    get_series,
    list_original_names,
    parse_partition_name,
    remove_rotation_suffix,
)
from streamscale.connectors.files.listed_file import ListedFile, compute_file_checksum

_MARKER = "ignored"


class PartitionIndex:
    """A *log* is a file name and those that a rotation makes of it. Equal content in one log is the same input.

    The checksums of rotated files that are not input form the name of an empty *marker* partition. So they are stored,
    and stay ignored in a copy of the directory that resets their times.
    """

    def __init__(self) -> None:
        self.indexes: dict[str, int] = {}
        self.registered_names: set[str] = set()  # the file names of the partitions
        self.input_names: set[str] = set()  # those, and the other names of files that matched the pattern
        self._names: dict[str, PartitionName] = {}  # without markers
        self._by_inode: dict[tuple[str, int], str] = {}  # the latest partition, by fingerprint and inode
        # By a name that its log may have, and fingerprint; then by series.
        self._by_log = defaultdict[tuple[str, str], dict[str, list[str]]](dict)
        self._by_fingerprint: dict[str, str] = {}  # the latest partition
        self._by_series: dict[str, str] = {}  # the latest partition
        self._has_unproven_names = False
        self._ignored_checksums: set[str] = set()
        self._unmarked: dict[str, str] = {}  # input names by checksum, until they are in a marker
        self._proposed_markers: list[str] = []

    def register_partition(self, partition: str) -> PartitionName:
        name = parse_partition_name(partition)
        self.indexes.setdefault(partition, len(self.indexes))
        kind, *checksums = name.fingerprint.split("-")
        if kind == _MARKER:
            self._ignored_checksums.update(checksums)
            self._proposed_markers = [each for each in self._proposed_markers if not each.endswith(name.fingerprint)]
            return name
        self._names[partition], series = name, get_series(name.file_name)
        self._has_unproven_names |= not name.inode
        self.registered_names.add(name.file_name)
        self.input_names.add(name.file_name)
        self._by_inode[name.fingerprint, name.inode] = self._by_fingerprint[name.fingerprint] = partition
        self._by_series[series] = partition
        for log in {name.file_name, *list_original_names(name.file_name)}:
            self._by_log[log, name.fingerprint].setdefault(series, []).append(partition)
        return name

    def is_marker(self, partition: str) -> bool:
        return partition in self.indexes and partition not in self._names

    def find_log(self, file_name: str) -> str:
        """A name such as app.1.jsonl belongs to app.jsonl only if that is input. Otherwise it may be a shard."""
        originals = (*list_original_names(file_name), file_name.removesuffix("~"), file_name.removesuffix(".bak"))
        return min([remove_rotation_suffix(file_name), *filter(self.input_names.__contains__, originals)], key=len)

    def get_latest_partition(self, file_name: str) -> str | None:
        """Return that of the series of file_name."""
        return self._by_series.get(get_series(file_name))

    def has_unproven_partition(self, listed: ListedFile) -> bool:
        """Return whether release 0.1, whose finished partitions have no proofs, may have read listed."""
        return self._has_unproven_names and f"{listed.input_name}@{listed.fingerprint}" in self._names

    def find_closest_partition(self, listed: ListedFile) -> str | None:
        """Return the partition whose owner decides whether listed is new: only an owner has the current proofs."""
        fingerprint, log = listed.fingerprint, self.find_log(listed.name)
        series = list(self._by_log.get((log, fingerprint), {}).values())
        partition = self._by_inode.get((fingerprint, listed.inode))
        may_be_renamed = partition and (not series or self.find_log(self._names[partition].file_name) == log)
        if partition and may_be_renamed and listed.has_prefix(self._names[partition].prefix):
            return partition
        is_one_series = len(series) == 1 and get_series(self._names[series[0][0]].file_name) == get_series(log)
        if not is_one_series and (partition := self._find_longest_match(listed, chain.from_iterable(series))):
            return partition
        latest = self.get_latest_partition(log)
        return latest or (series[0][-1] if series else self._by_fingerprint.get(fingerprint))

    def _find_longest_match(self, listed: ListedFile, partitions: Iterable[str]) -> str | None:
        matches = (each for each in partitions if listed.has_prefix(self._names[each].prefix))
        return max(matches, key=lambda each: (self._names[each].prefix.length, self.indexes[each]), default=None)

    def is_ignored(self, listed: ListedFile) -> bool:
        return bool(self._ignored_checksums) and not listed.is_selected and listed.checksum in self._ignored_checksums

    def has_ignored_content(self, archive: ListedFile) -> bool:
        if not (self._ignored_checksums and archive.is_compressed):
            return False
        with archive.open_content() as content:
            return compute_file_checksum(content.fileno()) in self._ignored_checksums

    def ignore_file(self, listed: ListedFile, input_name: str) -> None:
        if listed.checksum not in self._ignored_checksums:
            self._ignored_checksums.add(listed.checksum)
            self._unmarked[listed.checksum] = input_name

    def propose_markers(self) -> list[str]:
        """Return the marker partitions that are not registered yet."""
        if self._unmarked:
            self._proposed_markers.append(f"{min(self._unmarked.values())}@{'-'.join([_MARKER, *self._unmarked])}")
            self._unmarked = {}
        return self._proposed_markers
