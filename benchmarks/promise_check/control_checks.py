"""The checks of P3, P5, rescale reports and liveness. Each yields (promise, description) for every violation."""

from collections import Counter, defaultdict

import msgspec

from benchmarks.promise_check.recording import is_abandoned
from benchmarks.promise_check.workload import ACCOUNT_COUNT, JOBS, MAX_PARALLELISM, NODE_DISK_MB

# A node that has been silent for this long has no current metrics.
MAX_METRICS_AGE_S = 5.0
# A fault or a request may abort a rescale that starts up to this long after its end.
ABORT_CAUSE_WINDOW_S = 10.0
SILENCING_ACTIONS = ("pause", "partition", "partition-outgoing", "partition-coordinators")


def list_rescales(recording):
    """Return (job, latest RescaleRecord) for each rescale that started, without the first placements."""
    latest = {(commit.job, commit.rescale.rescale_id): commit.rescale for commit in recording.commits if commit.rescale}
    return [(job, rescale) for (job, _), rescale in latest.items() if rescale.generation and rescale.old_parallelism]


def check_bounds(recording):
    first_requested_s = {}
    for request in recording.requests:
        if request.action == "bounds" and request.outcome != "refused":
            for operator, bounds in request.arguments.items():
                first_requested_s.setdefault((request.job, operator, *bounds), request.time_s)
        is_accepted_rescale = (request.action, request.outcome) == ("rescale", "accepted")
        if is_accepted_rescale and max(request.arguments.values()) > MAX_PARALLELISM:
            yield "P3 bounds", f"{request} exceeds max_parallelism"
    observations = [("API", item.job, item.time_s, item.parallelism, item.bounds) for item in recording.samples]
    for commit in recording.commits:
        if deployment := commit.deployment:
            parallelism = deployment.assignment.get_parallelism()
            observations.append(("log", commit.job, commit.time_s, parallelism, deployment.bounds))
    for origin, job, time_s, parallelism, bounds in observations:
        context = f"{origin}, {job} at {time_s:.2f}"
        for first, *_ in JOBS[job].groups if parallelism else ():
            lower, upper = bounds[first]
            was_requested = first_requested_s.get((job, first, lower, upper), float("inf")) <= time_s
            if (lower, upper) != (1, MAX_PARALLELISM) and not was_requested:
                yield "P3 bounds", f"{context}: no request set the bounds of {first} to {bounds[first]}"
            if not lower <= parallelism[first] <= upper:
                yield "P3 bounds", f"{context}: {first} has parallelism {parallelism[first]}; bounds {bounds[first]}"


def check_accepted_bounds(recording):
    """The final bounds are the last accepted ones, or those of a request that timed out."""
    for job, sample in {sample.job: sample for sample in recording.samples}.items():
        requests = [item for item in recording.requests if (item.job, item.action) == (job, "bounds")]
        accepted = [
            item for item in requests if item.outcome == "accepted" and not is_abandoned(recording, item.time_s)
        ]
        operator = JOBS[job].groups[1][0]
        possible = accepted[-1:] + [item for item in requests if item.outcome == "unknown"]
        if accepted and list(sample.bounds[operator]) not in [item.arguments[operator] for item in possible]:
            yield "P3 bounds", f"{job}: {operator} ended with the bounds {sample.bounds[operator]} after {accepted[-1]}"


def check_forward_groups(recording):
    """A record stays in one worker along a forward link, and no more workers run an operator than the log says."""
    parallelism, limits = {}, {}
    for commit in recording.commits:
        if commit.deployment:
            parallelism[commit.job] = commit.deployment.assignment.get_parallelism()
            groups = sorted(parallelism[commit.job])
            if groups and groups != sorted(group[0] for group in JOBS[commit.job].groups):
                yield "P3 forward", f"{commit.job}: the log places the groups {groups} at {commit.time_s:.2f}"
        if commit.checkpoint:
            limits[commit.job, commit.checkpoint.epoch] = parallelism[commit.job].get("counts")
    for name, output in recording.outputs.items():
        job, sink = name.split("/")
        worker_pids = defaultdict(set)
        for line in map(msgspec.json.decode, output.followed if sink == "count-output" else ()):
            first_pid, second_pid = line["record"]["worker_pids"]
            worker_pids[line["epoch"]].add(first_pid)
            if first_pid != second_pid:
                yield "P3 forward", f"{job}: {line} changed workers on a forward link"
        for epoch, pids in worker_pids.items():
            if len(pids) > (limit := limits.get((job, epoch), MAX_PARALLELISM)):
                yield "P3 bounds", f"{job}: {len(pids)} workers ran counts in epoch {epoch}; its parallelism is {limit}"


def check_single_rescale(recording):
    in_flight, parallelism, outcomes = defaultdict(set), {}, {}
    for commit in recording.commits:
        job, rescale = commit.job, commit.rescale
        if rescale and rescale.outcome == "in_flight":
            in_flight[job].add(rescale.rescale_id)
            if len(in_flight[job]) > 1:
                yield "P3 one rescale", f"{job}: {sorted(in_flight[job])} are in flight at {commit.time_s:.2f}"
        elif rescale:
            in_flight[job].discard(rescale.rescale_id)
            if (outcome := outcomes.setdefault((job, rescale.rescale_id), rescale.outcome)) != rescale.outcome:
                yield "P3 one rescale", f"{job}: {rescale.rescale_id} was {outcome}, and then {rescale.outcome}"
        if commit.deployment:
            old, new = parallelism.get(job), commit.deployment.assignment.get_parallelism()
            is_rescaled = rescale and rescale.outcome in ("in_flight", "completed") and rescale.new_parallelism == new
            if old and new and old != new and not is_rescaled:
                yield "P3 one rescale", f"{job}: parallelism changed without a rescale at {commit.time_s:.2f}"
            parallelism[job] = new


