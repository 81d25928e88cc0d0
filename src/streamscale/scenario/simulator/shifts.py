"""A fluid model of the coordinator's shifts, and of the queues that form at slow workers until a shift arrives."""

import math

import numpy as np

from streamscale.scenario.curve import Floats
from streamscale.scenario.simulator import constants
from streamscale.scenario.simulator.layout import Layout
from streamscale.scenario.simulator.topology import sum_by_index

_TINY = 1e-12


class ShiftModel:
    """Loans follow the measured speeds with a delay. A new attempt starts without any."""

    def __init__(self, layout: Layout, step_s: float) -> None:
        self._layout = layout
        # How far the loans approach their target by the end of a step, and on average during it.
        self._end_weight = -math.expm1(-step_s / constants.SHIFT_DELAY_S)
        self._mean_weight = 1 - self._end_weight * constants.SHIFT_DELAY_S / step_s
        self._switched_groups: list[int] = []

    def continue_loans(self, groups: list[int]) -> None:
        """A live rescale has replaced the assignment of these forward groups. Most of their loans outlast it."""
        self._switched_groups += groups

    def advance_loans(self, shares: Floats, min_shares: Floats, group_loads: Floats, is_backlogged: Floats) -> Floats:
        """Return the mean share that each subtask borrows in the next step; a lender's is negative.

        shares and min_shares are by subtask and without loans. The other arguments are by forward group.
        """
        layout, groups = self._layout, self._layout.subtask_groups
        slowdowns = layout.subtask_slowdowns
        loads = layout.sum_by_worker(group_loads, shares * slowdowns)[layout.subtask_workers] + _TINY
        capacities = shares / loads  # the share that a subtask would hold at a load of 1
        levels = 1 / (sum_by_index(groups, capacities, 0) + _TINY)
        # Under a backlog, the demand is the rate at which the tightest group would be full.
        scales = np.where(is_backlogged, np.minimum(layout.spread_job_maximums(levels), 1.0), 1.0)
        limits = np.maximum(levels + constants.SHIFT_MARGIN * scales, constants.MIN_SHIFTED_LOAD * scales)
        max_shares = np.maximum(limits[groups] * capacities, np.maximum(min_shares, constants.MIN_KEPT_SHARE * shares))
        lent, free = np.maximum(shares - max_shares, 0.0), np.maximum(max_shares - shares, 0.0)
        lent_totals, free_totals = sum_by_index(groups, lent, 0), sum_by_index(groups, free, 0)
        moved = np.minimum(lent_totals, free_totals)
        loans = free * (moved / (free_totals + _TINY))[groups] - lent * (moved / (lent_totals + _TINY))[groups]
        if self._switched_groups:
            is_switched, self._switched_groups = np.isin(groups, self._switched_groups), []
            layout.borrowed_shares[is_switched] = constants.CONTINUED_LOAN_FRACTION * loans[is_switched]
        changes = loans - layout.borrowed_shares
        layout.borrowed_shares += self._end_weight * changes
        return np.asarray(loans - (1 - self._mean_weight) * changes)
