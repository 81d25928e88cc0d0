import json

import pytest

from streamscale.connectors import JsonLinesSource
from tests.support.source_job import SourceJob


def test_backlog_and_arrivals_count_records_before_an_attempt_has_read_any(tmp_path):
    def append_records(count):
        with (tmp_path / "events.jsonl").open("a") as file:
            file.write((json.dumps({"text": "x" * 400}) + "\n") * count)

    append_records(1)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    assert len(job.read_records()) == 1
    job.restart()
    (reader,) = (each for each in job.readers if each.partitions)
    reader.poll_end_offsets()
    reader.take_arrivals(partition := reader.partitions[0])
    append_records(1000)
    reader.poll_end_offsets()
    assert (reader.get_backlog(partition), reader.take_arrivals(partition)) == pytest.approx((1000, 1000), rel=0.02)


@pytest.mark.parametrize("first_length", [0, 1000])
def test_backlog_before_the_first_read_uses_the_record_size_of_each_partition(tmp_path, first_length):
    def append_records(name, length, count):
        with (tmp_path / name).open("a") as file:
            file.write((json.dumps({name[0]: "x" * length}) + "\n") * count)

    append_records("a.jsonl", first_length, 1)
    append_records("b.jsonl", 1000, 1)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    assert len(job.read_records()) == 2
    job.restart()
    append_records("a.jsonl", first_length, 1)
    append_records("b.jsonl", 1000, 999)
    (reader,) = job.readers
    reader.poll_end_offsets()
    assert sum(map(reader.get_backlog, reader.partitions)) == pytest.approx(1000, rel=0.02)


@pytest.mark.parametrize("first_length", [0, 1000])
def test_backlog_before_the_first_read_follows_a_change_of_the_record_size(tmp_path, first_length):
    def append_records(length, count):
        with (tmp_path / "events.jsonl").open("a") as file:
            file.write((json.dumps({"padding": "x" * length}) + "\n") * count)

    append_records(first_length, 1)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.read_records()
    job.restart()
    (reader,) = job.readers
    for length, count in ((first_length, 1), (1000, 999)):
        append_records(length, count)
        reader.poll_end_offsets()
        backlog = sum(map(reader.get_backlog, reader.partitions))
    assert backlog == pytest.approx(1000, rel=0.02)


@pytest.mark.parametrize("lengths", [(100, 1000), (1000, 100)])
def test_backlog_and_arrivals_use_the_record_sizes_of_their_own_ranges(tmp_path, lengths):
    def append_records(length, count):
        with (tmp_path / "events.jsonl").open("a") as file:
            file.write((json.dumps({"padding": "x" * length}) + "\n") * count)

    append_records(0, 1)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.read_records()
    job.restart()
    (reader,) = job.readers
    (partition,) = reader.partitions
    reader.poll_end_offsets()
    counts = [1_000_000 // length for length in lengths]
    for length, count in zip(lengths, counts, strict=True):
        append_records(length, count)
        reader.poll_end_offsets()
        assert reader.take_arrivals(partition) == pytest.approx(count, rel=0.02)
    assert reader.get_backlog(partition) == pytest.approx(sum(counts), rel=0.15)
