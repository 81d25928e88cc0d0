"""A vectorised open-addressing hash index from 128-bit key identities to row numbers."""

import struct
from pathlib import Path

import numpy as np

from streamscale.engine.state.arrays import SpillingArray
from streamscale.engine.state.layout import FREE, Records, Rows
from streamscale.graph.key_groups import Hashes

# Row 0 is never allocated, so a zero slot is empty.
NO_ROW = 0
_MAX_LOAD_FACTOR = 0.4
REHASH_STEP_ROW_COUNT = 32768
_IDENTITY = struct.Struct("<QQ")  # the start of a row


class HashIndex:
    """Slots hold only row numbers, and a lookup compares the identity in the row itself.

    A removed row therefore needs no index update: its slot stops matching, and the next rehash drops it.
    A rehash is incremental, with lookups in both slot arrays, so that growth never pauses the job.
    """

    def __init__(self, records: SpillingArray, directory: Path) -> None:
        self._records = records
        self._directory = directory
        self._rehash_count = 0
        self._slots = SpillingArray(np.uint32, 16, directory / "index-0")
        self._used_slot_count = 0
        self._previous_slots: SpillingArray | None = None
        self._unmigrated_rows = range(0)

    def find_rows(self, hashes: Hashes, tags: Hashes) -> tuple[Rows, Records]:
        """Return the row of each identity, or NO_ROW, and a copy of those rows."""
        rows, records = _probe_slots(self._slots, self._records, hashes, tags)
        if self._previous_slots is not None:
            missing = np.flatnonzero(rows == NO_ROW)
            rows[missing], found = _probe_slots(self._previous_slots, self._records, hashes[missing], tags[missing])
            records.put(missing, found)
        return rows, records

    def find_row(self, key_hash: int, tag: int) -> tuple[int, bytes]:
        """Like find_rows for one identity, without NumPy's fixed cost. The content of NO_ROW is empty."""
        identity = _IDENTITY.pack(key_hash, tag)
        for slots in (self._slots,) if self._previous_slots is None else (self._slots, self._previous_slots):
            position, step, mask = key_hash + tag, 0, len(slots) - 1
            while (row := slots.read_integer(position & mask)) != NO_ROW:
                if (content := self._records.read_element(row)).startswith(identity):
                    return row, content
                step += 1
                position += step
        return NO_ROW, b""

    def reserve_slots(self, added_count: int, existing_row_count: int) -> None:
        """Prepare for insert_rows. This is the only step that can fail, on a full disk."""
        if self._used_slot_count + added_count > _MAX_LOAD_FACTOR * len(self._slots):
            self._start_rehash(existing_row_count, added_count)

    def insert_rows(self, rows: Rows, hashes: Hashes, tags: Hashes) -> None:
        self._used_slot_count += len(rows)
        _fill_slots(self._slots, rows, hashes, tags)
        self.continue_rehash(2 * len(rows))

    def continue_rehash(self, row_count: int = REHASH_STEP_ROW_COUNT) -> bool:
        """Migrate up to row_count rows to the new slot array, and return whether a rehash was in progress."""
        if self._previous_slots is None:
            return False
        step, self._unmigrated_rows = self._unmigrated_rows[:row_count], self._unmigrated_rows[row_count:]
        records = self._records.take(np.arange(step.start, step.stop))
        indexes = np.flatnonzero(records["status"] != FREE)
        _fill_slots(self._slots, step.start + indexes, records["hash"][indexes], records["tag"][indexes])
        if not self._unmigrated_rows:
            self._previous_slots.delete_files()
            self._previous_slots = None
        return True

    def _start_rehash(self, row_count: int, added_count: int) -> None:
        self.continue_rehash(len(self._unmigrated_rows))
        self._rehash_count += 1
        slot_count = 1 << int(1.5 * (row_count + added_count) / _MAX_LOAD_FACTOR).bit_length()
        slots = SpillingArray(np.uint32, slot_count, self._directory / f"index-{self._rehash_count}")
        self._previous_slots, self._slots = self._slots, slots
        self._used_slot_count = row_count
        self._unmigrated_rows = range(len(self._records))


def _compute_first_positions(hashes: Hashes, tags: Hashes, mask: int) -> Rows:
    """The windows of a key differ only in their tags."""
    return (hashes + tags).view(np.int64) & mask


def _probe_slots(slots: SpillingArray, records: SpillingArray, hashes: Hashes, tags: Hashes) -> tuple[Rows, Records]:
    mask = len(slots) - 1
    positions = _compute_first_positions(hashes, tags, mask)
    rows = slots.take(positions).astype(np.int64)
    candidates, pending, step = rows, np.arange(len(rows)), 0
    found = stored = records.take(rows)
    while True:
        is_other = (stored["hash"] != hashes) | (stored["tag"] != tags)
        (collisions,) = (is_other & (candidates != NO_ROW)).nonzero()
        if not len(collisions):
            return rows, found
        # Triangular probing visits every slot of a power-of-two array and has shorter tails than linear probing.
        step += 1
        pending, hashes, tags = pending[collisions], hashes[collisions], tags[collisions]
        positions = (positions[collisions] + step) & mask
        rows[pending] = candidates = slots.take(positions).astype(np.int64)
        found.put(pending, stored := records.take(candidates))


def _fill_slots(slots: SpillingArray, rows: Rows, hashes: Hashes, tags: Hashes) -> None:
    mask = len(slots) - 1
    positions, step = _compute_first_positions(hashes, tags, mask), 0
    while len(rows):
        (empty,) = (slots.take(positions) == NO_ROW).nonzero()
        slots.put(positions[empty], rows[empty].astype(np.uint32))
        # Of several rows written to one slot only one remains; the others probe again.
        (collisions,) = (slots.take(positions) != rows).nonzero()
        step += 1
        rows, positions = rows[collisions], (positions[collisions] + step) & mask
