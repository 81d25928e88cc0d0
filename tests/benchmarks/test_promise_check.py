"""The promise check's verifier accepts a correct recording, and detects each kind of violation."""

import copy
import zlib

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.promise_check import output_checks as oracle
from benchmarks.promise_check.freshness_checks import check_reported_freshness
from benchmarks.promise_check.ledger_checks import compute_balance_records
from benchmarks.promise_check.recording import (
    AbandonedOutput,
    Event,
    Fault,
    JobSample,
    Output,
    Price,
    Recording,
    Request,
    Restore,
    TableLoss,
)
from benchmarks.promise_check.report import find_violations
from benchmarks.promise_check.timing_checks import check_catch_up
from streamscale.checkpoint.manifest import Checkpoint, Deployment, JobCommit, RescaleRecord
from streamscale.cluster.api import HistoryEntry
from streamscale.graph.assignment import Assignment, Slot

BOUNDS = {"events": (1, 4), "counts": (1, 4)}


def build_output(records):
    """The lines stay decoded, so that a test can modify them. verify_recording encodes them."""
    lines = [{"epoch": 1, "record": record} for record in records]
    return Output(copy.deepcopy(lines), [1.0] * len(lines), [zlib.crc32(msgspec.json.encode(line)) for line in lines])


def build_deployment(subtask_count):
    slots = tuple(Slot(f"node-{index}", 0) for index in range(subtask_count))
    owners = b"".join((group % subtask_count).to_bytes(2, "little") for group in range(12))
    return Deployment(Assignment(1, {"events": slots[:1], "counts": slots}, {"counts": owners}), BOUNDS)


def build_rescale_commits(job, subtask_count):
    """Return the first placement of job, at 2 subtasks, and the start and the end of a rescale at 20 s."""
    old, new = {"events": 1, "counts": 2}, {"events": 1, "counts": subtask_count}
    rescale = RescaleRecord("first", "live", "", 2, old, new, 20.0, 20.0)
    return [
        JobCommit(job, 1, 0.0, deployment=build_deployment(2)),
        JobCommit(job, 1, 20.0, rescale=rescale),
        JobCommit(
            job, 1, 21.0, deployment=build_deployment(subtask_count), rescale=replace(rescale, outcome="completed")
        ),
    ]


def build_count_records(events):
    return [{**record, "worker_pids": [10, 10]} for record in oracle.compute_count_records(events, 8)]


def build_recording():
    events = [Event(index, 0, "user", 0, 7, 1000 * index, ordered_time_ms=1000 * index) for index in range(6)]
    users = oracle.compute_user_records(events)
    items = oracle.compute_item_records(events, oracle.list_item_inputs(events))
    outputs = {
        "pipeline/user-output": users,
        "pipeline/item-output": items,
        "pipeline/window-output": [
            {"key": 7, "end_ms": 3000, "ids": [0, 1, 2]},
            {"key": 7, "end_ms": 6000, "ids": [3, 4, 5]},
        ],
        "pipeline/timer-output": [
            {"key": 7, "end_ms": 2000, "ids": [0, 1, 2, 3]},
            {"key": 7, "end_ms": 6000, "ids": [4, 5]},
        ],
        "pipeline/dead-letters": [{"record": "malformed"}],
        "ledger/balance-output": compute_balance_records(events).values(),
        "ledger/join-output": [
            {"key": 7, "id": index, "price": price, "expiry_count": expiry_count}
            for index, (price, expiry_count) in enumerate([(None, 0), (1, 0), (None, 1), (None, 2), (3, 2), (None, 3)])
        ],
        "ledger/dead-letters": [{"record": "malformed"}, {"record": {"id": 0}}],
        "relay/user-output": users,
        "catalog/lookup-output": [
            {"key": 7, "id": index, "previous_id": index - 1 if index > 1 else None, "sampled_id": index}
            for index in range(6)
        ],
        "catalog/buffer-output": [{"key": 7, "due_ms": 900, "ids": [*range(6)]}],
        "catalog/window-output": [
            {"key": 7, "end_ms": 3000, "ids": [0, 1, 2]},
            {"key": 7, "end_ms": 6000, "ids": [3, 4, 5]},
        ],
        "small-0/count-output": build_count_records(events),
        "small-1/count-output": build_count_records(events),
    }
    entry = HistoryEntry(
        entry_id="first", time_s=20, action="rescale", reason="", outcome="committed", pause_s=0, lag_window_s=0
    )
    return Recording(
        steady_rate=10,
        events=events,
        appended_at_s=[0.5, *[1.0] * 5],
        prices=[Price(7, price, time_ms) for price, time_ms in enumerate([100, 799, 2300, 3301])],
        malformed_lines=["malformed"],
        steady_periods=[(0, 1)],
        outputs={name: build_output(records) for name, records in outputs.items()},
        samples=[JobSample(1.0, "small-0", "running", "", {"events": 1, "counts": 2, "count-output": 2}, {**BOUNDS})],
        history={"autoscaled": [entry]},
        commits=build_rescale_commits("autoscaled", 3),
        file_checksums={"part.jsonl": {1}},
        file_records=users,
        topic_records=[*users],
        rolled_records=[*users],
        table_rows=items,
        upserted_rows=[{**items[-1]}],
        table_snapshots=[{7: (3, 3, 3)}, {7: (6, 6, 6)}],
    )


