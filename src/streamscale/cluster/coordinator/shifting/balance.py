"""Decides which key groups of one forward group to lend or return, so that none of its workers is overloaded.

A load is the fraction of its time that a worker needs. It is predicted from the key groups that the worker will hold,
so a shift that has not taken effect yet is not repeated. See journal/shifts.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.cluster.coordinator.shifting.costs import UNMEASURED_COST_FACTOR, Floats
from streamscale.graph.assignment import KeyGroupMask, Slot
from streamscale.graph.shifts import NO_WORKER, Holders, index_workers

# Below this load a worker absorbs its fluctuations, whatever the others have.
MIN_OVERLOAD = 0.8
# An overloaded worker is relieved to the level that all of the group's workers would share, but no further than this.
_MIN_LEVEL = 0.65
# A smaller excess over the level is mostly noise. To follow it costs more in transfers and reads than it gains.
_OVERLOAD_MARGIN = 0.12
# The smallest difference in load that is worth a transfer.
_MIN_EXCESS = 0.04
# Receivers may exceed the level by this much, so that a few of them suffice.
_RECEIVER_EXCESS = 0.04
# A lender takes load back only if it is this far below the level. Slow hosts are often fast for a second.
_RECALL_MARGIN = 0.12
# A worker keeps this much of its own load, or its fixed costs would hide that it is fast again.
_MIN_KEPT_FRACTION = 0.2
_MAX_PARTNER_COUNT = 4  # of one worker in one shift
# In load. A former borrower has a connection to the lender, and many of its values.
_FORMER_BORROWER_BONUS = 0.15
_WARM_BORROWER_BONUS = 1.0
_MIN_SERVING_S = 1.0
_MAX_COPY_BYTES = 128 << 20  # in one download, so that relief follows within about 2 s


class GroupLoans:
    """The holders of one forward group's key groups."""

    def __init__(self, owners: Holders, worker_count: int) -> None:
        self.owners = self.holders = owners
        self.last_borrowers = owners.copy()
        self.warm_until_s = np.full(len(owners), -np.inf)  # the last borrower has downloaded its values
        self.download_counts = np.zeros(worker_count, np.int64)  # the unfinished ones, by lender
        self.lent_at_s = np.zeros(len(owners))
        self.moved_epochs = np.zeros(len(owners), np.int64)  # the latest that began with a move of each key group
        self.worker_count = worker_count
        # Of each key group: its fraction of the group's records, and its state.
        self.fractions: Floats = np.full(len(owners), 1 / len(owners))
        self.state_bytes: NDArray[np.int64] = np.zeros(len(owners), np.int64)
        # A worker that must not borrow the key group, or its owner.
        self.excluded_borrowers = owners
        # During a rescale: the owners after its switch, and whether the empty ones among them borrow their key groups.
        self.next_owners, self.is_filling = owners, False
        self.is_fillable = np.ones(len(owners), bool)  # False for those that a prefetch loads instead
        self.is_filled = np.zeros(worker_count, bool)  # a shift has lent it all that it could take of those
        self._order = owners.argsort(kind="stable")
        self._bounds = owners[self._order].searchsorted(np.arange(worker_count + 1))
        self.is_empty = np.diff(self._bounds) == 0  # by worker: it owns nothing, so it must borrow its whole share
        self.update_shares()

    def update_shares(self) -> None:
        self.shares: Floats = np.bincount(self.holders, self.fractions, self.worker_count).astype(np.float64)
        (self.lent_key_groups,) = (self.holders != self.owners).nonzero()

    def inherit_borrowers(self, previous: "GroupLoans", old_slots: tuple[Slot, ...], slots: tuple[Slot, ...]) -> None:
        """Remember, through a switch, which workers have a copy of each key group from an earlier loan."""
        indexes = index_workers(slots)
        workers = np.array([indexes.get(slot, NO_WORKER) for slot in index_workers(old_slots)], np.uint16)
        borrowers = workers[previous.last_borrowers]
        has_copy = (previous.last_borrowers != previous.owners) & (borrowers != NO_WORKER)
        np.copyto(self.last_borrowers, borrowers, where=has_copy & (self.holders == self.owners))
        np.copyto(self.warm_until_s, previous.warm_until_s, where=has_copy & (self.last_borrowers == borrowers))

    def record_borrowers(self) -> None:
        lent = self.lent_key_groups
        self.warm_until_s[lent[self.last_borrowers[lent] != self.holders[lent]]] = -np.inf
        self.last_borrowers[lent] = self.holders[lent]

    def get_own_key_groups(self, worker: int) -> NDArray[np.int64]:
        return self._order[self._bounds[worker] : self._bounds[worker + 1]]

    def select_fill_candidates(self) -> KeyGroupMask:
        """Return the key groups that their owner holds, and that an empty worker will own."""
        is_available: KeyGroupMask = (self.holders == self.owners) & self.is_fillable
        return is_available & np.isin(self.next_owners, np.flatnonzero(self.is_empty))


