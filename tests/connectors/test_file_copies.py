"""Copies of a JSON Lines file are not read again, and generations that only start like one are not skipped."""

import fcntl
import os
import shutil
import time
from unittest import mock

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import input_directory, listed_file
from tests.connectors.test_file_losses import INTERRUPTIONS, get_warnings, read_all_ids
from tests.connectors.test_file_rotation import HEADER_ID, Log, compress_file
from tests.support.source_job import SourceJob

NAMINGS = [
    (None, "events.jsonl.{}"),
    ("events.jsonl*", "events.jsonl.{}"),
    (None, "events.{}.jsonl"),
    ("events.jsonl", "events.{}.jsonl"),
]


class RotatedLog(Log):
    """A job on an empty directory, in which events.jsonl is rotated to falling counters."""

    def __init__(self, directory, pattern=None, name_format="events.jsonl.{}"):
        self.directory, self.path, self.name_format = directory, directory / "events.jsonl", name_format
        SourceJob.__init__(self, lambda: JsonLinesSource(directory, pattern=pattern), worker_count=2)

    def get_path(self, counter, suffix=None):
        return self.directory / (self.name_format.format(counter) + (f".{suffix}" if suffix else ""))

    def rotate_file(self, copies=False, suffix=None):
        for counter in range(9, 0, -1):
            if self.get_path(counter, suffix).exists():
                self.get_path(counter, suffix).rename(self.get_path(counter + 1, suffix))
        (shutil.copy2 if copies else os.rename)(self.path, self.get_path(1))
        self.path.write_text("")
        if suffix:
            compress_file(self.get_path(1), suffix)

    def replace_file(self, name, *ids):
        """Transfer a file as rsync does."""
        self.append_ids(*ids, name=".transfer")
        (self.directory / ".transfer").rename(self.directory / name)

    def assert_remaining_ids(self, expected):
        assert (read_all_ids(self), get_warnings(self)) == (expected, "")
        self.restart()
        assert read_all_ids(self) == []


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


def start_log(directory, ids, *naming):
    log = RotatedLog(directory, *naming)
    log.append_ids(*ids)
    assert read_all_ids(log) == list(ids)
    return log


@pytest.mark.parametrize("suffix", ["gz", "xz"])
@pytest.mark.parametrize("count", [2, 1000])
def test_compressed_generation_that_is_longer_than_its_finished_file_is_continued(tmp_path, count, suffix):
    log = start_log(tmp_path, range(count))
    log.rotate_file()
    read_all_ids(log)
    log.append_ids(-2, name="events.jsonl.1")
    compress_file(log.get_path(1), suffix)
    log.restart()
    log.assert_remaining_ids([-2])


@pytest.mark.parametrize("suffix", ["gz", "xz"])
def test_archive_of_a_finished_file_is_not_decompressed_in_each_attempt(tmp_path, monkeypatch, suffix):
    log = start_log(tmp_path, range(1000))
    log.rotate_file(suffix=suffix)
    read_all_ids(log)
    monkeypatch.setattr(listed_file, "shutil", None)
    log.assert_remaining_ids([])


@pytest.mark.parametrize("is_listed_between", [False, True])
@pytest.mark.parametrize(
    ("naming", "suffix"), [*((each, None) for each in NAMINGS), (NAMINGS[0], "gz"), (NAMINGS[2], "gz")]
)
def test_mirror_of_a_rotated_log_is_read_once(tmp_path, monkeypatch, naming, suffix, is_listed_between):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log, received = start_log(tmp_path, range(500), *naming), []
    for count in (1, 2):
        contents = {log.get_path(count - index): range(1000 * index, 1000 * (index + 1)) for index in range(count)}
        contents[log.path] = range(1000 * count, 1000 * count + 500)
        for path, ids in sorted(contents.items()):
            log.replace_file(path.name, *ids)
            os.utime(path, (0, get_context().submitted_at_s + 100 + ids[-1]))
            if suffix and path != log.path:
                compress_file(path, suffix)
            received += read_all_ids(log) if is_listed_between else []
        received += read_all_ids(log)
    assert (sorted(received) if is_listed_between else received) == list(range(500, 2500))


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize(("naming", "suffix"), [*((each, None) for each in NAMINGS[1:]), (NAMINGS[3], "gz")])
def test_missed_generations_are_read_with_any_pattern(tmp_path, naming, suffix, copies, interrupt):
    log = start_log(tmp_path, [0], *naming)
    for value in (1, 2, 3):
        log.append_ids(value)
        log.rotate_file(copies, suffix)
    log.append_ids(4)
    interrupt(log)
    log.assert_remaining_ids([1, 2, 3, 4])


