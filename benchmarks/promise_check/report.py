"""Verifies a recording, and counts what its run exercised."""

import re
from collections import Counter, defaultdict

import msgspec

from benchmarks.promise_check.catalog_checks import check_catalog
from benchmarks.promise_check.control_checks import CONTROL_CHECKS, list_rescales
from benchmarks.promise_check.freshness_checks import check_reported_freshness
from benchmarks.promise_check.ledger_checks import LEDGER_CHECKS
from benchmarks.promise_check.output_checks import OUTPUT_CHECKS, count_expired_records
from benchmarks.promise_check.timing_checks import TIMING_CHECKS, list_catch_ups, measure_gaps, measure_latencies
from benchmarks.promise_check.workload import JOBS

PRINTED_VIOLATION_COUNT = 10
# An overloaded machine can cause these. It excuses no other violation.
TIMING_PROMISES = (
    "P4 freshness",
    "P4 catch-up",
    "output gap",
    "freshness understated",
    "freshness overstated",
    "reader delay",
    "aborted rescale",
)


def find_violations(recording):
    """Return the descriptions of all violations, by promise."""
    violations = defaultdict(list)
    for check in (
        *OUTPUT_CHECKS,
        *LEDGER_CHECKS,
        check_catalog,
        *CONTROL_CHECKS,
        *TIMING_CHECKS,
        check_reported_freshness,
    ):
        for promise, description in check(recording):
            violations[promise].append(description)
    return dict(violations)


def append_machine_load(recording, description):
    """description names a Unix time, after "at"."""
    time_s = float(re.findall(r"at (\d+\.\d+)", description)[-1])
    _, load = min(recording.load_samples, key=lambda sample: abs(sample[0] - time_s))
    return f"{description} (CPU utilization: {load:.0%})"


def format_violations(recording, violations):
    """Yield the lines of a report, with wrong answers before timing violations."""
    for promise in sorted(violations, key=lambda promise: promise in TIMING_PROMISES):
        is_timing = promise in TIMING_PROMISES
        yield f"{'timing' if is_timing else 'correctness'}: {len(violations[promise])} violations of {promise}"
        for description in violations[promise][:PRINTED_VIOLATION_COUNT]:
            yield f"  {append_machine_load(recording, description) if is_timing else description}"


def list_durations(recording):
    """Return (what was measured, seconds) pairs."""
    return [
        *((f"latency under steady load: {name}", latency_s) for name, latency_s, _ in measure_latencies(recording)),
        *((f"gap after {gap.cause}", gap.duration_s) for gap in measure_gaps(recording)),
        *((f"time to catch up: {item.job}", item.caught_up_s - item.start_s) for item in list_catch_ups(recording)),
    ]


def list_shift_kinds(recording):
    outages = [fault for fault in recording.faults if fault.role.startswith("controllers")]
    for entry in recording.shifts:
        kinds = {
            "random": entry.is_random,
            f"planned, in {entry.job}": not entry.is_random,
            "with partitions": entry.moves_partitions,
            "during a rescale": entry.is_during_rescale,
            "in an interim assignment": entry.is_interim,
            "without a controller": any(fault.start_s < entry.time_s < fault.end_s for fault in outages),
        }
        yield "shifts"
        yield from (f"shifts: {kind}" for kind, applies in kinds.items() if applies)


def count_moved_keys(recording):
    """Count, from the output alone, how often a key changed its worker within one attempt and generation."""
    executions = {
        (commit.job, commit.checkpoint.epoch): (commit.attempt, commit.checkpoint.generation)
        for commit in recording.commits
        if commit.checkpoint
    }
    moved_count, worker_pids = 0, {}
    for name, output in recording.outputs.items():
        job, sink = name.split("/")
        for line in map(msgspec.json.decode, output.followed if sink == "count-output" else ()):
            identity = job, line["record"]["key"], executions.get((job, line["epoch"]), line["epoch"])
            pid = line["record"]["worker_pids"][0]
            moved_count += worker_pids.get(identity, pid) != pid
            worker_pids[identity] = pid
    return moved_count


def count_coverage(recording):
    rescales = list_rescales(recording)
    counts = Counter(
        {
            "events": len(recording.events),
            "output records": sum(len(output.followed) for output in recording.outputs.values()),
            "keys that the output shows on another worker, without a rescale": count_moved_keys(recording),
            "Kafka messages": len(recording.topic_records),
            "PostgreSQL rows": len(recording.table_rows),
            "PostgreSQL snapshots": len(recording.table_snapshots),
            "API samples": len(recording.samples),
            "faults": len(recording.faults),
            "faults in isolation": sum(fault.is_isolated for fault in recording.faults),
            "expired records": sum(count_expired_records(*item) for item in recording.outputs.items()),
            "attempts": len({(commit.job, commit.attempt) for commit in recording.commits}),
        }
    )
    counts.update(recording.operation_counts)
    counts.update(list_shift_kinds(recording))
    for commit in recording.commits:
        if commit.deployment and (slots := commit.deployment.assignment.get_slots()):
            counts["assignments"] += 1
            counts["assignments with several workers on a node"] += len({slot.node_id for slot in slots}) < len(slots)
    counts.update(f"requests accepted: {item.action}" for item in recording.requests if item.outcome == "accepted")
    for job, rescale in rescales:
        counts[f"rescales {rescale.outcome}: {rescale.mode}"] += 1
        if JOBS[job].is_autoscaled and rescale.old_parallelism != rescale.new_parallelism:
            counts["rescales started by the policy"] += 1
    for fault in recording.faults:
        counts[f"faults of {fault.role}: {fault.action}"] += 1
        counts["faults during another fault"] += any(
            other.start_s < fault.start_s < other.end_s for other in recording.faults
        )
        phases = set()
        for _, rescale in rescales:
            entered = [phase for phase, start_s in rescale.phases if start_s <= fault.start_s]
            if rescale.started_at_s <= fault.start_s <= (rescale.ended_at_s or 0):
                phases.add(entered[-1] if entered else "reserve")
        counts["faults during a rescale"] += bool(phases)
        counts.update(f"faults during a rescale: {phase}" for phase in phases)
    return counts
