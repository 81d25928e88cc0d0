"""The oracle for P1 and P2. It uses only the recorded input and output, and no code of the engine or of the jobs.

Each function yields (promise, description) for every violation.
"""

import math
import random
import zlib
from collections import Counter, defaultdict
from functools import cache, partial
from itertools import pairwise

from benchmarks.promise_check.recording import decode_lines, decode_records, is_abandoned
from benchmarks.promise_check.workload import JOBS, SOURCE_MAX_DELAY_MS, TIMER_DELAY_MS, WINDOW_MS


def group_by_key(records):
    groups = defaultdict(list)
    for record in records:
        groups[record["key"]].append(record)
    return groups


def compute_user_records(events):
    states, records = {}, []
    for event in events:
        count, digest = states.pop(event.user, (0, 0))
        count, digest = count + 1, zlib.crc32(b"%d" % event.id, digest)
        records.append({"key": event.user, "id": event.id, "item": event.item, "count": count, "digest": digest})
        if event.id % 17:
            states[event.user] = (count, digest)
    return records


def compute_count_records(events, payload_bytes):
    get_payload = cache(lambda account: random.Random(account).randbytes(payload_bytes))
    counts, records = Counter(), []
    for event in events:
        account = event.account
        counts[account] += 1
        payload, shift = get_payload(account), counts[account] % payload_bytes
        digest = zlib.crc32(payload[shift:] + payload[:shift])
        records.append({"key": account, "id": event.id, "count": counts[account], "digest": digest})
    return records


def list_item_inputs(events):
    return [(event.id, branch) for event in events for branch in range(1 + event.id % 3)]


def compute_item_records(events, inputs):
    """Replay inputs, (event ID, branch) pairs, in the given order: partitions may interleave in any way."""
    users, states, records = compute_user_records(events), {}, []
    for event_id, branch in inputs:
        item = events[event_id].item
        count, digest = states.get(item, (0, 0))
        text = b"%d/%d/%d" % (event_id, branch, users[event_id]["digest"])
        count, digest = states[item] = (count + 1, zlib.crc32(text, digest))
        records.append({"key": item, "id": event_id, "branch": branch, "count": count, "digest": digest})
    return records


def check_exactly_once(name, actual, expected):
    actual, expected = Counter(actual), Counter(expected)
    for identity in expected - actual:
        yield "P1 lost", f"{name}: {identity}"
    for identity in actual - expected:
        yield "P1 duplicated" if identity in expected else "P1 wrong", f"{name}: {identity}"


def check_source_order(name, records, events):
    latest = {}
    for record in records:
        stream, position = (record["key"], events[record["id"]].partition), (record["id"], record.get("branch", 0))
        if position < latest.get(stream, position):
            yield "P2 order", f"{name}: {record} follows {latest[stream]}"
        latest[stream] = position


def check_values(name, records, expected_records):
    for record, expected in zip(records, expected_records, strict=True):
        if record != expected:
            yield "P1 wrong", f"{name}: {record}; expected {expected}"


def check_event_records(name, records, expected, events):
    yield from check_exactly_once(name, [record["id"] for record in records], range(len(events)))
    yield from check_source_order(name, records, events)
    yield from check_values(name, records, [expected[record["id"]] for record in records])


def check_keyed_outputs(recording):
    events, users = recording.events, compute_user_records(recording.events)
    yield from check_event_records("user-output", decode_records(recording, "pipeline/user-output"), users, events)
    yield from check_event_records("file sink", recording.file_records, users, events)
    for name in recording.outputs:
        job, sink = name.split("/")
        if sink == "count-output":
            expected = compute_count_records(events, JOBS[job].payload_bytes)
            yield from check_event_records(name, decode_records(recording, name), expected, events)
    item_outputs = {
        "item-output": decode_records(recording, "pipeline/item-output"),
        "PostgreSQL": recording.table_rows,
    }
    for name, records in item_outputs.items():
        inputs = [(record["id"], record["branch"]) for record in records]
        yield from check_exactly_once(name, inputs, list_item_inputs(events))
        yield from check_source_order(name, records, events)
        yield from check_values(name, records, compute_item_records(events, inputs))


