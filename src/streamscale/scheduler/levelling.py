"""Spreads one job over given nodes so that its busiest worker has the least load. See journal/linear-placement.md."""

import itertools
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import (
    FIXED_LOAD_FRACTION,
    JobDemand,
    NodeResources,
    WeightedPlacement,
    divide_among_subtasks,
)
from streamscale.scheduler.insertion import rank_within_keys, select_swap, select_workers
from streamscale.scheduler.job_model import SMALL_STATE_BYTES, JobModel, Mask
from streamscale.scheduler.layout import Floats, Indexes
from streamscale.scheduler.receivers import MAX_SURVIVOR_GROWTH, count_receivers, select_receivers
from streamscale.scheduler.shares import LOAD_TOLERANCE, MIN_RELATIVE_SHARE, Subtasks, compute_shares
from streamscale.scheduler.spreading import spread_groups

# Sending and receiving as much state as the average worker has counts as this much excess load.
_MOVED_STATE_PENALTY = 0.08
_MAX_ROUND_COUNT = 12
# A round that moves more subtasks than this is the last, unless it removes this fraction of the excess.
_MAX_SMALL_BATCH_COUNT = 8
_MIN_RELATIVE_GAIN = 0.05
_MAX_FAILED_ROUND_COUNT = 4  # in a row


class LevellingOptions(msgspec.Struct, frozen=True):
    limit: float = 1.0  # the load up to which a worker is left as it is
    lost_slots: Collection[Slot] = ()  # their subtasks are placed again, although their nodes are listed
    # Their other subtasks take over the missing ones, even if slots are idle.
    redistributed_groups: Collection[str] = ()
    move_limit: float = 0.0  # up to this load, workers above limit only get smaller shares, and no subtask moves
    max_load: float = 1 + _MOVED_STATE_PENALTY / 2  # above it, subtasks move however much state they have
    is_urgent: bool = False  # the running workers are too busy to load state only so that groups are spread
    spares_running_workers: bool = False  # they get no subtask and no larger share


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
    if result := _Leveller(current, demand, nodes, options).compute_result():
        return result
    # Unequal shares of state may not fit disks that equal ones do.
    equal_state = {
        name: msgspec.structs.replace(group, is_divisible=False) if group.state_bytes else group
        for name, group in demand.items()
    }
    without_redistribution = msgspec.structs.replace(options, redistributed_groups=())
    return _Leveller(current, equal_state, nodes, without_redistribution).compute_result()


class _Solution(NamedTuple):
    subtasks: Subtasks
    shares: Floats
    loads: Floats  # by subtask
    excess_cost: float
    transfer_cost: float


