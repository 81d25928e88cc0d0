"""The loans of one attempt: when they change, and how they give way to a rescale.

Loans are not logged. A segment names its key groups, whoever wrote it, so a new attempt may end any of them.
"""

import math
from collections.abc import Collection, Container, Iterator

import numpy as np
from numpy.typing import NDArray

from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.epochs.pacing import CHECKPOINT_INTERVAL_PER_WORKER_S
from streamscale.cluster.coordinator.rescaling.loans import RescaleLoans
from streamscale.cluster.coordinator.shifting.balance import (
    MIN_OVERLOAD,
    GroupBalancer,
    GroupCosts,
    GroupLoans,
    WorkerLimits,
    compute_level,
)
from streamscale.cluster.coordinator.shifting.costs import Floats, WorkerCosts
from streamscale.cluster.coordinator.shifting.deferral import ShiftDeferral
from streamscale.cluster.coordinator.shifting.history import ShiftHistory
from streamscale.cluster.coordinator.shifting.warming import CopyDownloads
from streamscale.cluster.coordinator.workers import Recipients
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.shifts import (
    NO_WORKER,
    Holders,
    Shift,
    describe_moves,
    get_owning_workers,
    index_workers,
    map_owning_workers,
)
from streamscale.protocol.worker import ShiftDecision

# The checkpoint interval, for the second time after a shift.
_MIN_SHIFT_INTERVAL_S, _SHIFT_SERIES_S = 0.45, 5.0
_MIN_UPDATE_INTERVAL_S = 0.08
# A worker's time for the transfers of one shift, which delay its epoch, and the most that they may take on average.
_TRANSFER_BUDGET_S = 0.1
_MAX_TRANSFER_FRACTION = 0.15
# Until it is measured. Small values move this fast, and large ones faster, since only their rows move.
_DEFAULT_TRANSFER_BYTES_PER_S = 100e6
# Of a node's unreserved disk, for all values of the key groups that this job's workers borrow there.
_FREE_DISK_FRACTION = 0.5
# A borrower without a queue waits one round trip for each epoch's values. One that waits for this fraction of its time
# is limited by their bytes, and borrows no more.
_MAX_READ_WAIT_FRACTION = 0.5
# The values that a slow node can send to its borrowers while it runs its own tasks. Its workers have equal parts of
# this, and some use none. See journal/warm-copies.md.
_MAX_SERVED_BYTES_PER_S = 60e6
# A return carries all changes since its loan. So old loans end, a few at a time.
_MAX_LOAN_S = 600.0
_EXPIRED_FRACTION_PER_SHIFT = 0.02
_LOG_INTERVAL_S = 10.0


