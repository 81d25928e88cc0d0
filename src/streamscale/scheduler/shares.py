"""Divides each forward group's load among its workers so that none exceeds a limit, or else the busiest is least."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.scheduler.demand import FIXED_LOAD_FRACTION
from streamscale.scheduler.layout import Floats, Indexes

# A subtask keeps about this fraction of an equal share: below it, its fixed cost per epoch outweighs its work.
MIN_RELATIVE_SHARE = 0.15
_STEP_EXPONENT = 1.5  # 2 and above oscillate
# Loads that differ by less than this fraction count as equal.
LOAD_TOLERANCE = 0.01


class WorkerTable(NamedTuple):
    """The slots that a job may use. A load is the fraction of a slot's time, so a slower slot has a higher one."""

    speeds: Floats
    node_indexes: Indexes
    node_slot_counts: Floats  # by worker
    foreign_loads: Floats  # by worker: the total load of other jobs on its node
    hot_work: Floats | float = 0.0  # by worker: the slots that its hot subtasks take beyond an equal share

    def sum_thread_loads(self, workers: Indexes, work: Floats) -> Floats:
        """Return each worker's load. work has the slots that each subtask takes at normal speed."""
        return (np.bincount(workers, work, len(self.speeds)) + self.hot_work) / self.speeds

    def sum_node_loads(self, thread_loads: Floats) -> Floats:
        """Return, for each worker, the mean load of its node's slots."""
        own_loads = np.bincount(self.node_indexes, thread_loads)[self.node_indexes]
        return (own_loads + self.foreign_loads) / self.node_slot_counts


class Subtasks(NamedTuple):
    """One element for each pair of a forward group and a worker that runs it."""

    groups: Indexes
    workers: Indexes
    weights: Floats  # relative shares, before limits apply

    def append_subtasks(self, group: int, workers: Indexes, weights: Floats) -> "Subtasks":
        return Subtasks(
            np.append(self.groups, np.full(len(workers), group)),
            np.append(self.workers, workers),
            np.append(self.weights, weights),
        )

    def remove_subtasks(self, indexes: Indexes) -> "Subtasks":
        return Subtasks(
            np.delete(self.groups, indexes), np.delete(self.workers, indexes), np.delete(self.weights, indexes)
        )


def compute_shares(
    table: WorkerTable,
    subtasks: Subtasks,
    group_loads: Floats,
    is_divisible: NDArray[np.bool_],
    limit: Floats | float,
    is_hot: NDArray[np.bool_] | bool = False,
    max_shares: Floats | float = np.inf,
) -> tuple[Floats, Floats]:
    """Return each subtask's share of its group, and the load of its worker or node, whichever is higher.

    This is iterative proportional fitting. Shares start in proportion to weights, and only workers above limit are
    discounted, so no state moves unless a worker needs it. A group that is not divisible keeps equal shares.
    The last three are by subtask. A hot one is not discounted, since that would only move its large key group.
    """
    groups, workers, weights = subtasks
    totals, is_weighted = group_loads[groups], is_divisible[groups]
    equal_shares = 1 / np.bincount(groups)[groups]
    min_shares = MIN_RELATIVE_SHARE * equal_shares
    discounts, loads = np.ones(len(workers)), np.zeros(len(workers))
    for _ in range(round(1 / LOAD_TOLERANCE)):  # at worst, the error is the inverse of the iteration count
        shares = np.where(is_weighted, weights * np.maximum(discounts, is_hot), 1.0)
        shares /= np.bincount(groups, shares)[groups]
        discounts *= np.maximum(1.0, min_shares / shares)
        shares = np.maximum(shares, min_shares)
        shares /= np.bincount(groups, shares)[groups]
        thread_loads = table.sum_thread_loads(
            workers, totals * (shares + FIXED_LOAD_FRACTION * (equal_shares - shares))
        )
        previous_loads, loads = loads, np.maximum(thread_loads, table.sum_node_loads(thread_loads))[workers]
        if np.abs(loads - previous_loads).max() < LOAD_TOLERANCE / 10:
            break
        factors = (limit / loads.clip(limit / 100, limit * 100)) ** _STEP_EXPONENT
        discounts = np.minimum(1.0, discounts * np.minimum(factors, max_shares / shares))
    return shares, loads