class _Leveller:
    """Inserts the missing subtasks. Each of a few rounds then removes those of the busiest workers and inserts them."""

    def __init__(
        self,
        current: WeightedPlacement,
        demand: JobDemand,
        nodes: Mapping[str, NodeResources],
        options: LevellingOptions,
    ) -> None:
        self._current, self._demand, self._options = current, demand, options
        self._model = model = JobModel(current, demand, nodes, options.lost_slots)
        model.is_accepting &= ~(model.is_running & options.spares_running_workers)
        self._mean_bytes = max(model.group_bytes.sum() / len(model.slots), SMALL_STATE_BYTES)
        self._limits = np.maximum(options.limit, self._compute_tolerated_loads())  # by worker

    def compute_result(self) -> LevellingResult | None:
        subtasks = self._add_missing_subtasks(self._keep_subtasks())
        if subtasks is None or not self._fits_on_disks(best := self._solve_shares(subtasks)):
            return None
        best = self._relieve_workers(best)
        if not self._model.is_recovery:  # the job waits for all state that a recovery moves
            best = self._spread_groups(best)
        return LevellingResult(self._build_placement(best), float(best.loads.max()))

    def _relieve_workers(self, best: _Solution) -> _Solution:
        is_tried, max_count, failure_count = np.zeros(self._model.held_shares.shape, bool), len(best.loads), 0
        for _ in range(_MAX_ROUND_COUNT):
            sources = self._select_sources(best, is_tried)[:max_count]
            if not len(sources) or failure_count == _MAX_FAILED_ROUND_COUNT:
                break
            # The caller decides whether a larger overload is worth the transfer.
            penalty = _MOVED_STATE_PENALTY * (best.loads.max() <= self._options.max_load)
            trials = [self._move_subtasks(best.subtasks, sources)]
            if len(sources) == 1:
                trials.append(self._swap_subtask(best, int(sources[0])))
            results = [best, *filter(self._fits_on_disks, filter(None, trials))]
            costs = [each.excess_cost + penalty * each.transfer_cost for each in results]
            if (gain := costs[0] - min(costs)) > LOAD_TOLERANCE / 2:
                is_last = len(sources) > _MAX_SMALL_BATCH_COUNT and gain < _MIN_RELATIVE_GAIN * best.excess_cost
                best, failure_count = results[costs.index(min(costs))], 0
                if is_last:
                    break
            else:
                is_tried[best.subtasks.groups[sources], best.subtasks.workers[sources]] = len(sources) == 1
                max_count, failure_count = max(1, len(sources) // 4), failure_count + 1
        return best

    def _select_sources(self, solution: _Solution, is_tried: Mask) -> Indexes:
        """Return subtasks of the busiest workers, at most one of each, whose work covers the excess of their groups."""
        model, options, ((groups, workers, _), shares, loads, *_) = self._model, self._options, solution
        speeds, limits = model.speeds[workers], self._limits[workers]
        level = max(options.limit, model.mean_load)
        is_excess = loads > np.maximum(limits, max(level, options.move_limit)) + LOAD_TOLERANCE / 2
        # A job that fits one worker is not split only because its node is full.
        if model.group_loads.sum() / speeds.min() <= max(options.limit, options.move_limit) + LOAD_TOLERANCE:
            is_excess[:] = False
        # Shares equalize a group's workers. Among those, the shared and the slow ones and full nodes cause its load.
        nominal_work = model.subtask_loads[groups]
        hot_work = model.get_hot_work(solution.subtasks)
        table = model.build_table(solution.subtasks)
        nominal_loads = table.sum_thread_loads(workers, nominal_work)
        crowding = np.maximum(nominal_loads, table.sum_node_loads(nominal_loads))[workers] - nominal_work - hot_work
        # Moving as much state as the average worker has, or a hot subtask, doubles the price of a move.
        prices = 1 + model.group_bytes[groups] * shares / self._mean_bytes * (model.held_shares[groups, workers] > 0)
        # A move relieves the groups of its worker by about the smaller of the two parts of its load.
        relief = np.minimum(nominal_work + hot_work, crowding * speeds)
        priorities = (np.minimum(loads - level, relief) + 0.1 * relief) / (prices + (hot_work > 0))
        sources = np.flatnonzero(is_excess & (crowding > LOAD_TOLERANCE) & ~is_tried[groups, workers])
        sources = sources[(-priorities[sources]).argsort(kind="stable")]
        sources = sources[rank_within_keys(workers[sources]) == 0]
        excess_work = np.maximum(loads - level, 0) * model.group_loads[groups] * shares / np.maximum(loads, 1e-9)
        # The groups take turns in proportion to their excess.
        turns = rank_within_keys(groups[sources]) / np.bincount(groups, excess_work + 1e-9)[groups[sources]]
        ordered: Indexes = sources[turns.argsort(kind="stable")]
        return ordered[: int(relief[ordered].cumsum().searchsorted(excess_work[is_excess].sum())) + 1]

    def _move_subtasks(self, subtasks: Subtasks, sources: Indexes) -> _Solution | None:
        moved = subtasks.remove_subtasks(sources)
        source_groups = subtasks.groups[sources]
        for group in sorted(set(source_groups.tolist()), key=lambda group: -self._model.subtask_loads[group]):
            members = sources[source_groups == group]
            weight = float(subtasks.weights[members].mean()) if self._model.is_recovery else 1.0
            moved = self._insert_subtasks(moved, group, len(members), weight, subtasks.workers[members])
        return self._solve_shares(moved) if len(moved.groups) == len(subtasks.groups) else None

    def _swap_subtask(self, solution: _Solution, source: int) -> _Solution | None:
        """Workers that are nearly full take no further subtask, but may take a larger one."""
        subtasks, level = solution.subtasks, (self._options.limit + float(solution.loads.max())) / 2
        if (other := select_swap(self._model, subtasks, solution.shares, source, level)) is None:
            return None
        workers = subtasks.workers.copy()
        workers[[source, other]] = workers[[other, source]]
        return self._solve_shares(subtasks._replace(workers=workers))

    def _spread_groups(self, best: _Solution) -> _Solution:
        """The result may be as busy as shifts within a group can hide, but no busier."""
        if spread := spread_groups(
            self._model, best.subtasks, best.shares, self._options.limit, self._options.is_urgent
        ):
            max_load = max(best.loads.max() + LOAD_TOLERANCE / 2, self._options.limit + LOAD_TOLERANCE)
            trial = self._solve_shares(spread)
            if trial.loads.max() <= max_load and self._fits_on_disks(trial):
                return trial
        return best

    def _compute_tolerated_loads(self) -> Floats:
        """Return the load that each worker keeps, even above the limit.

        In a recovery, the job waits for all state that moves. So it corrects only the imbalance that the loss causes.
        """
        model = self._model
        if not model.is_recovery or model.group_bytes.sum() <= SMALL_STATE_BYTES:
            return np.zeros(len(model.slots))
        groups, workers = np.nonzero(model.held_shares)
        shares = model.held_shares[groups, workers]
        work = model.group_loads[groups] * (shares + FIXED_LOAD_FRACTION * (1 / model.worker_counts[groups] - shares))
        table = model.build_table(Subtasks(groups, workers, shares))
        loads = table.sum_thread_loads(workers, work)
        return (1 + MAX_SURVIVOR_GROWTH) * np.maximum(loads, table.sum_node_loads(loads)) * (loads > 0)

    def _solve_shares(self, subtasks: Subtasks) -> _Solution:
        model, (groups, workers, _) = self._model, subtasks
        table, is_hot = model.build_table(subtasks), model.get_hot_work(subtasks) > 0
        held_shares = model.held_shares[groups, workers]
        # The shares of a worker that accepts no subtask do not grow either.
        max_shares = np.where(model.is_accepting[workers] | (held_shares == 0), np.inf, held_shares)
        shares, loads = compute_shares(
            table, subtasks, model.group_loads, model.is_divisible, self._limits[workers], is_hot, max_shares
        )
        worker_loads = np.zeros(len(model.slots))
        worker_loads[workers] = loads
        changes = (np.abs(shares - held_shares) - held_shares) * model.group_bytes[groups]
        exchanged_bytes = model.group_bytes @ model.held_shares + np.bincount(workers, changes, len(model.slots))
        byte_costs = np.where(model.is_running, 1.0, 0.5) / self._mean_bytes  # an idle worker loads state sooner
        excess_cost = float(np.linalg.norm(np.maximum(worker_loads - self._limits, 0), 4))
        return _Solution(subtasks, shares, loads, excess_cost, float(np.linalg.norm(exchanged_bytes * byte_costs, 4)))

    def _keep_subtasks(self) -> Subtasks:
        """Return the current subtasks.

        A group with too many leaves its busiest workers, then nodes on which it has several, then its fullest disks.
        """
        model = self._model
        work = model.held_shares * model.group_loads[:, None] + model.hot_work[:, :-1]
        is_kept, free_bytes = model.held_shares > 0, model.free_bytes.copy()
        for group in np.flatnonzero(is_kept.sum(axis=1) > model.parallelism).tolist():
            workers = np.flatnonzero(is_kept[group])
            capacities = (model.speeds - work.sum(axis=0) + work[group])[workers].round(1)
            capacities[model.hot_work[group, workers] > 0] = np.inf
            order = np.lexsort((-free_bytes[model.nodes[workers]], -capacities))
            workers, capacities = workers[order], capacities[order]
            surplus = workers[np.lexsort((rank_within_keys(model.nodes[workers]), -capacities))]
            surplus = surplus[model.parallelism[group] :]
            np.add.at(free_bytes, model.nodes[surplus], model.held_shares[group, surplus] * model.group_bytes[group])
            is_kept[group, surplus], work[group, surplus] = False, 0.0
        groups, workers = np.nonzero(is_kept)
        return self._remove_overflow(Subtasks(groups, workers, model.held_weights[groups, workers]))

    def _remove_overflow(self, subtasks: Subtasks) -> Subtasks:
        """Remove the subtasks whose disks cannot hold what they gain from the removed ones of their groups."""
        model, (groups, workers, _) = self._model, subtasks
        shares = model.estimate_shares(subtasks)
        added_bytes = (shares - model.held_shares[groups, workers]) * model.group_bytes[groups]
        is_overflowing = model.sum_added_bytes(subtasks, shares) > model.free_bytes + 0.5
        free_bytes, is_kept = model.free_bytes.copy(), np.ones(len(groups), bool)
        for index in np.flatnonzero((added_bytes > 0.5) & is_overflowing[model.nodes[workers]]).tolist():
            node = model.nodes[workers[index]]
            is_kept[index] = added_bytes[index] <= free_bytes[node] + 0.5
            free_bytes[node] -= added_bytes[index] * is_kept[index]
        return subtasks.remove_subtasks(np.flatnonzero(~is_kept))

    def _add_missing_subtasks(self, subtasks: Subtasks) -> Subtasks | None:
        model, names = self._model, list(self._demand)
        kept_counts = np.bincount(subtasks.groups, minlength=len(names))
        largest_first = (-model.subtask_loads).argsort(kind="stable")
        for group in largest_first[(kept_counts < model.worker_counts)[largest_first]].tolist():
            count, worker_count, weight = int(kept_counts[group]), int(model.worker_counts[group]), 1.0
            missing_count = worker_count - count
            if model.is_recovery:
                weight = max((1 - model.held_shares[group].sum()) * worker_count / missing_count, MIN_RELATIVE_SHARE)
            if not (count and names[group] in self._options.redistributed_groups):
                subtasks = self._insert_subtasks(subtasks, group, missing_count, weight)
                count = int(np.count_nonzero(subtasks.groups == group))
            if not count:
                return None
            if count < worker_count:
                self._spread_missing_weight(subtasks, group)
        return subtasks

    def _insert_subtasks(
        self, subtasks: Subtasks, group: int, missing_count: int, weight: float, left_workers: Indexes | None = None
    ) -> Subtasks:
        """Add up to missing_count subtasks of group. left_workers are those from which they have just been removed."""
        model = self._model
        # In a recovery, the survivors of a wide group take over its last few subtasks unless those fit elsewhere.
        may_absorb = model.is_recovery and model.is_divisible[group] and left_workers is None
        absorbed_count = int(model.worker_counts[group] * MAX_SURVIVOR_GROWTH / (1 + MAX_SURVIVOR_GROWTH) * may_absorb)
        while missing_count:
            must_fit = missing_count <= absorbed_count
            max_count = missing_count if must_fit else missing_count - absorbed_count
            workers = select_workers(model, subtasks, group, max_count, self._options.limit, must_fit, left_workers)
            if not len(workers):
                break
            weights = np.where(model.held_shares[group, workers] > 0, model.held_weights[group, workers], weight)
            subtasks = subtasks.append_subtasks(group, workers, weights)
            missing_count -= len(workers)
        return subtasks

    def _spread_missing_weight(self, subtasks: Subtasks, group: int) -> None:
        """Raise the weights of some of group's subtasks by those of the subtasks that have no worker."""
        model = self._model
        members, shares = np.flatnonzero(subtasks.groups == group), model.estimate_shares(subtasks)
        workers, missing_count = subtasks.workers[members], int(model.worker_counts[group]) - len(members)
        missing_weight = max(0.0, model.worker_counts[group] - subtasks.weights[members].sum())
        lost_bytes = model.group_bytes[group] * missing_weight / model.worker_counts[group]
        count = count_receivers(max(missing_count, missing_weight), lost_bytes, len(members))
        work = model.group_loads[subtasks.groups] * shares
        loads = model.build_table(subtasks).sum_thread_loads(subtasks.workers, work)[workers]
        is_overloaded = loads > max(self._options.limit / (1 + MAX_SURVIVOR_GROWTH), np.median(loads) + LOAD_TOLERANCE)
        added_bytes = model.sum_added_bytes(subtasks, shares)
        receivers = members[
            select_receivers(
                count, lost_bytes / count, model.nodes[workers], loads, is_overloaded, added_bytes, model.free_bytes
            )
        ]
        subtasks.weights[receivers] *= 1 + missing_weight / subtasks.weights[receivers].sum()

    def _fits_on_disks(self, solution: _Solution) -> bool:
        added_bytes = self._model.sum_added_bytes(solution.subtasks, solution.shares)
        return bool((added_bytes <= self._model.free_bytes + 0.5).all())

    def _build_placement(self, solution: _Solution) -> WeightedPlacement:
        """A subtask that stays keeps its index. One that has no worker of its own joins another of its group."""
        result = WeightedPlacement({}, {})
        for group, (name, demand) in enumerate(self._demand.items()):
            members = np.flatnonzero(solution.subtasks.groups == group)
            members = members[solution.subtasks.workers[members].argsort()]
            workers, shares = solution.subtasks.workers[members].tolist(), solution.shares[members]
            slot_shares = dict(zip(map(self._model.slots.__getitem__, workers), shares.tolist(), strict=True))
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
