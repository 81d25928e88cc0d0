"""Finds the subtasks to which a large key group gives much more load than their group's mean."""

from collections import defaultdict

from streamscale.autoscaler.metrics import LARGE_KEY_GROUP_SLOTS, JobMetrics
from streamscale.autoscaler.work import GroupWork
from streamscale.control.views import JobView
from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.scheduler.demand import HotShares

_MIN_SKEW = 1.25  # a hot subtask's share of the records, over the share that it was given
_MIN_INTERVAL_S = 2.5


class HotSubtaskTracker:
    def __init__(self) -> None:
        self.hot_shares: dict[str, HotShares] = {}  # by forward group
        self.outdated_groups: set[str] = set()  # their hot_shares are of an earlier attempt or generation
        self._execution = (0, 0)  # (attempt, generation)
        self._counters: dict[str, dict[Slot, GroupWork]] = {}  # by forward group, at the start of its interval

    def add_sample(self, metrics: JobMetrics, view: JobView) -> None:
        """metrics must be of view's generation."""
        if (execution := (metrics.attempt, metrics.generation)) != self._execution:
            self._execution, self._counters = execution, {}
            self.outdated_groups = set(self.hot_shares)
        key_group_slots: dict[str, float] = defaultdict(float)
        for name in metrics.operators.keys() & view.graph.group_names.keys():
            key_group_slots[view.graph.group_names[name]] += metrics.operators[name].max_key_group_busy_fraction
        for group, slots in (view.placement or {}).items():
            if len(slots) == 1 or (key_group_slots[group] < LARGE_KEY_GROUP_SLOTS and group not in self.hot_shares):
                self.outdated_groups.discard(group)
                self.hot_shares.pop(group, None)
                self._counters.pop(group, None)
                continue
            shares = get_slot_shares(slots, view.shares.get(group))
            counters = {work.slot: work for work in metrics.work if work.group == group}
            if counters.keys() == shares.keys():
                self._update_group(group, counters, shares, key_group_slots[group])

    def _update_group(
        self, group: str, counters: dict[Slot, GroupWork], shares: dict[Slot, float], key_group_slots: float
    ) -> None:
        previous, rates, busy_slots = self._counters.setdefault(group, counters), {}, 0.0
        for slot, work in counters.items():
            start = previous.setdefault(slot, work)
            if (elapsed_s := work.elapsed_s - start.elapsed_s) < _MIN_INTERVAL_S:
                return
            rates[slot] = (work.record_count - start.record_count) / elapsed_s
            busy_slots += (work.busy_s - start.busy_s) / elapsed_s
        self._counters[group], total_rate = counters, sum(rates.values())
        # Balancing removes any other skew. key_group_slots starts at 0 in each generation.
        is_indivisible = group in self.outdated_groups or key_group_slots >= max(
            LARGE_KEY_GROUP_SLOTS, _MIN_SKEW * busy_slots / len(shares)
        )
        self.outdated_groups.discard(group)
        self.hot_shares[group] = tuple(
            (slot, rate / total_rate)
            for slot, rate in sorted(rates.items())
            if is_indivisible and rate > _MIN_SKEW * max(shares[slot], 1 / len(shares)) * total_rate
        )
        if not self.hot_shares[group]:
            del self.hot_shares[group]
