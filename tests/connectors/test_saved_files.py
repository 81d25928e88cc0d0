"""Input files that are edited, replaced or removed as ordinary tools do it."""

import gc
import json
import os
import shutil
from functools import partial
from unittest import mock

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.files import followed_file, omitted_copies
from streamscale.connectors.files.departed_file import agent_link
from tests.connectors.test_file_copies import remove_timeouts, start_log  # noqa: F401
from tests.connectors.test_file_losses import get_warnings, read_all_ids


def encode_ids(ids):
    return "".join(json.dumps({"id": value}) + "\n" for value in ids).encode()


@pytest.mark.parametrize("first_size_bytes", [0, 5, 100, 5000])
@pytest.mark.parametrize("has_backup", [False, True])
def test_file_continues_in_a_longer_copy_that_is_listed_during_its_write(
    tmp_path, monkeypatch, has_backup, first_size_bytes
):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    monkeypatch.setattr("streamscale.connectors.files.input_directory.ROTATION_TIMEOUT_S", 3600)
    log, content = start_log(tmp_path, range(1000)), encode_ids(range(1001))
    backup = log.path.rename(f"{log.path}~")
    if not has_backup:
        backup.unlink()
    with log.path.open("wb", buffering=0) as file:
        file.write(content[:first_size_bytes])
        assert read_all_ids(log) == []
        file.write(content[first_size_bytes:])
    backup.unlink(missing_ok=True)
    log.assert_remaining_ids([1000])


@pytest.mark.parametrize(("timeout_s", "ids"), [(3600, [-1, 5]), (0, [-1])])
def test_new_log_with_the_header_of_a_deleted_one_is_read_while_it_is_open(tmp_path, monkeypatch, timeout_s, ids):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", timeout_s)
    log = start_log(tmp_path, [-1, 0, 1, 2])
    log.path.unlink()
    with log.path.open("wb", buffering=0) as file:
        file.write(encode_ids(ids))
        assert (read_all_ids(log), get_warnings(log)) == (ids, "")


@pytest.mark.parametrize("is_listed_between", [False, True])
@pytest.mark.parametrize(("count", "index"), [(5, 0), (5, 2), (5, 4), (1000, 500), (20000, 0), (20000, 10000)])
def test_edited_file_that_is_read_again_is_reported(tmp_path, count, index, is_listed_between):
    log, edited = start_log(tmp_path, range(count)), [value for value in range(count) if value != index]
    if is_listed_between:
        log.path.unlink()
        read_all_ids(log)
    log.replace_file(log.path.name, *edited)
    assert read_all_ids(log) == edited
    assert "'events.jsonl' is new, and is read whole, but appears to be an edited copy" in get_warnings(log)


@pytest.mark.parametrize(
    ("first_ids", "second_ids"),
    [
        ([-1, -2, 0], [-1, -2, 1]),
        ([-1, -2, 0, 1, 2, -3], [-1, -2, 3, 4, 5, -3]),
        ([1, 2, 3] * 5, [3, 2, 1] * 4),
    ],
)
def test_batch_that_shares_headers_or_frequent_lines_with_its_predecessor_is_not_reported(
    tmp_path, first_ids, second_ids
):
    log = start_log(tmp_path, first_ids)
    log.replace_file(log.path.name, *second_ids)
    log.assert_remaining_ids(second_ids)


def test_longer_copies_that_are_written_after_a_deletion_are_not_reported(tmp_path):
    log = start_log(tmp_path, range(3))
    for count in (4, 5, 6):
        log.path.unlink()
        log.append_ids(*range(count))
        assert read_all_ids(log) == [count - 1]
    log.assert_remaining_ids([])


def test_edited_file_whose_backup_remains_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)  # The backup is still open at the discovery.
    log = start_log(tmp_path, range(5))
    log.path.rename(f"{log.path}~")
    log.append_ids(0, 1, 3, 4)
    assert read_all_ids(log) == [0, 1, 3, 4]
    assert "appears to be an edited copy" in get_warnings(log)


