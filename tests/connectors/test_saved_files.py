"""Input files that are edited, replaced or removed as ordinary tools do it."""

import json

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.files import listed_file
from tests.connectors.test_file_copies import remove_timeouts, start_log  # noqa: F401
from tests.connectors.test_file_losses import get_warnings, read_all_ids


def encode_ids(ids):
    return "".join(json.dumps({"id": value}) + "\n" for value in ids).encode()


@pytest.mark.parametrize("first_size_bytes", [0, 5, 100, 5000])
@pytest.mark.parametrize("has_backup", [False, True])
def test_file_continues_in_a_longer_copy_that_is_listed_during_its_write(
    tmp_path, monkeypatch, has_backup, first_size_bytes
):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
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


@pytest.mark.parametrize(("timeout_s", "ids"), [(3600, [-1, 5]), (0, [-1, 5])])
def test_new_log_with_the_header_of_a_deleted_one_is_read_while_it_is_open(tmp_path, monkeypatch, timeout_s, ids):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", timeout_s)
    log = start_log(tmp_path, [-1, 0, 1, 2])
    log.path.unlink()
    with log.path.open("wb", buffering=0) as file:
        file.write(encode_ids(ids))
        assert (read_all_ids(log), get_warnings(log)) == (ids, "")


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


def poll_during_replacement(log, monkeypatch, first_ids):
    """Delete the log, and poll while a writer has its successor open, which has first_ids."""
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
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
    log.append_ids(-1, 0, 1, 2)
    assert read_all_ids(log) == [2]
    log.append_ids(3)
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
