"""What the parts of one job's state machine share, and the only way in which they write to the manifest log."""

import math
from collections.abc import Callable

from streamscale.checkpoint.manifest import Checkpoint, Deployment, JobCommit, RescaleRecord, SubtaskLoad
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import SegmentRef
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.epochs.freshness import FreshnessTracker
from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.cluster.coordinator.instructions import Instructions
from streamscale.cluster.coordinator.measurements import JobMeasurements
from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.coordinator.rescaling.download_pacing import DownloadPacer
from streamscale.cluster.coordinator.shifting.history import ShiftHistory
from streamscale.cluster.coordinator.workers import WorkerSet
from streamscale.cluster.recent_events import RecentEvents
from streamscale.cluster.records import JobEvent, JobRecord, RescaleRequest, get_bounds
from streamscale.graph.assignment import Assignment, KeyGroupMask
from streamscale.graph.spec import JobGraph


class JobContext:
    """committed is what the log has confirmed. attempt, deployment and rescale include submitted commits too.

    Submitted commits are applied in order or, once the coordinator is fenced, not at all. Further commits can
    therefore build on them, but no command may depend on one before it is confirmed.
    """

    def __init__(
        self,
        record: JobRecord,
        revision: int,
        shard: ShardState,
        nodes: NodeTable,
        instructions: Instructions,
        now_s: float,
        get_system_time_s: Callable[[], float] = lambda: math.inf,
    ) -> None:
        self.get_system_time_s = get_system_time_s
        self.name = record.name
        self.record = record
        self.revision = revision
        self.nodes = nodes
        self.instructions = instructions
        self.committed = shard.get_job(record.name)
        self.attempt = self.committed.attempt
        self.deployment = self.committed.deployment
        self.rescale = self.committed.rescale
        self.loads = self.deployment.loads  # updated from measurements
        self.unlogged_receipts: dict[str, SinkReceipt] = {}  # by sink; the next commit includes them
        self.workers = WorkerSet(record.name, nodes, instructions)
        self.pacer = EpochPacer()
        self.shift_history: ShiftHistory | None = None  # of the latest attempt, unless its loans cannot continue
        self.download_pacer = DownloadPacer(self.workers)
        self.measurements = JobMeasurements({}, self.committed.checkpoint_time_s)
        # After a takeover, a busy job would otherwise count as small, and get long epochs until it is measured.
        parallelism = self.deployment.assignment.get_parallelism()
        self.measurements.busy_slots = {name: load.cpu * parallelism.get(name, 0) for name, load in self.loads.items()}
        self._restore_state_bytes()
        self._restore_freshness(now_s)
        self.events = RecentEvents()
        self._shard = shard
        self._inherited_attempt = self.attempt
        self._max_generation = self.committed.max_generation
        self._submitted_count = 0
        self._confirmed_count = 0

    def set_record(self, record: JobRecord, revision: int) -> None:
        previous, self.record, self.revision = self.record, record, revision
        old, new = previous.graph, record.graph
        if (new.group_names, new.key_group_count) != (old.group_names, old.key_group_count):
            self._restore_state_bytes()

    def update_loads(self, loads: dict[str, SubtaskLoad]) -> None:
        self.loads = self.loads | loads

    def submit_commit(
        self,
        now_s: float,
        *,
        starts_attempt: bool = False,
        checkpoint: Checkpoint | None = None,
        deployment: Deployment | None = None,
        rescale: RescaleRecord | None = None,
        published_epoch: int = 0,
    ) -> int:
        """Return a number for is_confirmed. A coordinator's first commit always starts an attempt of its own."""
        if starts_attempt or self.attempt == self._inherited_attempt:
            self.attempt += 1
        if deployment is not None:
            self.deployment, self.loads = deployment, deployment.loads
        self.rescale = rescale or self.rescale
        receipts, self.unlogged_receipts = self.unlogged_receipts, {}
        self.instructions.commits[self.record.shard].append(
            JobCommit(
                self.name,
                self.attempt,
                now_s,
                checkpoint,
                deployment,
                rescale,
                published_epoch,
                self.revision,
                receipts,
            )
        )
        self._submitted_count += 1
        return self._submitted_count

    def confirm_commit(self, now_s: float) -> None:
        self._confirmed_count += 1
        if self._get_committed_version() != self._measured_version:  # it can reset state, or restore a savepoint
            self._restore_state_bytes()
        if self._get_restore_id() not in ("", self._tracked_restore_id):
            self._restore_freshness(now_s)

    def is_confirmed(self, commit_number: int) -> bool:
        return commit_number <= self._confirmed_count

    def get_new_request(self) -> RescaleRequest | None:
        """Return the record's request, unless a commit names it or a later one already."""
        request = self.record.rescale
        is_logged = request and self.rescale and self.rescale.rescale_id == request.rescale_id
        return None if is_logged or self.get_superseded_request() else request

    def get_superseded_request(self) -> RescaleRequest | None:
        """Return the record's request if it precedes the logged one, as after a restore of the metadata store."""
        request, logged = self.record.rescale, self.rescale
        if request and logged and request.rescale_id != logged.rescale_id:
            return request if 0 < request.request_number <= logged.request_number else None
        return None

    def allocate_generation(self) -> int:
        self._max_generation += 1
        return self._max_generation

    def select_segments(self, operator: str, key_groups: KeyGroupMask, after_epoch: int) -> list[SegmentRef]:
        return self._shard.catalogs[self.name].select_segments(operator, key_groups, after_epoch)

    def record_event(self, event: JobEvent) -> None:
        """Write event to the process log, and report it to the controllers."""
        self.events.add_event(event)
        self.log_message(event.text)

    def log_message(self, message: str) -> None:
        self.instructions.log_messages.append((self.name, message))
        self.instructions.changed_jobs.add(self.name)

    def _get_committed_version(self) -> int:
        return self.committed.definition.version if self.committed.definition else 0

    def _get_restore_id(self) -> str:
        return self.committed.definition.restore_request_id if self.committed.definition else ""

    def _restore_freshness(self, now_s: float) -> None:
        self._tracked_restore_id = self._get_restore_id()
        covered_until_s = (
            self.committed.covered_until_s
            or self.committed.checkpoint_time_s
            or min(now_s, self.record.submitted_at_s or now_s)
        )
        # A checkpoint from the future shows that the previous coordinator's clock is ahead by at least this much.
        clock_skew_s = max(0.0, (self.committed.checkpoint_time_s or 0.0) - now_s)
        self.freshness = FreshnessTracker(covered_until_s - clock_skew_s)

    def _restore_state_bytes(self) -> None:
        self._measured_version = self._get_committed_version()
        self.measurements.restore_state_bytes(
            self.record.graph, self.committed.state_bytes, self.committed.key_group_bytes
        )


def build_deployment(graph: JobGraph, assignment: Assignment, loads: dict[str, SubtaskLoad]) -> Deployment:
    return Deployment(
        assignment,
        get_bounds(graph),
        loads,
        publishing_sinks=tuple(operator.name for operator in graph.operators if operator.publishes),
        stateful_operators=tuple(operator.name for operator in graph.operators if operator.is_stateful),
    )