def test_archive_of_a_finished_file_shows_which_numbered_names_are_generations(tmp_path):
    log = start_log(tmp_path, [0], *NAMINGS[3])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(1)
    log.rotate_file(suffix="gz")
    log.append_ids(100, name="events-2.jsonl")
    log.restart()
    log.assert_remaining_ids([1])


def test_numbered_file_that_precedes_the_first_partition_is_reported(tmp_path):
    log = RotatedLog(tmp_path, *NAMINGS[3])
    log.append_ids(0)
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    assert "'events.1.jsonl.gz' may be a generation of 'events.jsonl'" in get_warnings(log)


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("header_count", [1, 3, 500])
@pytest.mark.parametrize(("first_ids", "second_ids"), [([1, 2], [3]), ([], [3]), ([1, 2], [])])
def test_generations_with_an_equal_header_are_read(tmp_path, first_ids, second_ids, header_count, copies, suffix):
    header, expected = [HEADER_ID] * header_count, []
    log = start_log(tmp_path, header + first_ids)
    log.restart(lambda: JsonLinesSource(tmp_path, header_line_count=header_count))
    log.rotate_file(copies, suffix)
    read_all_ids(log)
    log.append_ids(*header, *second_ids)
    assert read_all_ids(log) == (header + second_ids if second_ids else [])
    for ids in ([4], [5, 6, 7], [8, 9]):
        log.rotate_file(copies, suffix)
        log.append_ids(*header, *ids)
        expected += ids
    log.restart()
    assert [value for value in read_all_ids(log) if value != HEADER_ID] == expected
    log.assert_remaining_ids([])


def test_unread_generation_with_a_long_header_is_not_overtaken(tmp_path):
    log, header = RotatedLog(tmp_path), [HEADER_ID] * 500
    log.append_ids(*header, 1)
    log.run_epoch()
    log.rotate_file(copies=True)
    log.append_ids(*header, 2)
    log.assert_remaining_ids([*header, 1, *header, 2])


def test_header_only_file_does_not_hide_the_archives_of_another_series(tmp_path):
    log = RotatedLog(tmp_path)
    log.append_ids(HEADER_ID, name="idle.jsonl")
    read_all_ids(log)
    log.append_ids(HEADER_ID, 1)
    log.rotate_file(suffix="gz")
    log.restart()
    log.assert_remaining_ids([HEADER_ID, 1])


@pytest.mark.parametrize("naming", NAMINGS)
def test_growing_copy_is_not_read_before_the_truncation(tmp_path, naming):
    log = start_log(tmp_path, range(1000), *naming)
    for size_bytes in (100, 5000, None):
        log.get_path(1).write_bytes(log.path.read_bytes()[:size_bytes])
        assert read_all_ids(log) == []
    log.path.write_text("")
    log.append_ids(-2)
    log.assert_remaining_ids([-2])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("pattern", [None, "events.jsonl*"])
@pytest.mark.parametrize("backup_suffix", ["~", ".bak"])
def test_longer_copy_that_leaves_a_backup_is_continued(tmp_path, monkeypatch, backup_suffix, pattern, interrupt):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, range(2), pattern)
    for count in (3, 4, 5):
        log.append_ids(*range(count), name=".transfer")
        log.path.rename(f"{log.path}{backup_suffix}")
        log.replace_file(log.path.name)
        interrupt(log)
        assert read_all_ids(log) == [count - 1]
    log.assert_remaining_ids([])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("is_discovered", [False, True])
def test_stale_file_of_a_mirror_is_not_read_beside_its_rotated_version(tmp_path, is_discovered, suffix):
    log = start_log(tmp_path, [-2])
    log.path.rename(log.get_path(2))
    log.replace_file(log.path.name, 0, 1)
    received = read_all_ids(log) if is_discovered else []
    log.replace_file("events.jsonl.1", 0, 1, 2)
    if suffix:
        compress_file(log.get_path(1))
    log.assert_remaining_ids([0, 1, 2][len(received) :])