def verify_recording(recording):
    for output in recording.outputs.values():
        output.followed = list(map(msgspec.json.encode, output.followed))
    return find_violations(recording)


def get_lines(recording, sink):
    return recording.outputs[f"pipeline/{sink}"].followed


def get_record(recording, sink, index):
    return get_lines(recording, sink)[index]["record"]


def reject_on_time_event(recording):
    event_id = get_record(recording, "window-output", 0)["ids"].pop()
    get_lines(recording, "dead-letters").append({"record": {"record": {"id": event_id}}})


def fire_timer_before_record(recording, time_ms):
    """Event 3 has time_ms, and is the first after the timer of 2000 ms."""
    recording.events[3].time_ms = time_ms
    get_record(recording, "timer-output", 1).update(end_ms=time_ms + 2000, ids=[3, 4, 5])
    get_record(recording, "timer-output", 0)["ids"].pop()
    update_checksums(recording)


def update_checksums(recording):
    for output in recording.outputs.values():
        output.reread_checksums = [zlib.crc32(msgspec.json.encode(line)) for line in output.followed]


def insert_rescale(recording, index, **fields):
    commit = recording.commits[1]
    recording.commits.insert(index, replace(commit, rescale=replace(commit.rescale, **fields)))


def delay_last_record(recording, sink, delay_s):
    recording.outputs[f"pipeline/{sink}"].received_at_s[-1] += delay_s


def interrupt_output(recording, role, gap_s):
    recording.steady_periods.clear()
    recording.faults.append(Fault(role, "kill", "", 0.9, 12.0, is_isolated=True))
    recording.appended_at_s[-1] += gap_s
    for output in recording.outputs.values():
        output.received_at_s[-1] += gap_s


def expire_records(recording, record_count, reread_at_s):
    output = recording.outputs["small-1/count-output"]
    output.reread_at_s = reread_at_s
    del output.reread_checksums[:record_count]


def reject_delayed_event(recording, latest_time_ms):
    """Event 5 is in the window that ends at 3000 ms, and follows an event of latest_time_ms."""
    recording.events[4].time_ms, recording.events[5].time_ms = latest_time_ms, 2999
    get_record(recording, "window-output", 1)["ids"].pop()
    letter = {"record": {"record": {"id": 5}}}
    get_lines(recording, "dead-letters").append(letter)
    update_checksums(recording)


def set_worker_pids(recording, *worker_pids):
    recording.commits.append(JobCommit("small-0", 1, 0.0, Checkpoint(1, 1, 0.0), build_deployment(2)))
    for line, pids in zip(recording.outputs["small-0/count-output"].followed, worker_pids, strict=False):
        line["record"]["worker_pids"] = pids


