"""Defers the shift of each forward group until its epoch is about to reach the workers that must know it.

An epoch takes seconds to reach a deep stage of a busy job, so a shift decided at its start would be outdated.
"""

from collections import defaultdict

import numpy as np

from streamscale.cluster.coordinator.workers import Recipients, group_by_node
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.spec import JobGraph
from streamscale.protocol.work_samples import MAX_UNSENT_EPOCH_COUNT, decode_samples

# A shift is due once one of those workers has finished the epoch that many before. It then arrives in time.
_LEAD_EPOCH_COUNT = MAX_UNSENT_EPOCH_COUNT


class ShiftDeferral:
    def __init__(self, graph: JobGraph, assignment: Assignment) -> None:
        placement = assignment.placement
        # By group: the workers that run it or send to it.
        self._slots = {group: set(slots) for group, slots in placement.items()}
        for operator in graph.operators if placement else ():
            for edge in operator.inputs:
                self._slots[graph.group_names[operator.name]].update(placement[graph.group_names[edge.upstream]])
        hosted_indexes = defaultdict[Slot, set[int]](set)
        for index, slots in enumerate(placement.values()):
            for slot in slots:
                hosted_indexes[slot].add(index)
        # A worker starts no task of an epoch before it has all of the epoch's shifts, so each of its groups counts.
        self._triggers = {
            group: set[int]().union(*map(hosted_indexes.__getitem__, slots)) for group, slots in self._slots.items()
        }
        self._finished_epochs = np.zeros(len(placement), np.int64)  # by group: the latest of any worker
        self._unread_samples: list[bytes] = []
        self._undecided: dict[int, list[str]] = {}  # by epoch, in order
        self._recipients: dict[tuple[str, ...], Recipients] = {}

    def __bool__(self) -> bool:
        return bool(self._undecided)

    def add_samples(self, content: bytes) -> None:
        if self._undecided:
            self._unread_samples.append(content)

    def defer_groups(self, epoch: int, groups: list[str], processed_epoch: int) -> list[str]:
        """Return those whose shift at epoch is not due yet. Call take_due_groups first."""
        if groups := [group for group in groups if not self._is_due(group, epoch, processed_epoch)]:
            self._undecided[epoch] = groups
        return groups

    def take_due_groups(self, processed_epoch: float) -> dict[int, list[str]]:
        """Return them by epoch, in order. An infinite processed_epoch makes all due."""
        if self._unread_samples:
            samples, self._unread_samples = decode_samples(b"".join(self._unread_samples)), []
            np.maximum.at(self._finished_epochs, samples["group_index"], samples["epoch"].astype(np.int64))
        due = {}
        for epoch, groups in list(self._undecided.items()):
            if due_groups := [group for group in groups if self._is_due(group, epoch, processed_epoch)]:
                due[epoch] = due_groups
                self._undecided[epoch] = [group for group in groups if group not in due_groups]
        self._undecided = {epoch: groups for epoch, groups in self._undecided.items() if groups}
        return due

    def get_recipients(self, groups: list[str]) -> Recipients:
        if (key := tuple(groups)) not in self._recipients:
            if len(self._recipients) > 8 * len(self._triggers):
                self._recipients.clear()
            self._recipients[key] = group_by_node(set[Slot]().union(*map(self._slots.__getitem__, groups)))
        return self._recipients[key]

    def _is_due(self, group: str, epoch: int, processed_epoch: float) -> bool:
        finished_epoch = max(processed_epoch, *map(self._finished_epochs.item, self._triggers[group]))
        return bool(epoch <= finished_epoch + _LEAD_EPOCH_COUNT)
