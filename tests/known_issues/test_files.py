"""Open bugs of the JSON Lines source."""

import fcntl
import gzip
import os
import shutil
import time
from unittest import mock

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import get_context
from streamscale.connectors.files import followed_file, input_directory
from tests.connectors.test_file_archives import combine_hourly_files
from tests.connectors.test_file_copies import RotatedLog, start_log
from tests.connectors.test_file_losses import read_all_ids
from tests.connectors.test_initial_files import submit_job  # noqa: F401
from tests.connectors.test_saved_files import restart_without_descriptors


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(input_directory, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


@pytest.mark.xfail(reason="A deleted input file is lost with its worker", strict=True, raises=InputDeletedError)
def test_deleted_file_is_read_after_a_rescale_by_restart(tmp_path):
    log = start_log(tmp_path, [0])
    log.append_ids(1)
    log.path.unlink()
    log.restart()
    assert read_all_ids(log) == [1]


@pytest.mark.xfail(reason="A mirror's generations can be read out of order", strict=True, raises=AssertionError)
def test_generation_that_a_mirror_receives_late_is_not_overtaken(tmp_path, monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, [0])
    log.replace_file(log.path.name, 2)
    received = read_all_ids(log)
    log.replace_file("events.jsonl.1", 0, 1)
    assert received + read_all_ids(log) == [1, 2]


@pytest.mark.xfail(reason="A copy that is written after its backup is read again", strict=True, raises=AssertionError)
def test_longer_copy_with_a_dated_backup_is_continued(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.path.rename(f"{log.path}.20240131")
    log.replace_file(log.path.name, 0, 1, 2)
    assert read_all_ids(log) == [2]


@pytest.mark.xfail(reason="A generation that equals an earlier one can be skipped", strict=True, raises=AssertionError)
def test_generation_that_equals_its_expired_predecessor_is_read(tmp_path):
    log = start_log(tmp_path, [1, 1])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(1, 1)
    log.rotate_file(suffix="gz")
    log.get_path(2, "gz").unlink()
    assert read_all_ids(log) == [1, 1]


@pytest.mark.xfail(reason="A rewritten archive can repeat or omit records", strict=True, raises=AssertionError)
def test_archive_in_which_every_line_is_edited_is_not_read(tmp_path):
    log = start_log(tmp_path, range(1000))
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    path = log.get_path(1, "gz")
    path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b": ", b":")))
    assert read_all_ids(log) == []


@pytest.mark.xfail(reason="A mirror's numbered log can continue another", strict=True, raises=AssertionError)
def test_mirrored_log_of_a_second_writer_with_a_long_header_gets_its_own_partition(tmp_path):
    log = start_log(tmp_path, range(500))
    log.replace_file("events-2.jsonl", *range(501))
    assert read_all_ids(log) == list(range(501))


@pytest.mark.xfail(reason="Another user's split line can become dead letters", strict=True, raises=AssertionError)
def test_split_line_of_a_second_writer_waits_without_a_lease(tmp_path):
    log = start_log(tmp_path, [0])
    with log.path.open("ab", buffering=0) as file, mock.patch.object(fcntl, "fcntl", side_effect=PermissionError):
        file.write(b'{"id"')
        log.rotate_file()
        log.append_ids(2)
        read_all_ids(log)
        file.write(b": 1}\n")
    assert read_all_ids(log) == [1]


@pytest.mark.xfail(reason="A file with only a header continues in its successor", strict=True, raises=AssertionError)
def test_file_with_only_a_header_does_not_continue_in_its_successor(tmp_path):
    log = start_log(tmp_path, [-1, -2])
    shutil.copy2(log.path, log.get_path(1))
    log.replace_file(log.path.name, -1, -2, 1)
    assert read_all_ids(log) == [-1, -2, 1]


@pytest.mark.xfail(reason="A rewritten archive can repeat or omit records", strict=True, raises=AssertionError)
def test_unread_end_of_a_concatenation_is_read(tmp_path):
    log = RotatedLog(tmp_path)
    combine_hourly_files(log, 2, b'{"id": 6}\n')
    assert read_all_ids(log) == [6]