@pytest.mark.parametrize("is_replaced_by_copy", [False, True])
def test_job_continues_after_its_directory_is_removed_and_created(tmp_path, monkeypatch, request, is_replaced_by_copy):
    def hold_file(path, _inode):
        request.addfinalizer(partial(os.close, os.open(path, os.O_PATH)))

    monkeypatch.setattr(agent_link, "pid", os.getpid())
    monkeypatch.setattr(agent_link, "hold_file", hold_file)
    (directory := tmp_path / "input").mkdir()
    log = start_log(directory, range(3))
    shutil.rmtree(directory)
    for _ in range(2):
        with pytest.raises(NotADirectoryError):
            read_all_ids(log)
        log.restart()
        gc.collect()  # It closes the files of the failed attempt.
    directory.mkdir()
    log.append_ids(*range(0 if is_replaced_by_copy else 3, 6))
    assert read_all_ids(log) == [3, 4, 5]


def test_batch_that_equals_the_one_before_its_predecessor_is_read(tmp_path):
    log = start_log(tmp_path, range(10))
    for ids in (range(10, 20), range(10), range(10, 20)):
        log.append_ids(*ids, name=".transfer")
        log.path.rename(f"{log.path}~")
        (tmp_path / ".transfer").rename(log.path)
        assert read_all_ids(log) == list(ids)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_search_for_omitted_copies_is_linear_in_the_file_count(tmp_path, monkeypatch, is_replaced):
    log, names = start_log(tmp_path, [-1]), [f"device-{index}.jsonl" for index in range(100)]
    for index, name in enumerate(names):
        log.append_ids(index, name=name)
    read_all_ids(log)
    for index, name in enumerate(names):
        if is_replaced:
            log.replace_file(name, index, 100 + index)
        else:
            log.append_ids(100 + index, name=name)
    log.append_ids(-2, name="other.jsonl")
    is_numbered_name = mock.Mock(wraps=omitted_copies.is_numbered_name)
    monkeypatch.setattr(omitted_copies, "is_numbered_name", is_numbered_name)
    assert sorted(read_all_ids(log)) == [-2, *range(100, 200)]
    assert 0 < is_numbered_name.call_count <= 2 * len(names)


def poll_during_replacement(log, monkeypatch, first_ids):
    """Delete the log, and poll while a writer has its successor open, which has first_ids."""
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    log.path.unlink()
    with log.path.open("a"):
        log.append_ids(*first_ids)
        assert read_all_ids(log) + read_all_ids(log) == []


def restart_without_descriptors(log):
    for reader in log.readers:
        for file in reader._source._directory.files.values():
            file.close()
    log.restart()


@pytest.mark.parametrize(
    ("first_ids", "later_ids", "expected_ids"),
    [([], [], []), ([], [5, 6], [5, 6]), ([-1], [5, 6], [-1, 5, 6]), ([-1], [0, 1, 2], [2])],
)
def test_job_resumes_after_a_stop_during_the_replacement_of_a_read_file(
    tmp_path, monkeypatch, first_ids, later_ids, expected_ids
):
    log = start_log(tmp_path, [-1, 0, 1])
    poll_during_replacement(log, monkeypatch, first_ids)
    log.append_ids(*later_ids)
    restart_without_descriptors(log)
    log.assert_remaining_ids(expected_ids)
    log.append_ids(7)
    log.assert_remaining_ids([7])


def test_file_that_continued_in_its_replacement_fails_if_it_is_deleted_during_a_stop(tmp_path, monkeypatch):
    log = start_log(tmp_path, [-1, 0, 1])
    poll_during_replacement(log, monkeypatch, [])
    log.append_ids(-1, 0, 1)
    assert read_all_ids(log) == []
    log.append_ids(2)
    log.path.unlink()
    restart_without_descriptors(log)
    with pytest.raises(InputDeletedError):
        read_all_ids(log)


def test_stop_during_a_replacement_reports_a_deleted_file_that_still_had_a_writer(tmp_path, monkeypatch):
    log = start_log(tmp_path, [-1, 0, 1])
    with log.path.open("a") as deleted_file:
        poll_during_replacement(log, monkeypatch, [])
        deleted_file.write('{"id": 2}\n')
    restart_without_descriptors(log)
    with pytest.raises(InputDeletedError):
        read_all_ids(log)
