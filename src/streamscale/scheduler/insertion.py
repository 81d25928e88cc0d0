"""Chooses the workers for a forward group's missing subtasks, many at a time. See journal/linear-placement.md."""

import numpy as np

from streamscale.scheduler.job_model import JobModel, Mask
from streamscale.scheduler.layout import Floats, Indexes
from streamscale.scheduler.shares import LOAD_TOLERANCE, MIN_RELATIVE_SHARE, Subtasks

# The tiers of workers. The subtask fits beside the worker's load; the worker is idle but slow, or on a nearly full
# node; the worker's other subtasks must give load to the rest of their groups.
_FITTING, _IDLE, _SHARED = range(3)
# A shared worker counts as this much busier for each subtask of the group on its node.
_COLOCATION_PENALTY = 0.05


def select_workers(
    model: JobModel,
    subtasks: Subtasks,
    group: int,
    max_count: int,
    limit: float,
    must_fit: bool,
    excluded_workers: Indexes | None,
) -> Indexes:
    """Return up to max_count equally suitable workers, each on another node. Empty if no worker is allowed.

    A subtask fits if the load of its worker and node stays within limit. Nodes with fewer subtasks of group come first.
    """
    table, shares = model.build_table(subtasks), model.estimate_shares(subtasks)
    added_bytes = model.sum_added_bytes(subtasks, shares)
    is_allowed = model.find_allowed_workers(subtasks, added_bytes, group, 1 / model.parallelism[group])
    if excluded_workers is not None:
        is_allowed[excluded_workers] = False
    added_work = model.subtask_loads[group] + model.get_displaced_hot_work(subtasks)[group]
    work = model.group_loads[subtasks.groups] * shares
    thread_loads, added_loads = table.sum_thread_loads(subtasks.workers, work), added_work / model.speeds
    node_loads = table.sum_node_loads(thread_loads)
    raised_node_loads = node_loads + added_loads / table.node_slot_counts
    loads = np.maximum(thread_loads + added_loads, raised_node_loads) + 1e-3 * raised_node_loads
    is_used = np.bincount(subtasks.workers, minlength=len(thread_loads)) > 0
    tiers = np.where(loads <= max(limit, added_work) + LOAD_TOLERANCE, _FITTING, _SHARED)
    if model.group_loads.sum() <= limit:  # a job below one slot never gets a second worker
        tiers[is_used] = _FITTING
    if must_fit:
        is_allowed &= tiers == _FITTING
    if not is_allowed.any():
        return np.zeros(0, np.int64)
    free_slots = (1 - node_loads) * table.node_slot_counts
    is_idle = ~is_used & (free_slots >= added_work / 2) & (model.speeds >= 2 * MIN_RELATIVE_SHARE)
    if model.is_divisible[group] and model.worker_counts[group] > 1:
        tiers[is_idle & (tiers == _SHARED)] = _IDLE
    tier, node_counts = tiers[is_allowed].min(), model.count_by_node(subtasks, group)[model.nodes]
    is_allowed &= tiers == tier
    if tier == _SHARED:
        loads += _COLOCATION_PENALTY * node_counts
        free_loads = max(limit, model.mean_load) - np.maximum(thread_loads, node_loads)
        loads = _predict_shared_loads(model, subtasks, work, free_loads, loads, is_allowed, added_work)
        max_count = max(1, min(max_count, int(np.count_nonzero(np.bincount(model.nodes[is_allowed]))) // 4))
    else:
        # A worker that holds the group's state needs no transfer, and a used one no further process.
        ranks = 4 * node_counts + 2 * (model.held_shares[group] == 0) + ~is_used
        is_allowed &= ranks == ranks[is_allowed].min()
    # Of equally loaded workers, that with the emptiest disk is preferred, which spreads the transfer too.
    free_bytes = (model.free_bytes - added_bytes)[model.nodes]
    loads -= 1e-5 * bool(model.group_bytes[group]) * free_bytes / max(1.0, free_bytes.max())
    workers = np.flatnonzero(is_allowed)
    workers = workers[loads[workers].argsort(kind="stable")]
    return np.asarray(workers[rank_within_keys(model.nodes[workers]) == 0][:max_count])


def select_swap(model: JobModel, subtasks: Subtasks, shares: Floats, source: int, level: float) -> int | None:
    """Return the subtask whose exchange with source lowers their workers' loads the most, or None.

    Only the work that the rest of a group cannot take below level counts.
    """
    (groups, workers, _), table = subtasks, model.build_table(subtasks)
    group, worker, speeds = groups[source], workers[source], model.speeds[workers]
    work = model.group_loads[groups] * shares
    slack = (np.maximum(level - table.sum_thread_loads(workers, work), 0) * model.speeds)[workers]
    movable_work = (np.bincount(groups, slack)[groups] - slack) * model.is_divisible[groups]
    fixed_work = np.maximum(work - movable_work, MIN_RELATIVE_SHARE * work)
    loads, moved_work = table.sum_thread_loads(workers, fixed_work)[workers], fixed_work[source] - fixed_work
    gains = loads[source] ** 8 + loads**8
    gains -= (loads[source] - moved_work / speeds[source]) ** 8 + (loads + moved_work / speeds) ** 8
    hot_work = model.get_hot_work(subtasks)
    added_bytes = model.sum_added_bytes(subtasks, shares)
    is_allowed = model.find_allowed_workers(subtasks, added_bytes, group, shares[source])[workers] & (gains > 0)
    is_allowed &= model.is_accepting[worker] & ~np.isin(groups, groups[workers == worker])
    is_allowed &= hot_work + hot_work[source] == 0
    return int(np.where(is_allowed, gains, -np.inf).argmax()) if is_allowed.any() else None


def rank_within_keys(keys: Indexes) -> Indexes:
    """Return, for each element, how many earlier ones have the same key. No key may be negative."""
    counts = np.bincount(keys)
    # NumPy sorts integers of up to 16 bits in linear time.
    order = keys.astype(np.min_scalar_type(len(counts))).argsort(kind="stable")
    ranks = np.empty(len(keys), np.int64)
    ranks[order] = np.arange(len(keys)) - (counts.cumsum() - counts)[keys[order]]
    return ranks


def _predict_shared_loads(
    model: JobModel,
    subtasks: Subtasks,
    work: Floats,
    free_loads: Floats,
    loads: Floats,
    is_allowed: Mask,
    added_work: float,
) -> Floats:
    """Return loads without the work that the other workers of each subtask's group can take within their free_loads.

    The allowed workers of one group compete for that slack in the order of their loads, so the groups with the most
    slack get the most subtasks beside theirs, and all end with about the same headroom.
    """
    (groups, workers, _), worker_count = subtasks, len(loads)
    fractions = work / np.maximum(np.bincount(workers, work, worker_count), 1e-9)[workers]
    slack = (free_loads * model.speeds)[workers] * fractions
    other_slack = np.bincount(groups, slack)[groups] - slack
    order = np.lexsort((loads[workers], ~is_allowed[workers]))
    other_slack[order] -= rank_within_keys(groups[order]) * added_work
    is_movable = model.is_divisible[groups] & (np.bincount(groups)[groups] > 1)
    movable_work = np.clip(other_slack, 0, (1 - MIN_RELATIVE_SHARE) * work) * is_movable
    # Among workers that can shed equally much, those whose groups keep the most headroom come first.
    headroom = other_slack / np.maximum(model.group_loads, 1.0)[groups] * fractions * is_movable
    relief: Floats = np.bincount(workers, movable_work + 0.5 * headroom.clip(-1, 1), worker_count) / model.speeds
    return loads - relief
