"""A worker's metrics and key-group loads in one generation."""

import math
import time
from collections import Counter, deque
from collections.abc import Mapping

import msgspec
import numpy as np

from streamscale.autoscaler.metrics import LARGE_KEY_GROUP_SLOTS, OperatorMetrics
from streamscale.autoscaler.work import GroupWork
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.state.store import StateStore
from streamscale.engine.worker.firing_rate import FiringRate
from streamscale.engine.worker.plan import OperatorPlan, WorkerPlan
from streamscale.graph.assignment import Slot
from streamscale.graph.key_groups import get_key_groups, get_partition_key_group, hash_keys
from streamscale.protocol.worker import KeyGroupLoad
from streamscale.records.batch import Array

_BUSY_WINDOW_REPORT_COUNT = 5
# Applied at each report, so the hottest key group is that of about the last 20 s.
_RECENT_COUNT_DECAY = 0.95
_MAX_SAMPLED_KEY_COUNT = 1024
_MIN_HOT_KEY_BUSY_FRACTION = 0.2
_MIN_LARGE_KEY_GROUP_RECORD_COUNT = 4  # fewer slow records share a key group by chance
_MAX_CHARGE_INTERVAL_S = 5.0
# What each worker of a crowded node costs its agent and the kernel, in cores. See journal/crowded-nodes.md.
_NODE_OVERHEAD_LOAD = 0.0006