@pytest.mark.xfail(reason="A new mirror can get a false warning", strict=True, raises=AssertionError)
def test_new_file_that_is_transferred_twice_between_two_listings_is_not_reported(tmp_path):
    log = RotatedLog(tmp_path)
    read_all_ids(log)
    for record_count in (1, 2):
        log.replace_file(log.path.name, *range(record_count))
    log.assert_remaining_ids([0, 1])


@pytest.mark.xfail(reason="A mirror can repeat a generation", strict=True, raises=AssertionError)
def test_plain_generation_that_has_two_names_during_a_transfer_is_read_once(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.rotate_file()
    read_all_ids(log)
    log.replace_file(log.get_path(2).name, 0, 1)
    assert read_all_ids(log) == []


@pytest.mark.xfail(reason="A generation that equals an earlier one can be skipped", strict=True, raises=AssertionError)
def test_compressed_generation_that_equals_its_predecessor_is_read(tmp_path):
    log = start_log(tmp_path, [1, 1])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(1, 1)
    log.rotate_file(suffix="gz")
    assert read_all_ids(log) == [1, 1]


@pytest.mark.xfail(reason="A rewritten archive can repeat or omit records", strict=True, raises=AssertionError)
def test_archive_with_an_edited_start_is_not_read(tmp_path):
    log = start_log(tmp_path, range(1000))
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    path = log.get_path(1, "gz")
    path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b'{"id": 5}\n', b"")))
    assert read_all_ids(log) == []


@pytest.mark.xfail(reason="A header can confuse omitted numbered files", strict=True, raises=AssertionError)
def test_new_attempt_does_not_continue_in_an_omitted_log_with_the_same_header(tmp_path):
    log = start_log(tmp_path, [-1], "events.jsonl")
    log.append_ids(-1, 100, name="events-2.jsonl")
    log.append_ids(0, 1)
    log.restart()
    assert read_all_ids(log) == [0, 1]


@pytest.mark.xfail(reason="A header can confuse omitted numbered files", strict=True, raises=AssertionError)
def test_header_does_not_hide_the_first_copytruncate_to_an_omitted_name(tmp_path):
    log = start_log(tmp_path, [-1], "events.jsonl", "events.{}.jsonl")
    log.append_ids(0, 1)
    log.rotate_file(copies=True)
    log.append_ids(-1, 2)
    assert read_all_ids(log) == [0, 1, -1, 2]


@pytest.mark.xfail(reason="A rewritten archive can repeat or omit records", strict=True, raises=AssertionError)
def test_edited_archive_that_is_rotated_during_a_stop_is_not_read(tmp_path):
    log = start_log(tmp_path, range(900))
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    log.append_ids(*range(900, 1000))
    read_all_ids(log)
    log.rotate_file(suffix="gz")
    log.append_ids(1000)
    read_all_ids(log)
    path = log.get_path(1, "gz")
    modified_ns = time.time_ns()
    edited_path = tmp_path / ".edited"
    edited_path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b'{"id": 5}\n', b"")))
    os.utime(edited_path, ns=(0, modified_ns))
    edited_path.rename(path)
    log.rotate_file(suffix="gz")
    log.restart()
    log.append_ids(1001)
    assert read_all_ids(log) == [1001]


@pytest.mark.xfail(reason="A numbered temporary file can pass for a rotation", strict=True, raises=AssertionError)
def test_replacements_through_numbered_temporary_files_are_not_reported(tmp_path):
    log = start_log(tmp_path, range(3))
    for count in (4, 5, 6):
        log.append_ids(*range(count), name=f"events.jsonl.4821{count}")
        (tmp_path / f"events.jsonl.4821{count}").rename(log.path)
    log.assert_remaining_ids([3, 4, 5])


