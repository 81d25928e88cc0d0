"""Swaps subtasks until each forward group is spread over the job's nodes, whose slots slow down together."""

import numpy as np

from streamscale.scheduler.insertion import rank_within_keys
from streamscale.scheduler.job_model import SMALL_STATE_BYTES, JobModel
from streamscale.scheduler.layout import Floats
from streamscale.scheduler.shares import Subtasks

# On fewer nodes, any one of them is a large part of the job.
MIN_SPREAD_NODE_COUNT = 4
# A swap may raise a worker's load by this much, which shares then remove.
_MAX_ADDED_LOAD = 0.15


def spread_groups(
    model: JobModel, subtasks: Subtasks, shares: Floats, limit: float, is_urgent: bool
) -> Subtasks | None:
    """Return subtasks with fewer of one group on one node, or None if no swap achieves that.

    A node should have at most its part of a group's subtasks, rounded up. A subtask beyond that is swapped only if it
    moves anyway or has little state. Its partner is the subtask that moves the least state. With is_urgent, no
    running worker receives much state.
    """
    groups, workers, node_count = subtasks.groups, subtasks.workers.copy(), len(model.free_bytes)
    nodes = model.nodes[workers]
    node_sizes = np.bincount(model.nodes[np.unique(workers)], minlength=node_count)
    if np.count_nonzero(node_sizes) < MIN_SPREAD_NODE_COUNT:
        return None
    max_counts = np.ceil(np.outer(np.bincount(groups), node_sizes / node_sizes.sum()) - 1e-9)
    size_bytes = model.group_bytes[groups] * shares
    held_bytes = size_bytes * (model.held_shares[groups, workers] > 0)
    order = (-held_bytes).argsort(kind="stable")
    is_excess = rank_within_keys((groups * node_count + nodes)[order]) >= max_counts[groups, nodes][order]
    is_movable = (model.get_hot_work(subtasks) == 0) & model.is_accepting[workers]
    sources = order[is_excess & is_movable[order] & (held_bytes[order] <= SMALL_STATE_BYTES)]
    if not len(sources):
        return None

    counts, is_member = np.zeros(max_counts.shape), np.zeros(model.held_shares.shape, bool)
    np.add.at(counts, (groups, nodes), 1)
    is_member[groups, workers] = True
    work, table = model.group_loads[groups] * shares, model.build_table(subtasks)
    thread_loads = table.sum_thread_loads(workers, work)
    max_loads = np.maximum(thread_loads, limit) + _MAX_ADDED_LOAD * model.is_divisible.all()
    free_bytes = model.free_bytes - model.sum_added_bytes(subtasks, shares)
    prices = held_bytes / max(size_bytes.mean(), SMALL_STATE_BYTES) + 0.1 * model.is_running[workers]
    for source in sources.tolist():
        group, worker, node = groups[source], workers[source], nodes[source]
        if counts[group, node] <= max_counts[group, node]:
            continue
        others = np.flatnonzero(
            is_movable & (counts[group] < max_counts[group])[nodes] & (counts[:, node] < max_counts[:, node])[groups]
        )
        other_workers, added_work = workers[others], work[others] - work[source]
        is_allowed = ~is_member[group, other_workers] & ~is_member[groups[others], worker]
        is_allowed &= thread_loads[worker] + added_work / model.speeds[worker] <= max_loads[worker]
        is_allowed &= (thread_loads - max_loads)[other_workers] <= added_work / model.speeds[other_workers]
        is_allowed &= size_bytes[others] <= free_bytes[node] + size_bytes[source] - held_bytes[source]
        is_allowed &= size_bytes[source] <= free_bytes[nodes[others]] + (size_bytes - held_bytes)[others]
        if is_urgent:
            is_allowed &= ~model.is_running[other_workers] | (size_bytes[source] <= SMALL_STATE_BYTES)
            is_allowed &= ~model.is_running[worker] | (size_bytes[others] <= SMALL_STATE_BYTES)
        if not is_allowed.any():
            continue
        other = others[np.where(is_allowed, prices[others] + np.abs(added_work), np.inf).argmin()]
        for index, sign in ((source, -1), (other, -1), (source, 1), (other, 1)):
            if (index, sign) == (source, 1):
                workers[[source, other]], nodes[[source, other]] = workers[[other, source]], nodes[[other, source]]
                held_bytes[[source, other]], is_movable[[source, other]] = 0.0, False
            counts[groups[index], nodes[index]] += sign
            is_member[groups[index], workers[index]] = sign > 0
            thread_loads[workers[index]] += sign * work[index] / model.speeds[workers[index]]
            free_bytes[nodes[index]] -= sign * (size_bytes[index] - held_bytes[index])
    return None if (workers == subtasks.workers).all() else subtasks._replace(workers=workers)
