"""The overload that the coordinator's shifts leave to the controller. See journal/uneven-machines.md."""

import numpy as np

from streamscale.scheduler.demand import JobDemand, WeightedPlacement, compute_peak_worker_load
from streamscale.scheduler.layout import Floats
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.shares import Subtasks, WorkerTable, compute_shares


def compute_unrelieved_peak_load(
    ledger: Ledger, weighted: WeightedPlacement, demand: JobDemand, saturation_limit: float
) -> float:
    """Return the slots that the busiest worker needs, without what is due to fluctuating speeds.

    Shifts divide a group by speed, so its load is its demand over its workers' total speed. While that stays below
    saturation_limit for every group, the speeds of its nodes are no reason for a move.
    """
    layout, speeds = weighted.layout, ledger.speeds
    peak_load = compute_peak_worker_load(weighted, demand, speeds)
    uneven_ids = {key for key in layout.node_ids if key in speeds}
    if peak_load <= 1 or not uneven_ids or not uneven_ids <= ledger.fluctuating_node_ids:
        return peak_load
    worker_speeds, groups = layout.get_speeds(speeds), [demand[name] for name in layout.names]
    is_spread = np.array([len(set(layout.nodes[members].tolist())) > 1 for members in layout.is_member])
    is_shifted = is_spread & [group.is_divisible or group.can_shift for group in groups]
    if not is_shifted.any() or any(group.hot_shares for group in groups):
        return peak_load
    group_indexes, workers = layout.is_member.nonzero()
    subtasks = Subtasks(group_indexes, workers, np.ones(len(workers)))
    group_slots = np.array([min(group.reserved_slots, group.parallelism) for group in groups])

    def compute_level(each_speed: Floats) -> float:
        table = WorkerTable(each_speed, layout.nodes, np.full(len(each_speed), np.inf), np.zeros(len(each_speed)))
        limit = max(1.0, (group_slots / (layout.is_member @ each_speed)).max())
        return float(compute_shares(table, subtasks, group_slots, is_shifted, limit)[1].max())

    if (level := compute_level(worker_speeds)) <= saturation_limit:
        level = compute_level(np.where(layout.is_member[~is_shifted].any(axis=0), worker_speeds, 1.0))
    return min(peak_load, level)
