"""Event times of source partitions: their merge, their plausibility, and what a reader reports about them."""

import json
import os
import random
import time
from itertools import accumulate
from unittest import mock

import pytest

from streamscale.connectors import JsonLinesSource
from streamscale.engine.connectors import event_clock
from tests.support.source_job import SourceJob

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
def test_backlog_is_merged_by_running_maximum_time_within_the_record_limit(tmp_path, seed):
    generator, expected, malformed_count = random.Random(seed), [], 0
    for index in range(5):
        start_s, step_s = START_S + generator.randrange(300), generator.choice([0.1, 1, 3])
        times_s = [
            round(start_s + step_s * count) - generator.randrange(5) for count in range(generator.randrange(200))
        ]
        times_s = [time_s if generator.random() > seed / 12 else None for time_s in times_s]
        records = [record for record in append_times(tmp_path / f"{index}.jsonl", times_s) if record["at"]]
        expected += zip(accumulate((record["at"] for record in records), max), records, strict=True)
        malformed_count += times_s.count(None)
    job, received = start_job(tmp_path), []
    for _ in range(30):
        received += (records := job.run_epoch(record_limit := generator.randint(1, 40)))
        assert len(records) <= 1.3 * record_limit + 5
        generator.choice([job.restart, job.rescale, *[lambda: None] * 8])()
    assert received + job.read_records(30) == [record for _, record in sorted(expected, key=lambda pair: pair[0])]
    assert len({(each.partition, each.offset) for each in job.dead_letters}) == len(job.dead_letters) == malformed_count


def test_daily_files_give_the_order_of_one_file_at_any_parallelism(tmp_path):
    expected = []
    for day in range(3):
        expected += append_times(
            tmp_path / f"app-2023-11-1{day}.jsonl", range(START_S + day * 50, START_S + day * 50 + 50)
        )
    job = start_job(tmp_path, worker_count=3)
    received = [record for _ in range(4) for record in job.run_epoch(10)]
    assert min(job.get_watermarks_ms()) == received[-1]["at"] * 1000
    job.rescale()
    assert received + job.read_records(10) == expected


def test_file_that_waits_in_the_merge_does_not_hold_the_watermark(tmp_path):
    for index in range(2):
        append_times(tmp_path / f"{index}.jsonl", range(START_S + index * 100, START_S + index * 100 + 100))
    job = start_job(tmp_path)
    received = job.run_epoch(10) + job.run_epoch(10)
    first_ms, second_ms = job.get_watermarks_ms()
    assert (received[-1]["at"] <= first_ms / 1000 <= received[-1]["at"] + 1) and second_ms == (START_S + 100) * 1000


def test_watermark_is_restored_without_new_records(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S + 9, START_S])
    job = start_job(tmp_path)
    job.read_records()
    job.restart()
    assert job.get_watermarks_ms() == [(START_S + 9) * 1000]


@pytest.mark.parametrize("modified_s", [START_S, round(time.time()) - 60], ids=["old file", "recent file"])
def test_time_far_beyond_the_file_time_is_delivered_but_moves_no_watermark(tmp_path, modified_s):
    expected = append_times(tmp_path / "a.jsonl", [modified_s - 1, modified_s + 8 * 3600, modified_s])
    os.utime(tmp_path / "a.jsonl", (modified_s, modified_s))
    job = start_job(tmp_path)
    assert (job.read_records(), job.get_watermarks_ms()) == (expected, [modified_s * 1000])


def test_file_time_before_all_records_is_not_their_clock(tmp_path):
    append_times(tmp_path / "a.jsonl", [START_S, START_S + 3600])
    os.utime(tmp_path / "a.jsonl", (1, 1))
    job = start_job(tmp_path)
    job.read_records()
    assert job.get_watermarks_ms() == [(START_S + 3600) * 1000]


def test_watermark_does_not_pass_the_clock(tmp_path):
    append_times(tmp_path / "a.jsonl", [(start_s := time.time()) + 300])
    job = start_job(tmp_path)
    job.read_records()
    assert start_s - 1 < job.get_watermarks_ms()[0] / 1000 < time.time() + 1


def test_clock_follows_only_a_lasting_forward_step(monkeypatch):
    system = mock.Mock(**{"time.return_value": 1000.0, "clock_gettime.return_value": 0.0})
    monkeypatch.setattr(event_clock, "time", system)
    clock = event_clock.EventClock()
    for uptime_s, step_s, expected_s in [(1, 9000, 1001), (2, -500, 1002), (3, 9000, 1003), (700, 9000, 10700)]:
        system.time.return_value, system.clock_gettime.return_value = 1000.0 + uptime_s + step_s, uptime_s
        assert clock.get_time_ms() == expected_s * 1000


def test_partition_of_malformed_records_is_idle_and_reported_until_it_recovers(tmp_path):
    append_times(tmp_path / "a.jsonl", [None] * 30)
    job = start_job(tmp_path, idle_timeout_s=1e-9)
    assert job.run_epoch() + job.run_epoch(10_000) == []
    assert (len(job.dead_letters), job.get_watermarks_ms()) == (30, [])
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
        watermarks_ms.append(min(job.get_watermarks_ms(), default=0))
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
    assert job.get_watermarks_ms(idle=True)[0] >= start_ms - 10


def test_stop_iteration_in_a_key_function_rejects_only_its_record(tmp_path):
    first, _, last = append_times(tmp_path / "a.jsonl", [1, 2, 3])
    job = start_job(tmp_path, key=lambda record: next(key for key in (1, 3) if key == record["at"]))
    assert (job.read_records(), job.batches[0].keys.tolist()) == ([first, last], [1, 3])
    assert [letter.reason for letter in job.dead_letters] == ["the key function raised StopIteration()"]
