"""Finds the chain of entries that a shard's log consists of. log.py describes how they are written.

The chain ends with the contiguous entries of the highest term that has any, and follows each term's parent from
there. Other entries are late writes of fenced writers, and mean nothing.

An entry is final if it is in every future chain. That holds for the entries of a term that is found not to be
superseded after they were read, because its successor will read them too, and for their ancestors.
"""

from typing import NamedTuple

from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.legacy_entries import SEAL, convert_entries
from streamscale.checkpoint.manifest import FORMAT_VERSION, LEGACY_TERM, UNKNOWN_CHECKSUM, LogPosition, Manifest
from streamscale.checkpoint.shard_state import ShardState
from streamscale.checkpoint.versioning import StoredFormatError, UnknownVersionError, decode_header, decode_versioned
from streamscale.storage.base import ObjectNotFoundError

_MISSING = StoredFormatError("the object is missing")
_POSSIBLE_VERSIONS = range(1, 256)  # of any release, past or future


class LogDamagedError(StoredFormatError):
    """A committed entry is missing or corrupt. The message names it."""


class LogDivergedError(LogDamagedError):
    def __init__(self, shard: str, sequence: int) -> None:
        super().__init__(f"the log of shard {shard} was restored or repaired, and no longer contains entry {sequence}")


class StoredEntry(NamedTuple):
    manifest: Manifest
    checksum: int


class LogTail(NamedTuple):
    entries: list[StoredEntry]  # consecutive, up to the end of the chain or to damage
    acknowledged_sequence: int = 0  # the entries up to it are known to be final
    term_number: int | None = None  # of the chain's end, unless damage separates entries from it
    damage: LogDamagedError | None = None


