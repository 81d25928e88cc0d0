"""The part of a StateStore that an operator uses: reads and writes of its keys."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.due_index import DueIndex
from streamscale.engine.state.index import NO_ROW
from streamscale.engine.state.layout import LIVE, TOMBSTONE, Rows, get_field_name, unpack_reference
from streamscale.engine.state.patched_values import MIN_PATCHED_BYTES, PatchedValues, find_patch_rows
from streamscale.engine.state.steps import StepRunner
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import UndoLog
from streamscale.graph.key_groups import Hashes, get_key_groups


class StateAccess:
    """The identities and rows of one call must be distinct. Rows are valid until the epoch ends."""

    def __init__(
        self,
        schema: dict[str, str],
        table: RowTable,
        background: BackgroundIo,
        quota: DiskQuota,
        on_task_error: Callable[[], None],
    ) -> None:
        self._int64_columns = [column for column, dtype in schema.items() if np.dtype(dtype) == np.int64]
        self._layout = table.layout
        self._table = table
        self._background = background
        self._quota = quota
        self._undo_log = UndoLog(table)
        self._steps = StepRunner(table, self._undo_log, background, quota, on_task_error)
        self._is_downloading = False  # the values of a restore
        self._epoch = 0
        self._owned = np.zeros(table.layout.key_group_count, bool)

    @property
    def stall_reason(self) -> str:
        return self._background.stall_reason

    @property
    def is_loading(self) -> bool:
        """Whether an access to the rows would first wait for a restore."""
        return self._steps.restore_task is not None

    @property
    def is_downloading(self) -> bool:
        """Whether a restore has loaded its rows, but not all values."""
        return self._is_downloading and self._table.count_remote_bytes() > 0

    @property
    def max_value_bytes(self) -> int:
        """An upper bound of the bytes that one key has outside its row."""
        return sum([value_log.max_value_bytes for value_log in self._table.value_logs.values()])

    def has_borrowed_values(self) -> bool:
        return any(each.has_been_read and each.count_borrowed_bytes() for each in self._table.value_logs.values())

    def has_remote_values(self) -> bool:
        """Return whether values of the columns that the operator reads are at a lender, or not yet restored."""
        if self.has_borrowed_values():
            return True
        if not self._is_downloading:
            return False
        if not self._table.count_remote_bytes():
            self._is_downloading, self._background.fetch_cost_bytes = False, 0
        return any(each.has_been_read and each.count_remote_bytes() for each in self._table.value_logs.values())

    def request_values(self, hashes: Hashes, tags: Hashes, epoch: int) -> list[Future[Any]]:
        """Start the reads of a later epoch, whose identities may repeat. wake() follows the completion of each."""
        rows = self._add_patch_rows(np.unique(self._table.index.find_rows(hashes, tags)[0]))
        records = self._table.get_records(rows)
        is_owned = self._owned.take(records["key_group"])
        rows, records = rows[is_owned], records.compress(is_owned)
        futures: list[Future[Any]] = []
        for name, value_log in self._table.value_logs.items():
            if value_log.has_been_read:
                futures += value_log.request_borrowed_values(rows, records[name])
                futures += value_log.request_values(records[name], epoch)
        return futures

    def take_download_wait_s(self) -> float:
        """Return how long reads have waited for the checkpoint store or a lender since the previous call."""
        wait_s, self._background.download_wait_s = self._background.download_wait_s, 0.0
        return wait_s

    def begin_epoch(self, epoch: int) -> None:
        self._steps.finish_restore()
        self._epoch = epoch
        self._discard_fetched_values(epoch)

    def find_rows(self, hashes: Hashes, tags: Hashes) -> tuple[Rows, NDArray[np.bool_]]:
        """Return (rows, is_new). A missing key gets a row of zeros and empty values."""
        rows = self._table.find_rows(hashes, tags)
        is_new = self._table.read_field("status", rows) != LIVE
        if is_new.any():
            is_missing = rows == NO_ROW
            self._undo_log.stamp_rows(rows[is_new & ~is_missing], self._epoch)
            rows[is_missing] = created_rows = self._table.allocate_rows(hashes[is_missing], tags[is_missing])
            self._undo_log.record_created(created_rows, get_key_groups(hashes[is_missing], len(self._owned)))
            self._table.reset_rows(rows[is_new], hashes[is_new], tags[is_new], self._epoch, LIVE)
            self._table.cache_rows(rows)
        return rows, is_new

    def find_auxiliary_rows(self, hashes: Hashes, tags: Hashes) -> Rows:
        """Like find_rows, for identities that are not keys. A DueIndex never returns these rows."""
        rows, is_new = self.find_rows(hashes, tags)
        for column in self._int64_columns:
            self.write(column, rows[is_new], np.iinfo(np.int64).max)
        return rows

    def open_patched_values(self, column: str, rows: Rows) -> PatchedValues:
        return PatchedValues(self, self._table, column, rows)

    def measure_values(self, hashes: Hashes, tags: Hashes) -> NDArray[np.int64]:
        """Return the stored bytes of each key, without creating a row. Patches change them by half at most."""
        return self.measure_rows(self._table.find_rows(hashes, tags))

    def cache_rows(self, rows: Rows) -> None:
        """Make the next accesses to exactly these rows sequential, as find_rows does."""
        self._table.cache_rows(rows)

    def measure_rows(self, rows: Rows) -> NDArray[np.int64]:
        return self._layout.compute_sizes(self._table.get_records(rows))

    def read(self, column: str, rows: Rows) -> NDArray[Any]:
        return self._table.read_field(get_field_name(column), rows)

    def write(self, column: str, rows: Rows, values: ArrayLike) -> None:
        self._undo_log.stamp_rows(rows, self._epoch)
        self._table.write_field(get_field_name(column), rows, values)

    def read_bytes(self, column: str, rows: Rows) -> list[bytes]:
        return self._table.value_logs[get_field_name(column)].read_rows(rows, self._epoch)

    def read_value(self, column: str, key_hash: int, tag: int) -> bytes:
        """Return one identity's value, or b"" if it has none. It takes microseconds unless has_slow_reads()."""
        row, record = self._table.index.find_row(key_hash, tag)
        if row == NO_ROW:
            return b""
        reference = unpack_reference(record, self._layout.field_offsets[name := get_field_name(column)])
        return self._table.value_logs[name].read_local_value(*reference) or self.read_bytes(column, np.array([row]))[0]

    def has_slow_reads(self) -> bool:
        """Return whether a read may wait for the network or the disk, so that fewer and larger ones are faster."""
        return self.has_remote_values() or self._background.has_recent_disk_read()

    def read_identities(self, rows: Rows) -> tuple[Hashes, Hashes]:
        return self._table.read_field("hash", rows), self._table.read_field("tag", rows)

    def write_bytes(self, column: str, rows: Rows, values: Sequence[bytes]) -> None:
        name = get_field_name(column)
        if len(values) != len(rows):
            raise ValueError(f"state column {column!r} was given {len(values)} values for {len(rows)} keys")
        for part, references in self._table.value_logs[name].append_values(values):
            references["epoch"] = self._epoch
            self._undo_log.stamp_rows(rows[part], self._epoch)
            self._table.replace_references(name, rows[part], references)
            if self._quota.is_exceeded:
                self._steps.run_task(self._steps.reclaim_disk_space())

    def delete(self, rows: Rows) -> None:
        rows = self._add_patch_rows(rows)
        self._undo_log.stamp_rows(rows, self._epoch)
        self._table.reset_rows(rows, *self.read_identities(rows), self._epoch, TOMBSTONE)

    def open_due_index(self, column: str) -> DueIndex:
        """Return an index of the owned live rows by an int64 column. Do not keep it."""
        self._steps.finish_restore()
        return self._table.open_due_index(get_field_name(column), self._owned)

    def scan_column(self, column: str) -> Iterator[NDArray[Any]]:
        """Yield a numeric column of the owned live rows, in chunks."""
        self._steps.finish_restore()
        return self._table.scan_field(get_field_name(column), self._owned)

    def get_key_group_bytes(self, key_groups: NDArray[np.bool_] | None = None) -> NDArray[np.int64]:
        """Return the live bytes of each of key_groups, by default the owned ones, and 0 for the others."""
        self._steps.finish_restore()
        return self._table.key_group_bytes * (self._owned if key_groups is None else key_groups)

    def _add_patch_rows(self, rows: Rows) -> Rows:
        if self.max_value_bytes < MIN_PATCHED_BYTES:
            return rows
        levels = find_patch_rows(self._table, self._table.get_records(rows))
        return np.concatenate([rows, *(patch_rows for _, patch_rows in levels)])

    def _discard_fetched_values(self, before_epoch: float) -> None:
        for value_log in self._table.value_logs.values():
            value_log.fetcher.discard_values(before_epoch)