def check_reported_rescales(recording):
    outcomes = {(job, rescale.rescale_id): rescale.outcome for job, rescale in list_rescales(recording)}
    for job, entries in recording.history.items():
        for entry in entries:
            outcome = outcomes.get((job, entry.entry_id))
            if outcome is None or not entry.outcome:
                continue
            expected_outcome = {"completed": "committed", "in_flight": "requested"}.get(outcome, "aborted")
            if entry.outcome != expected_outcome:
                yield "P4 report", f"{job}: history says {entry.outcome}, the log {outcome}: {entry}"
            elif outcome in ("completed", "aborted") and None in (entry.pause_s, entry.lag_window_s):
                yield "P4 report", f"{job}: history has no pause or lag window: {entry}"
            elif entry.outcome == "aborted" and not entry.outcome_reason:
                yield "P4 report", f"{job}: history has no reason for the abort: {entry}"


def check_single_outcome(recording):
    """All jobs are cancelled by now, so every request has ended, in the log and in the history."""
    for previous, entry in recording.outcome_changes:
        if not is_abandoned(recording, previous.time_s + (previous.duration_s or 0.0)):
            yield "one outcome", f"history said {previous.outcome}, and later {entry}"
    for job, entries in recording.history.items():
        for entry in entries:
            if entry.outcome == "requested":
                yield "one outcome", f"{job}: history has no outcome of {entry}"
    reported_ids = {entry.entry_id for entries in recording.history.values() for entry in entries if entry.outcome}
    for job, rescale in list_rescales(recording):
        if rescale.outcome == "in_flight":
            yield "one outcome", f"{job}: the log has no outcome of {rescale}"
        elif rescale.rescale_id not in reported_ids:
            yield "one outcome", f"{job}: history never had an outcome of {rescale}"


def check_aborted_rescales(recording):
    """An aborted rescale has a cause, and its assignment is never committed."""
    causes = [(fault.start_s, fault.end_s) for fault in recording.faults]
    causes += [(request.time_s, request.time_s) for request in recording.requests]
    applied = {
        (commit.job, commit.rescale.rescale_id)
        for commit in recording.commits
        if commit.rescale and commit.deployment and commit.rescale.generation == commit.deployment.assignment.generation
    }
    for job, rescale in list_rescales(recording):
        if rescale.outcome != "aborted":
            continue
        if (job, rescale.rescale_id) in applied:
            yield "P3 one rescale", f"{job}: the assignment of the aborted {rescale} was committed"
        earliest_s = rescale.started_at_s - ABORT_CAUSE_WINDOW_S
        if not any(start_s <= rescale.ended_at_s and earliest_s <= end_s for start_s, end_s in causes):
            yield "aborted rescale", f"{job}: no fault or request explains {rescale} at {rescale.ended_at_s:.2f}"


def check_state_fit(recording):
    for commit in recording.commits:
        rescale, job = commit.rescale, JOBS[commit.job]
        if not (commit.deployment and rescale and rescale.old_parallelism.get("counts")):
            continue
        assignment = commit.deployment.assignment
        slots = assignment.placement["counts"]
        key_group_counts = Counter(slots[owner].node_id for owner in assignment.get_owners("counts"))
        state_bytes = ACCOUNT_COUNT * job.payload_bytes * max(key_group_counts.values()) // key_group_counts.total()
        if state_bytes > NODE_DISK_MB * 2**20:
            yield "P5 state fit", f"{commit.job}: {rescale} put {state_bytes} bytes on one node"


def check_deferral(recording):
    """The policy must not resize a job while a node of its current attempt is paused or partitioned."""
    faults = [fault for fault in recording.faults if fault.action in SILENCING_ACTIONS]
    for job, rescale in list_rescales(recording):
        if not JOBS[job].is_autoscaled or rescale.old_parallelism == rescale.new_parallelism:
            continue
        time_s = rescale.requested_at_s
        commits = [commit for commit in recording.commits if commit.job == job and commit.time_s < time_s]
        attempt_start_s = min(commit.time_s for commit in commits if commit.attempt == commits[-1].attempt)
        deployed = next(commit for commit in reversed(commits) if commit.deployment)
        node_ids = {slot.node_id for slot in deployed.deployment.assignment.get_slots()}
        for fault in faults:
            is_affected = fault.target in node_ids and max(attempt_start_s, deployed.time_s) < fault.start_s
            if is_affected and fault.start_s + MAX_METRICS_AGE_S < time_s < fault.end_s:
                yield "P5 metrics", f"{job}: {rescale} was requested during {fault}"


def check_liveness(recording):
    for failure in recording.liveness_failures:
        yield "liveness", failure


CONTROL_CHECKS = (
    check_bounds,
    check_accepted_bounds,
    check_forward_groups,
    check_aborted_rescales,
    check_single_rescale,
    check_reported_rescales,
    check_single_outcome,
    check_state_fit,
    check_deferral,
    check_liveness,
)