def abort_rescale(recording, has_cause=True, is_applied=False, **entry_fields):
    commit = recording.commits.pop()
    rescale = replace(commit.rescale, outcome="aborted", ended_at_s=21.0)
    recording.commits.append(replace(commit, rescale=rescale, deployment=commit.deployment if is_applied else None))
    entry_fields = {"outcome": "aborted", "outcome_reason": "a worker exited", **entry_fields}
    recording.history["autoscaled"] = [replace(recording.history["autoscaled"][0], **entry_fields)]
    recording.faults += [Fault("worker", "kill", "", 20.5, 20.5)] * has_cause


def restore_backup(recording, backup_s, abandoned_indexes=(4, 5)):
    """The abandoned output and file date from 0.8 s."""
    recording.restores.append(Restore(backup_s, 0.9, 2, {7: (6, 6, 6)}))
    lines = [msgspec.json.encode(get_lines(recording, "user-output")[index]) for index in abandoned_indexes]
    recording.outputs["pipeline/user-output"].abandoned.append(AbandonedOutput(4, lines, 0.8))
    recording.file_checksums["abandoned.jsonl"], recording.file_modified_at_s["abandoned.jsonl"] = {1, -1}, 0.8
    recording.table_snapshots += [{7: (3, 3, 6)}, {7: (4, 4, 4)}]


def lose_table_rows(recording, snapshot_count):
    recording.table_losses.append(TableLoss(0.7, 0.9, snapshot_count))
    recording.table_snapshots.append({7: (3, 3, 3)})


def repeat_message_after_restore(recording, index):
    """Only event 0 precedes the restore."""
    restore_backup(recording, 0.7)
    recording.topic_records.append(recording.topic_records[index])


