"""Decides which key groups of one forward group to lend or return, so that none of its workers is overloaded.

A load is the fraction of its time that a worker needs. It is predicted from the key groups that the worker will hold,
so a shift that has not taken effect yet is not repeated. See journal/shifts.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.cluster.coordinator.shifting.costs import Floats
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.shifts import Holders

# Below this load a worker absorbs its fluctuations, whatever the others have.
MIN_OVERLOAD = 0.8
# An overloaded worker is relieved to the level that all of the group's workers would share, but no further than this.
_MIN_LEVEL = 0.65
# A smaller excess over the level is mostly noise. To follow it costs more in transfers and reads than it gains.
_OVERLOAD_MARGIN = 0.13
# The smallest difference in load that is worth a transfer.
_MIN_EXCESS = 0.04
# Receivers may exceed the level by this much, so that a few of them suffice.
_RECEIVER_EXCESS = 0.04
# A lender takes load back only if it is this far below the level. Slow hosts are often fast for a second.
_RECALL_MARGIN = 0.1
# A worker keeps this much of its own load, or its fixed costs would hide that it is fast again.
_MIN_KEPT_FRACTION = 0.2
_MAX_PARTNER_COUNT = 4  # of one worker in one shift
# In load. A former borrower has a connection to the lender, and many of its values.
_FORMER_BORROWER_BONUS = 0.15


class GroupLoans:
    """The holders of one forward group's key groups."""

    def __init__(self, owners: Holders, worker_count: int) -> None:
        self.owners = self.holders = owners
        self.last_borrowers = owners.copy()
        self.worker_count = worker_count
        # Of each key group: its fraction of the group's records, and its state.
        self.fractions: Floats = np.full(len(owners), 1 / len(owners))
        self.state_bytes: NDArray[np.int64] = np.zeros(len(owners), np.int64)
        # A worker that must not borrow the key group, or its owner.
        self.excluded_borrowers = owners
        self._order = owners.argsort(kind="stable")
        self._bounds = owners[self._order].searchsorted(np.arange(worker_count + 1))
        self.is_empty = np.diff(self._bounds) == 0  # by worker: it owns nothing, so it must borrow its whole share
        self.update_shares()

    def update_shares(self) -> None:
        self.shares: Floats = np.bincount(self.holders, self.fractions, self.worker_count).astype(np.float64)
        (self.lent_key_groups,) = (self.holders != self.owners).nonzero()

    def get_own_key_groups(self, worker: int) -> NDArray[np.int64]:
        return self._order[self._bounds[worker] : self._bounds[worker + 1]]

    def get_excluded_loans(self) -> KeyGroupMask:
        excluded: KeyGroupMask = (self.holders != self.owners) & (self.holders == self.excluded_borrowers)
        return excluded


@dataclass
class WorkerLimits:
    """By worker of the group. Balancing updates the arrays."""

    loads: Floats  # over all of its groups, by recent costs
    worst_loads: Floats  # by the higher of its recent and its lasting cost, which decides what it can take
    transfer_budgets_s: Floats  # for this shift
    free_bytes: Floats  # for borrowed state
    max_cold_bytes: Floats  # for this shift: of the key groups that it has not borrowed last time


class GroupCosts(NamedTuple):
    recent_loads: Floats  # of each worker, if it had all of the group's records
    worst_loads: Floats
    loan_s: float  # for one key group
    return_s: float


def compute_level(loans: GroupLoans, group_loads: Floats, worker_loads: Floats) -> float:
    """Return the load that all workers would have if the group's records were divided to equalize it."""
    other_loads, is_used = worker_loads - group_loads * loans.shares, np.ones(len(group_loads), bool)
    while True:
        level = float((1 + (other_loads / group_loads)[is_used].sum()) / (1 / group_loads)[is_used].sum())
        if not (is_full := is_used & (other_loads > level)).any() or is_full.sum() == is_used.sum():
            return level
        is_used &= ~is_full


def get_overload_threshold(level: float) -> float:
    return max(MIN_OVERLOAD, level + _OVERLOAD_MARGIN)


