"""Event times of source partitions: their merge, their plausibility, and what a reader reports about them."""

import json
import os
import random
import time
from unittest import mock

import pytest

from streamscale.connectors import JsonLinesSource, event_clock
from streamscale.engine.event_time import series_times
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

START_S = 1_700_000_000


def append_times(path, times_s):
    records = [{"file": path.name, "at": time_s} for time_s in times_s]
    with open(path, "a") as file:
        file.writelines(json.dumps(record) + "\n" for record in records)
    return records


def start_job(directory, worker_count=1, **options):
    options |= {"time": "at", "time_format": "s", "max_delay_s": 0}
    return SourceJob(lambda: JsonLinesSource(directory, **options), worker_count=worker_count)


@pytest.mark.parametrize("seed", range(10))
def test_backlog_is_merged_by_time_across_workers_within_the_record_limit(tmp_path, seed):
    generator, expected, malformed_count = random.Random(seed), [], 0
    for index in range(5):
        start_s, step_s = START_S + generator.randrange(300), generator.choice([0.1, 1, 3])
        times_s = [round(start_s + step_s * count) for count in range(generator.randrange(200))]
        times_s = [time_s if generator.random() > seed / 12 else None for time_s in times_s]
        records = [record for record in append_times(tmp_path / f"{index}.jsonl", times_s) if record["at"]]
        expected += [((each["at"], records[:position].count(each)), each) for position, each in enumerate(records)]
        malformed_count += times_s.count(None)
    job, received = start_job(tmp_path, worker_count := 1 + seed % 3), []
    for _ in range(30):
        received += (records := job.run_epoch(record_limit := generator.randint(1, 40)))
        assert len(records) <= worker_count * record_limit
        generator.choice([job.restart, job.rescale, *[lambda: None] * 8])()
    assert received + job.read_records(30) == [record for _, record in sorted(expected, key=lambda pair: pair[0])]
    assert len({(each.partition, each.offset) for each in job.dead_letters}) == len(job.dead_letters) == malformed_count


@pytest.mark.parametrize("seed", range(10))
def test_merge_of_unordered_partitions_depends_on_no_record_limit_or_restart(tmp_path, monkeypatch, seed):
    # Record limits as small as these would otherwise shorten the search for outliers.
    monkeypatch.setattr("streamscale.engine.sources.merge._MIN_LOOKAHEAD_COUNT", series_times.LOOKAHEAD_COUNT)
    generator = random.Random(seed)
    for index in range(5):
        start_s, step_s = START_S + generator.randrange(30), generator.choice([0.1, 1, 3])
        times_s = [round(start_s + step_s * count) - generator.randrange(5) for count in range(500)]
        append_times(tmp_path / f"{index}.jsonl", times_s)
    job, received = start_job(tmp_path, 1 + seed % 3), []
    for _ in range(30):
        received += job.run_epoch(generator.randint(1, 40))
        generator.choice([job.restart, job.rescale, *[lambda: None] * 8])()
    assert received + job.read_records(30) == start_job(tmp_path).read_records()


def test_daily_files_give_the_order_of_one_file_at_any_parallelism(tmp_path):
    expected = []
    for day in range(3):
        expected += append_times(
            tmp_path / f"app-2023-11-1{day}.jsonl", range(START_S + day * 50, START_S + day * 50 + 50)
        )
    job = start_job(tmp_path, worker_count=3)
    received = [record for _ in range(4) for record in job.run_epoch(10)]
    assert job.get_watermark_ms() == expected[len(received)]["at"] * 1000
    job.rescale()
    assert received + job.read_records(10) == expected


def test_file_that_waits_in_the_merge_does_not_hold_the_watermark(tmp_path):
    for index in range(2):
        append_times(tmp_path / f"{index}.jsonl", range(START_S + index * 100, START_S + index * 100 + 100))
    job = start_job(tmp_path)
    received = job.run_epoch(10) + job.run_epoch(10)
    report = job.readers[0].report_time()
    assert (report.active_ms, report.latest_ms) == ((received[-1]["at"] + 1) * 1000, (START_S + 100) * 1000)