def check_irrevocable_output(recording, name, written_records):
    """These sinks cannot withdraw user records, so they write those that a restore abandoned again."""
    users, seen_ids, records = compute_user_records(recording.events), set(), []
    restored_at_s = max((restore.time_s for restore in recording.restores), default=0.0)
    for record in written_records:
        is_repeated = record["id"] in seen_ids and record == users[record["id"]]
        if not (is_repeated and recording.appended_at_s[record["id"]] < restored_at_s):
            records.append(record)
        seen_ids.add(record["id"])
    yield from check_event_records(name, records, users, recording.events)


def check_relay_and_archive(recording):
    if "relay/user-output" in recording.outputs:
        records, events = decode_records(recording, "relay/user-output"), recording.events
        yield from check_event_records("relay", records, compute_user_records(events), events)
        yield from check_irrevocable_output(recording, "Kafka sink", recording.topic_records)
    if recording.rolled_records is not None:
        yield from check_irrevocable_output(recording, "rolled files", recording.rolled_records)


def list_members(results):
    return [{"key": result["key"], "id": event_id} for result in results for event_id in result["ids"]]


def check_fired_records(name, results, rejected_ids, events):
    members = list_members(results)
    expected_ids = [event.id for event in events if not event.is_final]
    yield from check_exactly_once(name, [member["id"] for member in members] + rejected_ids, expected_ids)
    yield from check_values(name, members, [{**member, "key": events[member["id"]].item} for member in members])


def compute_watermark_limits(events):
    """Return, by event ID, the highest watermark that the earlier events of its own partition allow."""
    latest_ms, limits_ms = defaultdict(int), []
    for event in events:
        limits_ms.append(math.inf if event.is_in_new_partition else latest_ms[event.partition] - SOURCE_MAX_DELAY_MS)
        latest_ms[event.partition] = max(latest_ms[event.partition], event.time_ms)
    return limits_ms