def test_deleted_file_does_not_continue_in_a_shorter_backup(tmp_path):
    log = start_log(tmp_path, range(1000))
    shutil.copy2(log.path, f"{log.path}.20240131")
    log.append_ids(-2)
    log.path.unlink()
    log.assert_remaining_ids([-2])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("count", [2, 1000])
def test_lines_that_are_read_between_copy_and_truncation_do_not_stop_the_job(tmp_path, count, suffix, interrupt):
    log = start_log(tmp_path, range(count))
    shutil.copy2(log.path, log.get_path(1))
    log.append_ids(-2)
    assert read_all_ids(log) == [-2]
    log.path.write_text("")
    if suffix:
        compress_file(log.get_path(1), suffix)
    interrupt(log)
    log.run_epoch()
    interrupt(log)
    log.append_ids(-3)
    log.assert_remaining_ids([-3])


def test_longer_copy_that_is_written_in_place_is_continued_with_skip_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, range(1000))
    content = log.path.read_bytes() + b'{"id": -2}\n'
    log.restart(lambda: JsonLinesSource(tmp_path, skip_deleted=True))
    with log.path.open("wb", buffering=0) as file:
        for part in (content[:5000], content[5000:]):
            assert read_all_ids(log) == []
            file.write(part)
    log.assert_remaining_ids([-2])


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_file_that_two_owners_discover_around_a_rotation_is_read_once(tmp_path, suffix):
    log = RotatedLog(tmp_path)
    log.append_ids(0, 1)
    log.run_epoch()
    log.rescale()
    log.rotate_file(copies=True, suffix=suffix)
    log.run_epoch(admits_partitions=False)
    log.assert_remaining_ids([0, 1])


def test_old_backup_does_not_hide_a_truncation(tmp_path):
    log = start_log(tmp_path, range(1000))
    os.utime(shutil.copy(log.path, log.get_path(1)), (0, time.time() - 60))
    log.append_ids(-2)
    read_all_ids(log)
    log.path.write_text("")
    with pytest.raises(InputDeletedError, match="truncated"):
        read_all_ids(log)


def test_copy_with_the_name_and_header_of_another_series_is_not_read(tmp_path):
    log = RotatedLog(tmp_path, name_format="events.{}.jsonl")
    log.append_ids(-1, 0, name="events.1.jsonl")
    log.append_ids(-1, 1)
    read_all_ids(log)
    log.rotate_file(copies=True)
    assert read_all_ids(log) == []
    log.append_ids(-1, 2)
    log.assert_remaining_ids([-1, 2])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("transfer_count", [1, 2])
def test_longer_copy_with_a_moved_backup_is_continued(tmp_path, transfer_count, interrupt):
    (tmp_path / "backup").mkdir()
    log = start_log(tmp_path, [0, 1])
    for first_id in range(2, 8, transfer_count):
        for last_id in (ids := range(first_id, first_id + transfer_count)):
            log.append_ids(*range(last_id + 1), name=".transfer")
            time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
            log.path.rename(tmp_path / "backup/events.jsonl")
            (tmp_path / ".transfer").rename(log.path)
        interrupt(log)
        assert read_all_ids(log) == list(ids)
    log.restart()
    assert read_all_ids(log) == []


def test_split_line_waits_without_a_lease(tmp_path):
    log = start_log(tmp_path, [0])
    with log.path.open("ab", buffering=0) as file, mock.patch.object(fcntl, "fcntl", side_effect=PermissionError):
        file.write(b'{"id"')
        log.rotate_file()
        read_all_ids(log)
        file.write(b": 1}\n")
    assert read_all_ids(log) == [1]


def test_split_line_without_a_lease_is_a_dead_letter_once_the_successor_is_written(tmp_path):
    log = start_log(tmp_path, [0])
    with log.path.open("ab") as file:
        file.write(b'{"id"')
    with mock.patch.object(fcntl, "fcntl", side_effect=PermissionError):
        log.rotate_file()
        log.append_ids(1)
        assert (read_all_ids(log), [letter.record for letter in log.dead_letters]) == ([1], ['{"id"'])


