"""Changes to JSON Lines files whose records are either delivered or reported, and never skipped silently."""

import itertools
import os
import random
import shutil
import tempfile
import time

import pytest

from streamscale.api.context import get_context
from streamscale.connectors.files import input_directory, listed_file
from tests.connectors.test_file_rotation import HEADER_ID, Log, compress_file, is_open

INTERRUPTIONS = [lambda log: None, Log.restart, Log.rescale]


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time())
    return Log(tmp_path / "input")


def read_all_ids(log):
    return [value for _ in range(4) for value in log.read_ids()]


def get_warnings(log):
    return "".join(reader.describe_warning() for reader in log.readers)


def test_deleted_file_is_read_until_its_writer_closes_it(log):
    with log.path.open("a", buffering=1) as file:
        log.path.unlink()
        assert read_all_ids(log) == []
        file.write('{"id": 1}\n')
    assert (read_all_ids(log), read_all_ids(log), is_open(log.path)) == ([1], [], False)


@pytest.mark.parametrize("remove_file", [Log.rotate_file, lambda log: log.path.unlink()])
def test_split_line_waits_until_its_writer_closes_the_file(log, remove_file):
    with log.path.open("ab", buffering=0) as file:
        file.write(b'{"id"')
        remove_file(log)
        assert read_all_ids(log) == []
        file.write(b': 1}\n{"i')
    assert (read_all_ids(log), [letter.record for letter in log.dead_letters]) == ([1], ['{"i'])


def test_file_that_is_restored_with_its_modification_time_is_not_read_again(log):
    backup_path = shutil.copy2(log.path, log.directory / "../backup")
    log.path.unlink()
    read_all_ids(log)
    shutil.copy2(backup_path, log.path)
    assert (read_all_ids(log), get_warnings(log)) == ([], "")


@pytest.mark.parametrize("is_moved", [False, True])
def test_file_that_is_removed_before_its_discovery_is_reported(log, is_moved):
    for name, is_read in (("read.jsonl", True), ("ignored.txt", False), ("brief.jsonl", False)):
        assert not get_warnings(log)
        log.append_ids(1, name=name)
        assert not is_read or read_all_ids(log) == [1]
        path = log.directory / name
        (path.rename(log.directory.parent / name) if is_moved else path).unlink()
        assert read_all_ids(log) == []
    assert "'brief.jsonl' was removed before the job had opened it" in get_warnings(log)


def test_rotations_and_renames_give_no_warning(log):
    for value in (1, 2):
        log.rotate_file()
        log.append_ids(value)
    log.append_ids(3, name="first.jsonl")
    (log.directory / "first.jsonl").rename(log.directory / "second.jsonl")
    assert sorted(read_all_ids(log)) == [1, 2, 3]
    (log.directory / "events.jsonl.2").unlink()
    assert (read_all_ids(log), get_warnings(log)) == ([], "")


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
def test_edit_in_the_middle_of_a_file_is_reported(log, interrupt, monkeypatch):
    monkeypatch.setattr(input_directory, "_VERIFIED_BYTES_PER_CALL", 20_000)
    log.append_ids(*range(1, 2000))
    read_all_ids(log)
    assert not get_warnings(log)
    with log.path.open("r+b") as file:
        file.seek(file.read().index(b"1000"))
        file.write(b"7777")
    log.append_ids(2000)
    interrupt(log)
    assert read_all_ids(log) == [2000]
    assert "'events.jsonl' was edited" in get_warnings(log)


def copy_without_times(log, seed):
    paths = sorted(log.directory.rename(log.directory.with_name("original")).iterdir())
    log.directory.mkdir()
    for index, path in enumerate(random.Random(seed).sample(paths, len(paths))):
        os.utime(shutil.copy(path, log.directory), (0, time.time() + index))
    log.restart()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("suffix", [None, "gz", "bz2", "zst"])
@pytest.mark.parametrize("counters", [(5, 4, 3, 2, 1), (1, 2, 3, 4, 5)])
def test_copy_of_the_directory_without_times_reads_only_the_unread_generations(log, counters, suffix, seed):
    old, finished, *unread = [log.directory / f"events.jsonl.{counter}" for counter in counters]
    for path, value in ((old, 100), (log.directory / "other.jsonl.1", 101)):
        log.append_ids(HEADER_ID, value, name=path.name)
        os.utime(path, (1, 1))
    if suffix and seed % 2:
        compress_file(old, suffix)
    log.path.rename(finished)
    log.append_ids(HEADER_ID, 99)
    assert read_all_ids(log) == [HEADER_ID, 99]
    for value, path in enumerate(unread, 1):
        log.append_ids(value)
        log.path.rename(path)
    log.append_ids(4)
    for path in list(log.directory.glob("events.jsonl.?")) if suffix else ():
        compress_file(path, suffix)
    copy_without_times(log, seed)
    assert (read_all_ids(log), get_warnings(log)) == ([1, 2, 3, 4], "")


@pytest.mark.parametrize("call_index", range(16))
def test_decompressed_copy_is_not_identified_by_the_inode_that_it_reuses(log, monkeypatch, call_index):
    create_file, call_indexes = tempfile.TemporaryFile, itertools.count()
    freed_path = log.directory / "../freed"
    log.path.rename(f"{log.path}.4")
    log.append_ids(HEADER_ID, 99)
    assert read_all_ids(log) == [HEADER_ID, 99]
    os.link(log.path, freed_path)
    for value in (1, 2, 3):
        log.append_ids(value)
        log.path.rename(f"{log.path}.{4 - value}")
    for path in list(log.directory.iterdir()):
        compress_file(path, "zst")
    monkeypatch.setattr(
        tempfile, "TemporaryFile", lambda: freed_path.open("w+b") if next(call_indexes) == call_index else create_file()
    )
    log.append_ids(4)
    copy_without_times(log, 3)
    assert read_all_ids(log) == [1, 2, 3, 4]


def test_backup_copy_of_a_finished_file_is_not_read_from_a_copy_of_the_directory(log):
    shutil.copy(log.path, f"{log.path}.20240131")
    log.append_ids(1)
    assert read_all_ids(log) == [1]
    log.path.unlink()
    read_all_ids(log)
    copy_without_times(log, 0)
    assert read_all_ids(log) == []


def test_finished_file_with_only_a_header_does_not_hide_a_compressed_generation(log):
    log.path.rename(f"{log.path}-20240101")
    log.append_ids(HEADER_ID)
    assert read_all_ids(log) == []
    compress_file(log.path.rename(f"{log.path}-20240102"))
    read_all_ids(log)
    log.append_ids(HEADER_ID, 1)
    compress_file(log.path.rename(f"{log.path}-20240103"))
    log.restart()
    assert read_all_ids(log) == [HEADER_ID, 1]
    log.restart()
    assert read_all_ids(log) == []


def test_generation_in_an_unsupported_format_is_reported_unless_it_was_read(log):
    compress_file(log.path.rename(f"{log.path}-20240101"), "deflate")
    assert (read_all_ids(log), get_warnings(log)) == ([], "")
    log.append_ids(1)
    os.utime(log.path, (0, time.time() - 10))
    get_context().submitted_at_s -= 20
    compress_file(log.path.rename(f"{log.path}-20240102"), "deflate")
    log.restart()
    assert read_all_ids(log) == []
    assert "'events.jsonl-20240102.deflate' may have unread records" in get_warnings(log)
