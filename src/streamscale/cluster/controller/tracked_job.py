"""One engine job as the leader sees it: its record, its coordinator's summary and the request in flight."""

import math
from contextlib import suppress

import msgspec

from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.api import JobStatus, get_autoscaling_mode
from streamscale.cluster.clock_offset import ClockOffset
from streamscale.cluster.controller.arrival_rate import ArrivalRateMeter
from streamscale.cluster.controller.job_changes import get_changed_bounds
from streamscale.cluster.controller.status_reason import describe_input_warnings, describe_missing_output
from streamscale.cluster.controller.subscriptions import decode_summary
from streamscale.cluster.node_protocol import UNKNOWN_ATTEMPT
from streamscale.cluster.records import JobRecord, JobSummary, RescaleRequest, apply_bounds
from streamscale.control.views import JobView
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import Placement, get_node_ids, get_parallelism
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.demand import JobDemand

# A job whose coordinator has been silent for this long has an unknown state.
SUMMARY_TIMEOUT_S = 6.0
# How long a cleared request still counts as in flight, unless a summary shows a new generation.
OUTCOME_TIMEOUT_S = 1.5
# Workers report once a second, so the first metrics of an attempt or a generation are normally incomplete.
FIRST_METRICS_TIMEOUT_S = 3.0
# A smaller change of a job's busy slots can wait for its turn. The absolute one exceeds the noise of a tiny job.
LOAD_TOLERANCE, LOAD_TOLERANCE_SLOTS = 0.1, 0.005


class SummaryHeader(msgspec.Struct, gc=False):
    """The fields of a JobSummary that the leader reads every second. The others wait for the job's evaluation."""

    name: str
    time_s: float
    state: str
    attempt: int
    generation: int
    reason: str = ""
    busy_slots: float = 0.0
    worker_memory_bytes: int = 0
    freshness_s: float | None = None
    lost_nodes: tuple[str, ...] = ()
    failed_nodes: tuple[str, ...] = ()
    flapping_nodes: tuple[str, ...] = ()
    last_rescale: msgspec.Raw = msgspec.Raw()
    events: tuple[msgspec.Raw, ...] = ()