def test_truncation_after_a_listed_copy_causes_a_discovery(tmp_path, monkeypatch):
    monkeypatch.setattr(input_directory, "_TIMESTAMP_RESOLUTION_NS", -1)
    log = start_log(tmp_path, [0, 1])
    shutil.copy2(log.path, log.get_path(1))
    read_all_ids(log)
    sources = [reader._source for reader in log.readers]
    assert not any(source.may_have_new_partitions() for source in sources)
    log.path.write_text('{"id": 2}\n')
    for reader in log.readers:
        reader.poll_end_offsets()
    assert any(source.may_have_new_partitions() for source in sources)


@pytest.mark.parametrize("sibling", ["events-2.jsonl", "events-b.jsonl"])
def test_batches_that_are_renamed_onto_one_name_are_not_delayed(tmp_path, monkeypatch, sibling):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, [0])
    log.append_ids(-2, name=sibling)
    assert read_all_ids(log) == [-2]
    for value in (1, 2):
        log.replace_file(log.path.name, value)
        os.utime(log.path, (0, get_context().submitted_at_s + value))
        assert read_all_ids(log) == [value]


def test_records_after_a_header_are_read_in_order_after_copytruncate(tmp_path):
    log = start_log(tmp_path, [-1])
    log.append_ids(0, 1)
    log.rotate_file(copies=True)
    log.append_ids(-1, 2)
    assert [value for value in read_all_ids(log) if value >= 0] == [0, 1, 2]


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("header", [[-1], [-1, -2]])
def test_file_of_which_only_the_header_was_read_continues_in_its_copy(tmp_path, header, suffix):
    log = start_log(tmp_path, header)
    log.append_ids(0, 1)
    log.rotate_file(copies=True, suffix=suffix)
    log.append_ids(*header, 2)
    log.assert_remaining_ids([0, 1, *header, 2])


def test_replacement_beside_the_next_temporary_file_is_no_new_generation(tmp_path):
    log, temporary = start_log(tmp_path, range(3)), tmp_path / "events.jsonl.48213"
    log.replace_file(log.path.name, *range(4))
    log.append_ids(*range(5), name=temporary.name)
    os.utime(temporary, (log.path.stat().st_mtime + 0.01,) * 2)
    assert read_all_ids(log) == [3, 4]
    temporary.rename(log.path)
    log.append_ids(5)
    assert read_all_ids(log) == [5]


@pytest.mark.parametrize("other_name", ["events-2.jsonl", "events.1.jsonl"])
def test_file_does_not_continue_in_an_omitted_log_with_its_header(tmp_path, other_name):
    log = start_log(tmp_path, [-1], "events.jsonl")
    log.append_ids(-1, 100, name=other_name)
    log.append_ids(0, 1)
    assert read_all_ids(log) == [0, 1]
    assert f"{other_name!r} may be a generation" in get_warnings(log)  # copytruncate leaves the same directory.
    log.restart()
    log.assert_remaining_ids([])


@pytest.mark.parametrize("pattern", ["events.jsonl", None])
def test_mirrored_archive_with_an_omitted_name_is_read_to_its_end(tmp_path, pattern):
    log = start_log(tmp_path, range(500), pattern, "events.{}.jsonl")
    log.replace_file("events.1.jsonl", *range(1000))
    compress_file(log.get_path(1), "gz")
    log.replace_file("events.jsonl", 1000)
    log.assert_remaining_ids(list(range(500, 1001)))


@pytest.mark.parametrize("pattern", ["events.jsonl", None])
def test_mirrored_archive_that_is_listed_beside_its_original_is_read(tmp_path, monkeypatch, pattern):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, range(500), pattern, "events.{}.jsonl")
    log.replace_file("events.1.jsonl", *range(1000))
    compress_file(log.get_path(1), "gz")
    ids = read_all_ids(log)
    log.replace_file("events.jsonl", 1000)
    assert ids + read_all_ids(log) == list(range(500, 1001))


