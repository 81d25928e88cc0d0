"""The contract of every built-in source, under the engine's readers: each record once, in its partition's order."""

import gzip
import itertools
import json
import random
import shutil
import time
from contextlib import closing

import pytest

from streamscale import get_context
from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import JsonLinesSource, KafkaSource
from streamscale.connectors.kafka import monitor
from tests.support.scripted_broker import PartitionLog, ScriptedBroker
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("immediate_confirmation")
TIME_OPTIONS = {"time": "index", "time_format": "s"}


class FileInput:
    """Each partition is a log, which logrotate may rotate in one of its modes."""

    def __init__(self, directory, rotation):
        self._directory, self._rotation, self._rotation_numbers = directory, rotation, itertools.count(1)

    def create_source(self, **options):
        return JsonLinesSource(self._directory, **options)

    def append_value(self, partition, value):
        with open(self._get_path(partition), "ab") as file:
            file.write(value + b"\n")

    def rotate_partition(self, partition):
        if not (self._rotation and (path := self._get_path(partition)).exists() and path.stat().st_size):
            return
        rotated_path = path.with_name(f"{path.name}-{20260100 + next(self._rotation_numbers)}")
        if self._rotation == "copytruncate":
            shutil.copy(path, rotated_path)
            path.write_bytes(b"")
            return
        path.rename(rotated_path)
        path.touch()
        if self._rotation == "compress":
            rotated_path.with_name(f"{rotated_path.name}.gz").write_bytes(gzip.compress(rotated_path.read_bytes()))
            rotated_path.unlink()

    def delete_records(self, partition):
        self._get_path(partition).unlink()

    def _get_path(self, partition):
        return self._directory / f"{'abcd'[partition]}.jsonl"


class TopicInput:
    def __init__(self, broker):
        self._broker = broker

    def create_source(self, **options):
        return KafkaSource(self._broker.servers, "events", config={"log_level": 0}, **options)

    def append_value(self, partition, value):
        while partition >= len(self._broker.logs):
            self._broker.logs.append(PartitionLog())
        self._broker.logs[partition].append_record(value)

    def rotate_partition(self, partition):
        pass

    def delete_records(self, partition):
        self._broker.logs[partition].truncate_to(0)


@pytest.fixture(params=["files", "rename", "compress", "copytruncate", "kafka"])
def source_input(request, tmp_path, monkeypatch):
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)
    if request.param != "kafka":
        yield FileInput(tmp_path, None if request.param == "files" else request.param)
        return
    monkeypatch.setattr(monitor, "REFRESH_INTERVAL_S", 0.05)
    with closing(ScriptedBroker(1)) as broker:
        yield TopicInput(broker)


def append_records(source_input, partition, indexes):
    records = [{"partition": partition, "index": index} for index in indexes]
    for record in records:
        source_input.append_value(partition, json.dumps(record).encode())
    return records


def read_records(job, record_count, record_limit=1000):
    records = []
    wait_until(lambda: records.extend(job.read_records(record_limit)) or len(records) >= record_count)
    return records


@pytest.mark.parametrize("options", [{}, TIME_OPTIONS], ids=["untimed", "timed"])
def test_each_record_is_read_once_and_in_order_through_restarts_and_rescales(source_input, options):
    generator, indexes = random.Random(0), itertools.count(1)
    expected = append_records(source_input, 0, [next(indexes)])
    job = SourceJob(lambda: source_input.create_source(**options), worker_count=2)
    records = read_records(job, 1)
    for step in range(24):
        partition = generator.randrange(1 + step // 6)
        expected += append_records(source_input, partition, itertools.islice(indexes, generator.randint(1, 9)))
        generator.choice([job.restart, job.rescale, lambda: None, lambda: None])()
        records += job.run_epoch(generator.choice([1, 5, 100]))
        if generator.random() < 0.4:
            source_input.rotate_partition(partition)
    records += read_records(job, len(expected) - len(records), record_limit=7)
    job.restart()
    records += job.read_records()
    assert sorted(records, key=lambda record: record["partition"]) == sorted(
        expected, key=lambda record: record["partition"]
    )


def test_backlog_is_merged_by_event_time(source_input):
    for partition in range(3):
        append_records(source_input, partition, range(partition + 1, 61, 3))
    job = SourceJob(lambda: source_input.create_source(**TIME_OPTIONS), worker_count=2)
    assert [record["index"] for record in read_records(job, 60, record_limit=7)] == list(range(1, 61))


def test_malformed_record_is_one_dead_letter(source_input):
    expected = append_records(source_input, 0, [1])
    source_input.append_value(0, b"{malformed")
    expected += append_records(source_input, 0, [2])
    records = read_records(job := SourceJob(source_input.create_source), 2)
    job.restart()
    assert (records + job.read_records(), len(job.dead_letters)) == (expected, 1)


def test_deleted_unread_input_is_an_error(source_input):
    append_records(source_input, 0, range(10))
    job = SourceJob(source_input.create_source)
    wait_until(lambda: job.run_epoch(2))
    source_input.delete_records(0)
    with pytest.raises((InputDeletedError, ValueError), match=r"deleted|truncated|now ends before"):
        job.restart()
        read_records(job, 1)
