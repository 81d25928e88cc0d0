"""Times a worker's tasks: busy time for the metrics and the slot budget, and work time for the size of epochs."""

import time

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.thread_times import BusyClock

# A wait for the slot budget counts as work up to this multiple of the task's busy time, or of the minimum. A longer
# one is for the tasks of many other workers, and would be as long after a smaller epoch. See journal/epoch-queue.md.
_MAX_BUDGET_WAIT_FACTOR, _MIN_COMPARED_BUSY_S = 3.0, 0.01


class WorkTimer:
    def __init__(self, environment: WorkerEnvironment, budget: SlotBudget) -> None:
        self.resume_at_s = 0.0  # the monotonic time until which the node's slot budget is exhausted
        self._stores = environment.stores
        self._clock = BusyClock()
        self._budget = budget
        self.start_task(OperatorMetrics(), 0.0)

    def start_task(self, counters: OperatorMetrics, start_s: float) -> None:
        self.started_at_s = start_s
        self._counters = counters
        self._times = self._clock.read_times()
        self._busy_s = self.download_wait_s = 0.0

    def update_counters(self) -> None:
        """Add the task's time since the previous call to its operator's counters."""
        previous, self._times = self._times, self._clock.read_times()
        # A lazy restore's reads are no cost for which to size the operator, or the epochs after the restore.
        download_wait_s = sum([store.take_download_wait_s() for store in self._stores.values()])
        busy_s = max(0.0, self._times.busy_s - previous.busy_s - download_wait_s)
        self._busy_s += busy_s
        self.download_wait_s += download_wait_s
        self._counters.busy_s += busy_s
        self._counters.cpu_s += min(busy_s, self._times.cpu_s - previous.cpu_s)
        self._counters.core_wait_s += self._times.core_wait_s - previous.core_wait_s

    def switch_counters(self, counters: OperatorMetrics) -> None:
        """Count the task's further time as another operator's."""
        self.update_counters()
        self._counters = counters

    def measure_busy_s(self) -> float:
        """Return the running task's busy time so far."""
        self.update_counters()
        return self._busy_s

    def finish_task(self, other_thread_cpu_s: float = 0.0) -> float:
        """Charge the slot budget, and return the task's work time."""
        self.update_counters()
        now_s, charged_s = time.monotonic(), self._busy_s + other_thread_cpu_s
        budget_wait_s = self._budget.charge_busy_time(charged_s, now_s)
        self.resume_at_s = now_s + budget_wait_s
        budget_wait_s = min(budget_wait_s, _MAX_BUDGET_WAIT_FACTOR * max(charged_s, _MIN_COMPARED_BUSY_S))
        # Most of the wait for a contended core does not shrink with the epoch, so it must not shrink the epoch.
        return min(max(0.0, now_s - self.started_at_s - self.download_wait_s), 2 * self._busy_s) + budget_wait_s
