"""Runs a store's loads and maintenance on the compute thread, in steps of a few milliseconds."""

import time
from collections import deque
from collections.abc import Callable

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.loading import Task
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import UndoLog

_POLL_DURATION_S = 0.008


class StepRunner:
    """A restore goes first, then the queued tasks, and then the index's growth and the copies of values."""

    def __init__(
        self,
        table: RowTable,
        undo_log: UndoLog,
        background: BackgroundIo,
        quota: DiskQuota,
        on_task_error: Callable[[], None],
    ) -> None:
        self.restore_task: Task | None = None  # until a restore has loaded its rows
        self.tasks: deque[Task] = deque()
        self._table = table
        self._undo_log = undo_log
        self._background = background
        self._quota = quota
        self._on_task_error = on_task_error

    def poll(self) -> bool:
        """Apply a few milliseconds of background work, and return whether more is ready."""
        deadline_s = time.monotonic() + _POLL_DURATION_S
        if not self.run_step():
            return False
        while (has_more := self.run_step()) and time.monotonic() < deadline_s:
            pass
        self.delete_unused_files()
        return has_more

    def finish_restore(self) -> None:
        if self.restore_task is not None:
            with self._background.measure_download_wait():
                self.run_task(self.restore_task)
            assert self.restore_task is None, "a store whose restore has raised an error must be restored again"

    def run_step(self) -> bool:
        if self.restore_task is not None:
            return next(self.restore_task, True)
        if not self.tasks:
            value_logs = self._table.value_logs.values()
            return self._table.index.continue_rehash() or any(value_log.run_step() for value_log in value_logs)
        try:
            return next(self.tasks[0])
        except StopIteration:
            self.tasks.popleft()
            return True
        except Exception:
            # A later prefetch round must not complete on top of a failed one.
            self._on_task_error()
            raise

    def run_task(self, task: Task) -> None:
        self._background.is_throttled = False
        try:
            for has_progressed in task:
                if not has_progressed:
                    self._background.wait_for_completion()
        finally:
            self._background.is_throttled = True

    def reclaim_disk_space(self) -> Task:
        """Rewrite sparse files until the node is within its quota, or this store has too few dead values to free."""
        while True:
            self.delete_unused_files()
            self._quota.measure_usage()
            if not self._quota.is_exceeded:
                return
            has_progressed = self.run_step()
            if not has_progressed and not any(value_log.is_reclaiming for value_log in self._table.value_logs.values()):
                return
            yield has_progressed

    def delete_unused_files(self) -> None:
        for value_log in self._table.value_logs.values():
            value_log.delete_unused_files(self._undo_log.get_since_epochs())