PERMITTED_MUTATIONS = [
    lambda recording: repeat_message_after_restore(recording, 0),
    lambda recording: fire_timer_before_record(recording, 3000),
    lambda recording: lose_table_rows(recording, 2),
    abort_rescale,
    lambda recording: reject_delayed_event(recording, 4000),
    lambda recording: restore_backup(recording, 0.7),
    lambda recording: None,
    lambda recording: delay_last_record(recording, "window-output", 4.5),
    lambda recording: interrupt_output(recording, "controller", 9),
    lambda recording: interrupt_output(recording, "minio", 20),
    lambda recording: expire_records(recording, 2, 61),
]
MUTATIONS = [
    ("P1 lost", lambda recording: get_lines(recording, "user-output").pop()),
    ("P1 lost", lambda recording: get_lines(recording, "item-output").pop()),
    ("P1 lost", lambda recording: get_lines(recording, "window-output").pop()),
    ("P1 lost", lambda recording: get_lines(recording, "dead-letters").pop()),
    ("P1 lost", lambda recording: recording.outputs["small-0/count-output"].followed.pop()),
    ("P1 duplicated", lambda recording: recording.file_records.append(recording.file_records[-1])),
    ("P1 lost", lambda recording: recording.topic_records.pop()),
    ("P1 lost", lambda recording: recording.rolled_records.pop()),
    ("P2 order", lambda recording: recording.topic_records.reverse()),
    ("P1 duplicated", lambda recording: recording.topic_records.append(recording.topic_records[0])),
    ("P1 duplicated", lambda recording: repeat_message_after_restore(recording, 1)),
    ("P1 lost", lambda recording: recording.outputs["catalog/buffer-output"].followed.pop()),
    ("P1 wrong", lambda recording: recording.outputs["catalog/window-output"].followed[0]["record"]["ids"].pop()),
    (
        "P1 wrong",
        lambda recording: recording.outputs["catalog/lookup-output"].followed[3]["record"].update(previous_id=1),
    ),
    ("P1 duplicated", lambda recording: recording.table_rows.append(recording.table_rows[-1])),
    ("P1 duplicated", lambda recording: get_record(recording, "timer-output", 1)["ids"].append(5)),
    ("P1 wrong", lambda recording: get_record(recording, "user-output", 3).update(digest=0)),
    ("P1 wrong", lambda recording: get_record(recording, "item-output", 3).update(count=9)),
    ("P2 order", lambda recording: get_lines(recording, "user-output").reverse()),
    ("P2 order", lambda recording: recording.table_rows.reverse()),
    ("P2 order", lambda recording: get_lines(recording, "window-output").reverse()),
    ("event time", lambda recording: get_record(recording, "window-output", 1).update(end_ms=9000)),
    ("P2 order", lambda recording: get_record(recording, "window-output", 0)["ids"].reverse()),
    ("P2 order", lambda recording: get_lines(recording, "timer-output").reverse()),
    ("event time", reject_on_time_event),
    ("event time", lambda recording: fire_timer_before_record(recording, 2999)),
    ("P1 lost", lambda recording: recording.outputs["ledger/dead-letters"].followed.pop()),
    ("P1 wrong", lambda recording: recording.outputs["ledger/balance-output"].followed[2]["record"].update(digest=0)),
    ("replay equality", lambda recording: recording.prices.pop()),
    ("one outcome", lambda recording: recording.commits.pop()),
    ("one outcome", lambda recording: recording.history.clear()),
    ("one outcome", lambda recording: abort_rescale(recording, entry_id="unlogged", outcome="requested")),
    ("one outcome", lambda recording: recording.outcome_changes.append(recording.history["autoscaled"] * 2)),
    ("PostgreSQL", lambda recording: lose_table_rows(recording, 1)),
    ("immutable output", lambda recording: recording.outputs["pipeline/user-output"].reread_checksums.pop(0)),
    ("immutable output", lambda recording: recording.file_checksums["part.jsonl"].add(2)),
    ("PostgreSQL", lambda recording: recording.upserted_rows[0].update(count=1)),
    ("PostgreSQL", lambda recording: recording.table_snapshots.append({7: (7, 8, 8)})),
    ("PostgreSQL", lambda recording: recording.table_snapshots.append({7: (6, 6, 5)})),
    ("P3 bounds", lambda recording: recording.commits.extend(build_rescale_commits("small-0", 5))),
    ("P3 bounds", lambda recording: recording.samples[0].bounds.update(counts=(2, 3))),
    ("P3 bounds", lambda recording: recording.requests.append(Request(0, "", "rescale", {"counts": 5}, "accepted"))),
    ("P3 bounds", lambda recording: set_worker_pids(recording, [11, 11], [12, 12])),
    (
        "P3 bounds",
        lambda recording: recording.requests.append(Request(0, "small-0", "bounds", {"counts": [2, 2]}, "accepted")),
    ),
    ("P3 forward", lambda recording: set_worker_pids(recording, [10, 11])),
    ("P3 one rescale", lambda recording: abort_rescale(recording, is_applied=True)),
    ("aborted rescale", lambda recording: abort_rescale(recording, has_cause=False)),
    ("P4 report", lambda recording: abort_rescale(recording, lag_window_s=None)),
    ("P4 report", lambda recording: abort_rescale(recording, outcome_reason="")),
    ("P4 report", lambda recording: abort_rescale(recording, outcome="requested")),
    ("event time", lambda recording: reject_delayed_event(recording, 3999)),
    ("immutable output", lambda recording: restore_backup(recording, 0.85)),
    ("P1 wrong", lambda recording: restore_backup(recording, 0.7, (4, 4))),
    ("P1 wrong", lambda recording: restore_backup(recording, 0.7, (5,))),
    ("liveness", lambda recording: recording.requests.append(Request(0, "pipeline", "rewind", {}))),
    ("P3 one rescale", lambda recording: insert_rescale(recording, 2, rescale_id="second")),
    ("P3 one rescale", lambda recording: insert_rescale(recording, 2, outcome="aborted")),
    ("P4 freshness", lambda recording: delay_last_record(recording, "user-output", 5.5)),
    ("P4 freshness", lambda recording: delay_last_record(recording, "window-output", 5.5)),
    ("P4 freshness", lambda recording: recording.table_inserted_at_s.extend([1.0, 6.5])),
    ("P4 freshness", lambda recording: recording.file_written_at_s.extend([1.0, 6.5])),
    ("output gap", lambda recording: interrupt_output(recording, "node", 6.5)),
    ("output gap", lambda recording: interrupt_output(recording, "controller", 10.5)),
    ("output gap", lambda recording: interrupt_output(recording, "minio", 21.5)),
    ("output gap", lambda recording: interrupt_output(recording, "postgres", 10.5)),
    ("retention", lambda recording: expire_records(recording, 2, 59)),
    ("retention", lambda recording: expire_records(recording, 0, 130)),
    ("immutable output", lambda recording: recording.outputs["small-1/count-output"].reread_checksums.pop(2)),
    ("P4 report", lambda recording: setattr(recording.history["autoscaled"][0], "lag_window_s", None)),
    ("P4 report", lambda recording: setattr(recording.history["autoscaled"][0], "outcome", "aborted")),
    ("P5 state fit", lambda recording: recording.commits.extend(build_rescale_commits("large", 1))),
    ("P5 metrics", lambda recording: recording.faults.append(Fault("workers", "pause", "node-1", 10, 30))),
    ("liveness", lambda recording: recording.liveness_failures.append("timed out")),
]


