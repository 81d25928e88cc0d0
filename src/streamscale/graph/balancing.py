"""Assigns key groups to subtasks by measured load and size, moving little state. Deterministic, no I/O."""

import heapq
from collections import Counter
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Assignment, KeyGroupMask, Placement, Shares, Slot, get_slot_shares
from streamscale.graph.fitting import is_group_divisible
from streamscale.graph.key_groups import mix_integers

# A changed placement moves at most this multiple of the bytes that an even distribution requires.
MAX_MOVEMENT_RATIO = 1.25
# A subtask's load and bytes may exceed the mean by these fractions at no penalty.
LOAD_TOLERANCE = 0.015
SIZE_TOLERANCE = 0.05
# An unchanged placement is rebalanced only if that lowers the largest load or size by these fractions.
MIN_LOAD_GAIN = 0.04
MIN_SIZE_GAIN = 0.15

_UNASSIGNED = -1
_LOAD_PRIORITY = 30.0  # the weight of load relative to size
_MAX_SWAP_CANDIDATE_COUNT = 48
_MIN_HOT_OWNER_SHARE = 0.9  # of the largest share: a subtask with less is on a slow or shared worker
_OVERSIZED_RATIO = 1.5  # of a key group's load to its owner's share
# Each pair of an old and a new owner costs a connection and store requests. If there could be more pairs than this,
# key groups below this fraction of a subtask move in runs from one old owner (journal/many-machines.md).
_MAX_SCATTERED_PAIR_COUNT = 256
_MAX_RUN_ELEMENT_WEIGHT = 0.05
# A recovery moves no survivor's key groups unless the busiest subtask's load would otherwise grow by more than this.
_MAX_RECOVERY_EXCESS = 0.05

Owners = NDArray[np.int64]
Senders = NDArray[np.uint16]  # each key group's subtask in the previous assignment
Weights = NDArray[np.float64]


class KeyGroupStats(NamedTuple):
    """Measurements of one forward group. Each array has one element per key group."""

    loads: NDArray[Any]  # in any unit, such as records/s
    state_bytes: NDArray[Any]
    # If balancing load would put more bytes than this on a slot, only bytes are balanced.
    max_subtask_bytes: float = float("inf")
    # If True, each new owner gets consecutive key groups of few old owners, which it reads with few store requests.
    moves_in_runs: bool = False

    def is_divisible(self, busy_slots: float, parallelism: int) -> bool:
        max_fraction = self.loads.max() / (self.loads.sum() or 1)
        return is_group_divisible(busy_slots, busy_slots * max_fraction, np.count_nonzero(self.loads) / parallelism)


def build_assignment(
    generation: int,
    placement: Placement,
    key_group_count: int,
    previous: Assignment | None = None,
    stats: Mapping[str, KeyGroupStats] | None = None,
    shares: Shares | None = None,
) -> Assignment:
    """Return an assignment for placement. A forward group absent from stats has uniform key groups."""
    owners, shares = {}, shares or {}
    for group, subtask_slots in placement.items():
        # Subtasks on one slot share its thread, so they are balanced as one.
        slot_shares = get_slot_shares(subtask_slots, shares.get(group))
        slots = {slot: index for index, slot in enumerate(slot_shares)}
        targets = np.array(list(slot_shares.values()))
        if previous is None or group not in previous.placement or len(slots) == 1:
            slot_indexes = _interleave_owners(targets, key_group_count)
        else:
            uniform = np.ones(key_group_count)
            group_stats = (stats or {}).get(group, KeyGroupStats(uniform, uniform))
            held = get_slot_shares(previous.placement[group], previous.shares.get(group))
            gained_fraction = sum(max(0.0, share - held.get(slot, 0.0)) for slot, share in slot_shares.items())
            inherited = _get_slot_indexes(previous, group, slots)
            slot_indexes = _assign_group(
                inherited,
                previous.get_owners(group),
                targets,
                group_stats,
                held.keys() == slots.keys(),
                gained_fraction,
            )
        owners[group] = _split_among_subtasks(slot_indexes, [slots[slot] for slot in subtask_slots]).tobytes()
    return Assignment(generation, placement, owners, shares)


