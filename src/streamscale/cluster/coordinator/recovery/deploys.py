"""Builds and sends Deploy commands. Workers that survive a rollback get only the change to their assignment."""

from typing import NamedTuple

from msgspec.structs import replace

from streamscale.checkpoint.references import OutputRef
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.segment_distribution import distribute_segments
from streamscale.cluster.coordinator.shifting.history import ShiftHistory
from streamscale.cluster.coordinator.workers import WorkerSet
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import describe_change
from streamscale.protocol.worker import Deploy, DeployDelta, PartitionNames
from streamscale.scheduler.recovery import MAX_DIRECT_READER_COUNT


class PreviousAttempt(NamedTuple):
    number: int
    assignment: Assignment  # the last that it committed

    def list_survivors(self, workers: WorkerSet) -> set[Slot]:
        """Return the slots whose processes have run it."""
        return {slot for slot in self.assignment.get_slots() if workers.deployed_attempts.get(slot) == self.number}

    def list_loan_holders(self, workers: WorkerSet, history: ShiftHistory) -> set[Slot]:
        """Return the slots that still have their side of history's loans. An uncommitted switch ends all loans."""
        is_current = (history.attempt, history.assignment.generation) == (self.number, self.assignment.generation)
        return self.list_survivors(workers) if is_current else set()


def build_deploy(context: JobContext, assignment: Assignment, partitions: PartitionNames) -> Deploy:
    """Return the command that starts assignment from the committed checkpoint, without a worker's segments."""
    committed = context.committed
    return Deploy(
        attempt=context.attempt,
        assignment=assignment,
        addresses=context.workers.list_addresses(assignment.get_slots()),
        epoch=committed.epoch,
        partitions={source: list(names) for source, names in partitions.items()},
        offsets={source: dict(offsets) for source, offsets in committed.offsets.items()},
        segments=[],
        unpublished=[],
        variables=context.record.variables,
        submitted_at_s=context.record.submitted_at_s,
        submitted_files=context.record.submitted_files,
        lineage=committed.lineage,
        partition_states={source: dict(states) for source, states in committed.partition_states.items()},
        checkpoint_attempt=committed.checkpoint_attempt,
    )


class Deployer:
    """Starts an attempt on its workers, each with its own segments and unpublished parts."""

    def __init__(self, context: JobContext, deploy: Deploy, parts: list[tuple[Slot, OutputRef]]) -> None:
        self._workers, self._deploy, self._download_pacer = context.workers, deploy, context.download_pacer
        self._segments = distribute_segments(context, deploy.assignment)
        self._unpublished: dict[Slot, list[OutputRef]] = {}
        for slot, part in parts:
            self._unpublished.setdefault(slot, []).append(part)

    def deploy_workers(self, previous: PreviousAttempt) -> None:
        deploy, survivors = self._deploy, previous.list_survivors(self._workers)
        new_slots = deploy.assignment.get_slots() - survivors
        change = describe_change(previous.assignment, deploy.assignment) if survivors else None
        loading_count = len(new_slots & self._segments.keys()) + (change.count_receivers() if change else 0)
        deploy.download_limit = self._download_pacer.start_restore(loading_count)
        self._send_deploy(deploy, new_slots)
        if change:
            delta = replace(
                deploy,
                assignment=Assignment(deploy.assignment.generation, {}, {}),
                addresses=[(slot, address) for slot, address in deploy.addresses if slot not in survivors],
                delta=DeployDelta(previous.number, previous.assignment.generation, change),
                shares_reads=change.count_receivers() > MAX_DIRECT_READER_COUNT,
            )
            self._send_deploy(delta, survivors)

    def send_full_deploy(self, slot: Slot) -> None:
        self._send_deploy(self._deploy, {slot})

    def _send_deploy(self, deploy: Deploy, slots: set[Slot]) -> None:
        segments = {slot: self._segments.get(slot, []) for slot in slots}
        for slot in sorted(slots & self._unpublished.keys()):
            command = replace(deploy, unpublished=self._unpublished[slot])
            self._workers.send_segments(command, {slot: segments.pop(slot)})
        self._workers.send_segments(deploy, segments)
