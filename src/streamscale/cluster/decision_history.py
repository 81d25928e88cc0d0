"""Builds the entries of a job's decision history."""

import uuid
from itertools import pairwise

import msgspec

from streamscale.autoscaler.decision import Decision, OperatorExplanation, Parallelism
from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.api import HistoryEntry


def create_entry(time_s: float, action: str, reason: str) -> HistoryEntry:
    return HistoryEntry(entry_id=uuid.uuid4().hex, time_s=time_s, action=action, reason=reason)


def describe_decision(
    decision: Decision, parallelism: Parallelism, explanation: list[OperatorExplanation]
) -> HistoryEntry:
    """Return the entry for a decision about a job that runs at parallelism."""
    entry = create_entry(decision.time_s, decision.action, decision.reason)
    recommended = decision.get_recommended_parallelism()
    _set_changes(entry, parallelism, recommended, explanation)
    entry.outcome_reason = (decision.refusal or decision.deferral or "").replace("_", " ")
    return entry


def describe_request(
    time_s: float, reason: str, before: Parallelism, after: Parallelism, explanation: list[OperatorExplanation]
) -> HistoryEntry:
    """Return the entry for a new placement. before is empty if the job had none."""
    entry = create_entry(time_s, "start" if not before else "migrate" if before == after else "rescale", reason)
    _set_changes(entry, before, after, explanation)
    entry.outcome = "requested"
    return entry


def describe_outcome(rescale: RescaleRecord, request_entry: HistoryEntry | None) -> HistoryEntry:
    """Return the entry for an ended rescale. request_entry is None if its controller crashed before saving it."""
    entry = request_entry or describe_request(
        rescale.requested_at_s, rescale.reason, rescale.old_parallelism, rescale.new_parallelism, []
    )
    ended_at_s = rescale.ended_at_s or rescale.started_at_s
    boundaries: list[tuple[str, float]] = [*rescale.phases, ("", ended_at_s)]
    return msgspec.structs.replace(
        entry,
        entry_id=rescale.rescale_id,
        outcome="committed" if rescale.outcome == "completed" else "aborted",
        outcome_reason=rescale.failure,
        duration_s=ended_at_s - (rescale.requested_at_s or rescale.started_at_s),
        pause_s=rescale.pause_s,
        lag_window_s=rescale.lag_window_s,
        bytes_moved=rescale.bytes_moved,
        phase_durations_s={phase: end_s - start_s for (phase, start_s), (_, end_s) in pairwise(boundaries)},
    )


def _set_changes(
    entry: HistoryEntry, before: Parallelism, after: Parallelism, explanation: list[OperatorExplanation]
) -> None:
    entry.changes = {name: (before.get(name, 0), count) for name, count in after.items() if before.get(name) != count}
    entry.inputs = [row for row in explanation if row.group in entry.changes]
