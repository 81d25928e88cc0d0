"""A file that was input at the submission is read, even if it is rotated before the job lists the directory."""

import os
import shutil
import time

import pytest

from streamscale.api.context import get_context
from streamscale.connectors import JsonLinesSource
from tests.connectors.test_file_copies import RotatedLog, remove_timeouts  # noqa: F401
from tests.connectors.test_file_losses import read_all_ids
from tests.connectors.test_file_rotation import compress_file


@pytest.fixture
def submit_job(monkeypatch):
    def record_submission(log):
        files = dict([JsonLinesSource(log.directory).list_submitted_files(10)])
        monkeypatch.setattr(get_context(), "submitted_files", files)
        get_context().submitted_at_s = time.time()
        time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.

    return record_submission


@pytest.mark.parametrize("plain_count", [0, 1, 9])
@pytest.mark.parametrize("rotation_count", [0, 1, 3])
@pytest.mark.parametrize("is_written", [False, True])
def test_only_the_generation_that_was_current_at_the_submission_is_read(
    tmp_path, submit_job, is_written, rotation_count, plain_count
):
    log = RotatedLog(tmp_path)

    def rotate_and_append(value):
        for counter in range(8, 0, -1):
            if log.get_path(counter, "gz").exists():
                os.rename(log.get_path(counter, "gz"), log.get_path(counter + 1, "gz"))
        log.rotate_file()
        if log.get_path(plain_count + 1).exists():
            compress_file(log.get_path(plain_count + 1))
        log.append_ids(value)

    log.append_ids(-3)
    for value in (-2, 0):
        rotate_and_append(value)
    submit_job(log)
    if is_written:
        log.append_ids(1)
    for value in range(2, 2 + rotation_count):
        rotate_and_append(value)
    log.assert_remaining_ids([0, *[1] * is_written, *range(2, 2 + rotation_count)])


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_earlier_generation_that_a_mirror_delivers_after_the_submission_is_not_read(tmp_path, suffix):
    log, submitted_at_s = RotatedLog(tmp_path), get_context().submitted_at_s
    for path, value, delay_s in [(log.path, 0, 0.5), (log.get_path(1), -2, -3600)]:
        log.replace_file(path.name, value)
        os.utime(path, (0, submitted_at_s + delay_s))
    if suffix:
        compress_file(log.get_path(1))
    log.assert_remaining_ids([0])


def test_mirrored_file_that_is_rotated_before_the_first_listing_is_read(tmp_path, submit_job):
    log = RotatedLog(tmp_path)
    log.append_ids(0)
    submit_job(log)
    shutil.copy2(log.path, log.get_path(1))
    log.replace_file(log.path.name, 1)
    assert read_all_ids(log) == [0, 1]


@pytest.mark.parametrize("trigger", ["copytruncate", "copied_directory"])
def test_file_that_is_compressed_before_the_first_listing_is_read(tmp_path, submit_job, trigger):
    (tmp_path / "origin").mkdir()
    log = RotatedLog(tmp_path / "origin")
    log.append_ids(0)
    submit_job(log)
    log.rotate_file(copies=trigger == "copytruncate", suffix="gz")
    log.append_ids(1)
    if trigger == "copied_directory":
        time.sleep(0.02)
        log = RotatedLog(shutil.copytree(log.directory, tmp_path / "copy"))
    assert read_all_ids(log) == [0, 1]


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_backup_of_a_submitted_file_is_not_read(tmp_path, submit_job, suffix):
    log = RotatedLog(tmp_path)
    log.append_ids(0, 1)
    shutil.copy2(log.path, log.get_path(1))
    if suffix:
        compress_file(log.get_path(1))
    submit_job(log)
    log.append_ids(2)
    log.assert_remaining_ids([0, 1, 2])


@pytest.mark.parametrize("header", [[], [-1], [-1] * 1000])
def test_generations_before_a_submitted_file_are_not_read(tmp_path, submit_job, header):
    log = RotatedLog(tmp_path)
    for value in range(4):
        log.append_ids(*header, value)
        if value == 2:
            submit_job(log)
        log.rotate_file(copies=True, suffix="gz")
    log.assert_remaining_ids([*header, 2, *header, 3])


def test_directory_that_the_client_lacks_has_no_submitted_files(tmp_path):
    assert JsonLinesSource(tmp_path / "missing").list_submitted_files(10) == (str(tmp_path / "missing"), [])


@pytest.mark.parametrize("pattern", [None, "events.jsonl"])
@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("rotation_count", [1, 2])
def test_submitted_file_that_gets_a_numbered_name_is_read(
    tmp_path, submit_job, rotation_count, copies, suffix, pattern
):
    log = RotatedLog(tmp_path, pattern, "events.{}.jsonl")
    log.append_ids(*range(1000))
    submit_job(log)
    for index in range(1, rotation_count + 1):
        log.rotate_file(copies, suffix)
        log.append_ids(*range(1000 * index, 1000 * (index + 1)))
    log.assert_remaining_ids(list(range(1000 * (rotation_count + 1))))


