"""Numbers the calls in which a custom sink passes one part to one destination. See journal/record-identity.md."""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable

import numpy as np
import xxhash

from streamscale.api.record_indexes import RecordIndexes, UniqueRecordIndexes
from streamscale.records.batch import Array, Batch

_AMBIGUOUS_CALL_MESSAGE = (
    "two publish calls for one part and destination have {}; only the first was written. If the second is a retry, the "
    "engine's retry completes the part. If it has new records, do not merge the calls, but select disjoint batches "
    "with part.batch.take, or build it with other keys"
)
_OTHER_VALUES_MESSAGE = _AMBIGUOUS_CALL_MESSAGE.format("the same keys but other values")
_EQUAL_RECORDS_MESSAGE = _AMBIGUOUS_CALL_MESSAGE.format("some equal records, and more records than the part")


class SinkCall:
    """Records that a built-in sink writes atomically, and at most once for each index."""

    def __init__(self, batch: Batch, key_groups: Array, part_index: int) -> None:
        self.batch, self.key_groups, self.part_index = batch, np.asarray(key_groups), part_index
        self.index = 0
        self.is_running = True
        indexes = range(len(batch)) if batch.input_indexes is None else batch.input_indexes.tolist()
        keys = batch.keys.tolist()
        self.row_ids = batch.input_indexes.list_row_ids() if isinstance(batch.input_indexes, RecordIndexes) else []
        copy_ids = sorted(row_id for row_id in self.row_ids if row_id[1])
        self.selection_id = _compute_digest(part_index, sorted(indexes), copy_ids, sorted(map(repr, keys)))
        self.digests = list(map(_compute_digest, keys, batch.times_ms.tolist(), batch.to_records()))
        is_identified = isinstance(batch.input_indexes, UniqueRecordIndexes)
        self.record_ids = [(part_index, index) for index in indexes] if is_identified else []

    def select_rows(self, rows: list[int]) -> "SinkCall | None":
        return SinkCall(self.batch.take(rows), self.key_groups[rows], self.part_index) if rows else None

    def count_row_ids(self) -> Counter[Hashable]:
        """The rows of a batch that the sink has built count as None."""
        return Counter(self.row_ids) if self.row_ids else Counter({None: len(self.batch)})


class RetainedCalls:
    """The calls with repeated records from before a dead letter, which moves the boundaries of a sink's chunks."""

    def __init__(self, written: list[SinkCall], failed: list[SinkCall]) -> None:
        self.written, self.failed = written, failed
        self.start_retry()

    def start_retry(self) -> None:
        self._owners: dict[Hashable, list[SinkCall]] = defaultdict(list)  # by row ID, until a later call has that row
        self._divisions: dict[bytes, tuple[list[bytes], list[SinkCall], list[int]]] = {}  # by selection ID
        for call in self.written:
            for row_id in call.row_ids:
                self._owners[row_id].append(call)

    def divide_call(self, call: SinkCall) -> tuple[list[SinkCall], SinkCall | None]:
        """Return the written calls that have rows of call, and a call with its other rows."""
        if not (self.written and call.row_ids):
            return [], call
        if call.selection_id not in self._divisions:
            owners = [self._owners[each].pop(0) if self._owners[each] else None for each in call.row_ids]
            rows = [row for row, owner in enumerate(owners) if owner is None]
            self._divisions[call.selection_id] = call.digests, list(dict.fromkeys(filter(None, owners))), rows
        digests, earlier_calls, rows = self._divisions[call.selection_id]
        if not rows and sorted(digests) != sorted(call.digests):
            raise ValueError(_OTHER_VALUES_MESSAGE)
        return earlier_calls, call.select_rows(rows) if earlier_calls else call


