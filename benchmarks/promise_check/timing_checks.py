"""The checks of freshness (P4) and of the gap in output that a fault causes."""

from bisect import bisect_left, bisect_right
from itertools import accumulate, pairwise
from typing import NamedTuple

from benchmarks.promise_check.recording import decode_lines, decode_records, get_event_outputs
from benchmarks.promise_check.workload import DEAD_LETTERS, SOURCE_MAX_DELAY_MS

FRESHNESS_TARGET_S = 5.0
CAUGHT_UP_LAG_S = 3.0
MAX_GAP_S = 10.0
MAX_FAILOVER_GAP_S = 6.0  # after the loss of a node or of a coordinator
# Seconds of lag that a job must recover per second: its spare capacity at a utilization of 0.75.
MIN_CATCH_UP_RATE = 0.25


class CatchUp(NamedTuple):
    """A steady period, and when job first caught up in it."""

    job: str
    start_s: float
    caught_up_s: float
    end_s: float


class Gap(NamedTuple):
    """The longest time without output of job, in a measurement that began at start_s."""

    cause: str
    job: str
    start_s: float
    duration_s: float
    limit_s: float


def has_caught_up(output_count, event_count, earlier_count, steady_rate):
    """earlier_count, the events from before the load was steady, excludes a stopped job that has no backlog yet."""
    return output_count > max(earlier_count, event_count - CAUGHT_UP_LAG_S * steady_rate)


def list_catch_ups(recording):
    appended_at_s = list(accumulate(recording.appended_at_s, max))
    for job, output in get_event_outputs(recording).items():
        for start_s, end_s in recording.steady_periods:
            earlier_count = bisect_right(appended_at_s, start_s)
            for count, time_s in enumerate(output.received_at_s[earlier_count:], earlier_count + 1):
                if has_caught_up(count, bisect_right(appended_at_s, time_s), earlier_count, recording.steady_rate):
                    yield CatchUp(job, start_s, time_s, end_s)
                    break


def compute_watermarks(events):
    """Return the watermark after each event."""
    latest_ms, watermarks_ms = {}, []
    for event in events:
        latest_ms[event.partition] = max(latest_ms.get(event.partition, 0), event.time_ms)
        watermarks_ms.append(min(latest_ms.values()) - SOURCE_MAX_DELAY_MS)
    return list(accumulate(watermarks_ms, max))


def list_timed_outputs(recording):
    for name, output in recording.outputs.items():
        if not name.endswith(DEAD_LETTERS):
            yield name, decode_records(recording, name), output.received_at_s
    yield "pipeline/file sink", recording.file_records, recording.file_written_at_s
    yield "pipeline/PostgreSQL", recording.table_rows, recording.table_inserted_at_s


def measure_latencies(recording):
    """Yield (output name, its highest latency, when that record arrived) under steady load, once its job caught up.

    Latency starts at the fsync of the record's event. For a window or timer, that is the event that makes it due.
    """
    catch_ups, watermarks_ms = list(list_catch_ups(recording)), compute_watermarks(recording.events)

    def get_due_time(record):
        if "id" in record:
            return recording.appended_at_s[record["id"]]
        if "due_ms" in record:  # a processing timer
            return record["due_ms"] / 1000
        closing_id = bisect_left(watermarks_ms, record["end_ms"], hi=len(watermarks_ms) - 1)
        return recording.appended_at_s[max(closing_id, record["ids"][0])]

    for name, records, received_at_s in list_timed_outputs(recording):
        periods = [(item.caught_up_s, item.end_s) for item in catch_ups if item.job == name.split("/")[0]]
        times = zip(map(get_due_time, records), received_at_s, strict=False)
        latencies = (
            (time_s - due_s, time_s)
            for due_s, time_s in times
            for start_s, end_s in periods
            if start_s <= due_s <= end_s
        )
        yield name, *max(latencies, default=(0.0, 0.0))