def test_rotation_of_a_submitted_file_keeps_the_series_of_another_numbered_log(tmp_path, submit_job):
    log = RotatedLog(tmp_path, None, "events.{}.jsonl")
    log.append_ids(0)
    log.append_ids(100, name="events-2.jsonl")
    submit_job(log)
    log.rotate_file()
    log.append_ids(1)
    assert sorted(read_all_ids(log)) == [0, 1, 100]
    assert {name.partition("@")[0] for name in log.names} == {"events.jsonl", "events-2.jsonl"}


@pytest.mark.parametrize(("pattern", "suffix"), [(None, "gz"), ("events.jsonl", "gz"), ("events.jsonl", None)])
def test_numbered_generation_that_precedes_the_submission_is_not_read(tmp_path, submit_job, pattern, suffix):
    log = RotatedLog(tmp_path, pattern, "events.{}.jsonl")
    for value in range(3):
        log.append_ids(value)
        time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
        if value == 2:
            submit_job(log)
        log.rotate_file(suffix=suffix)
    log.assert_remaining_ids([2])
    log.append_ids(3)
    log.rotate_file(suffix=suffix)
    log.assert_remaining_ids([3])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("initial_count", [0, 1])
def test_empty_submitted_file_that_gets_a_numbered_name_is_read(tmp_path, submit_job, initial_count, suffix):
    log = RotatedLog(tmp_path, None, "events.{}.jsonl")
    log.append_ids(*range(initial_count))
    submit_job(log)
    log.append_ids(*range(initial_count, 1000))
    log.rotate_file(suffix=suffix)
    log.append_ids(*range(1000, 2000))
    log.assert_remaining_ids(list(range(2000)))


def test_submitted_header_shows_which_omitted_names_are_generations(tmp_path, submit_job):
    log = RotatedLog(tmp_path, "events.jsonl", "events.{}.jsonl")
    log.append_ids(-1)
    submit_job(log)
    for value in (0, 1):
        log.append_ids(value)
        log.rotate_file()
        log.append_ids(-1)
    assert read_all_ids(log) == [-1, 0, -1, 1]


@pytest.mark.parametrize("has_later_change_time", [False, True])
@pytest.mark.parametrize("pattern", [None, "events.jsonl"])
def test_empty_submitted_file_keeps_the_series_of_another_numbered_log(
    tmp_path, submit_job, pattern, has_later_change_time
):
    log = RotatedLog(tmp_path, pattern)
    log.append_ids()
    submit_job(log)
    log.append_ids(100, name="events-2.jsonl")
    if has_later_change_time:
        time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
        (tmp_path / "events-2.jsonl").chmod(0o600)
    log.append_ids(0)
    assert sorted(read_all_ids(log)) == ([0] if pattern else [0, 100])
    assert len({name.partition("@")[0] for name in log.names}) == (1 if pattern else 2)


def test_archive_of_another_submitted_log_is_no_generation_of_an_empty_file(tmp_path, submit_job):
    log = RotatedLog(tmp_path)
    log.append_ids()
    log.append_ids(name="events-2.jsonl")
    submit_job(log)
    log.append_ids(100, name="events-2.1.jsonl")
    compress_file(tmp_path / "events-2.1.jsonl")
    read_all_ids(log)
    assert "events.jsonl" not in {name.partition("@")[0] for name in log.names}


@pytest.mark.parametrize("earlier_ids", [[-2], [-3, -2]])
def test_first_delayed_archive_that_precedes_the_submission_is_not_read(tmp_path, submit_job, earlier_ids):
    log = RotatedLog(tmp_path)
    for value in (*earlier_ids, 1, 2):
        if value == 1:
            log.append_ids(0)
            submit_job(log)
        log.append_ids(value)
        for counter in range(8, 1, -1):
            if log.get_path(counter, "gz").exists():
                log.get_path(counter, "gz").rename(log.get_path(counter + 1, "gz"))
        log.rotate_file()
        if log.get_path(2).exists():
            compress_file(log.get_path(2), "gz")
    log.assert_remaining_ids([0, 1, 2])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("trigger", ["backup", "earlier_rotation"])
def test_unrecorded_copy_that_was_not_truncated_after_the_submission_is_not_read(tmp_path, trigger, suffix):
    log = RotatedLog(tmp_path)
    log.append_ids(-3, -2)
    if trigger == "earlier_rotation":
        log.rotate_file(copies=True, suffix=suffix)
    get_context().submitted_at_s = time.time()
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    if trigger == "backup":
        shutil.copy2(log.path, log.get_path(1))
        if suffix:
            compress_file(log.get_path(1))
    log.append_ids(0)
    log.assert_remaining_ids([-3, -2, 0] if trigger == "backup" else [0])