@pytest.mark.xfail(reason="A leftover plain file hides an archive", strict=True, raises=AssertionError)
def test_archive_beside_a_plain_file_with_its_long_header_is_read(tmp_path):
    header = [-1] * 500
    log = start_log(tmp_path, [*header, 0])
    shutil.copy2(log.path, log.get_path(2))
    for value in (1, 2, 3):
        log.rotate_file(suffix="gz")
        log.append_ids(*header, value)
    assert [value for value in read_all_ids(log) if value >= 0] == [1, 2, 3]


@pytest.mark.xfail(reason="A mirror's generations can be read out of order", strict=True, raises=AssertionError)
def test_unread_generations_of_a_mirror_without_times_are_read_in_order(tmp_path):
    log = RotatedLog(tmp_path)
    for name, value in [("events.jsonl", 2), ("events.jsonl.1", 1), ("events.jsonl.2", 0)]:
        log.replace_file(name, value)
        time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    assert read_all_ids(log) == [0, 1, 2]


@pytest.mark.xfail(
    reason="A file that is saved under its own name can be misjudged", strict=True, raises=AssertionError
)
def test_longer_copy_whose_write_exceeds_the_timeout_is_continued(tmp_path):
    log = start_log(tmp_path, range(10))
    log.path.unlink()
    with log.path.open("a"):
        log.append_ids(*range(5))
        ids = read_all_ids(log)
        log.append_ids(*range(5, 11))
    assert ids + read_all_ids(log) == [10]


@pytest.mark.xfail(
    reason="A file that is saved under its own name can be misjudged", strict=True, raises=AssertionError
)
def test_deletion_of_a_longer_copy_that_was_read_is_not_reported(tmp_path):
    log = start_log(tmp_path, range(3))
    log.path.unlink()
    log.append_ids(*range(4))
    read_all_ids(log)
    log.path.unlink()
    log.assert_remaining_ids([])


@pytest.mark.xfail(reason="A new batch can get a false warning of an edit", strict=True, raises=AssertionError)
def test_status_batches_with_unchanged_rows_are_not_reported(tmp_path):
    log, second_ids = start_log(tmp_path, [-1, *range(100)]), [-2, *range(80), *range(100, 120)]
    log.replace_file(log.path.name, *second_ids)
    log.assert_remaining_ids(second_ids)


@pytest.mark.xfail(reason="A generation that equals an earlier one can be skipped", strict=False, raises=AssertionError)
def test_batch_with_the_bytes_and_the_inode_of_an_overwritten_backup_is_read(tmp_path):
    """It fails only if the file system reuses the inode."""
    log = start_log(tmp_path, range(10))
    for ids in (range(10, 20), range(10)):
        log.path.rename(f"{log.path}~")
        log.append_ids(*ids)
        assert read_all_ids(log) + read_all_ids(log) == list(ids)


@pytest.mark.xfail(
    reason="A file that is saved under its own name can be misjudged", strict=True, raises=InputDeletedError
)
def test_job_resumes_after_a_stop_during_the_replacement_of_a_file_with_a_half_written_line(tmp_path, monkeypatch):
    log = start_log(tmp_path, [0])
    with log.path.open("a") as file:
        file.write('{"id":')
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    log.path.unlink()
    with log.path.open("a"):
        ids = read_all_ids(log) + read_all_ids(log)
    restart_without_descriptors(log)
    assert (ids + read_all_ids(log), len(log.dead_letters)) == ([], 1)


@pytest.mark.xfail(reason="A deleted input file is lost with its worker", strict=True, raises=pytest.fail.Exception)
def test_append_to_a_deleted_file_that_has_a_successor_is_reported_after_a_stop(tmp_path):
    log = start_log(tmp_path, [0])
    with log.path.open("a") as deleted_file:
        log.path.unlink()
        log.path.touch()
        read_all_ids(log)
        read_all_ids(log)
        deleted_file.write('{"id": 1}\n')
    restart_without_descriptors(log)
    with pytest.raises(InputDeletedError):
        read_all_ids(log)