class ChainReader:
    def __init__(self, objects: ShardObjects) -> None:
        self._objects = objects
        self._entries: dict[EntryKey, StoredEntry] = {}  # the intact ones of the latest listing
        self._errors: dict[EntryKey, StoredFormatError] = {}

    def read_snapshot_and_tail(self) -> tuple[ShardState, LogTail]:
        """Return the state at the newest intact snapshot, and the entries after it, which are not applied yet."""
        while True:
            try:
                state = self._read_snapshot()
            except ObjectNotFoundError:
                continue  # The writer has stored two more snapshots since the listing.
            if tail := self.read_untruncated_tail(state.position):
                return state, tail

    def read_latest_state(self) -> tuple[ShardState, LogDamagedError | None]:
        """Return the state after the last intact entry, which need not be final, and the damage that follows it."""
        state, tail = self.read_snapshot_and_tail()
        for entry in tail.entries:
            state.apply_entry(*entry)
        return state, tail.damage

    def read_untruncated_tail(self, base: LogPosition) -> LogTail | None:
        """Return the entries after base, or None if the writer may have deleted some of them."""
        tail = self.read_tail(base)
        return tail if self._objects.read_truncation_sequence(base.sequence) == base.sequence else None

    def read_tail(self, base: LogPosition) -> LogTail:
        """Return the entries after base, which must be final. Entries that were deleted count as damage."""
        keys = self._objects.list_entries(base)
        self._entries, self._errors = {key: self._entries[key] for key in keys if key in self._entries}, {}
        self._load_entries([key for key in keys if key.sequence > base.sequence])
        link_damage = None
        for term_number in sorted({key.term_number for key in keys}, reverse=True):
            try:
                ranges, acknowledged_sequence = self._find_ranges(base, keys, term_number)
            except LogDamagedError as error:
                # A term's parent is unknown, so the earlier terms are read as if the log ended with them.
                link_damage = link_damage or error
                continue
            entries, damage = self._verify_links(base, ranges)
            return LogTail(entries, acknowledged_sequence, None if link_damage else term_number, damage or link_damage)
        return LogTail([], damage=link_damage)

    def select_final_entries(self, tail: LogTail) -> list[StoredEntry]:
        if tail.entries and tail.term_number is not None and not self._objects.is_superseded(tail.term_number):
            return tail.entries
        return [entry for entry in tail.entries if entry.manifest.sequence <= tail.acknowledged_sequence]

    def discard_cached_entries(self, first_sequence: int) -> None:
        self._entries = {key: entry for key, entry in self._entries.items() if key.sequence < first_sequence}

    def list_intact_entries(self) -> list[Manifest]:
        """Return what the latest read found, including entries outside the chain or after damage."""
        return [entry.manifest for entry in self._entries.values()]

    def _read_snapshot(self) -> ShardState:
        """The entries after the second-newest snapshot still exist, so it can replace a corrupt newest one."""
        errors = []
        for sequence in reversed([0, *self._objects.list_numbers("snapshots")][-2:]):
            path = self._objects.get_path("snapshots", sequence)
            try:
                return ShardState(self._objects.store.get(path) if sequence else None)
            except StoredFormatError as error:
                errors.append(f"snapshot {path} is unreadable: {error}")
        raise StoredFormatError("; ".join(errors))

    def _load_entries(self, keys: list[EntryKey]) -> None:
        """Entries are immutable, and are read only once. Those of format version 1 are converted together."""
        objects = self._objects
        keys = [key for key in keys if key not in self._entries or key.term_number == LEGACY_TERM.number]
        contents = objects.store.map_reads(objects.read_if_exists, [objects.get_entry_path(key) for key in keys])
        legacy_contents = {}
        for key, data in zip(keys, contents, strict=True):
            if data is None:
                self._errors[key] = _MISSING
            elif key.term_number != LEGACY_TERM.number:
                self._decode_entry(key, data)
            elif data != SEAL:
                legacy_contents[key.sequence] = data
        for sequence, result in convert_entries(legacy_contents).items():
            if isinstance(result, Manifest):
                self._entries[EntryKey(LEGACY_TERM.number, sequence)] = StoredEntry(result, UNKNOWN_CHECKSUM)
            else:
                self._errors[EntryKey(LEGACY_TERM.number, sequence)] = result

    def _decode_entry(self, key: EntryKey, data: bytes) -> None:
        try:
            manifest = decode_versioned(data, Manifest, FORMAT_VERSION)
        except UnknownVersionError as error:
            if not self._has_damaged_version(key, data):
                raise UnknownVersionError(f"log entry {self._objects.get_entry_path(key)}: {error}") from error
            self._errors[key] = error
        except StoredFormatError as error:
            self._errors[key] = error
        else:
            self._entries[key] = StoredEntry(manifest, decode_header(data).checksum)

    def _has_damaged_version(self, key: EntryKey, data: bytes) -> bool:
        """Return False if a later release can have written data. All entries of a term have one format version."""
        if (version := decode_header(data).version) not in _POSSIBLE_VERSIONS:
            return True
        try:
            decode_versioned(data, Manifest, version)
        except StoredFormatError:
            return False
        if (claim := self._objects.read_if_exists(self._objects.get_path("terms", key.term_number))) is not None:
            return not claim or claim[0] <= FORMAT_VERSION  # Only earlier releases wrote empty claims.
        paths = (self._objects.get_entry_path(key._replace(sequence=key.sequence + step)) for step in (-1, 1))
        neighbours = filter(None, map(self._objects.read_if_exists, paths))
        return any(decode_header(neighbour).version <= FORMAT_VERSION for neighbour in neighbours)

    def _get_entry(self, key: EntryKey) -> StoredEntry | None:
        """A listing is not atomic, so it can miss an entry and yet include a later one."""
        if key not in self._entries and key not in self._errors:
            self._load_entries([key])
        if key not in self._entries:
            self._errors.setdefault(key, _MISSING)
        return self._entries.get(key)

    def _find_ranges(self, base: LogPosition, keys: list[EntryKey], term_number: int) -> tuple[dict[int, range], int]:
        """Follow the parents from term_number to base.

        Return each term's sequence numbers in that chain, latest term first, and the highest acknowledged one.
        """
        ranges: dict[int, range] = {}
        last_sequence, acknowledged_sequence = None, 0
        while last_sequence is None or last_sequence > base.sequence:
            term_keys = [key for key in keys if key.term_number == term_number]
            if base.checksum != UNKNOWN_CHECKSUM and term_keys and term_keys[0].sequence <= base.sequence:
                raise LogDivergedError(self._objects.shard, base.sequence)
            if last_sequence is not None:
                term_keys.append(EntryKey(term_number, last_sequence))
                self._get_entry(term_keys[-1])
            if not (manifests := [self._entries[key].manifest for key in term_keys if key in self._entries]):
                if damaged_keys := self._errors.keys() & term_keys:
                    raise self._describe_damage(min(damaged_keys))
                break
            term = manifests[0].term
            first_sequence = max(term.first_sequence, base.sequence + 1)
            term_acknowledged = max(manifest.acknowledged_sequence for manifest in manifests)
            if last_sequence is None:
                last_sequence = self._find_contiguous_end(term_number, max(first_sequence - 1, term_acknowledged))
            acknowledged_sequence = max(acknowledged_sequence, min(term_acknowledged, last_sequence))
            ranges[term_number] = range(first_sequence, last_sequence + 1)
            term_number, last_sequence = term.parent_number, first_sequence - 1
        return ranges, acknowledged_sequence

    def _find_contiguous_end(self, term_number: int, sequence: int) -> int:
        while (key := EntryKey(term_number, sequence + 1)) in self._entries or key in self._errors:
            sequence += 1
        return sequence

    def _verify_links(
        self, base: LogPosition, ranges: dict[int, range]
    ) -> tuple[list[StoredEntry], LogDamagedError | None]:
        entries: list[StoredEntry] = []
        for key in (EntryKey(number, sequence) for number in reversed(ranges) for sequence in ranges[number]):
            if (entry := self._get_entry(key)) is None:
                return entries, self._describe_damage(key)
            if (entries[-1] if entries else base).checksum not in (entry.manifest.parent_checksum, UNKNOWN_CHECKSUM):
                # Either of the two entries can be the one that was replaced.
                self._errors[key] = StoredFormatError("its parent checksum does not match the preceding entry")
                return entries[:-1], self._describe_damage(key)
            entries.append(entry)
        return entries, None

    def _describe_damage(self, key: EntryKey) -> LogDamagedError:
        return LogDamagedError(f"log entry {self._objects.get_entry_path(key)} is damaged: {self._errors[key]}")
