"""Commits a job's next attempt, and starts its workers."""

from streamscale.checkpoint.manifest import Deployment, RescaleRecord
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.deploys import PreviousAttempt
from streamscale.cluster.coordinator.workers import compute_reservations
from streamscale.cluster.node_protocol import HostedJob
from streamscale.graph.assignment import Slot

LAUNCH_TIMEOUT_S = 60.0


class Launch:
    """An attempt from its manifest until all of its workers listen. Its nodes must be connected."""

    def __init__(
        self, context: JobContext, deployment: Deployment, now_s: float, rescale: RescaleRecord | None = None
    ) -> None:
        # A restart rescale is the baseline for live ones: new processes load all state before the first record.
        self._is_restart = rescale is not None and rescale.outcome == "in_flight"
        self.deadline_s = float("inf")
        self.previous = PreviousAttempt(context.committed.attempt, context.committed.deployment.assignment)
        self._context = context
        self._has_requested_workers = False
        self._reservations = compute_reservations(deployment.assignment, deployment.loads)
        changed_deployment = None if deployment == context.deployment else deployment
        self._commit_number = context.submit_commit(
            now_s, starts_attempt=True, deployment=changed_deployment, rescale=rescale
        )
        for node_id, reservations in self._reservations.items():
            context.nodes.assume_hosted(node_id, context.name, HostedJob(context.attempt, reservations))

    def request_workers(self, now_s: float) -> bool:
        """Return whether every agent has answered."""
        context = self._context
        if not self._has_requested_workers and context.is_confirmed(self._commit_number):
            self._has_requested_workers, self.deadline_s = True, now_s + LAUNCH_TIMEOUT_S
            min_attempts = {slot: self._get_min_attempt(slot) for slot in context.deployment.assignment.get_slots()}
            context.workers.start_workers(context.attempt, context.record, self._reservations, min_attempts, True)
            context.workers.retain_workers(context.attempt, self._reservations)
        return self._has_requested_workers and not context.workers.unanswered_nodes

    def _get_min_attempt(self, slot: Slot) -> int:
        """Only a worker that took part in the latest checkpoint may keep its local state."""
        committed = self._context.committed
        return committed.attempt if self._is_restart or slot in committed.cold_slots else committed.checkpoint_attempt
