"""A copy of some live values from a segment or a sparse local file to a new location."""

import threading
import time
from concurrent.futures import Future
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import Records, Rows
from streamscale.engine.state.lent_values import BorrowedFile
from streamscale.engine.state.value_files import LocalFile, ValueFile


@dataclass(eq=False)
class ValueCopy:
    source: ValueFile
    target: LocalFile
    rows: Rows
    references: Records  # sorted by location
    new_locations: NDArray[np.int64]
    completion: Future[None] = field(default_factory=Future)
    is_optional: bool = False  # it may wait behind many others
    _claim: threading.Lock = field(default_factory=threading.Lock)

    @property
    def has_started(self) -> bool:
        return self._claim.locked()

    @cached_property
    def size_bytes(self) -> int:
        return int(self.references["length"].sum())

    def run_copy(self) -> bool:
        """Copy the values, and return True, unless another thread has claimed or cancelled the copy."""
        if not self._claim.acquire(blocking=False):
            return False
        try:
            self.source.announce_reads(self.references)
            self.target.write_values(int(self.new_locations[0]), [self.source.read_concatenated(self.references)])
        except BaseException as error:
            self.completion.set_exception(error)
        else:
            self.completion.set_result(None)
        return True

    def run_paced_copy(self, background: BackgroundIo) -> None:
        start_s, start_cpu_s = time.monotonic(), time.thread_time()
        if self.source.is_local:
            if self.run_copy():
                background.pace_copies(self.target.descriptor, self.size_bytes, time.monotonic() - start_s, None)
        elif not self.has_started:
            # The permit precedes the claim, so that a record which needs the block never waits for the limiter.
            is_stored = not isinstance(self.source, BorrowedFile)
            with background.read_limiter.acquire_permit(self.size_bytes) if is_stored else nullcontext():
                is_copied = self.run_copy()
            if is_copied:
                background.pace_copies(self.target.descriptor, self.size_bytes, 0.0, time.thread_time() - start_cpu_s)

    def cancel_copy(self) -> None:
        """End the copy unless it has started. Its source's object may be deleted once no row refers to it."""
        if self._claim.acquire(blocking=False):
            self.completion.cancel()
            self.completion.set_running_or_notify_cancel()