def build_recovery_assignment(
    generation: int, placement: Placement, shares: Shares, previous: Assignment, stats: Mapping[str, KeyGroupStats]
) -> Assignment:
    """Like build_assignment, but a group keeps its owners if each of its subtasks keeps its share."""

    def list_shares(slots: tuple[Slot, ...], group_shares: tuple[float, ...] | None) -> list[float]:
        slot_shares, counts = get_slot_shares(slots, group_shares), Counter(slots)
        return [slot_shares[slot] / counts[slot] for slot in slots]

    changed = {
        group: slots
        for group, slots in placement.items()
        if not np.allclose(
            list_shares(slots, shares.get(group)),
            list_shares(previous.placement[group], previous.shares.get(group)),
            rtol=LOAD_TOLERANCE,
        )
    }
    key_group_count = len(previous.get_owners(next(iter(placement))))
    stats = {group: each._replace(moves_in_runs=True) for group, each in stats.items()}
    owners = {}
    for group, slots in changed.items():
        owners[group] = (
            _assign_lost_key_groups(previous, group, slots, shares.get(group), stats.get(group))
            or build_assignment(generation, {group: slots}, key_group_count, previous, stats, shares).owners[group]
        )
    return Assignment(generation, placement, previous.owners | owners, shares)


def _assign_lost_key_groups(
    previous: Assignment,
    group: str,
    subtask_slots: tuple[Slot, ...],
    shares: tuple[float, ...] | None,
    stats: KeyGroupStats | None,
) -> bytes | None:
    """Return owners in which survivors keep their state, and only those with a larger share gain any.

    Return None if that misses the shares: a survivor's has fallen, or a lost key group is too large.
    """
    all_shares = get_slot_shares(subtask_slots, shares)
    held = get_slot_shares(previous.placement[group], previous.shares.get(group))
    # The added subtasks of an interim assignment own nothing. Each would take a whole share through one link.
    empty_slots = held.keys() - {previous.placement[group][each] for each in np.unique(previous.get_owners(group))}
    if not (slot_shares := {slot: share for slot, share in all_shares.items() if slot not in empty_slots}):
        return None
    slots, targets = {slot: index for index, slot in enumerate(slot_shares)}, np.array(list(slot_shares.values()))
    growths = 1 - np.array([held.get(slot, 0.0) for slot in slots]) / targets
    inherited, receivers = _get_slot_indexes(previous, group, slots), np.flatnonzero(growths > growths.max() / 4)
    if stats is None or not stats.state_bytes.any() or not len(receivers) or growths.min() < -LOAD_TOLERANCE:
        return None
    receiver_indexes = np.full(len(slots) + 1, _UNASSIGNED)  # the last element maps _UNASSIGNED to itself
    receiver_indexes[receivers] = np.arange(len(receivers))
    is_affected = np.isin(inherited, [_UNASSIGNED, *receivers])
    sizes = stats.state_bytes.astype(np.float64)
    loads = stats.loads.astype(np.float64) if stats.loads.any() else sizes
    balancer = _Balancer(
        receiver_indexes[inherited[is_affected]], targets[receivers], loads[is_affected], sizes[is_affected], 0.0
    )
    owners = inherited.copy()
    owners[is_affected] = receivers[balancer.compute_owners(previous.get_owners(group)[is_affected], True)]
    max_load = max(loads.sum() / len(slots), _sum_with_offsets(inherited, loads, targets).max())
    is_balanced = _sum_with_offsets(owners, loads, targets).max() <= (1 + _MAX_RECOVERY_EXCESS) * max_load
    max_bytes = stats.max_subtask_bytes * len(all_shares) / len(slots)
    if not is_balanced or _sum_with_offsets(owners, sizes, targets).max() > max_bytes:
        return None
    slots |= {slot: index for index, slot in enumerate([each for each in all_shares if each not in slots], len(slots))}
    return _split_among_subtasks(owners, [slots[slot] for slot in subtask_slots]).tobytes()


