"""What a rescale asks of the loans until its switch. No I/O. See journal/scale-up-loans.md.

First the subtasks that own nothing borrow the key groups that they will own, and download their values. They keep
those at the switch, and until then may return and borrow them again.
Any other worker returns what it must prefetch, since a store has one copy of a key group.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Mapping

import numpy as np

from streamscale.cluster.coordinator.shifting.balance import GroupLoans
from streamscale.cluster.coordinator.shifting.costs import Floats
from streamscale.graph.assignment import Assignment, KeyGroupMask, Slot
from streamscale.graph.shifts import Holders, Shift, describe_moves, index_workers, map_owning_workers
from streamscale.graph.transfer import DEFAULT_LINK_BYTES_PER_S
from streamscale.protocol.worker import LoanDownloads

# A return is in the memory of both workers at once. No worker sends or receives more state than this in one shift.
MAX_RETURN_BYTES = 64 << 20
# A new subtask borrows ahead of its download, and its records read those values on demand. A node's reads may have this
# rate. A subtask may always be this much ahead, as a fraction of its state and in bytes.
_MAX_DEMAND_BYTES_PER_S = 0.8 * DEFAULT_LINK_BYTES_PER_S
_MIN_UNCOPIED_FRACTION, _MIN_UNCOPIED_BYTES = 0.25, 64 << 20
# A download with this much left ends while the rescale waits for the commit of the loans. It counts as complete.
MAX_REMAINING_BYTES = 16 << 20
# The prefetch takes over after this long without a further loan, or without progress of a download.
_LOAN_TIMEOUT_S, _DOWNLOAD_TIMEOUT_S = 3.0, 30.0


class _Download:
    """The values that one empty worker has borrowed, and not copied yet."""

    def __init__(self) -> None:
        self.reported_bytes = 0
        self.unreported_loans: list[tuple[int, int]] = []  # (epoch, bytes)

    def count_bytes(self) -> int:
        return self.reported_bytes + sum([size_bytes for _, size_bytes in self.unreported_loans])

    def is_complete(self) -> bool:
        return self.count_bytes() <= MAX_REMAINING_BYTES


class RescaleLoans:
    """It sets next_owners, is_filling and is_fillable of each GroupLoans. last_epoch is that of the latest shift."""

    def __init__(
        self,
        loans: Mapping[str, GroupLoans],
        stateful_groups: Container[str],
        current: Assignment,
        target: Assignment,
        last_epoch: int,
        now_s: float,
    ) -> None:
        self.target = target
        self.kept_bytes = 0
        self._loans = {group: each for group, each in loans.items() if group in stateful_groups}
        self._workers = {group: index_workers(current.placement[group]) for group in self._loans}
        self._downloads = defaultdict[tuple[str, int], _Download](_Download)  # by group and worker
        # The empty workers whose download has not been complete since they were filled. Shifts keep returning and
        # offering a few more key groups, so the others may borrow only as much as leaves their download complete.
        self._unfinished = {
            (group, worker) for group, each in self._loans.items() for worker in np.flatnonzero(each.is_empty).tolist()
        }
        slots = {group: list(workers) for group, workers in self._workers.items()}
        node_ids = {(group, worker): slots[group][worker].node_id for group, worker in self._unfinished}
        node_counts = Counter(node_ids.values())
        self._demand_rates = {key: _MAX_DEMAND_BYTES_PER_S / node_counts[each] for key, each in node_ids.items()}
        self._kept = {group: np.zeros(len(each.owners), bool) for group, each in self._loans.items()}
        self._is_leaving = {}  # by group and worker
        self._unsettled_groups = set(self._loans)  # those that may have a loan which must return
        self._prefetch_epoch = last_epoch
        self._progress_at_s = now_s
        for group, each in loans.items():
            each.next_owners, each.is_filling = map_owning_workers(target, group, current), bool(each.is_empty.any())
            if group in self._loans:
                each.is_filled[:], each.is_fillable[:] = False, True
                each.excluded_borrowers, remaining = each.next_owners, set(target.placement[group])
                self._is_leaving[group] = np.array([slot not in remaining for slot in self._workers[group]])
        self.is_filling = any(each.is_filling for each in self._loans.values())

    def get_prefetch_epoch(self) -> float:
        """Return the epoch that must be committed before a prefetch may replace the copies of earlier loans."""
        return math.inf if self.is_filling or self._has_due_returns() else self._prefetch_epoch

    def get_kept_loans(self) -> Shift:
        """Return the key groups that need no prefetch, each with the worker that must hold it at the switch."""
        return {
            group: describe_moves(each.owners, np.where(self._kept[group], each.next_owners, each.owners))
            for group, each in self._loans.items()
            if self._kept[group].any()
        }

    def plan_final_holders(self) -> dict[str, Holders]:
        """Return the holders that lend all kept key groups again. A checkpoint must separate that from the switch."""
        return {
            group: np.where(self._kept[group], each.next_owners, each.holders) for group, each in self._loans.items()
        }

    def count_moving_loan_bytes(self) -> int:
        """Return the most state that one worker has lent or borrowed, and that a third worker will own."""
        max_bytes = 0
        for group, loans in self._loans.items():
            is_moving = (loans.holders != loans.owners) & (loans.next_owners != loans.owners) & ~self._kept[group]
            for workers in loans.owners, loans.holders:
                max_bytes = max(max_bytes, int(np.bincount(workers, loans.state_bytes * is_moving).max()))
        return max_bytes

    def handle_report(self, slot: Slot, report: LoanDownloads, now_s: float) -> None:
        for group, remaining_bytes in report.remaining_bytes.items():
            if slot in self._workers.get(group, ()):
                download = self._downloads[group, worker := self._workers[group][slot]]
                previous_bytes, download.reported_bytes = download.count_bytes(), remaining_bytes
                download.unreported_loans = [each for each in download.unreported_loans if each[0] > report.epoch]
                if download.count_bytes() < previous_bytes:
                    self._record_progress(group, worker, now_s)
                if download.is_complete() and self._loans[group].is_filled[worker]:
                    self._unfinished.discard((group, worker))

    def limit_borrowers(self, group: str, free_bytes: Floats, read_rate: float = math.inf) -> Floats:
        """Return, by worker, how much more state it may borrow. An empty one has a reservation for its loans.

        read_rate is the bytes of values per second that all of the group's workers read.
        """
        if (loans := self._loans.get(group)) is None:
            return free_bytes
        free_bytes = np.where(self._is_leaving[group], 0.0, free_bytes)
        read_interval_s = loans.state_bytes.sum() / max(1.0, read_rate)  # the mean, of one byte
        for worker in np.flatnonzero(loans.is_empty).tolist() if loans.is_filling else ():
            sizes = loans.state_bytes[loans.next_owners == worker]
            max_bytes = max(_MIN_UNCOPIED_BYTES, _MIN_UNCOPIED_FRACTION * sizes.sum(), sizes.max(initial=0))
            max_bytes = max(max_bytes, self._demand_rates[group, worker] * read_interval_s)
            max_bytes = max_bytes if (group, worker) in self._unfinished else MAX_REMAINING_BYTES
            free_bytes[worker] = max_bytes - self._downloads[group, worker].count_bytes()
        return free_bytes

    def adjust_holders(self, group: str, holders: Holders) -> None:
        """Undo loans of kept key groups to third workers, and add some of the returns that the prefetch waits for."""
        if (loans := self._loans.get(group)) is None:
            return
        np.copyto(
            holders, loans.holders, where=self._kept[group] & (holders != loans.owners) & (holders != loans.next_owners)
        )
        used_bytes = np.zeros(loans.worker_count)
        for key_group in np.flatnonzero(self._select_due_returns(group)).tolist():
            workers = [loans.owners[key_group], loans.holders[key_group]]
            if used_bytes[workers].max() < MAX_RETURN_BYTES:
                holders[key_group] = workers[0]
                used_bytes[workers] += loans.state_bytes[key_group]

    def record_moves(self, group: str, epoch: int, holders: Holders, now_s: float) -> None:
        """Call it before the group's loans adopt holders."""
        if (loans := self._loans.get(group)) is None:
            return
        self._unsettled_groups.add(group)
        is_moved = (holders != loans.holders) & (loans.next_owners != loans.owners)
        is_prefetched = is_moved & ~self._kept[group]
        if (is_prefetched & ((holders == loans.next_owners) | (loans.holders == loans.next_owners))).any():
            self._prefetch_epoch = max(self._prefetch_epoch, epoch)
        is_lent = is_moved & loans.is_empty[holders]
        for worker in np.unique(holders[is_lent]).tolist():
            size_bytes = int(loans.state_bytes[is_lent & (holders == worker)].sum())
            self._downloads[group, worker].unreported_loans.append((epoch, size_bytes))
            self._record_progress(group, worker, now_s)

    def finish_filling_if_due(self, now_s: float) -> None:
        if not self.is_filling or (self._unfinished and now_s < self._progress_at_s + _LOAN_TIMEOUT_S):
            return
        is_downloading = not all(self._downloads[each].is_complete() for each in self._unfinished)
        if is_downloading and now_s < self._progress_at_s + _DOWNLOAD_TIMEOUT_S:
            return
        self.is_filling = False
        self._unfinished.clear()
        for group, loans in self._loans.items():
            is_complete = [self._downloads[group, worker].is_complete() for worker in range(loans.worker_count)]
            self._kept[group] = (loans.holders == loans.next_owners) & (loans.is_empty & is_complete)[loans.holders]
            self.kept_bytes += int(loans.state_bytes[self._kept[group]].sum())
            loans.is_fillable[:] = self._kept[group]

    def _record_progress(self, group: str, worker: int, now_s: float) -> None:
        if (group, worker) in self._unfinished:
            self._progress_at_s = now_s

    def _has_due_returns(self) -> bool:
        self._unsettled_groups = {group for group in self._unsettled_groups if self._select_due_returns(group).any()}
        return bool(self._unsettled_groups)

    def _select_due_returns(self, group: str) -> KeyGroupMask:
        """A borrower that leaves hands the other key groups over to their next owners."""
        loans = self._loans[group]
        is_prefetched = (loans.holders == loans.next_owners) & ~self._kept[group]
        is_prefetched &= ~(loans.is_empty[loans.holders] & self.is_filling)
        is_left_behind = self._is_leaving[group][loans.holders] & (loans.next_owners == loans.owners)
        is_due: KeyGroupMask = (loans.holders != loans.owners) & (is_prefetched | is_left_behind)
        return is_due
