"""What each worker sends and receives when key groups change their owners, and how long that takes."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.balancing import find_moved_key_groups
from streamscale.graph.transfer import estimate_transfer_cpu_s, estimate_transfer_s
from streamscale.scenario.format import ClusterTable

# For each forward group: (worker, the fraction of the group's key groups).
_Fractions = dict[str, list[tuple[Slot, float]]]


class TransferCost(NamedTuple):
    duration_s: float
    cpu_s: dict[Slot, float]


def sum_by_node(worker_values: Mapping[Slot, float]) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for slot, value in worker_values.items():
        totals[slot.node_id] += value
    return totals


class StateTransfer:
    """The key groups of stateful_groups that move from previous to target. Without previous, all of them do."""

    def __init__(self, previous: Assignment | None, target: Assignment, stateful_groups: list[str]) -> None:
        self._sent: _Fractions = defaultdict(list)
        self._received: _Fractions = defaultdict(list)
        for name in stateful_groups:
            is_moved = find_moved_key_groups(previous, target, name) if previous else slice(None)
            for assignment, fractions in ((previous, self._sent), (target, self._received)):
                if assignment:
                    owners = assignment.get_owners(name)
                    values = (np.bincount(owners[is_moved]) / len(owners)).tolist()
                    fractions[name] = [
                        each for each in zip(assignment.placement[name], values, strict=False) if each[1]
                    ]

    def sum_by_worker(self, group_values: Mapping[str, float], includes_senders: bool = False) -> dict[Slot, float]:
        """Divide each group's value evenly among its key groups, and sum those that each worker receives."""
        totals: dict[Slot, float] = defaultdict(float)
        for fractions in (self._received, self._sent) if includes_senders else (self._received,):
            for name, entries in fractions.items():
                for slot, fraction in entries:
                    totals[slot] += group_values[name] * fraction
        return totals


def estimate_cost(
    worker_bytes: Mapping[Slot, float],
    key_counts: Mapping[Slot, float],
    busy_fractions: Mapping[Slot, float],
    cluster: ClusterTable,
) -> TransferCost:
    factor, link_bytes_per_s = cluster.transfer_cpu_factor, cluster.network_mb_per_s * 2**20
    durations_s = [
        estimate_transfer_s(factor * size_bytes, busy_fractions.get(slot, 0.0), 1, factor * key_counts[slot], math.inf)
        for slot, size_bytes in worker_bytes.items()
    ]
    durations_s += [size_bytes / link_bytes_per_s for size_bytes in sum_by_node(worker_bytes).values()]
    cpu_s = {
        slot: factor * estimate_transfer_cpu_s(size_bytes, key_counts[slot])
        for slot, size_bytes in worker_bytes.items()
    }
    return TransferCost(max(durations_s, default=0.0), cpu_s)