def may_block_job(fault, job):
    """Return whether the documentation allows job to wait until fault ends."""
    return (
        (fault.role in ("minio", "everything") and fault.action != "brownout")
        or (fault.role, fault.action) == ("node", "full-disk")
        or (job == "pipeline" and (fault.role in ("postgres", "output") or fault.action == "partition-postgres"))
        or (fault.role.endswith("+node") and job == "large")  # its state may need a new node, and none can start
    )


def measure_gap(received_at_s, start_s, end_s):
    """Return the longest time without output between start_s and end_s."""
    times_s = received_at_s[bisect_right(received_at_s, start_s) : bisect_right(received_at_s, end_s)]
    return max(later_s - earlier_s for earlier_s, later_s in pairwise([start_s, *times_s, end_s]))


def list_isolated_faults(recording):
    """A fault's measurement ends at the next fault, which waits until all jobs have caught up."""
    faults = [fault for fault in recording.faults if fault.is_isolated]
    ends_s = [*(fault.start_s for fault in faults), recording.appended_at_s[-1]][1:]
    return list(zip(faults, ends_s, strict=True))


def measure_gaps(recording):
    for job, output in get_event_outputs(recording).items():
        for start_s, end_s in recording.steady_periods[1:]:
            gap_s = measure_gap(output.received_at_s, start_s, end_s)
            yield Gap("the overlapping faults", job, start_s, gap_s, MAX_GAP_S)
        for fault, end_s in list_isolated_faults(recording):
            start_s = fault.end_s if may_block_job(fault, job) else fault.start_s
            is_failover = fault.role in ("node", "coordinator") and not may_block_job(fault, job)
            is_failover &= fault.action != "stalled-disk"  # which takes 6 s to detect
            limit_s = MAX_FAILOVER_GAP_S if is_failover else MAX_GAP_S
            gap_s = measure_gap(output.received_at_s, start_s, end_s)
            yield Gap(f"{fault.role} {fault.action}", job, start_s, gap_s, limit_s)


def check_freshness(recording):
    for name, latency_s, time_s in measure_latencies(recording):
        if latency_s > FRESHNESS_TARGET_S:
            yield "P4 freshness", f"{name}: a record arrived after {latency_s:.1f} s under steady load, at {time_s:.2f}"


def check_gaps(recording):
    for cause, job, start_s, gap_s, limit_s in measure_gaps(recording):
        if gap_s > limit_s:
            yield "output gap", f"{job}: no output for {gap_s:.1f} s after {cause} at {start_s:.2f}; limit {limit_s} s"


def check_catch_up(recording):
    """From the start of steady load or of an isolated fault, lag may grow by MAX_GAP_S. It must then fall steadily."""
    for job, output in get_event_outputs(recording).items():
        periods = recording.steady_periods + [
            (fault.end_s if may_block_job(fault, job) else fault.start_s, end_s)
            for fault, end_s in list_isolated_faults(recording)
        ]
        appended_at_s = [recording.appended_at_s[record["id"]] for record in decode_lines(output.followed)]
        for start_s, end_s in periods:
            first, last = (bisect_right(output.received_at_s, time_s) for time_s in (start_s, end_s))
            initial_lag_s = start_s - min([start_s, *appended_at_s[first:]])
            for due_s, time_s in zip(appended_at_s[first:last], output.received_at_s[first:last], strict=False):
                recovered_s = MIN_CATCH_UP_RATE * max(0, time_s - start_s - MAX_GAP_S)
                limit_s = max(FRESHNESS_TARGET_S, initial_lag_s + MAX_GAP_S - recovered_s)
                if time_s - due_s > limit_s:
                    lags = f"{initial_lag_s:.1f} s behind at {start_s:.2f}, and {time_s - due_s:.1f} s behind"
                    yield "P4 catch-up", f"{job}: {lags} {time_s - start_s:.1f} s later; limit {limit_s:.1f} s"
                    break


TIMING_CHECKS = (check_freshness, check_gaps, check_catch_up)