class TrackedJob:
    """The record and the summary arrive on separate connections, in either order.

    A request counts as in flight from before it is written until both show that it has ended.
    """

    def __init__(self, record: JobRecord, revision: int, now_s: float) -> None:
        self.name = record.name
        self.parallelism: Parallelism = {}
        self.request: RescaleRequest | None = None
        self.last_request_number = 0
        self.is_writing_request = False
        self.recorded_rescale: RescaleRecord | None = None  # the latest outcome added to the history
        self.evaluated_at_s = now_s
        self.backlog: int | None = None
        self._arrivals = ArrivalRateMeter()
        self._state_bytes: dict[str, int] = {}  # by operator
        self.is_parallel = False
        self._evaluated_slots = 0.0  # JobSummary.busy_slots as of consume_metrics
        self._summary: JobSummary | None = None
        self._header: SummaryHeader | None = None
        # A newer summary that differs from _summary only in its measurements.
        self._encoded_summary: bytes | None = None
        self._running_status: JobStatus | None = None  # the last result of build_status, while it is current
        self._summary_received_at_s = self._summary_sent_at_s = now_s
        self._coordinator_clock = ClockOffset()
        self._request_cleared_at_s = math.inf
        self._deployed_at_s = now_s
        self._abandoned_node_ids: set[str] = set()
        self._consumed_metrics: JobMetrics | None = None
        self.set_record(record, revision)

    @property
    def summary(self) -> JobSummary | None:
        if self._encoded_summary:
            self._summary, self._encoded_summary = decode_summary(self._encoded_summary), None
        return self._summary

    @property
    def summary_time_s(self) -> float:
        """The time of summary on the controller's clock, which can differ from the coordinator's."""
        return self._summary_received_at_s

    @property
    def counters(self) -> dict[str, float]:
        """As of the last evaluation, so that a scrape decodes no summary."""
        return self._summary.counters if self._summary else {}

    @property
    def placement(self) -> Placement:
        return self._summary.placement if self._summary else {}

    @property
    def has_priority(self) -> bool:
        """Whether the job is large, falls behind or has another load, so that a delayed decision would cost most."""
        if (header := self._header) is None or header.state == "cancelled":
            return False
        is_changed = not math.isclose(
            header.busy_slots, self._evaluated_slots, rel_tol=LOAD_TOLERANCE, abs_tol=LOAD_TOLERANCE_SLOTS
        )
        is_changed &= header.state == "running"
        return self.is_parallel or is_changed or (header.freshness_s or 0.0) > self._priority_freshness_s

    @property
    def is_active(self) -> bool:
        """False once the job is cancelled and holds no slots."""
        return self.record.desired_state == "running" or bool(self.placement)

    @property
    def has_new_metrics(self) -> bool:
        metrics = self.summary.metrics if self.summary else None
        return metrics is not None and metrics != self._consumed_metrics

    def set_record(self, record: JobRecord, revision: int) -> None:
        self.record, self.revision, self._running_status = record, revision, None
        self._priority_freshness_s = record.settings.freshness_target_s / 2
        self.changed_bounds = get_changed_bounds(record)
        self.graph = apply_bounds(record.graph, self.changed_bounds) if self.changed_bounds else record.graph
        if record.rescale:
            self.set_request(record.rescale)

    def set_request(self, request: RescaleRequest) -> None:
        self.request, self._request_cleared_at_s, self._running_status = request, math.inf, None
        self.last_request_number = max(self.last_request_number, request.request_number)

    def set_summary(self, header: SummaryHeader, encoded: bytes, now_s: float) -> bool:
        """Keep the summary unless a fenced coordinator sent it. Return whether more than its measurements changed.

        One that differs only in its measurements is not decoded until it is read.
        """
        known = self._header if header.attempt != UNKNOWN_ATTEMPT else None
        if known and known == msgspec.structs.replace(
            header, time_s=known.time_s, freshness_s=known.freshness_s, busy_slots=known.busy_slots
        ):
            self._header, self._encoded_summary, self._summary_received_at_s = header, encoded, now_s
            self._summary_sent_at_s = self._coordinator_clock.convert_time(header.time_s, now_s)
            if self._running_status:
                self._running_status.freshness_s = header.freshness_s
            return False
        previous, summary = self._summary, decode_summary(encoded)
        if previous and summary.attempt == UNKNOWN_ATTEMPT:  # the coordinator cannot read the job's log
            elapsed_s = summary.time_s - previous.time_s
            summary = msgspec.structs.replace(
                previous,
                time_s=summary.time_s,
                state=summary.state,
                reason=summary.reason,
                freshness_s=(previous.freshness_s or 0.0) + elapsed_s,
            )
        if previous and (summary.attempt, summary.generation) < (previous.attempt, previous.generation):
            return False
        self._header, self._summary, self._summary_received_at_s = header, summary, now_s
        self._summary_sent_at_s = self._coordinator_clock.convert_time(header.time_s, now_s)
        self._encoded_summary = self._running_status = None
        if rescale := summary.rescale or summary.last_rescale:
            self.last_request_number = max(self.last_request_number, rescale.request_number)
        if not previous or (summary.attempt, summary.generation) != (previous.attempt, previous.generation):
            self._deployed_at_s = now_s
        if previous and _get_control_fields(previous) == _get_control_fields(summary):
            return False
        self.parallelism = get_parallelism(summary.placement)
        self.is_parallel = any(count > 1 for count in self.parallelism.values())
        is_rescaled = summary.last_rescale and summary.last_rescale.generation == summary.generation
        if previous and summary.placement and not is_rescaled:
            self._abandoned_node_ids |= get_node_ids(previous.placement) - get_node_ids(summary.placement)
        return True

    def clear_ended_request(self, now_s: float) -> RescaleRequest | None:
        """Return the request if it is no longer in flight."""
        request = self.request
        if request is None or self.summary is None or self.record.rescale or self.is_writing_request:
            return None
        self._request_cleared_at_s = min(self._request_cleared_at_s, now_s)
        is_summary_current = self._summary_received_at_s >= self._request_cleared_at_s + OUTCOME_TIMEOUT_S
        ended = self.summary.last_rescale
        if ended and ended.rescale_id == request.rescale_id:
            is_summary_current |= ended.outcome in ("aborted", "refused")
        if self.summary.generation == request.expected_generation and not is_summary_current:
            return None
        self.request = None
        return request

    def awaits_first_metrics(self, now_s: float) -> bool:
        if self.placement and now_s - self._deployed_at_s > FIRST_METRICS_TIMEOUT_S:
            return False
        reported = self.summary.metrics.operators if self.summary and self.summary.metrics else {}
        return any(
            name not in reported or reported[name].subtask_count < self.parallelism.get(group, 1)
            for name, group in self.graph.group_names.items()
        )

    def consume_metrics(self) -> JobMetrics | None:
        """Return the metrics if they are new, and derive the arrival rate, backlog and state sizes from them."""
        if not (self.summary and self.summary.metrics and self.has_new_metrics):
            return None
        metrics = self._consumed_metrics = self.summary.metrics
        self._evaluated_slots = self.summary.busy_slots
        sources = [metrics.operators.get(name) for name in self.graph.sources]
        self.backlog = sum(source.backlog for source in sources if source) if all(sources) else None
        self._arrivals.add_metrics(metrics, self.graph.sources)
        for name, operator in metrics.operators.items():
            if operator.subtask_count == self.parallelism.get(self.graph.group_names.get(name, "")):
                self._state_bytes[name] = operator.state_bytes
        freshness_s = (self.summary.freshness_s or 0.0) - self.summary.hold_delay_s
        return msgspec.structs.replace(metrics, time_s=self.summary_time_s, freshness_s=freshness_s)

    def get_deployed_graph(self) -> JobGraph:
        """Return the graph with the bounds that were committed together with self.parallelism."""
        graph = self.record.graph
        if self.summary and self._filter_placement(self.summary.placement):
            with suppress(InvalidInputError):  # an upgrade has put operators with disjoint bounds in one group
                return apply_bounds(graph, self.summary.bounds)
        return graph

    def get_node_ids(self) -> set[str]:
        """Return the nodes that the job runs on or is moving to, without those that its coordinator has lost."""
        node_ids = get_node_ids(self.placement) | get_node_ids(self.request.placement if self.request else {})
        return node_ids.difference(self.summary.lost_nodes if self.summary else ())

    def consume_failed_node_ids(self) -> set[str]:
        """Return the nodes that the coordinator cannot reach, or has left in a recovery since the previous call."""
        abandoned, self._abandoned_node_ids = self._abandoned_node_ids, set()
        return abandoned.union(self.summary.lost_nodes if self.summary else ())

    def build_view(self, summary: JobSummary, archived_demand: JobDemand | None, now_s: float) -> JobView:
        # A job whose lost subtasks fit on no node is placed like a new one, which requests the nodes that it needs.
        placement = None if summary.lost_nodes else self._filter_placement(summary.placement)
        requested = self._filter_placement(self.request.placement) if self.request else None
        state = self._get_state(now_s)[0]
        return JobView(
            name=self.name,
            graph=self.graph,
            settings=self.record.settings,
            placement=placement or requested,
            # The loop takes a request for failed if it ends without a change of generation.
            has_empty_subtasks=summary.has_empty_subtasks,
            generation=self.request.expected_generation if self.request else summary.generation,
            pending_placement=requested if placement else None,
            is_running=state in ("running", "rescaling") and placement is not None and not self.record.is_preempted,
            is_preempted=self.record.is_preempted,
            has_lost_nodes=bool(summary.lost_nodes) and not requested,
            is_failing=state in ("stalled", "failing") and placement is not None,
            restarts_to_rescale=self.record.rescale_mode == "restart",
            manual_parallelism=self.record.manual_parallelism,
            initial_demand=archived_demand or self.record.initial_demand,
            state_bytes=summary.state_bytes,
            large_key_group_bytes=summary.large_key_group_bytes,
            version=self.record.version,
            worker_memory_bytes=summary.worker_memory_bytes,
        )

    def get_cached_status(self, now_s: float) -> JobStatus | None:
        """Return the last result of build_status, with the latest freshness, if the job has run unchanged since."""
        is_recent = now_s - self._summary_received_at_s <= SUMMARY_TIMEOUT_S
        return self._add_summary_age(self._running_status, now_s) if self._running_status and is_recent else None

    def build_status(self, reserved_slots: float, pending_reason: str, now_s: float) -> JobStatus:
        state, reason = self._get_state(now_s)
        is_measured = state not in ("cancelled", "finished", "unknown", "pending", "failing")
        freshness_s = self.summary.freshness_s if self.summary and self.is_active else None
        warnings = list(describe_input_warnings(self.summary)) if self.summary and is_measured else []
        if state == "pending" and not self.request:
            reason = pending_reason
            if self.summary and (sizes := self.summary.large_key_group_bytes):
                size_mib = math.ceil(max(map(max, sizes.values())) / 2**20)
                reason += f"\nThe largest key group needs {size_mib} MiB of one node's disk (--node-disk-mb)."
        elif state == "stalled" and self.summary and self.summary.lost_nodes:
            reason = f"{reason}. {pending_reason}"
        elif state in ("running", "rescaling") and self.summary:
            notes = describe_missing_output(self.graph, self.parallelism, self.summary)
            reason = "\n".join(filter(None, (reason, *warnings, *notes)))
        status = JobStatus(
            name=self.name,
            state=state,
            reason=reason,
            subtask_count=sum(self.parallelism.values()),
            reserved_slots=reserved_slots,
            source_rate=self._arrivals.rate if is_measured else None,
            backlog=self.backlog if is_measured else None,
            freshness_s=freshness_s,
            freshness_target_s=self.record.settings.freshness_target_s,
            autoscaling=get_autoscaling_mode(self.record.settings),
            dead_letter_count=self.summary.dead_letter_count if self.summary else None,
            watermark_lag_s=self.summary.watermark_lag_s if self.summary and self.is_active else None,
            late_record_share=max(self.summary.late_shares.values(), default=0.0) if self.summary else None,
            has_input_warning=bool(warnings),
            state_bytes={
                operator.name: self._state_bytes[operator.name]
                for operator in self.graph.operators
                if operator.is_stateful and operator.name in self._state_bytes
            },
        )
        self._running_status = status if state == "running" else None
        return self._add_summary_age(status, now_s)

    def _add_summary_age(self, status: JobStatus, now_s: float) -> JobStatus:
        """Nothing may have been committed since the summary, which a pause or a partition can have delayed."""
        if status.freshness_s is None:
            return status
        return msgspec.structs.replace(status, freshness_s=status.freshness_s + now_s - self._summary_sent_at_s)

    def _get_state(self, now_s: float) -> tuple[str, str]:
        silence_s = now_s - self._summary_received_at_s
        if self.record.desired_state != "running":
            summary = self._summary if silence_s <= SUMMARY_TIMEOUT_S else None
            reason = summary.reason if summary and summary.state == "stalled" else ""
            if self.record.desired_state == "deleted":
                return "deleting", reason
            if self.record.is_finished:
                return "running" if self.placement else "finished", reason
            return "cancelling" if self.placement else "cancelled", reason
        if silence_s > SUMMARY_TIMEOUT_S:
            return "unknown", f"No coordinator has reported the job for {silence_s:.0f} s."
        if self._summary is None and now_s - self.record.submitted_at_s > SUMMARY_TIMEOUT_S:
            return "unknown", "No coordinator has reported the job to this controller yet."
        if self._summary is None or self._summary.state == "cancelled":
            return "pending", ""
        if self._summary.state == "running" and self.request:
            return "rescaling", self.request.reason
        return self._summary.state, self._summary.reason

    def _filter_placement(self, placement: Placement) -> Placement | None:
        """Return None for an empty placement, or one that was made for the graph before an upgrade."""
        return placement if placement.keys() == self.graph.groups.keys() else None


def _get_control_fields(summary: JobSummary) -> tuple[object, ...]:
    """A change of these discards the move being planned. A rescale's lag_window_s grows while the job is behind."""
    return (
        summary.state,
        summary.generation,
        bool(summary.placement),
        summary.lost_nodes,
        summary.failed_nodes,
        summary.worker_memory_bytes,
        summary.last_rescale and (summary.last_rescale.rescale_id, summary.last_rescale.outcome),
    )
