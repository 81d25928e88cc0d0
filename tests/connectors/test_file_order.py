"""The order in which a backlog of JSON Lines files with dates and counters in their names is read."""

import time

import pytest

from streamscale.api.context import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files.file_names import get_series
from tests.connectors.test_file_copies import RotatedLog, start_log


@pytest.fixture(autouse=True)
def set_submission_time(monkeypatch):
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


@pytest.mark.parametrize(("copies", "suffix"), [(True, None), (False, "gz")])
def test_numbered_generations_join_a_series_that_another_worker_reads(tmp_path, copies, suffix):
    log = RotatedLog(tmp_path, name_format="events.{}.jsonl")
    log.append_ids(100, name="a.jsonl")
    log.append_ids(-1)
    log.read_ids()
    for start in (0, 10, 20):
        log.rotate_file(copies, suffix)
        log.append_ids(*range(start, start + 10))
    log.restart()
    assert log.read_ids(record_limit=3) == list(range(30))


@pytest.mark.parametrize("first_counter", [7, 21, 29])
@pytest.mark.parametrize(
    "name_format", ["events.jsonl.2024-01-31.{}", "events-2024-01-31-{}.jsonl", "events-2024-01-{}.jsonl"]
)
def test_counter_after_a_date_is_no_part_of_it(tmp_path, name_format, first_counter):
    log = start_log(tmp_path, [0])
    for index in range(6):
        log.path.rename(tmp_path / name_format.format(first_counter + index))
        log.append_ids(index + 1)
    log.restart()
    assert log.read_ids() == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize(
    "name_format",
    [
        "app-2024-01-31T12:0{0}:00.{0}12345.jsonl",
        "app-2024-01-31T12:0{0}:00.{0}12+01:00.jsonl",
        "app-2024-01-31T12-0{0}-00-{0}12Z.jsonl",
        "app-2024-01-31-0{}.jsonl",
        "app-2024-0{}.jsonl",
        "app_20240{}.jsonl",
    ],
)
def test_dated_files_are_one_series_in_the_order_of_their_names(tmp_path, name_format):
    log = RotatedLog(tmp_path)
    for index in (2, 0, 1):
        log.append_ids(*range(10 * index, 10 * index + 10), name=name_format.format(index + 1))
    assert log.read_ids(record_limit=3) == list(range(30))


@pytest.mark.parametrize(
    "name_format",
    ["app-2024-01-31.{}.jsonl", "app-20240131-1200-000{}.jsonl", "part-00000{}.jsonl", "store-20100{}.jsonl"],
)
def test_shards_are_separate_series(name_format):
    assert get_series(name_format.format(1)) != get_series(name_format.format(2))


@pytest.mark.parametrize("name", ["app.jsonl", "app-2024-01-31.jsonl"])
@pytest.mark.parametrize("suffixes", [["", ".1", ".2"], [".2", ".1", ""], [".1", ".2", ""]])
def test_numbered_files_are_read_in_the_order_of_writing(tmp_path, name, suffixes):
    log = RotatedLog(tmp_path)
    for value, suffix in enumerate(suffixes):
        log.append_ids(value, name=name + suffix)
    assert log.read_ids() == [0, 1, 2]


def test_times_with_offsets_are_read_in_the_order_of_utc(tmp_path):
    log = RotatedLog(tmp_path)
    for index, text in [(1, "02:00:00+01:00"), (2, "00:30:00.500-01:00"), (0, "02:00:00+02:00")]:
        log.append_ids(index, name=f"app-2026-10-25T{text}.jsonl")
    assert log.read_ids() == [0, 1, 2]


def test_names_with_six_digits_are_merged_if_the_source_has_event_times(tmp_path):
    log = RotatedLog(tmp_path)
    log.restart(lambda: JsonLinesSource(tmp_path, time="id", time_format="s"))
    for index in range(3):
        log.append_ids(*range(index, 30, 3), name=f"store-20100{index + 1}.jsonl")
    assert log.read_ids(record_limit=3) == list(range(30))


def test_time_of_day_after_a_hyphen_is_no_offset(tmp_path):
    log = RotatedLog(tmp_path)
    for index in range(12):
        log.append_ids(index, name=f"app-2026-12-{14 + index // 4}-{index % 4 * 6:02}:00.jsonl")
    assert log.read_ids() == list(range(12))