def find_moved_key_groups(previous: Assignment, current: Assignment, group: str) -> KeyGroupMask:
    """Return the key groups of a forward group whose slot differs between two assignments."""
    slots = {slot: index for index, slot in enumerate(current.placement[group])}
    moved: KeyGroupMask = _get_slot_indexes(previous, group, slots) != _get_slot_indexes(current, group, slots)
    return moved


def _get_slot_indexes(assignment: Assignment, group: str, slots: dict[Slot, int]) -> Owners:
    """Return, for each key group, the value in slots of its owner's slot, or _UNASSIGNED."""
    return np.array([slots.get(slot, _UNASSIGNED) for slot in assignment.placement[group]])[
        assignment.get_owners(group)
    ]


def _interleave_owners(targets: Weights, key_group_count: int) -> Owners:
    """Return a weighted round-robin: every prefix of the key groups is divided in proportion to targets."""
    if not np.ptp(targets):
        return np.arange(key_group_count) % len(targets)
    counts = np.ceil(targets / targets.sum() * key_group_count).astype(np.int64)
    owners = np.repeat(np.arange(len(targets)), counts)
    ranks = np.arange(len(owners)) - (np.cumsum(counts) - counts)[owners]
    return owners[np.argsort((ranks + 0.5) / targets[owners], kind="stable")[:key_group_count]]


def _split_among_subtasks(slot_indexes: Owners, subtask_slot_indexes: list[int]) -> NDArray[np.uint16]:
    _, first_subtasks, subtask_counts = np.unique(subtask_slot_indexes, return_index=True, return_counts=True)
    owners = first_subtasks[slot_indexes].astype("<u2")
    for slot_index in np.flatnonzero(subtask_counts > 1):
        key_groups = np.flatnonzero(slot_indexes == slot_index)
        owners[key_groups] = np.resize(np.flatnonzero(subtask_slot_indexes == slot_index), len(key_groups))
    return owners


def _assign_group(
    inherited: Owners,
    senders: Senders,
    targets: Weights,
    stats: KeyGroupStats,
    is_unchanged: bool,
    gained_fraction: float,
) -> Owners:
    """targets are the subtasks' shares, and gained_fraction is the part of the group that they require to move."""
    sizes = stats.state_bytes.astype(np.float64)
    loads = stats.loads.astype(np.float64) if stats.loads.any() else sizes

    def get_maximum(owners: Owners, weights: Weights) -> float:
        return float(_sum_with_offsets(owners, weights, targets).max())

    empty_fraction = targets[np.bincount(inherited + 1, minlength=len(targets) + 1)[1:] == 0].sum()
    minimum_bytes = max(sizes[inherited == _UNASSIGNED].sum(), max(empty_fraction, gained_fraction) * sizes.sum())
    budget_bytes = np.inf if is_unchanged else MAX_MOVEMENT_RATIO * float(minimum_bytes)
    owners = _balance_group(inherited, senders, targets, loads, sizes, budget_bytes, stats.moves_in_runs)
    if get_maximum(owners, sizes) > stats.max_subtask_bytes:
        owners = _balance_group(inherited, senders, targets, sizes, sizes, budget_bytes, stats.moves_in_runs)
    if is_unchanged and not gained_fraction and get_maximum(inherited, sizes) <= stats.max_subtask_bytes:
        improves_load = get_maximum(owners, loads) < (1 - MIN_LOAD_GAIN) * get_maximum(inherited, loads)
        improves_size = get_maximum(owners, sizes) < (1 - MIN_SIZE_GAIN) * get_maximum(inherited, sizes)
        if not improves_load and not improves_size:
            return inherited
    return owners


