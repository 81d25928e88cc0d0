"""The true demand of a synthetic job: each operator's input rate and cost, without noise, skew or backlog."""

from functools import cache

import numpy as np
from numpy.typing import ArrayLike

from streamscale.scenario.curve import Floats
from streamscale.scenario.format import JobTable
from streamscale.scenario.model import ScenarioJob

# The engine's own busy time per input record in large batches, by kind of operator.
ENGINE_COSTS_US = {"source": 0.3, "map": 0.1, "keyed": 1.0, "window": 1.0, "sink": 0.3}
# Reading payloads adds a cost for each record, and one for each byte of each distinct key (journal/synthetic-job.md).
PAYLOAD_READ_COST_US = 0.85
PAYLOAD_BYTE_COST_US = 0.0018
# The stored size of a key's identity and counters, in addition to its payload.
KEY_OVERHEAD_BYTES = 40
UNCOMMITTED_CHECKPOINT_COUNT = 2


@cache
def get_key_profile(table: JobTable, name: str) -> tuple[Floats, Floats]:
    """Return (share of one key, number of keys) for bins of about equally frequent keys, most frequent first.

    An operator with several inputs is approximated by the input that has the most keys.
    """
    for source in table.sources:
        if source.name == name:
            edges = np.unique(np.geomspace(1, source.key_count + 1, 200).round())
            weights = ((edges[:-1] + edges[1:] - 1) / 2) ** -source.zipf_exponent
            return weights / (weights @ np.diff(edges)), np.diff(edges)
    operator = next(operator for operator in table.operators if operator.name == name)
    profiles = [get_key_profile(table, edge.upstream) for edge in operator.inputs]
    shares, counts = max(profiles, key=lambda profile: float(profile[1].sum()))
    key_count = operator.key_count or counts.sum()
    if key_count >= counts.sum():
        split_count = key_count / counts.sum()
        return shares / split_count, counts * split_count
    # Each of the most frequent input keys maps to its own key, and the others spread evenly over those.
    kept_counts = np.diff(np.minimum(np.cumsum(counts), key_count), prepend=0)
    shares = shares + (1 - shares @ kept_counts) / key_count
    return shares[kept_counts > 0], kept_counts[kept_counts > 0]


def count_distinct_keys(table: JobTable, operator: str, record_counts: ArrayLike) -> Floats:
    """Return the expected number of distinct keys among record_counts input records of operator."""
    shares, counts = get_key_profile(table, operator)
    return np.asarray(-np.expm1(-np.multiply.outer(record_counts, shares)) @ counts)


def get_input_rates(job: ScenarioJob, times_s: Floats) -> dict[str, Floats]:
    """Return records/s into each source and operator at each time."""
    input_rates = {name: source.get_rates(times_s) for name, source in job.sources.items()}
    output_rates = dict(input_rates)
    for name, operator in job.operators.items():
        rates = input_rates[name] = np.sum([output_rates[edge.upstream] for edge in operator.inputs], axis=0)
        if operator.kind == "window":
            output_rates[name] = count_distinct_keys(job.table, name, rates * operator.window_s) / operator.window_s
        else:
            output_rates[name] = rates * job.get_selectivities(name, times_s)
    return input_rates


class DemandSeries:
    """A job's demand at each of times_s, which must be sorted."""

    def __init__(self, job: ScenarioJob, times_s: Floats) -> None:
        self._job = job
        self._times_s = times_s
        self.input_rates = get_input_rates(job, times_s)
        self._work = {name: self.input_rates[name] * job.get_costs_us(name, times_s) for name in job.operators}

    def get_loads(self, group: str, parallelism: ArrayLike) -> Floats:
        """Return the busy seconds per second of a forward group, summed over its subtasks."""
        loads_us = np.zeros(len(self._times_s))
        for name in self._job.graph.groups[group].operators:
            loads_us += self.input_rates[name] * ENGINE_COSTS_US[self._job.graph.operators_by_name[name].kind]
            if operator := self._job.operators.get(name):
                loads_us += self._work[name] * np.asarray(parallelism, np.float64) ** operator.cost_exponent
                if self._job.reads_payloads and operator.is_stateful and operator.state_bytes_per_key:
                    key_rates = count_distinct_keys(self._job.table, name, self.input_rates[name])
                    loads_us += self.input_rates[name] * PAYLOAD_READ_COST_US
                    loads_us += key_rates * operator.state_bytes_per_key * PAYLOAD_BYTE_COST_US
        return loads_us / 1e6

    def get_state_bytes(self, group: str) -> Floats:
        """Return the expected state of a forward group. Without preload_state it grows from times_s[0]."""
        state_bytes = np.zeros(len(self._times_s))
        for name in self._job.graph.groups[group].operators:
            operator = self._job.operators.get(name)
            if operator is None or not operator.is_stateful:
                continue
            key_counts: Floats | int = self._job.key_counts[name]
            if not operator.preload_state:
                rates = self.input_rates[name]
                totals = np.cumsum(rates * np.diff(self._times_s, prepend=self._times_s[0]))
                record_counts = rates * operator.window_s if operator.kind == "window" else totals
                key_counts = count_distinct_keys(self._job.table, name, record_counts)
            state_bytes += key_counts * (operator.state_bytes_per_key + KEY_OVERHEAD_BYTES)
        return state_bytes

    def get_rollback_bytes(self, group: str, checkpoint_interval_s: float) -> Floats:
        """Return the overwritten payloads that a forward group keeps on disk until their checkpoint commits."""
        rollback_bytes = np.zeros(len(self._times_s))
        for name in self._job.graph.groups[group].operators:
            if (operator := self._job.operators.get(name)) and operator.state_update_bytes:
                key_counts = count_distinct_keys(self._job.table, name, self.input_rates[name] * checkpoint_interval_s)
                rollback_bytes += UNCOMMITTED_CHECKPOINT_COUNT * key_counts * operator.state_bytes_per_key
        return rollback_bytes