def test_watermark_is_restored_without_new_records(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S + 9, START_S])
    job = start_job(tmp_path)
    job.read_records()
    job.restart()
    assert job.get_watermark_ms() == (START_S + 9) * 1000


@pytest.mark.parametrize("modified_s", [START_S, round(time.time()) - 60], ids=["old file", "recent file"])
def test_time_far_beyond_the_file_time_is_delivered_but_moves_no_watermark(tmp_path, modified_s):
    expected = append_times(tmp_path / "a.jsonl", [modified_s - 1, modified_s + 8 * 3600, modified_s])
    os.utime(tmp_path / "a.jsonl", (modified_s, modified_s))
    job = start_job(tmp_path)
    assert (job.read_records(), job.get_watermark_ms()) == (expected, modified_s * 1000)


def test_file_time_before_all_records_is_not_their_clock(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S, START_S + 3600])
    os.utime(tmp_path / "a.jsonl", (1, 1))
    job = start_job(tmp_path)
    job.read_records()
    assert job.get_watermark_ms() == (START_S + 3600) * 1000


def test_watermark_does_not_pass_the_clock(tmp_path):
    append_times(tmp_path / "a.jsonl", [(start_s := time.time()) + 300])
    job = start_job(tmp_path)
    job.read_records()
    assert start_s - 1 < job.get_watermark_ms() / 1000 < time.time() + 1


def test_clock_follows_only_a_lasting_forward_step(monkeypatch):
    system = mock.Mock(**{"time.return_value": 1000.0, "clock_gettime.return_value": 0.0})
    monkeypatch.setattr(event_clock, "time", system)
    clock = event_clock.EventClock()
    for uptime_s, step_s, expected_s in [(1, 9000, 1001), (2, -500, 1002), (3, 9000, 1003), (700, 9000, 10700)]:
        system.time.return_value, system.clock_gettime.return_value = 1000.0 + uptime_s + step_s, uptime_s
        assert clock.get_time_ms() == expected_s * 1000


def test_partition_of_malformed_records_is_idle_and_reported_until_it_recovers(tmp_path):
    append_times(tmp_path / "a.jsonl", [None] * 29)
    job = start_job(tmp_path, idle_timeout_s=1e-9)
    assert job.run_epoch() + job.run_epoch(10_000) == []
    append_times(tmp_path / "a.jsonl", [None])
    job.run_epoch()
    assert (len(job.dead_letters), job.readers[0].report_time().has_input) == (30, False)
    assert "a.jsonl" in job.readers[0].describe_warning()
    append_times(tmp_path / "a.jsonl", [START_S] * 30)
    job.read_records()
    assert job.readers[0].describe_warning() == ""


def test_oldest_unread_record_arrived_after_the_reported_time(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S])
    job, start_s = start_job(tmp_path), time.time()
    job.read_records()
    (reader,) = job.readers
    assert reader.get_unread_since_s() is None
    arrivals_s = []
    for _ in range(2):
        arrivals_s.append(time.time())
        append_times(tmp_path / "a.jsonl", [START_S] * 100)
        reader.poll_end_offsets()
    job.run_epoch(60)
    assert start_s <= reader.get_unread_since_s() <= arrivals_s[0]
    job.run_epoch(60)
    assert arrivals_s[0] <= reader.get_unread_since_s() <= arrivals_s[1]


@pytest.mark.parametrize("file_count", [1, 2])
@pytest.mark.parametrize("outlier_index", [0, 19, 55])
def test_time_ahead_of_a_backlog_but_behind_the_clock_makes_no_record_late(tmp_path, file_count, outlier_index):
    times_s = [START_S + 60 * index for index in range(200)]
    append_times(tmp_path / "a.jsonl", [*times_s[:outlier_index], START_S + 86_400, *times_s[outlier_index:]])
    if file_count == 2:
        append_times(tmp_path / "b.jsonl", times_s)
    job, watermarks_ms, record_count = start_job(tmp_path), [0], 0
    while record_count <= 200 * file_count:
        records = job.run_epoch(10)
        record_count += len(records)
        assert all(record["at"] * 1000 >= max(watermarks_ms) for record in records)
        watermarks_ms.append(job.get_watermark_ms() or 0)
        if len(watermarks_ms) % 7 == 0:
            job.restart()
    assert len(set(watermarks_ms)) > 10


