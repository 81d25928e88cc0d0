"""Spreads one job over given nodes so that its busiest worker has the least load. See journal/node-speed.md."""

import itertools
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.scheduler.demand import (
    FIXED_LOAD_FRACTION,
    WORKER_MEMORY_BYTES,
    JobDemand,
    NodeResources,
    WeightedPlacement,
    divide_among_subtasks,
)
from streamscale.scheduler.receivers import MAX_SURVIVOR_GROWTH, count_receivers, select_receivers
from streamscale.scheduler.shares import (
    LOAD_TOLERANCE,
    MIN_RELATIVE_SHARE,
    Floats,
    Subtasks,
    WorkerTable,
    compute_shares,
)

# Sending and receiving as much state as the average worker has counts as this much excess load.
_MOVED_STATE_PENALTY = 0.08
SMALL_STATE_BYTES = 16 * 2**20  # moves in a fraction of a second
_TRIAL_COUNT = 6  # of the best-ranked moves, for which shares are computed


class LevellingOptions(msgspec.Struct, frozen=True):
    limit: float = 1.0  # the load up to which a worker is left as it is
    lost_slots: Collection[Slot] = ()  # their subtasks are placed again, although their nodes are listed
    redistributed_groups: Collection[
        str
    ] = ()  # their other subtasks take over the missing ones, even if slots are idle
    move_limit: float = 0.0  # up to this load, workers above limit only get smaller shares, and no subtask moves
    max_load: float = 1 + _MOVED_STATE_PENALTY / 2  # above it, subtasks move however much state they have


class LevellingResult(NamedTuple):
    weighted: WeightedPlacement
    peak_load: float


def level_job(
    current: WeightedPlacement, demand: JobDemand, nodes: Mapping[str, NodeResources], options: LevellingOptions
) -> LevellingResult | None:
    """Place demand on nodes, starting from current. Return None only if disk or memory is insufficient.

    NodeResources.free_slots must not count this job's load; its free memory and disk must count this job's use.
    """
    if not any(node.slot_count for node in nodes.values()):
        return None
    # Unequal shares of state may not fit disks that equal ones do.
    equal_state = {
        name: msgspec.structs.replace(group, is_divisible=False) if group.state_bytes else group
        for name, group in demand.items()
    }
    without_redistribution = msgspec.structs.replace(options, redistributed_groups=())
    return (
        _Leveller(current, demand, nodes, options).compute_result()
        or _Leveller(current, equal_state, nodes, without_redistribution).compute_result()
    )


class _Solution(NamedTuple):
    subtasks: Subtasks
    shares: Floats
    loads: Floats  # by subtask
    cost: float