class ShiftPlanner:
    def __init__(self, context: JobContext, assignment: Assignment, now_s: float) -> None:
        self.last_epoch = 0  # the latest that began with a shift
        self.last_source_epoch = 0  # likewise of partitions, or that may still do so
        self._context = context
        self._source_groups = {context.record.graph.group_names[name] for name in context.record.graph.sources}
        self._unlogged_move_count, self._log_due_s = 0, now_s
        self.rescale: RescaleLoans | None = None  # until its switch
        self._shifted_at_s = -math.inf
        self._adopt_assignment(assignment, now_s)

    def resume_from(self, history: ShiftHistory, survivors: Container[Slot], epoch: int, now_s: float) -> Shift:
        """Adopt the costs of an earlier attempt, and its loans between survivors. Return Deploy.continued_loans.

        survivors have run history.attempt, whose checkpoint at epoch has history.assignment.
        """
        self._costs.inherit_averages(history.costs)
        self._costs.skip_until(now_s)
        if not survivors:
            return {}
        stateful_groups, holders = self._list_stateful_groups(), {}
        for group, loans in self._loans.items():
            last_move_epoch = epoch if group in stateful_groups else math.inf
            holders[group] = history.select_continued_holders(group, self._assignment, survivors, last_move_epoch)
            placements = history.assignment.placement[group], self._assignment.placement[group]
            loans.inherit_borrowers(history.loans[group], *placements)
        continued_loans = self._apply_holders(epoch, holders)
        for group, loans in self._loans.items():
            loans.lent_at_s = history.loans[group].lent_at_s
        if lent_count := sum([len(loans.lent_key_groups) for loans in history.loans.values()]):
            self._context.log_message(f"{self.count_lent_key_groups()} of {lent_count} lent key groups stay lent")
        return continued_loans

    def add_samples(self, content: bytes) -> None:
        self._costs.add_samples(content)
        self._deferral.add_samples(content)

    def expire_fractions(self) -> None:
        """The job has measured its key groups again."""
        self._has_current_fractions = False

    def count_lent_key_groups(self) -> int:
        return sum([len(loans.lent_key_groups) for loans in self._loans.values()])

    def describe_filled_loans(self) -> Shift:
        """Return the loans to workers that own nothing."""
        return {
            group: describe_moves(each.owners, np.where(each.is_empty[each.holders], each.holders, each.owners))
            for group, each in self._loans.items()
            if each.is_empty.any()
        }

    def needs_checkpoint(self, last_checkpoint_s: float, now_s: float, delays_rescale: bool = False) -> bool:
        """Shifts come in series, and each can follow only a checkpoint that started before its cause was known."""
        interval_s = max(_MIN_SHIFT_INTERVAL_S, CHECKPOINT_INTERVAL_PER_WORKER_S * len(self._costs.slots))
        return last_checkpoint_s + interval_s <= now_s and (
            delays_rescale or now_s < self._shifted_at_s + _SHIFT_SERIES_S
        )

    def plan_shift(
        self, epoch: int, processed_epoch: int, may_move_partitions: bool, now_s: float
    ) -> tuple[Shift, list[str]]:
        """Return the shift, which is applied, and the deferred groups. Call decide_deferred_shifts first.

        epoch must directly follow a checkpoint.
        """
        # A backlog makes the workers busy before the epoch reaches them, even if no sample shows that yet.
        if not ((may_shift := self._update_estimates(now_s)) or self._context.pacer.is_backlogged):
            return {}, []
        groups = [
            group
            for group, loans in self._loans.items()
            if loans.worker_count > 1 and (may_move_partitions or group not in self._source_groups)
        ]
        deferred_groups = self._deferral.defer_groups(epoch, groups, processed_epoch)
        if not self._source_groups.isdisjoint(deferred_groups):
            self.last_source_epoch = epoch
        due_groups = set(groups).difference(deferred_groups)
        return self._shift_groups(epoch, due_groups, now_s) if may_shift else {}, deferred_groups

    def decide_deferred_shifts(
        self, processed_epoch: int, may_shift: bool, now_s: float
    ) -> Iterator[tuple[Recipients, ShiftDecision]]:
        """Unless may_shift, all of them end without a move."""
        if not self._deferral:
            return
        for epoch, groups in self._deferral.take_due_groups(processed_epoch if may_shift else math.inf).items():
            shift = self._shift_groups(epoch, groups, now_s) if may_shift and self._update_estimates(now_s) else {}
            yield self._deferral.get_recipients(groups), ShiftDecision(self._context.attempt, epoch, groups, shift)

    def prepare_rescale(self, target: Assignment, now_s: float) -> None:
        groups = self._list_stateful_groups()
        self.rescale = RescaleLoans(self._loans, groups, self._assignment, target, self.last_epoch, now_s)

    def end_rescale(self) -> None:
        """Call it when a rescale is aborted, or its final assignment is committed."""
        for loans in self._loans.values():
            loans.excluded_borrowers, loans.next_owners, loans.is_filling = loans.owners, loans.owners, False
        self.rescale = None

    def get_prefetch_epoch(self) -> float:
        return self.rescale.get_prefetch_epoch() if self.rescale else 0

    def renew_kept_loans(self, epoch: int) -> Shift:
        """Return the shift that must precede the switch, which is applied. No shift may be deferred."""
        return self._apply_holders(epoch, self.rescale.plan_final_holders()) if self.rescale else {}

    def switch_assignment(
        self, epoch: int, target: Assignment, has_peer_copies: bool, now_s: float
    ) -> tuple[Shift, Shift, Shift]:
        """Return StartEpoch's shift, moving_loans and continued_loans.

        A loan continues if its owner stays the same, and its borrower stays in the group. If the owner changes, the
        borrower hands over, unless the new owner has a peer copy: that lacks the borrower's earlier changes.
        """
        previous, rescale, self.rescale = self._assignment, self.rescale, None
        returns, moving_loans, continued = {}, {}, {}
        for group, loans in self._loans.items():
            if len(loans.lent_key_groups):
                indexes = index_workers(target.placement[group])
                workers = np.array([indexes.get(slot, NO_WORKER) for slot in index_workers(previous.placement[group])])
                owners, holders = get_owning_workers(target, group), workers.astype(np.uint16)[loans.holders]
                is_moved = workers[loans.owners] != owners
                is_continued = ~is_moved & (holders != NO_WORKER)
                is_moving = is_moved & ((holders == owners) | (not has_peer_copies))
                returns[group] = np.where(is_continued | is_moving, loans.holders, loans.owners)
                continued[group] = np.where(is_continued, holders, owners)
                if (moves := describe_moves(loans.owners, np.where(is_moving, loans.holders, loans.owners))).key_groups:
                    moving_loans[group] = moves
        shift, previous_costs, previous_loans = self._apply_holders(epoch, returns), self._costs, self._loans
        self._adopt_assignment(target, now_s)
        self._costs.inherit_averages(previous_costs)
        continued_loans = self._apply_holders(epoch, continued)
        for group, loans in self._loans.items():
            # Until the commit, an old owner keeps the rows that it has handed over.
            loans.excluded_borrowers = map_owning_workers(previous, group, target)
            loans.inherit_borrowers(previous_loans[group], previous.placement[group], target.placement[group])
        if rescale and rescale.target.generation != target.generation:
            self.prepare_rescale(rescale.target, now_s)
        return shift, moving_loans, continued_loans

    def _list_stateful_groups(self) -> set[str]:
        graph = self._context.record.graph
        return {graph.group_names[operator.name] for operator in graph.operators if operator.is_stateful}

    def _adopt_assignment(self, assignment: Assignment, now_s: float) -> None:
        self._assignment = assignment
        self._costs = WorkerCosts(assignment, now_s)
        self._deferral = ShiftDeferral(self._context.record.graph, assignment)
        self._loans = {
            group: GroupLoans(get_owning_workers(assignment, group), len(set(slots)))
            for group, slots in assignment.placement.items()
        }
        self.copy_downloads = CopyDownloads(self._context, assignment, self._loans)
        self._updated_at_s = now_s - _MIN_UPDATE_INTERVAL_S
        self._has_estimates = self._has_current_fractions = False
        self._context.shift_history = ShiftHistory(self._context.attempt, assignment, self._costs, self._loans)

    def _shift_groups(self, epoch: int, groups: Collection[str], now_s: float) -> Shift:
        if shift := self._apply_holders(epoch, self._balance_groups(groups) if groups else {}):
            self._shifted_at_s = now_s
            self._unlogged_move_count += sum([len(moves.key_groups) // 2 for moves in shift.values()])
            if now_s >= self._log_due_s:
                self._log_moves(now_s)
        return shift

    def _log_moves(self, now_s: float) -> None:
        costs, loads = self._costs, self._sum_by_slot(self._costs.estimate_group_loads()[0])
        waits = costs.get_read_wait_fractions()
        self._context.log_message(
            f"shifts moved {self._unlogged_move_count} key groups, and {self.count_lent_key_groups()} are lent; "
            f"the median load is {np.median(loads):.2f}, and the highest {loads.max():.2f} on node "
            f"{costs.slots[int(loads.argmax())].node_id}; "
            f"transfers take up to {costs.get_transfer_fractions().max():.1%}, and waits for values "
            f"{waits.mean():.1%} on average and up to {waits.max():.0%}; lenders send up to "
            f"{costs.get_serving_rates().max() / 1e6:.1f} MB/s each, and borrowers have downloaded "
            f"{self.copy_downloads.ordered_bytes / 1e6:.0f} MB"
        )
        self._unlogged_move_count, self._log_due_s = 0, now_s + _LOG_INTERVAL_S

    def _update_estimates(self, now_s: float) -> bool:
        """Return whether there may be anything to shift."""
        if now_s >= self._updated_at_s + _MIN_UPDATE_INTERVAL_S:
            self._updated_at_s, self._has_estimates = now_s, self._costs.update_averages(now_s)
        if not self._has_estimates:
            return False
        is_busy = self._costs.get_max_busy_fraction() >= MIN_OVERLOAD * (
            0.5 if self._context.pacer.is_backlogged else 1
        )
        if not (is_busy or (self.rescale and self.rescale.is_filling) or self.count_lent_key_groups()):
            return False
        if not self._has_current_fractions:
            self._has_current_fractions, context = True, self._context
            stats = context.measurements.get_key_group_stats(context.record.graph, context.committed.partitions)
            for group, loans in self._loans.items():
                if total := stats[group].loads.sum():
                    loans.fractions = stats[group].loads.astype(np.float64) / total
                loans.state_bytes = stats[group].state_bytes
                loans.update_shares()
        return True

    def _estimate_group_loads(self) -> tuple[Floats, Floats]:
        """Under a backlog the demand is the rate at which the tightest group would be full if it were balanced."""
        recent_loads, worst_loads = self._costs.estimate_group_loads()
        if not self._context.pacer.is_backlogged:
            return recent_loads, worst_loads
        factor = 1 / min(1.0, max(self._compute_levels(recent_loads)))
        return recent_loads * factor, worst_loads * factor

    def _compute_levels(self, group_loads: Floats) -> Iterator[float]:
        slot_loads = self._sum_by_slot(group_loads)
        for index, loans in enumerate(self._loans.values()):
            members = self._costs.get_members(index)
            loads = slot_loads[self._costs.member_slots[members]]
            yield compute_level(loans, group_loads[members], loads, ~loans.is_empty)

    def _sum_by_slot(self, group_loads: Floats) -> Floats:
        shares = np.concatenate([loans.shares for loans in self._loans.values()])
        return np.bincount(self._costs.member_slots, group_loads * shares).astype(np.float64)

    def _balance_groups(self, groups: Collection[str]) -> dict[str, Holders]:
        costs, targets = self._costs, {}
        recent_loads, worst_loads = self._estimate_group_loads()
        budgets_s = _TRANSFER_BUDGET_S * (costs.get_transfer_fractions() < _MAX_TRANSFER_FRACTION)
        # A wait for reads ends as the values arrive, so it delays further loans, but is no reason to undo one.
        free_bytes = self._get_free_bytes() * (costs.get_read_wait_fractions() < _MAX_READ_WAIT_FRACTION)
        serving_rates = (
            _MAX_SERVED_BYTES_PER_S / np.bincount(costs.slot_nodes)[costs.slot_nodes] - costs.get_serving_rates()
        )
        slot_loads = self._sum_by_slot(recent_loads), self._sum_by_slot(worst_loads)
        by_slot = np.stack([*slot_loads, budgets_s, free_bytes, serving_rates])
        can_download = self._select_downloading_nodes()
        for index, (group, loans) in enumerate(self._loans.items()):
            if group not in groups:
                continue
            members = costs.get_members(index)
            limits = by_slot[:, costs.member_slots[members]].copy(order="C")
            default_s = float(loans.state_bytes.mean()) / _DEFAULT_TRANSFER_BYTES_PER_S
            transfers_s = [costs.estimate_transfer_s(index, is_return, default_s) for is_return in (False, True)]
            group_costs = GroupCosts(
                recent_loads[members], worst_loads[members], transfers_s[0], transfers_s[1], costs.get_read_rate(index)
            )
            worker_limits, slots = WorkerLimits(*limits), costs.member_slots[members]
            worker_limits.download_nodes = np.where(can_download[nodes := costs.slot_nodes[slots]], nodes, -1)
            if self.rescale:
                worker_limits.free_bytes = self.rescale.limit_borrowers(
                    group, worker_limits.free_bytes, group_costs.read_rate
                )
            previous_rates = worker_limits.serving_rates.copy()
            balancer = GroupBalancer(loans, group_costs, worker_limits, self._updated_at_s)
            holders = balancer.plan_holders()
            costs.expect_serving_rates(index, previous_rates - worker_limits.serving_rates)
            if balancer.copy_requests:
                can_download[costs.slot_nodes[slots[[each.borrower for each in balancer.copy_requests]]]] = False
                self.copy_downloads.start_downloads(group, balancer.copy_requests)
                self._shifted_at_s = self._updated_at_s
            by_slot[:, costs.member_slots[members]] = limits
            expired = loans.lent_key_groups[loans.lent_at_s[loans.lent_key_groups] < self._updated_at_s - _MAX_LOAN_S]
            expired = expired[: math.ceil(len(expired) * _EXPIRED_FRACTION_PER_SHIFT)]
            holders[expired] = loans.owners[expired]
            if self.rescale:
                self.rescale.adjust_holders(group, holders)
            if np.count_nonzero(holders != loans.holders):
                targets[group] = holders
        return targets

    def _select_downloading_nodes(self) -> NDArray[np.bool_]:
        """Return whether each node may start to download a warm copy. An empty worker downloads its loans."""
        costs = self._costs
        is_free = ~np.isin(costs.node_ids, list(self.copy_downloads.list_busy_node_ids()))
        is_empty = np.concatenate([loans.is_empty for loans in self._loans.values()])
        is_free[costs.slot_nodes[costs.member_slots[is_empty]]] = False
        return is_free & (not self._context.download_pacer.is_congested)

    def _get_free_bytes(self) -> Floats:
        """Return, by slot, how much more state it may borrow."""
        nodes, costs = self._context.nodes, self._costs
        resources = [nodes.get_free_resources(each) if each in nodes else None for each in costs.node_ids]
        slot_bytes = [each.free_disk_bytes / each.slot_count if each else 0.0 for each in resources]
        free_bytes: Floats = _FREE_DISK_FRACTION * np.take(slot_bytes, costs.slot_nodes)
        for index, loans in enumerate(self._loans.values()):
            lent, slots = loans.lent_key_groups, costs.member_slots[costs.get_members(index)]
            free_bytes[slots] -= np.bincount(loans.holders[lent], loans.state_bytes[lent], loans.worker_count)
        return free_bytes

    def _apply_holders(self, epoch: int, targets: dict[str, Holders]) -> Shift:
        shift = {}
        for group, holders in targets.items():
            loans = self._loans[group]
            if (moves := describe_moves(loans.holders, holders)).key_groups:
                if self.rescale:
                    self.rescale.record_moves(group, epoch, holders, self._updated_at_s)
                shift[group], loans.holders, self.last_epoch = moves, holders, max(epoch, self.last_epoch)
                moved = np.frombuffer(moves.key_groups, "<u2")
                loans.lent_at_s[moved], loans.moved_epochs[moved] = self._updated_at_s, epoch
                loans.update_shares()
                loans.record_borrowers()
        if not self._source_groups.isdisjoint(shift):
            self.last_source_epoch = max(epoch, self.last_source_epoch)
        return shift
