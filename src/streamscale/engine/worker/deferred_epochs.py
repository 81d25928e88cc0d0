"""Keeps a worker's epochs until the coordinator has decided the shifts that they need."""

from collections.abc import Iterator
from typing import NamedTuple

from streamscale.engine.worker.tasks import Epoch
from streamscale.graph.shifts import Shift
from streamscale.protocol.worker import ShiftDecision


class _Entry(NamedTuple):
    epoch: Epoch
    undecided_groups: set[str]
    shift: Shift


class DeferredEpochs:
    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}  # by epoch, in order

    def add_epoch(self, epoch: Epoch) -> None:
        command = epoch.command
        groups = (
            epoch.plan.list_routed_groups().intersection(command.deferred_groups) if command.deferred_groups else ()
        )
        self._entries[command.epoch] = _Entry(epoch, set(groups), dict(command.shift))

    def add_decision(self, decision: ShiftDecision) -> None:
        if entry := self._entries.get(decision.epoch):
            entry.undecided_groups.difference_update(decision.groups)
            entry.shift.update(decision.shift)

    def take_decided_epochs(self) -> Iterator[tuple[Epoch, Shift]]:
        while (entry := next(iter(self._entries.values()), None)) and not entry.undecided_groups:
            del self._entries[entry.epoch.command.epoch]
            yield entry.epoch, entry.shift