def test_watermark_without_a_time_field_follows_the_clock_after_all_files_are_deleted(tmp_path):
    append_times(tmp_path / "a.jsonl", [0])
    job = SourceJob(lambda: JsonLinesSource(tmp_path, max_delay_s=0))
    job.read_records()
    (tmp_path / "a.jsonl").unlink()
    job.read_records()
    time.sleep(0.05)
    start_ms = time.time() * 1000
    job.run_epoch()
    assert job.readers[0].report_time().latest_ms >= start_ms - 10


def test_stop_iteration_in_a_key_function_rejects_only_its_record(tmp_path):
    first, _, last = append_times(tmp_path / "a.jsonl", [1, 2, 3])
    job = start_job(tmp_path, key=lambda record: next(key for key in (1, 3) if key == record["at"]))
    assert (job.read_records(), job.batches[0].keys.tolist()) == ([first, last], [1, 3])
    assert [letter.reason for letter in job.dead_letters] == ["the key function raised StopIteration()"]


@pytest.fixture
def confirmation_clock(monkeypatch):
    """The monotonic clock by which jumps in event time are confirmed. Set its return_value."""
    monkeypatch.setattr(series_times, "time", mock.Mock(**{"monotonic.return_value": 0.0}))
    series_times.time.time = lambda: START_S + series_times.time.monotonic()
    return series_times.time.monotonic