@dataclass
class WorkerLimits:
    """By worker of the group. Balancing updates the arrays."""

    loads: Floats  # over all of its groups, by recent costs
    worst_loads: Floats  # by the higher of its recent and its lasting cost, which decides what it can take
    transfer_budgets_s: Floats  # for this shift
    free_bytes: Floats  # for borrowed state
    serving_rates: Floats  # the further bytes per second that it may send to borrowers
    # The index of its node, or -1 if that cannot start a download. Without it, no worker can.
    download_nodes: NDArray[np.int64] | None = None


class GroupCosts(NamedTuple):
    recent_loads: Floats  # of each worker, if it had all of the group's records
    worst_loads: Floats
    loan_s: float  # for one key group
    return_s: float
    read_rate: float = 0.0  # bytes of values per second, in all workers


class CopyRequest(NamedTuple):
    """A loan that must wait for a download, because the lender could not serve its values."""

    lender: int
    borrower: int
    key_groups: NDArray[np.int64]


def compute_level(loans: GroupLoans, group_loads: Floats, worker_loads: Floats, is_used: NDArray[np.bool_]) -> float:
    """Return the load that the workers of is_used would have if their records were divided to equalize it."""
    other_loads = worker_loads - group_loads * loans.shares
    share, weights = loans.shares[is_used].sum(), is_used / group_loads
    while True:
        level = float((share + other_loads @ weights) / weights.sum())
        if not (is_full := (weights > 0) & (other_loads > level)).any() or is_full.sum() == np.count_nonzero(weights):
            return level
        weights[is_full] = 0


def get_overload_threshold(level: float) -> float:
    return max(MIN_OVERLOAD, level + _OVERLOAD_MARGIN)


def _interleave_lenders(key_groups: NDArray[np.int64], owners: Holders) -> NDArray[np.int64]:
    """Order key_groups so that each prefix takes the same fraction from each owner, which must send their values."""
    key_groups = key_groups[owners[key_groups].argsort(kind="stable")]
    counts = np.unique(owners[key_groups], return_counts=True)[1]
    ranks = np.arange(len(key_groups)) - np.repeat(counts.cumsum() - counts, counts)
    ordered: NDArray[np.int64] = key_groups[((ranks + 0.5) / np.repeat(counts, counts)).argsort(kind="stable")]
    return ordered


