"""JsonLinesSource(bounded=True)."""

import pytest

from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from streamscale.errors import InvalidInputError
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


@pytest.fixture(params=[{}, {"time": "index", "time_format": "ms"}], ids=["untimed", "timed"])
def job(request, tmp_path):
    return SourceJob(lambda: JsonLinesSource(tmp_path, bounded=True, **request.param), worker_count=2)


def read_to_end(job):
    records = []
    wait_until(lambda: records.extend(job.run_epoch(20)) or job.has_ended(), interval_s=0)
    return sorted(record["index"] for record in records)


def test_input_ends_only_after_every_file_through_a_handover_and_a_restart(job, tmp_path):
    for number, (start, separator) in enumerate([("", "\n"), ("\ufeff", "\r\n"), ("", "\n\n")]):
        lines = [f'{{"index": {index}}}' for index in range(number + 1, 301, 3)]
        (tmp_path / f"{'abc'[number]}.jsonl").write_text(start + separator.join(lines))
    (tmp_path / "empty.jsonl").touch()
    indexes = []
    for fault in (job.rescale, job.restart) * 2:
        indexes += [record["index"] for record in job.run_epoch(10)]
        assert not job.has_ended()
        fault()
    assert sorted(indexes + read_to_end(job)) == list(range(1, 301)) and not job.dead_letters


def test_empty_directory_ends(job):
    assert read_to_end(job) == []


@pytest.mark.parametrize(("rest", "expected"), [(": 2}\n", [2]), ("", [])])
def test_half_written_line_delays_the_end_until_its_file_is_quiet(job, tmp_path, monkeypatch, rest, expected):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    (path := tmp_path / "a.jsonl").write_text('{"index": 1}\n{"index"')
    assert wait_until(job.read_records) == [{"index": 1}] and not job.has_ended()
    with path.open("a") as file:
        file.write(rest)
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    assert read_to_end(job) == expected
    assert [letter.record for letter in job.dead_letters] == ['{"index"'] * (not rest)


def test_text_is_refused_as_the_option(tmp_path):
    with pytest.raises(InvalidInputError, match="bounded is 'false'"):
        JsonLinesSource(tmp_path, bounded="false")