@pytest.mark.parametrize("mutate_recording", PERMITTED_MUTATIONS)
def test_correct_recording_has_no_violations(mutate_recording):
    recording = build_recording()
    mutate_recording(recording)
    assert verify_recording(recording) == {}


@pytest.mark.parametrize(("promise", "mutate_recording"), MUTATIONS)
def test_violation_is_detected(promise, mutate_recording):
    recording = build_recording()
    mutate_recording(recording)
    assert promise in verify_recording(recording)


def build_steady_recording(compute_lag, reader_delay_s=0):
    """Return 100 s of steady load in which the event of time_s is received after compute_lag(time_s)."""
    times_s = [1 + index / 10 for index in range(1000)]
    lines = [msgspec.json.encode({"epoch": index, "record": {"id": index}}) for index in range(len(times_s))]
    output = Output(lines, [time_s + compute_lag(time_s) for time_s in times_s])
    events = [Event(index, 0, "user", 0, 7, 0) for index in range(len(times_s))]
    commits = [
        JobCommit("small-0", 1, time_s - reader_delay_s, Checkpoint(epoch, 1, 0.0))
        for epoch, time_s in enumerate(output.received_at_s)
    ]
    outputs = {"small-0/count-output": output}
    return Recording(10, events, times_s, steady_periods=[(0.9, 100)], outputs=outputs, commits=commits)


@pytest.mark.parametrize(
    ("compute_lag", "is_violation"),
    [
        (lambda time_s: max(1, 9 - time_s / 2), False),
        (lambda time_s: max(1, min(3 + time_s, 40 - 0.9 * (time_s - 37))), True),
        (lambda time_s: 6, True),
    ],
)
def test_lag_must_fall_before_a_job_has_caught_up(compute_lag, is_violation):
    assert any(check_catch_up(build_steady_recording(compute_lag))) == is_violation


@pytest.mark.parametrize(
    ("lag_s", "reader_delay_s", "reported_s", "expected_promises"),
    [
        (1, 0, 2, []),
        (8, 0, 8, []),
        (3.5, 0, 2, ["freshness understated"]),
        (8, 0, 2, ["freshness understated"]),
        (8, 6, 2, ["reader delay"]),
        (1, 0, 6, ["freshness overstated"]),
    ],
)
def test_reported_freshness_is_compared_with_the_output(lag_s, reader_delay_s, reported_s, expected_promises):
    recording = build_steady_recording(lambda _: lag_s, reader_delay_s)
    recording.samples.append(JobSample(50.0, "small-0", "running", "", {}, {}, reported_s, 50.0))
    assert [promise for promise, _ in check_reported_freshness(recording)] == expected_promises
