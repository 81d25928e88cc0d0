"""Compares the freshness that `status` reports with the age of the oldest event that a client has not yet seen."""

from bisect import bisect_right
from itertools import accumulate
from typing import NamedTuple

from benchmarks.promise_check.follower import get_epoch
from benchmarks.promise_check.recording import is_abandoned
from benchmarks.promise_check.timing_checks import FRESHNESS_TARGET_S, MAX_GAP_S, list_catch_ups, list_timed_outputs

# The time from a commit until `read --follow` has printed it, and from the end of a store outage until its next retry.
READ_DELAY_S = 1.5
READ_RETRY_DELAY_S = 5.0
# Summaries are periodic, and a source's poll precedes the end of the producer's fsync.
REPORT_TOLERANCE_S = 1.0


class Comparison(NamedTuple):
    output: str
    time_s: float
    reported_s: float
    observed_s: float
    is_reader: bool  # of `read --follow`, which can be late itself


def list_visibility_times(event_count, records, received_at_s):
    """Return, by event ID, when the output of that event and of all earlier ones was visible."""
    times_s = [0.0] * event_count
    for record, time_s in zip(records, received_at_s, strict=False):
        times_s[record["id"]] = max(times_s[record["id"]], time_s)
    return list(accumulate(times_s, max))


def list_reader_outages(recording, received_at_s):
    """Yield the periods in which `read --follow` has no store, or prints old output again after a restore."""
    for fault in recording.faults:
        if fault.role in ("minio", "everything"):
            yield fault.start_s, max(fault.end_s, fault.undone_at_s) + READ_RETRY_DELAY_S
    for restore in recording.restores:
        resumed_at_s = next((time_s for time_s in received_at_s if time_s > restore.time_s), restore.time_s)
        yield restore.time_s, resumed_at_s + READ_RETRY_DELAY_S


def list_submission_times(recording, name):
    """Return when the coordinator submitted each line's checkpoint to the log. No reader can have seen it earlier."""
    commits = (commit for commit in recording.commits if commit.checkpoint and commit.job == name.split("/")[0])
    times_s = {commit.checkpoint.epoch: commit.time_s for commit in commits}
    return [times_s.get(get_epoch(line), 0.0) for line in recording.outputs[name].followed]


def list_observations(recording):
    """Yield (output name, records, when each was seen, whether by a reader, the periods without a valid time)."""
    # Lost rows are inserted again, with a new time.
    losses = [(loss.copied_at_s, loss.time_s + MAX_GAP_S) for loss in recording.table_losses]
    for name, records, received_at_s in list_timed_outputs(recording):
        if not records or "id" not in records[0]:
            continue
        if name in recording.outputs:
            yield name, records, list_submission_times(recording, name), False, []
            yield name, records, received_at_s, True, list(list_reader_outages(recording, received_at_s))
        else:
            yield name, records, received_at_s, False, losses if name.endswith("PostgreSQL") else []


def compare_freshness(recording):
    for name, records, seen_at_s, is_reader, outages in list_observations(recording):
        visible_at_s = list_visibility_times(len(recording.events), records, seen_at_s)
        for sample in recording.samples:
            if sample.job != name.split("/")[0] or sample.freshness_s is None:
                continue
            time_s = sample.time_s + READ_DELAY_S * is_reader
            is_blocked = any(start_s < time_s < end_s for start_s, end_s in outages)
            # The first events are older than the job, and count from its submission.
            is_starting = sample.time_s < min(seen_at_s[:1], default=0.0)
            if not (is_starting or is_blocked or is_abandoned(recording, time_s)):
                event_id = bisect_right(visible_at_s, time_s)
                oldest_s = recording.appended_at_s[event_id] if event_id < len(visible_at_s) else time_s
                observed_s = max(0.0, sample.requested_at_s - oldest_s)
                yield Comparison(name, sample.time_s, sample.freshness_s, observed_s, is_reader)


def check_reported_freshness(recording):
    """The report is documented as an upper bound. Under steady load it must also not call a fresh job lagging.

    If the log confirms the report and `read --follow` does not, the delay arose after the submission of the checkpoint.
    """
    catch_ups, highest, understated = list(list_catch_ups(recording)), {}, set()
    for output, time_s, reported_s, observed_s, is_reader in compare_freshness(recording):
        if observed_s > reported_s + REPORT_TOLERANCE_S and (output, time_s) not in understated:
            understated.add((output, time_s))
            description = f"{output}: status said {reported_s:.1f} s, the lag was {observed_s:.1f} s, at {time_s:.2f}"
            yield "reader delay" if is_reader else "freshness understated", description
        key = output.split("/")[0], time_s, reported_s
        highest[key] = max(highest.get(key, 0.0), observed_s)
    for (job, time_s, reported_s), observed_s in highest.items():
        is_steady = any(item.job == job and item.caught_up_s + READ_DELAY_S < time_s < item.end_s for item in catch_ups)
        if is_steady and reported_s > max(FRESHNESS_TARGET_S, observed_s + READ_DELAY_S + REPORT_TOLERANCE_S):
            description = f"{job}: status said {reported_s:.1f} s, a client saw {observed_s:.1f} s, at {time_s:.2f}"
            yield "freshness overstated", description
