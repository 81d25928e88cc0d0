"""What the shifts of one attempt leave to the next. No I/O. See journal/rollback-loans.md."""

from collections.abc import Container, Mapping
from typing import NamedTuple

import numpy as np

from streamscale.cluster.coordinator.shifting.balance import GroupLoans
from streamscale.cluster.coordinator.shifting.costs import WorkerCosts
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.shifts import NO_WORKER, Holders, get_owning_workers, index_workers


class ShiftHistory(NamedTuple):
    """The planner keeps updating costs and loans until its attempt ends."""

    attempt: int
    assignment: Assignment
    costs: WorkerCosts
    loans: Mapping[str, GroupLoans]

    def select_continued_holders(
        self, group: str, target: Assignment, survivors: Container[Slot], last_move_epoch: float
    ) -> Holders:
        """Return the holders in target if each loan continues that has not moved since last_move_epoch.

        Its owner must stay the same, and both workers must be survivors.
        """
        loans, indexes = self.loans[group], index_workers(target.placement[group])
        slots = index_workers(self.assignment.placement[group])
        workers = np.array([indexes.get(slot, NO_WORKER) if slot in survivors else NO_WORKER for slot in slots])
        owners, holders = get_owning_workers(target, group), workers[loans.holders]
        is_continued = (workers[loans.owners] == owners) & (holders != NO_WORKER)
        return np.where(is_continued & (loans.moved_epochs <= last_move_epoch), holders, owners).astype(np.uint16)
