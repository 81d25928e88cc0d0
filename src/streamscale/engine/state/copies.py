"""A copy of some live values from a segment or a sparse local file to a new location."""

import threading
import time
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.references import REQUEST_COST_BYTES
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import Records, Rows
from streamscale.engine.state.value_files import LocalFile, ValueFile


@dataclass(eq=False)
class ValueCopy:
    source: ValueFile
    target: LocalFile
    rows: Rows
    references: Records  # sorted by location
    new_locations: NDArray[np.int64]
    completion: Future[None] = field(default_factory=Future)
    # The cost in bytes of the reads that have fetched single values of this copy.
    _spent_bytes: int = 0
    _claim: threading.Lock = field(default_factory=threading.Lock)

    @cached_property
    def location_range(self) -> tuple[int, int]:
        return int(self.references["location"][0]), int(self.references["location"][-1]) + 1

    @cached_property
    def size_bytes(self) -> int:
        return int(self.references["length"].sum())

    def run_copy(self) -> bool:
        """Copy the values, and return True, unless another thread has claimed or cancelled the copy."""
        if not self._claim.acquire(blocking=False):
            return False
        try:
            self.source.announce_reads(self.references)
            self.target.write_values(int(self.new_locations[0]), self.source.read_verified(self.references))
        except Exception as error:
            self.completion.set_exception(error)
        else:
            self.completion.set_result(None)
        return True

    def run_paced_copy(self, background: BackgroundIo) -> None:
        start_s = time.monotonic()
        if self.run_copy():
            disk_time_s = time.monotonic() - start_s if self.source.is_local else 0.0
            is_download = self.source.source.is_in_checkpoint_store
            background.pace_copies(self.target.descriptor, self.size_bytes, disk_time_s, is_download)

    def cancel_copy(self) -> None:
        """End the copy unless it has started. Its source's object may be deleted once no row refers to it."""
        if self._claim.acquire(blocking=False):
            self.completion.cancel()
            self.completion.set_running_or_notify_cancel()

    def record_demand(self, locations: NDArray[np.int64], lengths: NDArray[np.uint32]) -> bool:
        """Return whether a batch that needs the values at these sorted locations should wait for the whole copy.

        Single values are fetched only until they have cost as much as the copy, which at most doubles its cost.
        """
        gap_bytes = np.minimum(np.diff(locations) - lengths[:-1], REQUEST_COST_BYTES).sum()
        self._spent_bytes += REQUEST_COST_BYTES + int(lengths.sum() + gap_bytes)
        return self._claim.locked() or self._spent_bytes >= self.size_bytes
