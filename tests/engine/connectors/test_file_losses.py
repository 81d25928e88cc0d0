"""Changes to JSON Lines files whose records are either delivered or reported, and never skipped silently."""

import shutil

import pytest

from streamscale.engine.connectors import followed_file, input_directory
from streamscale.engine.connectors.base import DELETED_OFFSET
from tests.engine.connectors.test_file_rotation import HEADER_ID, Log, is_open

INTERRUPTIONS = [lambda log: None, Log.restart, Log.rescale]


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(followed_file, "_MAX_CHECK_INTERVAL_S", 0)
    return Log(tmp_path / "input")


def read_all_ids(log):
    return [value for _ in range(4) for value in log.read_ids()]


def get_warnings(log):
    return "".join(reader.describe_warning() for reader in log.readers)


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
def test_appends_to_a_moved_and_finished_file_are_read(log, interrupt):
    log.path.rename(log.directory / "../archived.jsonl")
    for value in (1, 2):
        assert (read_all_ids(log), log.offsets[0]) == ([], DELETED_OFFSET)
        interrupt(log)
        log.append_ids(value, name="../archived.jsonl")
        assert read_all_ids(log) == [value]


def test_deleted_file_is_read_until_its_writer_closes_it(log):
    with log.path.open("a", buffering=1) as file:
        log.path.unlink()
        assert (read_all_ids(log), log.offsets[0]) == ([], DELETED_OFFSET)
        file.write('{"id": 1}\n')
    assert (read_all_ids(log), read_all_ids(log), is_open(log.path)) == ([1], [], False)


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("added_ids", [[], [1]])
def test_new_file_with_the_content_of_a_deleted_one_is_read_whole_and_reported(log, interrupt, added_ids):
    log.path.unlink()
    read_all_ids(log)
    interrupt(log)
    log.append_ids(HEADER_ID, 0, *added_ids)
    assert read_all_ids(log) == [HEADER_ID, 0, *added_ids]
    assert "'events.jsonl' is new, and is read whole" in get_warnings(log)


def test_equal_file_that_follows_a_moved_one_at_once_is_new(log):
    log.path.rename(log.directory / "../archived.jsonl")
    log.append_ids(HEADER_ID, 0)
    assert read_all_ids(log) == [HEADER_ID, 0]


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