class GroupBalancer:
    """One shift of one group. A key group moves at most once, and only from or to its owner."""

    def __init__(self, loans: GroupLoans, costs: GroupCosts, limits: WorkerLimits, now_s: float) -> None:
        self.copy_requests: list[CopyRequest] = []
        self._is_warm, self._is_requested = loans.warm_until_s > now_s, np.zeros(len(loans.owners), bool)
        self._limited_lenders: set[int] = set()  # by their serving rate
        self._loans = loans
        self._costs = costs
        self._limits = limits
        self._holders = loans.holders.copy()
        # An empty worker fills at the pace of its reads, so no overloaded one may depend on it.
        level = compute_level(loans, costs.recent_loads, limits.loads, ~loans.is_empty)
        worst_level = compute_level(loans, costs.worst_loads, limits.worst_loads, ~loans.is_empty)
        self._threshold = get_overload_threshold(level)
        self._level = max(level, _MIN_LEVEL)
        self._max_load = max(worst_level, _MIN_LEVEL) + _RECEIVER_EXCESS

    def plan_holders(self) -> Holders:
        loans, limits = self._loans, self._limits
        if loans.is_filling:
            self._fill_empty_workers()
        overloaded = np.flatnonzero(limits.loads > self._threshold)
        for worker in overloaded[np.argsort(-limits.loads[overloaded])].tolist():
            self._relieve_worker(worker)
        recallable = loans.lent_key_groups[~loans.is_empty[loans.holders[loans.lent_key_groups]]]
        for owner in np.unique(loans.owners[recallable]).tolist():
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
        scores, own = limits.worst_loads.copy(), loans.get_own_key_groups(worker)
        scores[np.unique(loans.last_borrowers[own])] -= _FORMER_BORROWER_BONUS
        scores[np.unique(loans.last_borrowers[own[self._is_warm[own] & (loans.holders[own] == worker)]])] -= (
            _WARM_BORROWER_BONUS
        )
        (borrowers,) = (
            (limits.transfer_budgets_s > 0) & ~loans.is_empty & (limits.worst_loads < self._max_load - _MIN_EXCESS / 2)
        ).nonzero()
        for relieve in (self._lend_key_groups, self._request_copies):
            partner_count = 0
            for borrower in borrowers[np.argsort(scores[borrowers])[: 3 * _MAX_PARTNER_COUNT]].tolist():
                # A small remainder is not worth another partner.
                if excess * self._costs.recent_loads[worker] < _MIN_EXCESS / 2 or partner_count == _MAX_PARTNER_COUNT:
                    break
                fraction = relieve(worker, borrower, min(excess, self._get_room(borrower)))
                excess, partner_count = excess - fraction, partner_count + (fraction > 0)
            if worker not in self._limited_lenders or loans.download_counts[worker]:
                break

    def _fill_empty_workers(self) -> None:
        """Each borrows the key groups that it will own, as far as it can process and download them."""
        loans, limits, costs = self._loans, self._limits, self._costs
        candidates = np.flatnonzero(loans.select_fill_candidates() & (limits.transfer_budgets_s > 0)[loans.owners])
        max_load = max(self._max_load, MIN_OVERLOAD - _MIN_EXCESS)
        for worker in np.flatnonzero(loans.is_empty).tolist():
            own = _interleave_lenders(candidates[loans.next_owners[candidates] == worker], loans.owners)
            room = (max_load - limits.worst_loads[worker]) / costs.worst_loads[worker]
            fitting = own[loans.fractions[own] <= room]
            fitting = fitting[loans.fractions[fitting].cumsum() <= room]
            lent = fitting[loans.state_bytes[fitting].cumsum() <= max(0.0, limits.free_bytes[worker])]
            for lender in np.unique(loans.owners[lent]).tolist():
                self._move_key_groups(lender, worker, lent[loans.owners[lent] == lender], np.inf)
            # Until its cost is measured, the room is only a lower bound.
            is_measured = costs.worst_loads[worker] < UNMEASURED_COST_FACTOR * costs.recent_loads[worker]
            is_known = is_measured or len(fitting) == len(own)
            loans.is_filled[worker] |= is_known and (self._holders[fitting] == worker).all()

    def _lend_key_groups(self, lender: int, borrower: int, max_fraction: float) -> float:
        candidates, rates = self._select_loan(lender, borrower, max_fraction)
        if not (is_served := (rates == 0) | (rates.cumsum() <= self._limits.serving_rates[lender])).all():
            self._limited_lenders.add(lender)
        fraction = self._move_key_groups(lender, borrower, candidates[is_served], max_fraction)
        self._limits.serving_rates[lender] -= rates[self._holders[candidates] == borrower].sum()
        return fraction

    def _request_copies(self, lender: int, borrower: int, max_fraction: float) -> float:
        """Return the fraction of the group's records that the borrower can take after its download."""
        loans, limits = self._loans, self._limits
        if (nodes := limits.download_nodes) is None or nodes[borrower] < 0:
            return 0.0
        candidates = self._select_loan(lender, borrower, max_fraction)[0]
        sizes = loans.state_bytes[candidates].cumsum()
        # A value that a loan reads is on the disk twice.
        max_bytes = min(max(_MAX_COPY_BYTES, sizes[:1].sum()), limits.free_bytes[borrower] / 2)
        if len(chosen := candidates[sizes <= max_bytes]):
            self.copy_requests.append(CopyRequest(lender, borrower, chosen))
            self._is_requested[chosen], nodes[nodes == nodes[borrower]] = True, -1
            limits.free_bytes[borrower] -= loans.state_bytes[chosen].sum()
        return float(loans.fractions[chosen].sum())

    def _select_loan(self, lender: int, borrower: int, max_fraction: float) -> tuple[NDArray[np.int64], Floats]:
        """Return the key groups, and the bytes per second that the lender would serve for each."""
        loans, own = self._loans, self._loans.get_own_key_groups(lender)
        is_kept = (loans.holders[own] == lender) & (self._holders[own] == lender) & ~self._is_requested[own]
        kept = own[is_kept & (loans.fractions[own] > 0)]
        spare_fraction = loans.fractions[kept].sum() - _MIN_KEPT_FRACTION * loans.fractions[own].sum()
        max_fraction = min(max_fraction, spare_fraction)
        candidates = kept[(loans.excluded_borrowers[kept] != borrower) & (loans.fractions[kept] <= max_fraction)]
        # First those whose values the borrower has, then those whose values nobody has, and last those that a rescale
        # moves. Among equals, the most load for the least state.
        last_borrowers, fractions = loans.last_borrowers[candidates], loans.fractions[candidates]
        ranks = np.where(last_borrowers == borrower, 0, np.where(last_borrowers == lender, 1, 2))
        ranks[loans.next_owners[candidates] != lender] = 3
        is_cold = ~self._is_warm[candidates] | (last_borrowers != borrower)
        order = np.lexsort([(loans.state_bytes[candidates] + 1) / fractions, is_cold, ranks])
        order = order[fractions[order].cumsum() <= max_fraction]
        # Each value is read from the lender only once, however often its key repeats.
        rates = np.minimum(self._costs.read_rate * fractions, loans.state_bytes[candidates] / _MIN_SERVING_S) * is_cold
        return candidates[order], rates[order]

    def _recall_loans(self, owner: int) -> None:
        """End the owner's loans if it has room for all of them, or else as many as bring it up to the level."""
        loans, load = self._loans, self._limits.worst_loads[owner]
        own = loans.get_own_key_groups(owner)
        lent = own[(loans.holders[own] != owner) & (self._holders[own] != owner) & ~loans.is_empty[loans.holders[own]]]
        full_load = load + self._costs.worst_loads[owner] * loans.fractions[lent].sum()
        if full_load < max(MIN_OVERLOAD - _MIN_EXCESS, self._level + _MIN_EXCESS):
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
        moved = candidates[is_moved][: max(1, int(budget_s / transfer_s))]
        self._holders[moved], fraction = receiver, float(loans.fractions[moved].sum())
        if not is_return:
            limits.free_bytes[receiver] -= loans.state_bytes[moved].sum()
        for worker, sign in (sender, -1), (receiver, 1):
            limits.loads[worker] += sign * fraction * costs.recent_loads[worker]
            limits.worst_loads[worker] += sign * fraction * costs.worst_loads[worker]
            limits.transfer_budgets_s[worker] -= len(moved) * transfer_s
        return fraction