def _balance_group(
    inherited: Owners,
    senders: Senders,
    targets: Weights,
    loads: Weights,
    sizes: Weights,
    budget_bytes: float,
    moves_in_runs: bool,
) -> Owners:
    subtask_count, hot_owners = len(targets), _isolate_hot_key_groups(inherited, targets, loads, sizes)
    shared_subtasks = np.array([subtask for subtask in range(subtask_count) if subtask not in hot_owners])
    # Empty key groups are round-robin, so that source partitions discovered later are spread evenly.
    owners: Owners = shared_subtasks[_interleave_owners(targets[shared_subtasks], len(inherited))]
    is_shared = (loads > 0) | (sizes > 0)
    for subtask, key_group in hot_owners.items():
        owners[key_group], is_shared[key_group] = subtask, False
        budget_bytes -= sizes[key_group] * (inherited[key_group] != subtask)
    targets = targets.copy()
    targets[list(hot_owners)] = 0.0
    for key_group, subtask, target in _place_oversized_key_groups(inherited, targets, loads * is_shared):
        owners[key_group], is_shared[key_group], targets[subtask] = subtask, False, target
    if is_shared.any():
        shared_indexes = np.full(subtask_count + 1, _UNASSIGNED)  # the last element maps _UNASSIGNED to itself
        shared_indexes[shared_subtasks] = np.arange(len(shared_subtasks))
        balancer = _Balancer(
            shared_indexes[inherited[is_shared]],
            targets[shared_subtasks],
            loads[is_shared],
            sizes[is_shared],
            budget_bytes,
        )
        owners[is_shared] = shared_subtasks[balancer.compute_owners(senders[is_shared], moves_in_runs)]
    return owners


def _isolate_hot_key_groups(inherited: Owners, targets: Weights, loads: Weights, sizes: Weights) -> dict[int, int]:
    """Return subtask -> key group, for each key group whose load exceeds the largest share of the remainder."""
    hot_owners: dict[int, int] = {}
    subtask_count, remaining_load, remaining_targets = len(targets), loads.sum(), targets.copy()
    subtask_sizes = _sum_by_subtask(inherited, sizes, subtask_count)
    is_new = np.bincount(inherited + 1, minlength=subtask_count + 1)[1:] == 0
    for key_group in np.argsort(-loads, kind="stable")[: subtask_count - 1].tolist():
        if loads[key_group] <= max(0.0, remaining_load) / (remaining_targets / remaining_targets.max()).sum():
            break
        remaining_load -= loads[key_group]
        candidate_sizes = np.where(
            remaining_targets >= _MIN_HOT_OWNER_SHARE * remaining_targets.max(), subtask_sizes, np.inf
        )
        # The scheduler has reserved its load on its current owner, or else on the new workers.
        owner = int(inherited[key_group])
        if owner == _UNASSIGNED and (is_eligible := is_new & np.isfinite(candidate_sizes)).any():
            owner = int(is_eligible.argmax())
        elif owner == _UNASSIGNED or candidate_sizes[owner] == np.inf:
            owner = int(candidate_sizes.argmin())
        hot_owners[owner], remaining_targets[owner] = key_group, 0.0
    return hot_owners


def _place_oversized_key_groups(inherited: Owners, targets: Weights, loads: Weights) -> list[tuple[int, int, float]]:
    """Give each key group that exceeds its owner's small share to a subtask with the largest. No swap would do that.

    Return (key group, new owner, the rest of that subtask's share).
    """
    shares, targets, placed = loads * (targets.sum() / (loads.sum() or 1.0)), targets.copy(), []
    owner_targets = np.append(targets, 0.0)[inherited]
    oversized = np.flatnonzero((shares > _OVERSIZED_RATIO * owner_targets) & (owner_targets > 0))
    for key_group in oversized[np.argsort(-shares[oversized], kind="stable")].tolist():
        subtask = int(targets.argmax())
        if targets[subtask] > _OVERSIZED_RATIO * owner_targets[key_group]:
            targets[subtask] = max(targets[subtask] - shares[key_group], LOAD_TOLERANCE * targets[subtask])
            placed.append((key_group, subtask, float(targets[subtask])))
    return placed