class GroupBalancer:
    """One shift of one group. A key group moves at most once, and only from or to its owner."""

    def __init__(self, loans: GroupLoans, costs: GroupCosts, limits: WorkerLimits) -> None:
        self._loans = loans
        self._costs = costs
        self._limits = limits
        self._holders = loans.holders.copy()
        self._level = compute_level(loans, costs.recent_loads, limits.loads)
        self._has_empty_worker = bool(loans.is_empty.any())
        self._threshold = get_overload_threshold(self._level)
        min_level = _MIN_LEVEL
        if self._has_empty_worker:
            self._threshold, min_level = self._level * (1 + _MIN_EXCESS), 0.0
        self._level = max(self._level, min_level)
        self._max_load = max(compute_level(loans, costs.worst_loads, limits.worst_loads), min_level) + _RECEIVER_EXCESS

    def plan_holders(self) -> Holders:
        limits = self._limits
        overloaded = np.flatnonzero(limits.loads > self._threshold)
        for worker in overloaded[np.argsort(-limits.loads[overloaded])].tolist():
            self._relieve_worker(worker)
        for owner in np.unique(self._loans.owners[self._loans.lent_key_groups]).tolist():
            self._recall_loans(owner)
        return self._holders

    def _relieve_worker(self, worker: int) -> None:
        """Each of the worker's groups gives up the same fraction. Returns come first, since they need no reads."""
        loans, limits = self._loans, self._limits
        excess = loans.shares[worker] * (1 - self._level / limits.loads[worker])
        borrowed = loans.lent_key_groups[self._holders[loans.lent_key_groups] == worker]
        for owner in np.unique(loans.owners[borrowed]).tolist():
            candidates = borrowed[loans.owners[borrowed] == owner]
            excess -= self._move_key_groups(worker, owner, candidates, min(excess, self._get_room(owner)))
        own = loans.get_own_key_groups(worker)
        kept = own[(loans.holders[own] == worker) & (loans.fractions[own] > 0)]
        excess = min(excess, loans.fractions[kept].sum() - _MIN_KEPT_FRACTION * loans.fractions[own].sum())
        # The most load for the least state.
        kept = kept[np.argsort((loans.state_bytes[kept] + 1) / loans.fractions[kept], kind="stable")]
        scores = limits.worst_loads.copy()
        scores[np.unique(loans.last_borrowers[own])] -= _FORMER_BORROWER_BONUS
        scores[(limits.transfer_budgets_s <= 0) | (limits.worst_loads >= self._max_load)] = np.inf
        for borrower in np.argsort(scores)[:_MAX_PARTNER_COUNT].tolist():
            # A small remainder is not worth another partner.
            if excess * self._costs.recent_loads[worker] < _MIN_EXCESS / 2 or scores[borrower] == np.inf:
                break
            candidates = kept[(self._holders[kept] == worker) & (loans.excluded_borrowers[kept] != borrower)]
            # First those whose values the borrower has, and last those whose values another has.
            last_borrowers = loans.last_borrowers[candidates]
            ranks = np.where(last_borrowers == borrower, 0, np.where(last_borrowers == worker, 1, 2))
            candidates = candidates[ranks.argsort(kind="stable")]
            excess -= self._move_key_groups(worker, borrower, candidates, min(excess, self._get_room(borrower)))

    def _recall_loans(self, owner: int) -> None:
        """End the owner's loans if it has room for all of them, or else as many as bring it up to the level."""
        loans, load = self._loans, self._limits.worst_loads[owner]
        own = loans.get_own_key_groups(owner)
        lent = own[(loans.holders[own] != owner) & (self._holders[own] != owner)]
        full_load = load + self._costs.worst_loads[owner] * loans.fractions[lent].sum()
        if full_load < max(MIN_OVERLOAD - _MIN_EXCESS, self._level + _MIN_EXCESS) and not self._has_empty_worker:
            room = np.inf
        elif load < self._level - _RECALL_MARGIN:
            room = (self._level - load) / self._costs.worst_loads[owner]
        else:
            return
        borrowers = np.unique(loans.holders[lent])
        for borrower in borrowers[np.argsort(-self._limits.loads[borrowers])[:_MAX_PARTNER_COUNT]].tolist():
            room -= self._move_key_groups(borrower, owner, lent[loans.holders[lent] == borrower], room)

    def _get_room(self, worker: int) -> float:
        """Return the fraction of the group's records that the worker can take."""
        return float((self._max_load - self._limits.worst_loads[worker]) / self._costs.worst_loads[worker])

    def _move_key_groups(self, sender: int, receiver: int, candidates: NDArray[np.int64], max_fraction: float) -> float:
        """Move the first candidates that fit all limits, and return their fraction of the group's records."""
        loans, limits, costs = self._loans, self._limits, self._costs
        budget_s = min(limits.transfer_budgets_s[sender], limits.transfer_budgets_s[receiver])
        candidates = candidates[loans.fractions[candidates] <= max_fraction]
        if budget_s <= 0 or not len(candidates) or sender == receiver:
            return 0.0
        is_return = loans.owners[candidates[0]] == receiver
        # The two workers divide this time.
        transfer_s = max(1e-6, costs.return_s if is_return else costs.loan_s) / 2
        is_moved = loans.fractions[candidates].cumsum() <= max_fraction
        if not is_return:
            is_moved &= loans.state_bytes[candidates].cumsum() <= max(0.0, limits.free_bytes[receiver])
            cold_bytes = loans.state_bytes[candidates] * (loans.last_borrowers[candidates] != receiver)
            # The first is exempt, or a large key group could never move.
            is_moved &= (cold_bytes == 0) | (cold_bytes.cumsum() - cold_bytes < limits.max_cold_bytes[receiver])
        moved = candidates[is_moved][: max(1, int(budget_s / transfer_s))]
        self._holders[moved], fraction = receiver, float(loans.fractions[moved].sum())
        if not is_return:
            limits.free_bytes[receiver] -= loans.state_bytes[moved].sum()
            limits.max_cold_bytes[receiver] -= loans.state_bytes[moved[loans.last_borrowers[moved] != receiver]].sum()
        for worker, sign in (sender, -1), (receiver, 1):
            limits.loads[worker] += sign * fraction * costs.recent_loads[worker]
            limits.worst_loads[worker] += sign * fraction * costs.worst_loads[worker]
            limits.transfer_budgets_s[worker] -= len(moved) * transfer_s
        return fraction