@pytest.mark.parametrize("is_live", [True, False])
@pytest.mark.parametrize(
    ("rate", "fast_share", "run_length", "lead_s"),
    [(100, 0.01, 1, 30), (100, 0.2, 1, 3), (100, 0.002, 40, 300), (1, 0.03, 1, 15)],
)
def test_minority_of_fast_clocks_makes_no_record_late(
    tmp_path, confirmation_clock, is_live, rate, fast_share, run_length, lead_s
):
    generator, times_s = random.Random(rate + lead_s), [START_S] * 5
    for index in range(3000):
        time_s = START_S + index / rate
        times_s += [time_s] + [time_s + lead_s] * run_length * (index > 100 and generator.random() < fast_share)
    job, watermark_ms, received_count, written_count = start_job(tmp_path, 2), 0, 0, 5 if is_live else len(times_s)
    append_times(tmp_path / "a.jsonl", times_s[:written_count])
    while received_count < len(times_s):
        added_s = times_s[written_count : written_count + generator.randint(1, max(3, rate // 5))]
        written_count += len(append_times(tmp_path / "a.jsonl", added_s))
        confirmation_clock.return_value += len(added_s) / rate
        records = job.run_epoch(50)
        assert all(round(record["at"] * 1000) >= watermark_ms for record in records)
        received_count, watermark_ms = received_count + len(records), max(watermark_ms, job.get_watermark_ms() or 0)
        generator.choice([job.restart, job.rescale, *[lambda: None] * 8])()
    assert watermark_ms / 1000 > time_s - 3


def test_jump_at_the_end_moves_the_watermark_once_no_earlier_record_is_recent(tmp_path, confirmation_clock):
    append_times(tmp_path / "a.jsonl", [START_S] * 20 + [START_S + 5000])
    job = start_job(tmp_path)
    assert (len(job.read_records()), job.get_watermark_ms()) == (21, START_S * 1000)
    confirmation_clock.return_value += series_times.CONFIRMATION_TIMEOUT_S
    assert job.get_watermark_ms() == (START_S + 5000) * 1000
    append_times(tmp_path / "a.jsonl", [START_S + 9000])
    assert (len(job.read_records()), job.get_watermark_ms()) == (1, (START_S + 9000) * 1000)


@pytest.mark.parametrize("move", [SourceJob.restart, SourceJob.rescale])
def test_rollback_or_handover_does_not_change_when_a_jump_moves_the_watermark(tmp_path, confirmation_clock, move):
    append_times(tmp_path / "a.jsonl", [START_S] * 20 + [START_S + 5000])
    job = start_job(tmp_path, 2)
    job.read_records()
    for elapsed_s, expected_s in [(0, START_S), (4, START_S), (9.9, START_S), (10.1, START_S + 5000)]:
        confirmation_clock.return_value = elapsed_s
        move(job)
        assert (job.run_epoch(), job.get_watermark_ms()) == ([], expected_s * 1000)


@pytest.mark.parametrize("move", [SourceJob.restart, SourceJob.rescale])
@pytest.mark.parametrize("unread_count", [0, 5])
def test_record_after_a_pause_with_a_rollback_or_handover_is_no_jump(tmp_path, confirmation_clock, move, unread_count):
    job = start_job(tmp_path, 2)
    for step in range(60):
        confirmation_clock.return_value = step / 10
        append_times(tmp_path / "a.jsonl", [START_S + step / 10] * 5)
        if step < 60 - unread_count:
            job.read_records()
    confirmation_clock.return_value = 10
    move(job)
    append_times(tmp_path / "a.jsonl", [START_S + 10])
    job.read_records()
    assert job.get_watermark_ms() == (START_S + 10) * 1000


@pytest.mark.parametrize("seed", range(4))
def test_records_do_not_overtake_a_file_that_appears_between_the_polls_of_two_workers(tmp_path, seed):
    generator, job, expected = random.Random(seed), start_job(tmp_path, 1 + seed), []

    def append_records():
        for _ in range(generator.randrange(3) * (len(expected) < 100)):
            name = f"{generator.randrange(1 + len(expected) // 8)}.jsonl"
            expected.extend(append_times(tmp_path / name, [START_S + len(expected)]))

    job.after_discovery, received = append_records, []
    while len(expected) < 100:
        received += job.run_epoch()
    assert received + job.read_records() == expected


def test_irregular_records_that_follow_the_clock_move_the_watermark_at_once(tmp_path, confirmation_clock):
    generator, job = random.Random(0), start_job(tmp_path)
    for _ in range(100):
        confirmation_clock.return_value += generator.choice([0, 0, 0, 1, 7])
        (record,) = append_times(tmp_path / "a.jsonl", [START_S + confirmation_clock.return_value])
        assert (job.read_records(), job.get_watermark_ms()) == ([record], record["at"] * 1000)
        generator.choice([job.restart, job.rescale, lambda: None])()


def test_records_do_not_overtake_a_file_that_follows_a_costly_discovery(tmp_path, monkeypatch):
    monkeypatch.setattr("streamscale.engine.sources.operator._MAX_DISCOVERY_CPU_FRACTION", 1e-9)
    append_times(tmp_path / "a.jsonl", [START_S])
    job = start_job(tmp_path)
    job.discovery_interval_s = 3600
    job.read_records()
    expected = append_times(tmp_path / "b.jsonl", [START_S + 1]) + append_times(tmp_path / "a.jsonl", [START_S + 2])
    assert job.read_records() == expected


def test_backlog_does_not_overtake_a_file_that_was_created_while_the_job_was_stopped(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S])
    job = start_job(tmp_path, worker_count=2)
    job.read_records()
    append_times(tmp_path / "a.jsonl", [START_S + 1, START_S + 3])
    append_times(tmp_path / "b.jsonl", [START_S + 2])
    job.restart()
    assert [record["at"] - START_S for record in job.read_records()] == [1, 2, 3]


@pytest.mark.parametrize("starts_empty", [False, True])
def test_record_after_a_rotation_counts_as_unread_from_its_arrival_also_after_a_handover(tmp_path, starts_empty):
    append_times(path := tmp_path / "a.jsonl", [START_S])
    job = start_job(tmp_path, worker_count=2)
    job.discovery_interval_s = 3600
    job.read_records()
    path.rename(tmp_path / "a.jsonl.1")
    if starts_empty:
        path.touch()
        wait_until(lambda: job.run_epoch() or job.get_unread_since_s() is None)
    arrival_s, expected = time.time(), append_times(path, [START_S + 1])
    for _ in range(3):
        assert job.run_epoch(admits_partitions=False) == [] and job.get_unread_since_s() <= arrival_s
        job.rescale()
    assert job.read_records() == expected


@pytest.mark.parametrize("move", [None, SourceJob.restart, SourceJob.rescale])
@pytest.mark.parametrize(("history_count", "pause_s"), [(0, 0), (3, 0), (300, 0), (3, 12), (300, 12)])
def test_record_from_a_fast_clock_moves_no_watermark_past_its_successors(
    tmp_path, monkeypatch, confirmation_clock, move, history_count, pause_s
):
    # The event clock limits the watermark, so it must agree with confirmation_clock.
    monkeypatch.setattr(event_clock.EventClock, "get_time_ms", lambda _: round(series_times.time.time() * 1000))
    job = start_job(tmp_path, 2)
    for lead_s in [0] * history_count + [300, 0, 0, 0]:
        confirmation_clock.return_value += 1 + pause_s * bool(lead_s)
        append_times(tmp_path / "a.jsonl", [time_s := START_S + confirmation_clock.return_value + lead_s])
        job.read_records()
        assert lead_s or job.get_watermark_ms() <= time_s * 1000
        if move and confirmation_clock.return_value > history_count:
            move(job)


@pytest.mark.parametrize("record_limit", [1, 8, 100])
@pytest.mark.parametrize(("first_index", "run_length"), [(0, 16), (30, 16), (30, 100)])
def test_fast_clock_in_a_backlog_makes_no_record_late_at_any_record_limit(
    tmp_path, monkeypatch, record_limit, first_index, run_length
):
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)  # In a slow job, no read is recent.
    times_s = [START_S + index / 8 for index in range(300)]
    append_times(tmp_path / "a.jsonl", times_s[:first_index] + [START_S + 600] * run_length + times_s[first_index:])
    append_times(tmp_path / "b.jsonl", times_s[::10])
    job, watermark_ms, record_count = start_job(tmp_path), 0, 0
    while record_count < 330 + run_length:
        records = job.run_epoch(record_limit)
        assert all(record["at"] * 1000 >= watermark_ms for record in records)
        record_count, watermark_ms = record_count + len(records), max(watermark_ms, job.get_watermark_ms() or 0)


def test_successors_of_a_jump_are_read_ahead_only_up_to_a_size(tmp_path, monkeypatch):
    monkeypatch.setattr("streamscale.engine.sources.merge._MAX_JUMP_LOOKAHEAD_BYTES", 400_000)
    records, parsed = [{"at": START_S + 60 * index, "text": "x" * 10_000} for index in range(300)], []
    (tmp_path / "a.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    job = start_job(tmp_path, key=lambda record: parsed.append(record) or 0)
    received = [record for _ in range(20) for record in job.run_epoch(1)]
    assert received == records[:19] and len(parsed) - len(received) <= 40


@pytest.mark.parametrize("record_limit", [3, 1000])
@pytest.mark.parametrize("offset_h", [1, 8])
def test_records_in_time_order_are_plausible_at_any_file_time(tmp_path, offset_h, record_limit):
    append_times(tmp_path / "a.jsonl", times_s := range(START_S, START_S + 24 * 3600, 3600))
    os.utime(tmp_path / "a.jsonl", (START_S, times_s[-1] - offset_h * 3600))
    job = start_job(tmp_path)
    job.read_records(record_limit)
    assert job.get_watermark_ms() == times_s[-1] * 1000


def test_old_backlog_without_event_times_is_plausible(tmp_path):
    append_times(tmp_path / "a.jsonl", [0])
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.read_records()
    job.readers[0].partitions[0].max_time_ms = START_S * 1000  # as if the job had been stopped since then
    append_times(tmp_path / "a.jsonl", [0] * 100)
    os.utime(tmp_path / "a.jsonl", (START_S, START_S))
    assert (len(job.read_records()), job.readers[0].describe_warning()) == (100, "")
