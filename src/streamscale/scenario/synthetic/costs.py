"""The time that a synthetic operator spends on its records. Costs and limits end at duration_s, for the drain."""

import ctypes
import math
import time
import zlib
from collections.abc import Callable

from streamscale.api.context import get_context
from streamscale.scenario.events import select_events
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.steal_time import open_own_counter

# zlib releases the GIL for a buffer of this size, as the NumPy calls of a real batch function do.
CPU_WORK_BUFFER = bytes(16384)
# A sink that waits for its limit reads the limit again this often, since an event can change it.
MAX_LIMIT_WAIT_S = 0.05
# Per-record costs are spent in pieces of this length: long for a system call, and short for the GIL's switch interval.
COST_QUANTUM_S = 0.002
MAX_QUANTUM_RECORD_COUNT = 200
# A piece that took longer than its cost shortens the next by up to this much. A longer delay is the machine's.
MAX_OVERSHOOT_S = 0.0002

# Unlike CDLL, it keeps the GIL during a call.
_libc = ctypes.PyDLL(None)


def consume_cpu(duration_s: float) -> None:
    end_s = time.thread_time() + duration_s
    while time.thread_time() < end_s:
        zlib.crc32(CPU_WORK_BUFFER)


def consume_cpu_holding_gil(duration_s: float) -> None:
    end_s = time.thread_time() + duration_s
    while time.thread_time() < end_s:
        pass


def sleep_holding_gil(duration_s: float) -> None:
    """Other threads get the GIL as they do from Python code that computes: after waiting for the switch interval."""
    end_s = time.monotonic() + duration_s
    while (remaining_s := end_s - time.monotonic()) > 0:
        _libc.usleep(math.ceil(min(remaining_s, COST_QUANTUM_S) * 1e6))


class OperatorCost:
    def __init__(self, job: ScenarioJob, name: str, clock: RunClock) -> None:
        self._job = job
        self._table = job.operators[name]
        self._clock = clock
        self._has_cost = bool(self._table.cost_us or select_events(job.events, "set_cost", name))
        self._has_limit = bool(self._table.max_rate or select_events(job.events, "set_max_rate", name))
        self._token_count = 0.0
        self._refill_time_s = time.monotonic()
        self._unspent_count, self._quantum_record_count = 0, 1
        self._overshoot_s = 0.0
        self._get_time_s = time.thread_time if self._table.cost_mode == "cpu" else time.monotonic

    def count_record(self) -> None:
        self._unspent_count += 1
        if self._unspent_count >= self._quantum_record_count:
            record_count, self._unspent_count = self._unspent_count, 0
            self.spend_time(record_count)

    def spend_time(self, record_count: int) -> None:
        self._quantum_record_count = MAX_QUANTUM_RECORD_COUNT
        start_s = self._get_time_s()
        if self._has_cost and (time_s := self._clock.get_time_s()) < self._clock.parameters.duration_s:
            factor = get_context().parallelism[self._table.name] ** self._table.cost_exponent
            cost_s = float(self._job.get_costs_us(self._table.name, time_s)) * factor / 1e6
            if self._job.table.per_record or self._table.combine:
                self._quantum_record_count = int(
                    COST_QUANTUM_S / max(cost_s, COST_QUANTUM_S / MAX_QUANTUM_RECORD_COUNT)
                )
                duration_s = max(0.0, record_count * cost_s - self._overshoot_s)
                self._spend_duration(duration_s, consume_cpu_holding_gil, sleep_holding_gil)
                self._overshoot_s = min(self._get_time_s() - start_s - duration_s, MAX_OVERSHOOT_S)
            else:
                self._spend_duration(record_count * cost_s, consume_cpu, time.sleep)
        if self._has_limit:
            self._wait_for_tokens(record_count)

    def _spend_duration(
        self, duration_s: float, compute: Callable[[float], None], sleep: Callable[[float], None]
    ) -> None:
        parameters = self._clock.parameters
        if self._table.cost_mode == "cpu":
            compute(duration_s)
        elif parameters.has_steal_time:
            open_own_counter(parameters.shared_directory).sleep_running(duration_s, sleep)
        else:
            sleep(duration_s)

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
