"""Describes a job to the controllers."""

import msgspec

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.retries import RetryPolicy
from streamscale.cluster.coordinator.rescaling.interim import is_interim_assignment
from streamscale.cluster.coordinator.rescaling.requests import DISK_ERROR_PREFIX
from streamscale.cluster.coordinator.rescaling.start_assignment import get_large_key_group_bytes
from streamscale.cluster.coordinator.states import State, WithAttempt, WithRescale
from streamscale.cluster.records import JobState, JobSummary
from streamscale.graph.watermark import NO_WATERMARK_MS


def build_summary(
    context: JobContext,
    state: State,
    retries: RetryPolicy,
    last_rescale: RescaleRecord | None,
    store_error: str,
    now_s: float,
) -> JobSummary:
    """store_error is why the shard's log cannot be written, or empty."""
    committed = context.committed
    assignment = committed.deployment.assignment
    job_state, reason = _describe_state(context, state, retries, store_error, now_s)
    rescale = state.rescale.record if isinstance(state, WithRescale) else context.rescale
    if rescale and last_rescale and rescale.rescale_id == last_rescale.rescale_id:
        rescale = None
    epochs = state.attempt.epochs if isinstance(state, WithAttempt) else None
    awaits_placement = retries.lost_nodes or (not assignment.placement and job_state != "cancelled")
    freshness_s = context.freshness.report_freshness_s(now_s)
    hold_delay_s = max(0.0, epochs.watermarks.get_hold_delay_s(now_s) - freshness_s) if epochs else 0.0
    return JobSummary(
        name=context.name,
        time_s=now_s,
        state=job_state,
        attempt=committed.attempt,
        generation=assignment.generation,
        placement=assignment.placement,
        shares=assignment.shares,
        has_empty_subtasks=is_interim_assignment(assignment),
        reason=reason,
        bounds=committed.deployment.bounds,
        metrics=context.measurements.merge_metrics(context.attempt, assignment.generation, now_s),
        state_bytes=context.measurements.state_bytes,
        large_key_group_bytes=get_large_key_group_bytes(context) if awaits_placement else {},
        busy_slots=sum(context.measurements.busy_slots.values()),
        worker_memory_bytes=context.measurements.memory.reserved_bytes,
        committed_epoch=committed.epoch,
        last_commit_time_s=context.measurements.last_commit_time_s,
        freshness_s=None if job_state == "cancelled" else freshness_s + hold_delay_s,
        hold_delay_s=hold_delay_s,
        lost_nodes=retries.lost_nodes,
        rescale=rescale and msgspec.structs.replace(rescale, outcome="in_flight"),
        last_rescale=last_rescale,
        failed_nodes=tuple(sorted(retries.select_avoided_nodes(now_s))),
        flapping_nodes=tuple(sorted(context.nodes.flaps.get_flapping_nodes(now_s))),
        watermark_lag_s=_get_watermark_lag_s(context, state, now_s),
        watermark_delays=tuple(epochs.tables.describe_delays() or epochs.watermarks.describe_delays())
        if epochs
        else (),
        late_shares=epochs.late_records.get_late_shares() if epochs else {},
        dead_letter_count=committed.output_counts.get(DEAD_LETTER_OUTPUT, 0),
        counters=context.measurements.counters,
        events=context.events.get_events(now_s),
    )


def _describe_state(
    context: JobContext, state: State, retries: RetryPolicy, store_error: str, now_s: float
) -> tuple[JobState, str]:
    if store_error:
        return "stalled", store_error
    if not context.committed.deployment.assignment.placement:
        if context.record.desired_state != "running" and not context.record.is_preempted:
            return "cancelled", ""
        if (start := context.rescale) and not start.old_parallelism and start.failure.startswith(DISK_ERROR_PREFIX):
            return "pending", start.failure
        return "failing" if retries.reason else "pending", retries.reason
    if retries.lost_nodes:
        return "stalled", f"no node has capacity for the subtasks of lost node {', '.join(retries.lost_nodes)}"
    if isinstance(state, WithAttempt) and (reason := state.attempt.describe_stall(now_s)):
        return "stalled", reason
    if retries.reason:
        return "failing", retries.reason
    return "running" if isinstance(state, WithAttempt) and state.attempt.has_checkpoint else "starting", ""


def _get_watermark_lag_s(context: JobContext, state: State, now_s: float) -> float | None:
    if isinstance(state, WithAttempt):
        return state.attempt.epochs.watermarks.get_lag_s(now_s)
    watermark_ms = context.committed.watermark_ms
    return None if watermark_ms is None or watermark_ms <= NO_WATERMARK_MS else max(0.0, now_s - watermark_ms / 1000)