@pytest.mark.parametrize("first_count", [1, 2])
def test_mirrored_archive_of_a_file_with_one_record_is_read(tmp_path, first_count):
    log = start_log(tmp_path, range(first_count), "events.jsonl", "events.{}.jsonl")
    log.replace_file("events.1.jsonl", *range(1000))
    compress_file(log.get_path(1), "gz")
    log.replace_file("events.jsonl", 1000)
    log.assert_remaining_ids(list(range(first_count, 1001)))


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("first_count", [1, 2])
def test_omitted_archive_is_read_if_each_transfer_is_listed(tmp_path, monkeypatch, first_count, interrupt):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, range(first_count), "events.jsonl", "events.{}.jsonl")
    log.replace_file("events.1.jsonl", *range(1000))
    compress_file(log.get_path(1), "gz")
    ids = read_all_ids(log)
    log.replace_file("events.jsonl")
    ids += read_all_ids(log)
    interrupt(log)
    log.replace_file("events.jsonl", 1000)
    assert ids + read_all_ids(log) == list(range(first_count, 1001))


def test_omitted_archive_is_not_decompressed_at_each_listing(tmp_path, monkeypatch):
    log = start_log(tmp_path, range(500), "events.jsonl", "events.{}.jsonl")
    log.replace_file("events.1.jsonl", *range(1000))
    compress_file(log.get_path(1), "gz")
    log.replace_file("events.jsonl")
    read_all_ids(log)
    monkeypatch.setattr(listed_file, "shutil", None)
    assert read_all_ids(log) == []


@pytest.mark.parametrize("header", [[-1], [-1, -2]])
def test_mirrored_file_of_which_only_the_header_was_read_continues_in_its_archive(tmp_path, header):
    log = start_log(tmp_path, header)
    log.replace_file(log.get_path(1).name, *header, 0, 1)
    compress_file(log.get_path(1))
    log.replace_file(log.path.name, *header, 2)
    log.assert_remaining_ids([0, 1, *header, 2])


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_omitted_file_that_may_continue_a_header_is_reported(tmp_path, suffix):
    log = start_log(tmp_path, [-1], "events.jsonl", "events.{}.jsonl")
    log.append_ids(0, 1)
    log.rotate_file(copies=True, suffix=suffix)
    log.append_ids(-1, 2)
    read_all_ids(log)
    assert f"{log.get_path(1, suffix).name!r} may be a generation of 'events.jsonl'" in get_warnings(log)


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_header_does_not_continue_in_a_later_generation_that_reuses_its_inode(tmp_path, monkeypatch, suffix):
    log = start_log(tmp_path, [-1])
    log.append_ids(-1, 0, name=log.get_path(2).name)
    if suffix:
        compress_file(log.get_path(2))
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    log.append_ids(1)
    log.path.rename(log.get_path(1))
    log.append_ids(-1, 2)
    log.restart()
    log.assert_remaining_ids([0, -1, 1, -1, 2])


def test_archive_beside_an_empty_plain_file_is_read(tmp_path):
    log = start_log(tmp_path, [0])
    log.get_path(2).touch()
    for value in (1, 2, 3):
        log.append_ids(value)
        log.rotate_file(suffix="gz")
    assert read_all_ids(log) == [1, 2, 3]


@pytest.mark.parametrize("successor_ids", [[], [-1]])
def test_omitted_archive_of_a_header_is_read_before_the_successor_has_records(tmp_path, successor_ids):
    log = start_log(tmp_path, [-1], "events.jsonl", "events.{}.jsonl")
    log.replace_file("events.1.jsonl", -1, 0, 1)
    compress_file(log.get_path(1))
    log.replace_file("events.jsonl", *successor_ids)
    log.assert_remaining_ids([0, 1])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
def test_finished_header_does_not_continue_in_a_read_generation_that_reuses_its_inode(tmp_path, monkeypatch, interrupt):
    log = start_log(tmp_path, [-1])
    log.rotate_file()
    log.append_ids(-1, 0, 1)
    assert read_all_ids(log) == [-1, 0, 1]
    log.rotate_file()
    read_all_ids(log)
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    log.replace_file(log.get_path(3).name, -1)
    log.append_ids(0, 1, name=log.get_path(2).name)
    log.get_path(1).unlink()
    interrupt(log)
    log.assert_remaining_ids([])