def check_windows(recording):
    events, results = recording.events, decode_records(recording, "pipeline/window-output")
    rejected = [letter["record"] for letter in decode_records(recording, "pipeline/dead-letters")]
    malformed_lines = [record.strip() for record in rejected if isinstance(record, str)]
    late_ids = [record["id"] for record in rejected if not isinstance(record, str)]
    yield from check_exactly_once("dead letters", malformed_lines, recording.malformed_lines)
    yield from check_fired_records("windows", results, late_ids, events)
    limits_ms = compute_watermark_limits(events)
    for event in (events[event_id] for event_id in late_ids):
        if limits_ms[event.id] < (event.time_ms // WINDOW_MS + 1) * WINDOW_MS:
            yield "event time", f"{event} was rejected as late; the watermark was at most {limits_ms[event.id]} ms"
    for key_results in group_by_key(results).values():
        for previous, result in pairwise(key_results):
            if result["end_ms"] <= previous["end_ms"]:
                yield "P2 order", f"window {result} follows {previous}"
    for result in results:
        yield from check_source_order("windows", list_members([result]), events)
        if any(not 0 < result["end_ms"] - events[event_id].time_ms <= WINDOW_MS for event_id in result["ids"]):
            yield "event time", f"window {result} has an event of another window"


def check_timers(recording):
    events, results = recording.events, decode_records(recording, "pipeline/timer-output")
    limits_ms = compute_watermark_limits(events)
    yield from check_fired_records("timers", results, [], events)
    yield from check_source_order("timers", list_members(results), events)
    for result in results:
        if result["end_ms"] != events[result["ids"][0]].time_ms + TIMER_DELAY_MS:
            yield "event time", f"timer {result} is not the one that its first event set"
    for key_results in group_by_key(results).values():
        for previous, result in pairwise(key_results):
            # The key's record next to the firing causes it if that is max_delay_s past the timer.
            trigger_ms = previous["end_ms"] + SOURCE_MAX_DELAY_MS
            adjacent = events[previous["ids"][-1]], events[result["ids"][0]]
            triggered_at_ms = min(
                (each.ordered_time_ms for each in adjacent if each.time_ms >= trigger_ms), default=math.inf
            )
            for event in (events[event_id] for event_id in result["ids"]):
                follows_trigger = event.ordered_time_ms > triggered_at_ms or event.time_ms >= trigger_ms
                if limits_ms[event.id] < previous["end_ms"] and not follows_trigger:
                    yield "event time", f"the timer of {previous['end_ms']} ms fired before {event}"


def count_expired_records(name, output):
    has_retention = JOBS[name.split("/")[0]].output_retention_s > 0
    return max(0, len(output.followed) - len(output.reread_checksums)) if has_retention else 0


def check_retention(recording):
    for name, output in recording.outputs.items():
        if retention_s := JOBS[name.split("/")[0]].output_retention_s:
            expired = decode_records(recording, name)[: count_expired_records(name, output)]
            if not expired and output.reread_at_s - output.received_at_s[0] > 2 * retention_s:
                yield "retention", f"{name}: no record expired within twice the retention of {retention_s} s"
            skipped = [(time_s, decode_lines(lines)) for time_s, lines in output.expired]
            for time_s, records in [(output.reread_at_s, expired), *skipped]:
                for record in records:
                    if (age_s := time_s - recording.appended_at_s[record["id"]]) < retention_s:
                        yield "retention", f"{name}: {record} expired within {age_s:.1f} s; retention {retention_s} s"


def check_immutability(recording):
    for name, output in recording.outputs.items():
        retained_lines = output.followed[count_expired_records(name, output) :]
        if list(map(zlib.crc32, retained_lines)) != output.reread_checksums:
            counts = f"{len(output.followed)} and {len(output.reread_checksums)} records"
            yield "immutable output", f"{name}: `read --follow` and a later `read` differ; they returned {counts}"
    for name, checksums in recording.file_checksums.items():
        may_disappear = is_abandoned(recording, recording.file_modified_at_s.get(name, 0.0))
        if len(checksums - {-1} if may_disappear else checksums) > 1:
            yield "immutable output", f"file {name} changed or disappeared"


def check_restores(recording):
    """A restore may replace only output that followed its backup, and that output must have been correct too."""
    events = recording.events
    for name, output in recording.outputs.items():
        lines, (job, sink) = output.followed, name.split("/")
        for abandoned in reversed(output.abandoned):
            if not is_abandoned(recording, abandoned.received_at_s):
                yield "immutable output", f"{name}: a restore replaced output of {abandoned.received_at_s:.2f}"
            lines = lines[: abandoned.index] + abandoned.lines
            if sink in ("user-output", "count-output"):
                records = decode_lines(lines)
                covered = [events[event_id] for event_id in sorted({record["id"] for record in records})]
                compute_records = partial(compute_count_records, payload_bytes=JOBS[job].payload_bytes)
                expected = compute_user_records(covered) if sink == "user-output" else compute_records(covered)
                if group_by_key(records) != group_by_key(expected):
                    yield "P1 wrong", f"{name}: the output before a restore, from {abandoned.received_at_s:.2f}"
    for request in recording.requests:
        if request.action == "rewind" and not any(restore.time_s < request.time_s for restore in recording.restores):
            yield "liveness", f"status asked for {request} although no backup had been restored"


def check_tables(recording):
    committed = group_by_key(decode_records(recording, "pipeline/item-output"))
    if group_by_key(recording.table_rows) != committed:
        yield "PostgreSQL", "the inserted rows differ from the committed output"
    if group_by_key(recording.upserted_rows) != {key: records[-1:] for key, records in committed.items()}:
        yield "PostgreSQL", "the upserted rows are not the last committed record of each key"
    for index, (previous, snapshot) in enumerate(pairwise([{}, *recording.table_snapshots])):
        restores = [restore for restore in recording.restores if restore.snapshot_count <= index]
        for key, (row_count, highest_count, _) in snapshot.items():
            if row_count != highest_count:
                yield "PostgreSQL", f"a query saw {row_count} rows of key {key}, with counts up to {highest_count}"
        follows_loss = any(loss.snapshot_count == index for loss in recording.table_losses)
        for key, old_values in () if follows_loss else previous.items():
            values = snapshot.get(key, (0, 0, 0))
            abandoned = [restore.table_snapshot.get(key, (0, 0, 0)) for restore in restores]
            if any(restore.snapshot_count == index for restore in restores):
                abandoned.append(old_values)
            if any(
                values[column] < old_value and all(old_value != other[column] for other in abandoned)
                for column, old_value in enumerate(old_values)
            ):
                yield "PostgreSQL", f"key {key} went back from {old_values} to {values}"


OUTPUT_CHECKS = (
    check_keyed_outputs,
    check_relay_and_archive,
    check_windows,
    check_timers,
    check_retention,
    check_immutability,
    check_restores,
    check_tables,
)