class DestinationCalls:
    """A record belongs to one call. A later call that has it repeats that one, which the destination recognizes."""

    def __init__(self, record_count: int) -> None:
        """record_count is that of the part."""
        self.has_unidentified_records = False
        self._remaining_count = record_count
        self._condition = threading.Condition()
        self._calls: dict[Hashable, SinkCall] = {}  # by selection ID and by record ID
        self._written: list[SinkCall] = []
        self._failed: list[SinkCall] = []  # each keeps its index until the destination is shown to lack it
        self._index_masks = Counter[int]()  # by key group; a bit for each reserved index
        self._retained = RetainedCalls([], [])
        self._digest_counts = Counter[bytes]()
        self._row_id_counts = Counter[Hashable]()
        # Since the engine's latest call of the custom sink. The digests are by record ID.
        self._selection_ids: set[bytes] = set()
        self._completed_selection_ids: set[bytes] = set()  # of the calls that did not raise
        self._digests: dict[Hashable, bytes] = {}

    def start_retry(self) -> None:
        self._selection_ids, self._completed_selection_ids, self._digests = set(), set(), {}
        self._retained.start_retry()

    def create_successor(self, record_count: int, has_new_dead_letters: bool) -> "DestinationCalls":
        """Return the history for a retry that numbers its calls again, after those from before a dead letter."""
        successor, calls = DestinationCalls(record_count), self._written + self._failed
        successor._retained = retained = self._retained
        if has_new_dead_letters and all(call.row_ids for call in calls):
            retained.written += self._written
            retained.failed += self._failed
        for call in retained.written:
            successor._mark_index(call)
        return successor

    def publish_call(
        self, call: SinkCall, write_call: Callable[[SinkCall], None], is_written: Callable[[SinkCall], bool]
    ) -> None:
        """Raise ValueError, before any write, if call can be either a retry or new records."""
        with self._condition:
            self._resolve_retained_failures(is_written)
            earlier_calls, new_call = self._retained.divide_call(call)
        for each in earlier_calls:
            write_call(each)
        if new_call:
            self._publish_current_call(new_call, write_call, is_written)

    def _resolve_retained_failures(self, is_written: Callable[[SinkCall], bool]) -> None:
        while self._retained.failed:
            if is_written(call := self._retained.failed[0]):
                self._retained.written.append(call)
                self._retained.start_retry()
                self._mark_index(call)
            del self._retained.failed[0]

    def _publish_current_call(
        self, call: SinkCall, write_call: Callable[[SinkCall], None], is_written: Callable[[SinkCall], bool]
    ) -> None:
        with self._condition:
            self._condition.wait_for(lambda: not any(each.is_running for each in self._find_overlapping(call)))
            self._resolve_failures(call, is_written)
            earlier_calls = self._find_overlapping(call)
            if new_call := self._select_new_records(call, earlier_calls):
                self._reserve_index(new_call)
            self._selection_ids.add(call.selection_id)
            self._digests.update(zip(call.record_ids, call.digests, strict=False))
        results = self._failed
        try:
            for each in [*earlier_calls, new_call] if new_call else earlier_calls:
                write_call(each)
            results = self._written
            self._completed_selection_ids.add(call.selection_id)
        finally:
            if new_call:
                with self._condition:
                    results.append(new_call)
                    new_call.is_running = False
                    self._condition.notify_all()

    def list_written_calls(self) -> list[SinkCall]:
        return self._retained.written + self._written

    def _find_overlapping(self, call: SinkCall) -> list[SinkCall]:
        calls = map(self._calls.get, [*call.record_ids, call.selection_id])
        return list(dict.fromkeys(filter(None, calls)))

    def _resolve_failures(self, call: SinkCall, is_written: Callable[[SinkCall], bool]) -> None:
        for failed in [each for each in self._failed if not self._selection_ids or self._may_repeat(call, each)]:
            if is_written(failed):
                self._written.append(failed)
            else:
                self._release_index(failed)
            self._failed.remove(failed)

    def _may_repeat(self, call: SinkCall, failed: SinkCall) -> bool:
        if call.record_ids and failed.record_ids:
            return not set(call.record_ids).isdisjoint(failed.record_ids)
        has_equal_record = not set(call.digests).isdisjoint(failed.digests)
        return call.selection_id == failed.selection_id or has_equal_record or len(call.batch) > self._remaining_count

    def _select_new_records(self, call: SinkCall, earlier_calls: list[SinkCall]) -> SinkCall | None:
        if not earlier_calls:
            is_unidentified = self.has_unidentified_records or not call.record_ids
            may_repeat = is_unidentified and len(call.batch) > self._remaining_count
            if may_repeat and any(map(self._digest_counts.get, call.digests)) and not self._has_only_new_rows(call):
                raise ValueError(_EQUAL_RECORDS_MESSAGE)
            return call
        if not all(each.record_ids for each in (call, *earlier_calls)):
            if any(sorted(each.digests) != sorted(call.digests) for each in earlier_calls):
                raise ValueError(_OTHER_VALUES_MESSAGE)
            return None
        has_other_values = list(map(self._digests.get, call.record_ids, call.digests)) != call.digests
        if has_other_values and call.selection_id not in self._selection_ids - self._completed_selection_ids:
            raise ValueError(_OTHER_VALUES_MESSAGE)
        rows = [row for row, record_id in enumerate(call.record_ids) if record_id not in self._calls]
        return call.select_rows(rows)

    def _has_only_new_rows(self, call: SinkCall) -> bool:
        return bool(call.row_ids) and not any(map(self._row_id_counts.get, [None, *call.row_ids]))

    def _reserve_index(self, call: SinkCall) -> None:
        """Give call the lowest index that no call with one of its key groups has."""
        mask = 0
        for group in set(call.key_groups.tolist()):
            mask |= self._index_masks[group]
        call.index = (~mask & (mask + 1)).bit_length() - 1
        self._mark_index(call)
        self._calls.update(dict.fromkeys([call.selection_id, *call.record_ids], call))
        self._digest_counts.update(call.digests)
        self._row_id_counts.update(call.count_row_ids())
        self._remaining_count -= len(call.batch)
        self.has_unidentified_records |= len(call.record_ids) < len(call.batch)

    def _mark_index(self, call: SinkCall) -> None:
        self._index_masks.update(dict.fromkeys(call.key_groups.tolist(), 1 << call.index))

    def _release_index(self, call: SinkCall) -> None:
        self._index_masks.subtract(dict.fromkeys(call.key_groups.tolist(), 1 << call.index))
        for key in [call.selection_id, *call.record_ids]:
            self._calls.pop(key, None)
            self._digests.pop(key, None)
        self._digest_counts.subtract(call.digests)
        self._row_id_counts.subtract(call.count_row_ids())
        self._remaining_count += len(call.batch)


def _compute_digest(*values: object) -> bytes:
    return xxhash.xxh3_128_digest(repr(values).encode(errors="backslashreplace"))
