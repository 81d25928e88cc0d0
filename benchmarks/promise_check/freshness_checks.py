"""Compares the freshness that `status` reports with the age of the oldest event that a client has not yet seen."""

from bisect import bisect_right
from itertools import accumulate
from typing import NamedTuple

from benchmarks.promise_check.recording import is_abandoned
from benchmarks.promise_check.timing_checks import FRESHNESS_TARGET_S, list_catch_ups, list_timed_outputs

# The time from a commit until `read --follow` has printed it, and from the end of a store outage until its next retry.
READ_DELAY_S = 1.5
READ_RETRY_DELAY_S = 10.0
# Summaries are periodic, and a source's poll precedes the end of the producer's fsync.
REPORT_TOLERANCE_S = 1.0


class Comparison(NamedTuple):
    output: str
    time_s: float
    reported_s: float
    observed_s: float


def list_visibility_times(event_count, records, received_at_s):
    """Return, by event ID, when the output of that event and of all earlier ones was visible."""
    times_s = [0.0] * event_count
    for record, time_s in zip(records, received_at_s, strict=False):
        times_s[record["id"]] = max(times_s[record["id"]], time_s)
    return list(accumulate(times_s, max))


def compare_freshness(recording):
    outages = [fault for fault in recording.faults if fault.role in ("minio", "everything")]
    for name, records, received_at_s in list_timed_outputs(recording):
        if not records or "id" not in records[0]:
            continue
        visible_at_s = list_visibility_times(len(recording.events), records, received_at_s)
        delay_s = READ_DELAY_S if name in recording.outputs else 0.0
        for sample in recording.samples:
            if sample.job != name.split("/")[0] or sample.freshness_s is None:
                continue
            time_s = sample.time_s + delay_s
            is_blocked = delay_s and any(item.start_s < time_s < item.end_s + READ_RETRY_DELAY_S for item in outages)
            if not (is_blocked or is_abandoned(recording, time_s)):
                event_id = bisect_right(visible_at_s, time_s)
                oldest_s = recording.appended_at_s[event_id] if event_id < len(visible_at_s) else time_s
                yield Comparison(name, sample.time_s, sample.freshness_s, max(0.0, sample.requested_at_s - oldest_s))


def check_reported_freshness(recording):
    """The report is documented as an upper bound. Under steady load it must also not call a fresh job lagging."""
    catch_ups, highest = list(list_catch_ups(recording)), {}
    for output, time_s, reported_s, observed_s in compare_freshness(recording):
        if observed_s > reported_s + REPORT_TOLERANCE_S:
            description = f"{output}: status said {reported_s:.1f} s, a client saw {observed_s:.1f} s, at {time_s:.2f}"
            yield "freshness understated", description
        key = output.split("/")[0], time_s, reported_s
        highest[key] = max(highest.get(key, 0.0), observed_s)
    for (job, time_s, reported_s), observed_s in highest.items():
        is_steady = any(item.job == job and item.caught_up_s + READ_DELAY_S < time_s < item.end_s for item in catch_ups)
        if is_steady and reported_s > max(FRESHNESS_TARGET_S, observed_s + READ_DELAY_S + REPORT_TOLERANCE_S):
            description = f"{job}: status said {reported_s:.1f} s, a client saw {observed_s:.1f} s, at {time_s:.2f}"
            yield "freshness overstated", description
