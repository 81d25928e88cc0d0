"""Copies borrowed values from their lenders before any record needs them. See journal/scale-up-loans.md."""

from collections import deque
from concurrent.futures import Future

import numpy as np

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import Rows
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.value_files import split_by_size
from streamscale.graph.assignment import KeyGroupMask

# One part is in flight at a time. The values that records need wait behind those of all workers of the node.
PART_BYTES = 1 << 20
# Enough to occupy the link while the compute thread runs a task.
_MAX_QUEUED_COPY_COUNT = 24


class LoanDownloader:
    def __init__(self, table: RowTable, background: BackgroundIo) -> None:
        self._table = table
        self._background = background
        # By loan: its parts, each with its bytes. The loans take turns, so that no lender sends at the link's rate.
        self._parts: deque[deque[tuple[Rows, int]]] = deque()
        self._copies: deque[tuple[Future[None], int]] = deque()

    @property
    def has_parts(self) -> bool:
        return bool(self._parts)

    def add_key_groups(self, key_groups: KeyGroupMask) -> None:
        records = self._table.get_records(rows := self._table.select_rows(key_groups))
        sizes = np.zeros(len(rows), np.int64)
        for name, value_log in self._table.value_logs.items():
            sizes += records[name]["length"] * value_log.is_borrowed(records[name])
        rows, sizes = rows[sizes > 0], sizes[sizes > 0]
        if len(rows):
            self._parts.append(deque((rows[part], int(sizes[part].sum())) for part in split_by_size(sizes, PART_BYTES)))

    def count_remaining_bytes(self) -> int:
        """The result includes values that records have copied or replaced since their loan."""
        copying_bytes = sum([size_bytes for completion, size_bytes in self._copies if not completion.done()])
        return copying_bytes + sum([size_bytes for parts in self._parts for _, size_bytes in parts])

    def start_copies(self, borrowed: KeyGroupMask) -> None:
        """A row may have been returned or reused since add_key_groups. A copy that fails is left to the records."""
        while self._copies and self._copies[0][0].done():
            self._copies.popleft()
        while self._parts and len(self._copies) < _MAX_QUEUED_COPY_COUNT:
            parts = self._parts.popleft()
            records = self._table.get_records(rows := parts.popleft()[0])
            if parts:
                self._parts.append(parts)
            is_borrowed = borrowed.take(records["key_group"])
            for name, value_log in self._table.value_logs.items():
                for copy in value_log.create_loan_copies(rows[is_borrowed], records[name].compress(is_borrowed)):
                    self._background.submit_loan_copy(copy.run_paced_copy)
                    self._copies.append((copy.completion, copy.size_bytes))

    def cancel_copies(self) -> None:
        self._parts.clear()