class Meter:
    def __init__(self, plan: WorkerPlan, key_group_count: int) -> None:
        self.counters = {index: OperatorMetrics(len(each.subtask_indexes)) for index, each in plan.operators.items()}
        self.firing_rates = {index: FiringRate() for index in plan.operators}
        self._plans = plan.operators
        self._key_group_count = key_group_count
        self._started_at_s = time.monotonic()
        self._busy_history = deque([(self._started_at_s, dict.fromkeys(self.counters, 0.0))], _BUSY_WINDOW_REPORT_COUNT)
        self._uncounted_cpu_s, self._other_cpu_s = time.process_time(), 0.0  # as of the last build_work call
        self._arrivals = dict.fromkeys(self.counters, 0.0)
        # By group: decaying record counts per key group.
        self._recent_counts = {each.group: np.zeros(key_group_count) for each in plan.operators.values()}
        self.unreported_counts = {group: np.zeros(key_group_count) for group in self._recent_counts}
        self._sampled_keys: dict[str, Array] = {}
        self._overhead_s, self._charged_at_s = 0.0, -math.inf  # as of the last charge_overhead call

    def count_keys(self, group: str, keys: Array, unreported_counts: Mapping[str, Array]) -> None:
        """Pass Epoch.unreported_counts: a queued epoch counts towards the load interval in which it started."""
        sample = self._sampled_keys[group] = keys[:: len(keys) // _MAX_SAMPLED_KEY_COUNT + 1].copy()
        key_groups = get_key_groups(hash_keys(sample)[0], self._key_group_count)
        for counts in (self._recent_counts[group], unreported_counts[group]):
            np.add.at(counts, key_groups, len(keys) / len(sample))

    def count_evenly(self, plan: OperatorPlan, record_count: int, unreported_counts: Mapping[str, Array]) -> None:
        """Count records that arrive by no key. Otherwise a few keyed records would stand for the group's whole load."""
        group, owned = plan.group, plan.owned
        for counts in (self._recent_counts[group], unreported_counts[group]):
            counts[owned] += record_count / max(int(owned.sum()), 1)

    def end_load_interval(self, readers: Mapping[int, SourceReader]) -> None:
        """Count later epochs and arrivals towards the next report."""
        for index in self.counters.keys() & readers.keys():
            readers[index].poll_end_offsets()
            self._measure_source(index, readers[index])
        self.unreported_counts = {group: np.zeros(self._key_group_count) for group in self._recent_counts}

    def charge_overhead(self) -> None:
        """Count the process's CPU time outside of tasks as the first operator's. It is a third of a small job's."""
        now_s, overhead_s = time.monotonic(), time.process_time() - sum([each.cpu_s for each in self.counters.values()])
        if now_s < self._charged_at_s + _MAX_CHARGE_INTERVAL_S:
            node_overhead_s = _NODE_OVERHEAD_LOAD * (now_s - self._charged_at_s)
            next(iter(self.counters.values())).busy_s += max(0.0, overhead_s - self._overhead_s) + node_overhead_s
        self._overhead_s, self._charged_at_s = overhead_s, now_s

    def build_metrics(
        self, readers: Mapping[int, SourceReader], stores: Mapping[int, StateStore]
    ) -> dict[str, OperatorMetrics]:
        """Return a copy of the metrics of each operator that is not restoring state. Poll the readers first."""
        now_s = time.monotonic()
        for index in self.counters.keys() & readers.keys():
            self._measure_source(index, readers[index])
        largest_shares = {}
        for group, counts in self._recent_counts.items():
            counts *= _RECENT_COUNT_DECAY
            largest_shares[group] = float(counts.max()) / max(float(counts.sum()), 1.0)
        loading_indexes = {index for index, store in stores.items() if store.is_loading}
        window_start_s, earlier_busy_s = self._busy_history[0]
        group_slots = dict.fromkeys(self._recent_counts, 0.0)
        for index, counters in self.counters.items():
            group = self._plans[index].group
            busy_fraction = (counters.busy_s - earlier_busy_s[index]) / max(now_s - window_start_s, 1.0)
            group_slots[group] += busy_fraction
            counters.elapsed_s = (now_s - self._started_at_s) * counters.subtask_count
            counters.max_busy_fraction = busy_fraction / counters.subtask_count
            counters.max_key_group_busy_fraction = busy_fraction * largest_shares[group]
            is_hot = counters.max_key_group_busy_fraction >= _MIN_HOT_KEY_BUSY_FRACTION
            counters.hot_key = self._find_hot_key(group) if is_hot and group in self._sampled_keys else ""
            if index in stores and index not in loading_indexes:
                counters.state_bytes = int(stores[index].get_key_group_bytes(self._plans[index].assigned).sum())
        self._measure_large_key_groups(group_slots)
        self._busy_history.append((now_s, {index: counters.busy_s for index, counters in self.counters.items()}))
        return {
            self._plans[index].name: msgspec.structs.replace(each)
            for index, each in self.counters.items()
            if index not in loading_indexes
        }

    def build_work(self, slot: Slot) -> list[GroupWork]:
        """Call it after build_metrics."""
        groups: dict[str, list[OperatorMetrics]] = {}
        for index, counters in self.counters.items():
            groups.setdefault(self._plans[index].group, []).append(counters)
        # Mostly that of the I/O thread, which a relay keeps busy.
        previous_s = self._uncounted_cpu_s
        self._uncounted_cpu_s = time.process_time() - sum([each.busy_s for each in self.counters.values()])
        self._other_cpu_s += max(0.0, self._uncounted_cpu_s - previous_s)
        return [
            GroupWork(
                slot,
                group,
                members[0].elapsed_s / members[0].subtask_count,
                members[0].records_in,
                sum([each.busy_s for each in members]),
                sum([each.cpu_s for each in members]),
                sum([each.core_wait_s for each in members]),
                any(each.hot_key for each in members),
                other_cpu_s=self._other_cpu_s / len(groups),
            )
            for group, members in groups.items()
        ]

    def build_loads(
        self, plan: WorkerPlan, counts: Mapping[str, Array], stores: Mapping[int, StateStore], has_counts: bool
    ) -> dict[str, KeyGroupLoad]:
        """plan is that of the reported epoch. With has_counts, add the key groups that a shift has since moved."""
        state_bytes = {group: np.zeros(self._key_group_count, "<i8") for group in self._recent_counts}
        for index in plan.operators.keys() & stores.keys():
            state_bytes[plan.operators[index].group] += stores[index].get_key_group_bytes(plan.operators[index].owned)
        masks = {each.group: each.owned for each in plan.operators.values()}
        if has_counts:
            masks = {group: owned | (counts[group] > 0) for group, owned in masks.items()}
        return {
            group: KeyGroupLoad(
                np.flatnonzero(mask).astype("<u2").tobytes(),
                counts[group][mask].astype("<f4").tobytes(),
                state_bytes[group][mask].tobytes(),
            )
            for group, mask in masks.items()
        }

    def _measure_source(self, index: int, reader: SourceReader) -> None:
        counters, group = self.counters[index], self._plans[index].group
        for partition in reader.partitions:
            arrival_count = reader.take_arrivals(partition)
            self._arrivals[index] += arrival_count
            for counts in (self._recent_counts[group], self.unreported_counts[group]):
                counts[get_partition_key_group(partition.series, self._key_group_count)] += arrival_count
        backlogs = [(round(reader.get_backlog(partition)), partition.name) for partition in reader.partitions]
        counters.records_arrived = round(self._arrivals[index])
        counters.backlog = sum(backlog for backlog, _ in backlogs)
        counters.partition_count = len({partition.series for partition in reader.partitions})
        counters.source_warning = reader.describe_warning()
        counters.max_partition_backlog, name = max(backlogs, default=(0, ""))
        counters.max_backlog_partition = name and reader.describe_partition(name)

    def _measure_large_key_groups(self, group_slots: Mapping[str, float]) -> None:
        for index, counters in self.counters.items():
            group = self._plans[index].group
            counts = self._recent_counts[group]
            slots = counts * (group_slots[group] / max(float(counts.sum()), 1.0))
            large_slots = slots[(slots >= LARGE_KEY_GROUP_SLOTS) & (counts >= _MIN_LARGE_KEY_GROUP_RECORD_COUNT)]
            counters.large_key_group_count, counters.large_key_group_slots = len(large_slots), float(large_slots.sum())

    def _find_hot_key(self, group: str) -> str:
        sample = self._sampled_keys[group]
        keys = sample[
            get_key_groups(hash_keys(sample)[0], self._key_group_count) == self._recent_counts[group].argmax()
        ]
        return next((str(key)[:100] for key, count in Counter(keys.tolist()).items() if count > len(keys) / 2), "")