def _sum_by_subtask(owners: Owners, weights: Weights, subtask_count: int) -> Weights:
    return np.bincount(owners + 1, weights, subtask_count + 1)[1:].astype(np.float64)


def _sum_with_offsets(owners: Owners, weights: Weights, targets: Weights) -> Weights:
    """Return each subtask's total, offset so that all are equal when each has its share in targets."""
    offsets: Weights = (targets.mean() - targets) * (weights.sum() / targets.sum() if np.ptp(targets) else 0.0)
    return _sum_by_subtask(owners, weights, len(targets)) + offsets


def _compute_penalty(loads: Weights, sizes: Weights) -> Weights:
    """Return a convex penalty for subtask loads and sizes, which are relative to their means."""
    load_excess = np.maximum(loads - (1 + LOAD_TOLERANCE), 0)
    size_excess = np.maximum(sizes - (1 + SIZE_TOLERANCE), 0)
    penalty: Weights = _LOAD_PRIORITY * load_excess * (1 + load_excess) + size_excess * (1 + size_excess)
    return penalty


class _Balancer:
    """Unassigns each subtask's excess, assigns it largest first, then refines by single moves and swaps."""

    def __init__(
        self, inherited: Owners, targets: Weights, loads: Weights, sizes: Weights, budget_bytes: float
    ) -> None:
        self._targets, subtask_count = targets, len(targets)
        size_scale = subtask_count / (sizes.sum() or 1.0)
        self._inherited = inherited
        self._owners = inherited.copy()
        self._subtask_count = subtask_count
        self._loads = loads * (subtask_count / (loads.sum() or 1.0))
        self._sizes = sizes * size_scale
        self._weights = self._loads + self._sizes / _LOAD_PRIORITY
        self._budget = max(0.0, budget_bytes * size_scale)

    def compute_owners(self, senders: Senders, moves_in_runs: bool) -> Owners:
        self._unassign_excess()
        moved_senders = senders[self._owners == _UNASSIGNED]
        pair_count = min(len(moved_senders), len(np.unique(moved_senders)) * self._subtask_count)
        if moves_in_runs or pair_count > _MAX_SCATTERED_PAIR_COUNT:
            self._assign_largest_first(_MAX_RUN_ELEMENT_WEIGHT)
            self._assign_runs(senders)
        self._assign_largest_first(0.0)
        self._refine_owners()
        return self._owners

    def _sum_weights(self, weights: Weights) -> Weights:
        return _sum_with_offsets(self._owners, weights, self._targets)

    def _get_remaining_budget(self) -> float:
        return max(0.0, float(self._budget - self._sizes[self._owners != self._inherited].sum()))

    def _unassign_excess(self) -> None:
        excess = np.maximum(self._sum_weights(self._weights) - self._weights.sum() / self._subtask_count, 0)
        candidates = np.flatnonzero(self._weights <= np.append(excess, 0)[self._owners] + 1e-9)
        # A pseudo-random order takes a representative sample, which balances bytes together with load.
        # If that is over the budget, the key groups with the most load per byte move instead.
        budget = self._get_remaining_budget()
        for sort_keys in (mix_integers(candidates), self._sizes[candidates] / self._weights[candidates]):
            selected = self._select_excess(candidates[np.argsort(sort_keys, kind="stable")], excess.tolist())
            is_affordable = np.cumsum(self._sizes[selected]) <= budget
            if is_affordable.all():
                break
        self._owners[selected[is_affordable]] = _UNASSIGNED

    def _select_excess(self, candidates: Owners, excess: list[float]) -> Owners:
        selected = []
        for key_group, owner, weight in zip(
            candidates.tolist(), self._owners[candidates].tolist(), self._weights[candidates].tolist(), strict=True
        ):
            if weight <= excess[owner] + 1e-9:
                excess[owner] -= weight
                selected.append(key_group)
        return np.array(selected, np.int64)

    def _assign_runs(self, senders: Senders) -> None:
        """Fill each subtask up to the mean weight with key groups of consecutive senders."""
        unassigned = np.flatnonzero(self._owners == _UNASSIGNED)
        unassigned = unassigned[np.argsort(senders[unassigned], kind="stable")]
        offsets = np.append(0.0, np.cumsum(self._weights[unassigned]))
        deficits = self._weights.sum() / self._subtask_count - self._sum_weights(self._weights)
        start = 0
        for subtask in np.flatnonzero(deficits > 0).tolist():
            end = int(np.searchsorted(offsets, offsets[start] + deficits[subtask] + 1e-9, "right")) - 1
            self._owners[unassigned[start:end]] = subtask
            start = end

    def _assign_largest_first(self, min_weight: float) -> None:
        unassigned = np.flatnonzero((self._owners == _UNASSIGNED) & (self._weights >= min_weight))
        unassigned = unassigned[np.argsort(-self._weights[unassigned], kind="stable")]
        heap = sorted((total, subtask) for subtask, total in enumerate(self._sum_weights(self._weights).tolist()))
        for key_group, weight in zip(unassigned.tolist(), self._weights[unassigned].tolist(), strict=True):
            total, subtask = heap[0]
            heapq.heapreplace(heap, (total + weight, subtask))
            self._owners[key_group] = subtask

    def _refine_owners(self) -> None:
        loads, sizes = self._sum_weights(self._loads), self._sum_weights(self._sizes)
        budget = self._get_remaining_budget()
        is_improvable = np.ones(self._subtask_count, bool)
        for _ in range(32 + 2 * self._subtask_count):
            penalties = _compute_penalty(loads, sizes) * is_improvable
            source = int(penalties.argmax())
            if penalties[source] == 0:
                return
            for target in dict.fromkeys([int(loads.argmin()), int(sizes.argmin()), *np.argsort(loads)[1:3].tolist()]):
                if target != source and (cost := self._swap_best(source, target, loads, sizes, budget)) is not None:
                    budget -= cost
                    break
            else:
                is_improvable[source] = False

    def _swap_best(self, source: int, target: int, loads: Weights, sizes: Weights, budget: float) -> float | None:
        """Apply the best move or swap, update loads and sizes, and return the budget used; None if none helps."""
        sent, sent_values = self._list_candidates(source, target)
        received, received_values = self._list_candidates(target, source)
        load_changes, size_changes = sent_values[:2, :, None] - received_values[:2, None, :]
        costs = sent_values[2, :, None] + received_values[2, None, :]
        penalties = _compute_penalty(loads[source] - load_changes, sizes[source] - size_changes)
        penalties += _compute_penalty(loads[target] + load_changes, sizes[target] + size_changes)
        is_allowed = (costs <= budget) & (penalties < penalties[-1, -1] - 1e-9)
        if not is_allowed.any():
            return None
        row, column = divmod(int(np.where(is_allowed, penalties + 0.1 * costs, np.inf).argmin()), len(received) + 1)
        self._owners[sent[row : row + 1]] = target
        self._owners[received[column : column + 1]] = source
        for totals, changes in ((loads, load_changes), (sizes, size_changes)):
            totals[source] -= changes[row, column]
            totals[target] += changes[row, column]
        return float(costs[row, column])

    def _list_candidates(self, source: int, target: int) -> tuple[Owners, Weights]:
        """Return key groups of source, and their loads, sizes and movement costs. A last column of 0 is no move."""
        key_groups = np.flatnonzero(self._owners == source)
        if len(key_groups) > _MAX_SWAP_CANDIDATE_COUNT:
            ranks = np.linspace(0, len(key_groups) - 1, _MAX_SWAP_CANDIDATE_COUNT).astype(np.int64)
            key_groups = key_groups[np.argsort(self._loads[key_groups], kind="stable")[ranks]]
        sizes, inherited = self._sizes[key_groups], self._inherited[key_groups]
        values = np.zeros((3, len(key_groups) + 1))
        values[:, :-1] = self._loads[key_groups], sizes, sizes * (inherited == source) - sizes * (inherited == target)
        return key_groups, values
