"""The time that a synthetic operator spends on its records. Costs and limits end at duration_s, for the drain."""

import math
import time
import zlib

from streamscale.api.context import get_context
from streamscale.scenario.events import select_events
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.steal_time import open_own_counter

# zlib releases the GIL for a buffer of this size, as the NumPy calls of a real batch function do.
CPU_WORK_BUFFER = bytes(16384)
# A sink that waits for its limit reads the limit again this often, since an event can change it.
MAX_LIMIT_WAIT_S = 0.05


def consume_cpu(duration_s: float) -> None:
    end_s = time.thread_time() + duration_s
    while time.thread_time() < end_s:
        zlib.crc32(CPU_WORK_BUFFER)


class OperatorCost:
    def __init__(self, job: ScenarioJob, name: str, clock: RunClock) -> None:
        self._job = job
        self._table = job.operators[name]
        self._clock = clock
        self._has_cost = bool(self._table.cost_us or select_events(job.events, "set_cost", name))
        self._has_limit = bool(self._table.max_rate or select_events(job.events, "set_max_rate", name))
        self._token_count = 0.0
        self._refill_time_s = time.monotonic()

    def spend_time(self, record_count: int) -> None:
        if self._has_cost and (time_s := self._clock.get_time_s()) < self._clock.parameters.duration_s:
            factor = get_context().parallelism[self._table.name] ** self._table.cost_exponent
            duration_s = record_count * float(self._job.get_costs_us(self._table.name, time_s)) * factor / 1e6
            (consume_cpu if self._table.cost_mode == "cpu" else self._sleep)(duration_s)
        if self._has_limit:
            self._wait_for_tokens(record_count)

    def _sleep(self, duration_s: float) -> None:
        parameters = self._clock.parameters
        if parameters.has_steal_time:
            open_own_counter(parameters.shared_directory).sleep_running(duration_s)
        else:
            time.sleep(duration_s)

    def _wait_for_tokens(self, record_count: float) -> None:
        """Apply a token bucket in which each subtask has an equal share of max_rate and a burst of one checkpoint."""
        context, name, parameters = get_context(), self._table.name, self._clock.parameters
        share = len(context.subtask_indexes[name]) / context.parallelism[name]
        while (time_s := self._clock.get_time_s()) < parameters.duration_s:
            rate = share * float(self._job.get_max_rates(name, time_s))
            previous_s, self._refill_time_s = self._refill_time_s, time.monotonic()
            if math.isinf(rate):
                return
            capacity = rate * max(parameters.checkpoint_interval_s, 2 * MAX_LIMIT_WAIT_S)
            token_count = min(self._token_count + rate * (self._refill_time_s - previous_s), capacity)
            self._token_count, record_count = max(0, token_count - record_count), record_count - token_count
            if record_count <= 0:
                return
            time.sleep(min(record_count / rate, MAX_LIMIT_WAIT_S) if rate else MAX_LIMIT_WAIT_S)