class _Leveller:
    """Adds the missing subtasks greedily, then moves and swaps those of the busiest workers while that helps."""

    def __init__(
        self,
        current: WeightedPlacement,
        demand: JobDemand,
        nodes: Mapping[str, NodeResources],
        options: LevellingOptions,
    ) -> None:
        self._current, self._demand, self._options = current, demand, options
        resources = list(nodes.values())
        self._slots = [Slot(node_id, index) for node_id, node in nodes.items() for index in range(node.slot_count)]
        slot_counts = np.array([node.slot_count for node in resources])
        self._nodes = np.repeat(np.arange(len(resources)), slot_counts)
        self._table = WorkerTable(
            np.array([node.speed for node in resources])[self._nodes],
            self._nodes,
            slot_counts[self._nodes].astype(np.float64),
            np.array([max(0.0, node.slot_count - node.free_slots) for node in resources])[self._nodes],
        )
        self._is_accepting = np.array([node.is_accepting for node in resources])[self._nodes]
        self._free_bytes = np.array([max(0, node.free_disk_bytes) for node in resources], np.float64)
        self._group_loads = np.array([group.subtask_slots * group.parallelism for group in demand.values()])
        self._group_bytes = np.array([group.state_bytes for group in demand.values()], np.float64)
        self._is_divisible = np.array([group.is_divisible for group in demand.values()])
        # By group. A recovery adds no worker for a subtask that already shares a slot.
        self._worker_counts = np.array(
            [len(set(current.placement[name])) if options.lost_slots else demand[name].parallelism for name in demand]
        )
        # By group and worker: the share of the group that the worker holds now.
        self._held_shares = np.zeros((len(demand), len(self._slots)))
        workers = {slot: index for index, slot in enumerate(self._slots) if slot not in options.lost_slots}
        for group, name in enumerate(demand):
            for slot, share in get_slot_shares(current.placement.get(name, ()), current.shares.get(name)).items():
                if slot in workers:
                    self._held_shares[group, workers[slot]] = share
        # Like _held_shares: the slots that a hot subtask takes beyond an equal share. The last column is of lost ones.
        self._hot_work = np.zeros((len(demand), len(self._slots) + 1))
        for group, (name, each) in enumerate(demand.items()):
            for slot, hot_slots in sorted(each.get_hot_slots().items(), key=lambda item: item[1]):
                if slot in current.placement.get(name, ()):
                    self._hot_work[group, workers.get(slot, -1)] = max(0.0, hot_slots - each.subtask_slots)
        self._has_hot_work = bool(self._hot_work.any())
        self._state_penalty = _MOVED_STATE_PENALTY
        self._held_bytes = self._group_bytes @ self._held_shares  # by worker
        self._mean_bytes = max(self._group_bytes.sum() / len(self._slots), SMALL_STATE_BYTES)
        self._byte_costs = np.where(self._held_shares.any(axis=0), 1.0, 0.5) / self._mean_bytes  # less if it is idle
        self._max_worker_counts = np.bincount(self._nodes, self._held_shares.any(axis=0), len(resources)) + np.array(
            [max(0, node.free_memory_bytes) // WORKER_MEMORY_BYTES for node in resources]
        )
        self._tolerated_loads = self._compute_tolerated_loads()

    def compute_result(self) -> LevellingResult | None:
        subtasks = self._add_missing_subtasks(self._keep_subtasks())
        if subtasks is None or not self._fits_on_disks(best := self._solve_shares(subtasks)):
            return None
        while self._needs_moves(best):  # each move lowers the cost by a minimum, so the search ends
            trials = map(self._solve_shares, itertools.islice(self._iterate_moves(best), _TRIAL_COUNT))
            gains = (trial for trial in trials if trial.cost < best.cost - LOAD_TOLERANCE / 2)
            if better := next(filter(self._fits_on_disks, gains), None):
                best = better
            elif self._state_penalty and best.loads.max() > self._options.max_load:
                self._state_penalty = 0.0  # the caller decides whether such an overload is worth the transfer
                best = self._solve_shares(best.subtasks)
            else:
                break
        return LevellingResult(self._build_placement(best), float(best.loads.max()))

    def _needs_moves(self, solution: _Solution) -> bool:
        """A job that fits one worker is not split only because its node is full."""
        single_worker_load = self._group_loads.sum() / self._table.speeds[solution.subtasks.workers].min()
        is_excess = solution.loads > self._tolerated_loads[solution.subtasks.workers] + LOAD_TOLERANCE
        return bool(
            min(single_worker_load, (solution.loads * is_excess).max())
            > max(self._options.limit, self._options.move_limit) + LOAD_TOLERANCE
        )

    def _compute_tolerated_loads(self) -> Floats:
        """Return the load that each worker keeps, even above the limit.

        In a recovery, the job waits for all state that moves. So it corrects only the imbalance that the loss causes.
        """
        if not self._options.lost_slots or self._group_bytes.sum() <= SMALL_STATE_BYTES:
            return np.zeros(len(self._slots))
        groups, workers = np.nonzero(self._held_shares)
        shares = self._held_shares[groups, workers]
        work = self._group_loads[groups] * (shares + FIXED_LOAD_FRACTION * (1 / self._worker_counts[groups] - shares))
        table = self._build_table(Subtasks(groups, workers, shares))
        loads = table.sum_thread_loads(workers, work)
        return (1 + MAX_SURVIVOR_GROWTH) * np.maximum(loads, table.sum_node_loads(loads)) * (loads > 0)

    def _solve_shares(self, subtasks: Subtasks) -> _Solution:
        limits, worker_loads = np.maximum(self._options.limit, self._tolerated_loads), np.zeros(len(self._slots))
        table, is_hot = self._build_table(subtasks), self._get_hot_work(subtasks) > 0
        shares, loads = compute_shares(
            table, subtasks, self._group_loads, self._is_divisible, limits[subtasks.workers], is_hot
        )
        worker_loads[subtasks.workers] = loads
        held_shares, group_bytes = (
            self._held_shares[subtasks.groups, subtasks.workers],
            self._group_bytes[subtasks.groups],
        )
        changes = np.bincount(
            subtasks.workers, (np.abs(shares - held_shares) - held_shares) * group_bytes, len(self._slots)
        )
        transfer_cost = self._state_penalty * np.linalg.norm((self._held_bytes + changes) * self._byte_costs, 4)
        return _Solution(
            subtasks, shares, loads, float(np.linalg.norm(np.maximum(worker_loads - limits, 0), 4) + transfer_cost)
        )

    def _get_displaced_hot_work(self, subtasks: Subtasks) -> Floats:
        """Return each group's largest _hot_work on a worker that subtasks no longer has."""
        if not self._has_hot_work:
            return np.zeros(len(self._demand))
        displaced = self._hot_work.copy()
        displaced[subtasks.groups, subtasks.workers] = 0.0
        return np.asarray(displaced.max(axis=1))

    def _get_hot_work(self, subtasks: Subtasks) -> Floats:
        """Return _hot_work by subtask. Each of a group's new workers can get a displaced large key group."""
        groups, workers, _ = subtasks
        if not self._has_hot_work:
            return np.zeros(len(groups))
        displaced = self._get_displaced_hot_work(subtasks)[groups]
        return np.where(self._held_shares[groups, workers] > 0, self._hot_work[groups, workers], displaced)

    def _build_table(self, subtasks: Subtasks) -> WorkerTable:
        if not self._has_hot_work:
            return self._table
        hot_work = np.bincount(subtasks.workers, self._get_hot_work(subtasks), len(self._slots))
        return self._table._replace(hot_work=hot_work.astype(np.float64))

    def _keep_subtasks(self) -> Subtasks:
        """Return the current subtasks. A group with too many leaves its busiest workers, then its fullest disks."""
        work = self._held_shares * self._group_loads[:, None] + self._hot_work[:, :-1]
        is_kept, free_bytes = self._held_shares > 0, self._free_bytes.copy()
        for group, demand in enumerate(self._demand.values()):
            workers = np.flatnonzero(is_kept[group])
            if len(workers) > demand.parallelism:
                capacities = (self._table.speeds - work.sum(axis=0) + work[group])[workers]
                capacities[self._hot_work[group, workers] > 0] = np.inf
                surplus = workers[
                    np.lexsort((-free_bytes[self._nodes[workers]], -capacities.round(2)))[demand.parallelism :]
                ]
                np.add.at(free_bytes, self._nodes[surplus], self._held_shares[group, surplus] * demand.state_bytes)
                is_kept[group, surplus], work[group, surplus] = False, 0.0
        groups, workers = np.nonzero(is_kept)
        # Shares stay in proportion, since any other change moves state.
        held_counts = np.array([len(set(self._current.placement.get(name, ()))) for name in self._demand])
        weights = np.where(self._is_divisible[groups], self._held_shares[groups, workers] * held_counts[groups], 1.0)
        return self._remove_overflow(Subtasks(groups, workers, weights))

    def _remove_overflow(self, subtasks: Subtasks) -> Subtasks:
        """Remove the subtasks whose disks cannot hold what they gain from the removed ones of their groups."""
        groups, workers, weights = subtasks
        added_bytes = (self._estimate_shares(subtasks) - self._held_shares[groups, workers]) * self._group_bytes[groups]
        free_bytes, is_kept = self._free_bytes.copy(), np.ones(len(groups), bool)
        for index in np.flatnonzero(added_bytes > 0.5).tolist():
            node = self._nodes[workers[index]]
            is_kept[index] = added_bytes[index] <= free_bytes[node] + 0.5
            free_bytes[node] -= added_bytes[index] * is_kept[index]
        return Subtasks(groups[is_kept], workers[is_kept], weights[is_kept])

    def _estimate_shares(self, subtasks: Subtasks) -> Floats:
        """Return the shares by weight alone, once the missing subtasks have been added with a weight of 1."""
        total_weights = np.bincount(subtasks.groups, subtasks.weights - 1, len(self._demand)) + self._worker_counts
        if self._options.lost_slots:
            total_weights = np.maximum(
                self._worker_counts, np.bincount(subtasks.groups, subtasks.weights, len(self._demand))
            )
        shares: Floats = subtasks.weights / total_weights[subtasks.groups]
        return shares

    def _add_missing_subtasks(self, subtasks: Subtasks) -> Subtasks | None:
        table, limit = self._table, self._options.limit
        level = max(limit, float(self._group_loads.sum() / table.speeds.sum()))
        equal_shares = np.array([1 / group.parallelism for group in self._demand.values()])
        largest_first = sorted(enumerate(self._demand.items()), key=lambda item: -item[1][1].subtask_slots)
        for group, (name, demand) in largest_first:
            count = int(np.count_nonzero(subtasks.groups == group))
            worker_count, weight = int(self._worker_counts[group]), 1.0
            if self._options.lost_slots and count < worker_count:
                weight = (1 - self._held_shares[group].sum()) * worker_count / (worker_count - count)
            while count < worker_count and not (count and name in self._options.redistributed_groups):
                table, shares = self._build_table(subtasks), self._estimate_shares(subtasks)
                added_work = demand.subtask_slots + float(self._get_displaced_hot_work(subtasks)[group])
                work = self._group_loads[subtasks.groups] * shares
                loads = self._predict_loads(table.sum_thread_loads(subtasks.workers, work), added_work)
                is_allowed = self._find_allowed_workers(subtasks, shares, group, equal_shares[group])
                is_fitting = is_allowed & (loads <= max(limit, added_work) + LOAD_TOLERANCE)
                is_wide = demand.is_divisible and worker_count <= count * (1 + MAX_SURVIVOR_GROWTH)
                if not is_allowed.any() or (is_wide and self._options.lost_slots and not is_fitting.any()):
                    break
                if not is_fitting.any():
                    fixed_work = self._estimate_fixed_work(subtasks, work, level)
                    fixed_loads = table.sum_thread_loads(subtasks.workers, fixed_work)
                    loads = self._predict_loads(fixed_loads, added_work)
                # A worker is a process, so an existing one is preferred. A job below one slot never gets a second.
                is_preferred = np.bincount(subtasks.workers, minlength=len(loads)) > 0
                is_preferred &= is_allowed if self._group_loads.sum() <= limit else is_fitting
                # Of equally loaded workers, that with the emptiest disk is preferred, which spreads the transfer too.
                free_bytes = (self._free_bytes - self._sum_added_bytes(subtasks, shares))[self._nodes]
                loads -= 1e-4 * bool(demand.state_bytes) * free_bytes / max(1.0, free_bytes.max())
                worker = np.where(next(filter(np.any, (is_preferred, is_fitting, is_allowed))), loads, np.inf).argmin()
                subtasks = subtasks.append_subtask(group, int(worker))
                subtasks.weights[-1] = max(weight, MIN_RELATIVE_SHARE)
                count += 1
            if not count:
                return None
            if count < worker_count:
                self._spread_missing_weight(subtasks, group)
        return subtasks

    def _spread_missing_weight(self, subtasks: Subtasks, group: int) -> None:
        """Raise the weights of some of group's subtasks by those of the subtasks that have no worker."""
        members, shares = np.flatnonzero(subtasks.groups == group), self._estimate_shares(subtasks)
        workers, missing_count = subtasks.workers[members], int(self._worker_counts[group]) - len(members)
        missing_weight = max(0.0, self._worker_counts[group] - subtasks.weights[members].sum())
        lost_bytes = self._group_bytes[group] * missing_weight / self._worker_counts[group]
        count = count_receivers(max(missing_count, missing_weight), lost_bytes, len(members))
        work = self._group_loads[subtasks.groups] * shares
        loads = self._build_table(subtasks).sum_thread_loads(subtasks.workers, work)[workers]
        is_overloaded = loads > max(self._options.limit / (1 + MAX_SURVIVOR_GROWTH), np.median(loads) + LOAD_TOLERANCE)
        added_bytes = self._sum_added_bytes(subtasks, shares)
        receivers = members[
            select_receivers(
                count, lost_bytes / count, self._nodes[workers], loads, is_overloaded, added_bytes, self._free_bytes
            )
        ]
        subtasks.weights[receivers] *= 1 + missing_weight / subtasks.weights[receivers].sum()

    def _iterate_moves(self, solution: _Solution) -> Iterator[Subtasks]:
        """Yield solution with one subtask of a busy worker moved or swapped, the most promising first."""
        table, (subtasks, shares, loads, _) = self._build_table(solution.subtasks), solution
        groups, workers, weights = subtasks
        level = (self._options.limit + float(loads.max())) / 2
        fixed_work = self._estimate_fixed_work(subtasks, self._group_loads[groups] * shares, level)
        fixed_loads, speeds = table.sum_thread_loads(workers, fixed_work), table.speeds[workers]
        # Shares equalize a group's workers. Among those, the slow and the shared ones cause its load.
        priorities = loads + LOAD_TOLERANCE * ((np.bincount(workers)[workers] > 1) - 4 * speeds)
        hot_work = self._get_hot_work(subtasks)
        before = self._predict_loads(fixed_loads, 0.0)
        # Moving as much state as the average worker has, or a hot subtask, doubles the price of a move.
        prices = 1 + self._group_bytes[groups] * shares / self._mean_bytes + (hot_work > 0)

        def get_cost(load: Floats) -> Floats:
            return np.maximum(load - self._options.limit, 0) ** 4

        moves: list[tuple[float, list[int], list[int]]] = []  # (predicted gain per price, subtasks, their new workers)
        for source in np.argsort(-priorities, kind="stable")[: 2 * _TRIAL_COUNT].tolist():
            if loads[source] <= max(self._options.limit, self._tolerated_loads[workers[source]]):
                continue
            group, worker, work = groups[source], workers[source], fixed_work[source] + hot_work[source]
            is_allowed = self._find_allowed_workers(subtasks, shares, group, shares[source])
            remaining_load, costs = (
                fixed_loads[worker] - work / speeds[source],
                get_cost(before) + get_cost(before[worker]),
            )
            if is_allowed.any():
                move_loads = np.where(is_allowed, self._predict_loads(fixed_loads, work), np.inf)
                target = int(move_loads.argmin())
                gain = costs[target] - get_cost(move_loads[target]) - get_cost(remaining_load)
                moves.append((min(gain, gain / prices[source]), [source], [target]))
            can_swap = self._is_accepting[worker] & is_allowed[workers] & ~np.isin(groups, groups[workers == worker])
            can_swap &= hot_work + hot_work[source] == 0
            if can_swap.any():
                gains = costs[workers] - get_cost(remaining_load + fixed_work / speeds[source])
                gains -= get_cost(fixed_loads[workers] + (work - fixed_work) / speeds)
                gains = np.where(can_swap, np.minimum(gains, gains / (prices + prices[source])), -np.inf)
                other = int(gains.argmax())
                moves.append((gains[other], [source, other], [workers[other], worker]))
        for _, moved, targets in sorted(moves, key=lambda move: -move[0]):
            changed_workers = workers.copy()
            changed_workers[moved] = targets
            yield Subtasks(groups, changed_workers, weights)

    def _estimate_fixed_work(self, subtasks: Subtasks, work: Floats, level: float) -> Floats:
        """Return the part of each subtask's work that its group's other workers cannot take without exceeding level."""
        table, (groups, workers, _) = self._build_table(subtasks), subtasks
        slack = (np.maximum(level - table.sum_thread_loads(workers, work), 0) * table.speeds)[workers]
        movable = (np.bincount(groups, slack)[groups] - slack) * self._is_divisible[groups]
        fixed_work: Floats = np.maximum(work - movable, MIN_RELATIVE_SHARE * work)
        return fixed_work

    def _predict_loads(self, thread_loads: Floats, added_work: float) -> Floats:
        """Return the load of each worker, or of its node if that is higher, were added_work placed on it."""
        table = self._table
        added_loads = added_work / table.speeds
        node_loads = table.sum_node_loads(thread_loads) + added_loads / table.node_slot_counts
        return np.maximum(thread_loads + added_loads, node_loads) + 1e-6 * node_loads

    def _find_allowed_workers(self, subtasks: Subtasks, shares: Floats, group: int, share: float) -> NDArray[np.bool_]:
        """Return which workers do not run group yet, and have the memory and the disk for share of it."""
        is_running = np.bincount(subtasks.workers, minlength=len(self._slots)) > 0
        has_memory = np.bincount(self._nodes, is_running, len(self._free_bytes)) < self._max_worker_counts
        free_bytes = np.maximum(self._free_bytes - self._sum_added_bytes(subtasks, shares), 0)
        has_disk = free_bytes[self._nodes] + 0.5 >= self._group_bytes[group] * (share - self._held_shares[group])
        is_allowed: NDArray[np.bool_] = self._is_accepting & (is_running | has_memory[self._nodes])
        is_allowed &= has_disk
        is_allowed[subtasks.workers[subtasks.groups == group]] = False
        return is_allowed

    def _sum_added_bytes(self, subtasks: Subtasks, shares: Floats) -> Floats:
        """Return the state that each node receives. What leaves it stays on its disk until the commit."""
        groups, workers, _ = subtasks
        added_bytes = np.maximum(shares - self._held_shares[groups, workers], 0) * self._group_bytes[groups]
        return np.bincount(self._nodes[workers], added_bytes, len(self._free_bytes)).astype(np.float64)

    def _fits_on_disks(self, solution: _Solution) -> bool:
        return bool((self._sum_added_bytes(solution.subtasks, solution.shares) <= self._free_bytes + 0.5).all())

    def _build_placement(self, solution: _Solution) -> WeightedPlacement:
        """A subtask that stays keeps its index. One that has no worker of its own joins another of its group."""
        result = WeightedPlacement({}, {})
        for group, (name, demand) in enumerate(self._demand.items()):
            members = np.flatnonzero(solution.subtasks.groups == group)
            workers, shares = solution.subtasks.workers[members].tolist(), solution.shares[members]
            slot_shares = {self._slots[worker]: share for worker, share in zip(workers, shares.tolist(), strict=True)}
            slots = self._current.placement.get(name, ())[: demand.parallelism]
            if len(slots) < demand.parallelism or set(slots) != slot_shares.keys():
                kept = {slot: index for index, slot in enumerate(slots) if slot in slot_shares}
                by_index = {index: slot for slot, index in kept.items()}
                others = itertools.chain((s for s in slot_shares if s not in kept), itertools.cycle(slot_shares))
                slots = tuple(by_index.get(index) or next(others) for index in range(demand.parallelism))
            result.placement[name] = slots
            if np.ptp(shares) * len(shares) > LOAD_TOLERANCE:
                result.shares[name] = divide_among_subtasks(slots, slot_shares)
        return result
