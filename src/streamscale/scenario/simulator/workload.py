"""The scenario's traffic, costs and limits at each step, as one array over all operators."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np

from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import KEY_OVERHEAD_BYTES, count_distinct_keys
from streamscale.scenario.events import select_events
from streamscale.scenario.format import JobTable
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.simulator.topology import Topology
from streamscale.scenario.traffic import SourceTraffic

CHUNK_STEP_COUNT = 512


class StepValues:
    """A value per operator. Those that vary are functions of time, evaluated for many steps at once."""

    def __init__(self, constants: Floats, functions: dict[int, Callable[[Floats], Floats]], step_s: float) -> None:
        self._values, self._functions, self._step_s = constants, functions, step_s
        self._varying = np.array(list(functions), np.int64)
        self._chunk = np.zeros((0, len(functions)))
        self._first_step = 0

    def get_values(self, step: int) -> Floats:
        """Return the values in the middle of step. The next call overwrites the array."""
        if self._functions:
            if not 0 <= step - self._first_step < len(self._chunk):
                times_s = (step + np.arange(CHUNK_STEP_COUNT) + 0.5) * self._step_s
                self._chunk = np.stack([function(times_s) for function in self._functions.values()], axis=1)
                self._first_step = step
            self._values[self._varying] = self._chunk[step - self._first_step]
        return self._values

    def invalidate_cache(self) -> None:
        self._chunk = self._chunk[:0]


class Workload:
    def __init__(self, topology: Topology, step_s: float) -> None:
        self._topology, self._step_s = topology, step_s
        sources = {
            index: job.sources[spec.name] for index, (job, spec) in enumerate(topology.operators) if not spec.inputs
        }
        self.arrivals = StepValues(
            np.zeros(len(topology.operators)),
            {index: partial(_count_arrivals, source, step_s) for index, source in sources.items()},
            step_s,
        )
        self.costs_us = self._build_values("set_cost", ScenarioJob.get_costs_us)
        self.max_rates = self._build_values("set_max_rate", ScenarioJob.get_max_rates)
        # A window emits when it closes, not for each input record.
        self.selectivities = self._build_values(
            "set_selectivity",
            lambda job, name, times_s: job.get_selectivities(name, times_s) * (job.operators[name].kind != "window"),
        )
        hot_sources = {index: source for index, source in sources.items() if source.get_events("set_hot_key")}
        self.hot_key_shares = StepValues(
            np.zeros(len(topology.operators)),
            {index: source.get_hot_key_shares for index, source in hot_sources.items()},
            step_s,
        )
        self.has_hot_keys = bool(hot_sources)
        self.cost_exponents = topology.map_operators(lambda job, name: job.operators[name].cost_exponent)
        self.window_lengths_s = topology.map_operators(lambda job, name: job.operators[name].window_s)[topology.windows]
        self.update_bytes = topology.map_operators(
            lambda job, name: (
                job.operators[name].is_stateful * (job.operators[name].state_update_bytes + KEY_OVERHEAD_BYTES)
            )
        )
        self.key_bytes = topology.map_operators(
            lambda job, name: (
                job.operators[name].is_stateful * (job.operators[name].state_bytes_per_key + KEY_OVERHEAD_BYTES)
            )
        )
        self._preloaded_key_counts = topology.map_operators(
            lambda job, name: job.operators[name].preload_state * job.key_counts[name]
        )
        # Copies of a job share a key distribution, so their distinct keys are counted together.
        self._counted_operators: dict[tuple[JobTable, str], list[int]] = {}
        for index, (job, spec) in enumerate(topology.operators):
            if spec.kind == "window" or (spec.is_stateful and not self._preloaded_key_counts[index]):
                self._counted_operators.setdefault((job.table, spec.name), []).append(index)

    def invalidate_caches(self) -> None:
        """Call after an event has been given its start time."""
        for values in (self.arrivals, self.costs_us, self.max_rates, self.selectivities, self.hot_key_shares):
            values.invalidate_cache()

    def count_keys(self, record_counts: Floats) -> Floats:
        """Return the distinct keys in record_counts input records of each window and each growing keyed operator."""
        key_counts = np.zeros(len(record_counts))
        for (table, name), indexes in self._counted_operators.items():
            key_counts[indexes] = count_distinct_keys(table, name, record_counts[indexes])
        return key_counts

    def get_state_bytes(self, record_counts: Floats) -> Floats:
        return np.maximum(self.count_keys(record_counts), self._preloaded_key_counts) * self.key_bytes

    def _build_values(self, action: str, get_values: Callable[[ScenarioJob, str, Floats], Floats]) -> StepValues:
        before_events_s = np.array([-math.inf])
        constants = self._topology.map_operators(lambda job, name: get_values(job, name, before_events_s)[0])
        return StepValues(
            constants,
            {
                index: partial(get_values, job, spec.name)
                for index, (job, spec) in enumerate(self._topology.operators)
                if select_events(job.events, action, spec.name)
            },
            self._step_s,
        )


def _count_arrivals(source: SourceTraffic, step_s: float, middles_s: Floats) -> Floats:
    # Noise is drawn each second, so its mean over a longer step has a smaller deviation.
    noise_factors = 1 + (source.get_noise_factors(middles_s) - 1) / math.sqrt(max(1.0, step_s))
    edges_s = np.append(middles_s, middles_s[-1] + step_s) - step_s / 2
    counts, bursts = source.get_added_backlog(edges_s)
    for time_s, count in bursts:
        counts[(edges_s[:-1] <= time_s) & (time_s < edges_s[1:])] += count
    return counts + source.get_rates(middles_s) * noise_factors * step_s
