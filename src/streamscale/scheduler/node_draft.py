"""One node's part of a placement under construction."""

from streamscale.scheduler.demand import Footprint, JobDemand
from streamscale.scheduler.ledger import LedgerNode

EPSILON = 1e-9

# Forward group name, slot index, and the disk bytes that the subtask adds to the node.
Subtask = tuple[str, int, int]


class NodeDraft:
    """Tracks one job's subtasks on a node.

    The subtasks of a job on one slot share a thread, so together they reserve at most one slot. Workers of
    different jobs are separate processes, so only the node's total limits them.
    """

    def __init__(
        self, node: LedgerNode, job: str, demand: JobDemand, resident_bytes: int, worker_margin: float
    ) -> None:
        own = node.footprints.get(job) or Footprint()
        capacity, total = node.capacity, node.total
        self.node = node
        self.is_shared = total.final_worker_count > own.final_worker_count
        self.reserved_slots = total.reserved_slots - own.reserved_slots
        # Reserved by other jobs only until their rescales complete.
        self.leaving_slots = self.reserved_slots - (total.final_slots - own.final_slots)
        self.free_bytes = node.free_bytes + own.state_bytes - resident_bytes
        self.worker_slots = [0.0] * capacity.slot_count
        self.subtasks: list[Subtask] = []
        self._demand, self._worker_margin = demand, worker_margin
        self._max_worker_count = node.free_worker_count + own.worker_count

    def scale_slots(self, reserved_slots: float) -> float:
        """Return what a subtask that reserves reserved_slots at normal speed takes here. Only shares use more speed."""
        return reserved_slots if self.node.speed >= 1 else min(1.0, reserved_slots / self.node.speed)

    def add_subtask(self, subtask: Subtask) -> None:
        self.subtasks.append(subtask)
        self._update_totals(subtask, 1)

    def remove_subtask(self, subtask: Subtask) -> None:
        self.subtasks.remove(subtask)
        self._update_totals(subtask, -1)

    def find_slot_index(
        self, reserved_slots: float, state_bytes: int, fill_limit: float, group: str = ""
    ) -> int | None:
        """Return the fullest slot that has capacity and does not run group yet, or None."""
        slot_count, reserved_slots = len(self.worker_slots), self.scale_slots(reserved_slots)
        # The margin below a full node applies only to pooled slots: a job can always use one thread per slot.
        node_limit = slot_count * fill_limit if self.is_shared else slot_count
        if self.reserved_slots + reserved_slots > node_limit + EPSILON or (0 < state_bytes > self.free_bytes):
            return None
        used_indexes = {index for _, index, _ in self.subtasks}
        other_indexes = used_indexes - {index for name, index, _ in self.subtasks if name == group}
        worker_limit = fill_limit - self._worker_margin + EPSILON
        fitting = [index for index in other_indexes if self.worker_slots[index] + reserved_slots <= worker_limit]
        if fitting:
            return max(fitting, key=self.worker_slots.__getitem__)
        if len(used_indexes) >= min(slot_count, self._max_worker_count):
            return None
        return next(index for index in range(slot_count) if index not in used_indexes)

    def _update_totals(self, subtask: Subtask, sign: int) -> None:
        group, index, added_bytes = subtask
        reserved_slots = sign * self.scale_slots(self._demand[group].subtask_slots)
        self.reserved_slots += reserved_slots
        self.worker_slots[index] += reserved_slots
        self.free_bytes -= sign * added_bytes
