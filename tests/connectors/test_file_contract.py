"""An input file is append-only and identified by its content. Ambiguity is an error that names the files."""

import gzip
import os
import shutil
import time

import pytest

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from streamscale.errors import InvalidInputError
from tests.connectors.test_file_copies import RotatedLog, remove_timeouts, start_log  # noqa: F401
from tests.connectors.test_file_losses import INTERRUPTIONS, get_warnings, read_all_ids
from tests.connectors.test_file_rotation import compress_file


def assert_refusal(log, message, interrupt=lambda log: None):
    """The job reads nothing, also in its next attempt."""
    batch_count = len(log.batches)

    def read_after_interruption():
        interrupt(log)
        read_all_ids(log)

    for _ in range(2):
        with pytest.raises(InputDeletedError, match=message):
            read_after_interruption()
        log.restart()
    assert len(log.batches) == batch_count


def restart_with_options(log, **options):
    log.restart(lambda: JsonLinesSource(log.directory, **options))


def rotate_by_renaming(log):
    log.rotate_file()


def rotate_and_compress(log):
    log.rotate_file(suffix="gz")


def rename_to_dated_backup(log):
    log.path.rename(f"{log.path}.20240131")


def copy_to_dated_backup(log):
    shutil.copy2(log.path, f"{log.path}.20240131")


def delete_read_file(log):
    log.path.unlink()
    read_all_ids(log)


def move_read_file(log):
    log.path.rename(log.directory.with_name("moved.jsonl"))
    read_all_ids(log)


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("added_ids", [[], [2]])
@pytest.mark.parametrize(
    "remove_file",
    [
        rotate_by_renaming,
        rotate_and_compress,
        rename_to_dated_backup,
        copy_to_dated_backup,
        delete_read_file,
        move_read_file,
    ],
)
@pytest.mark.parametrize("is_copy", [False, True])
def test_successor_that_starts_with_all_of_its_predecessor_is_refused(
    tmp_path, is_copy, remove_file, added_ids, interrupt
):
    (tmp_path / "input").mkdir()
    log = start_log(tmp_path / "input", [0, 1])
    remove_file(log)
    log.replace_file(log.path.name, 0, 1, *added_ids)
    assert_refusal(log, r"events\.jsonl starts with all 20 bytes of 'events\.jsonl", interrupt)
    if is_copy:
        restart_with_options(log, skip_deleted=True)
    else:
        log.path.rename(log.directory / "batch.jsonl")
    assert read_all_ids(log) == (added_ids if is_copy else [0, 1, *added_ids])


@pytest.mark.parametrize("remove_file", [rotate_by_renaming, rotate_and_compress, delete_read_file])
@pytest.mark.parametrize("header", [[-1], [-1, -2, -3]])
@pytest.mark.parametrize("added_ids", [[], [2]])
def test_successor_of_a_header_is_a_new_file(tmp_path, remove_file, header, added_ids):
    log = start_log(tmp_path, header)
    restart_with_options(log, header_line_count=len(header))
    read_all_ids(log)
    remove_file(log)
    log.replace_file(log.path.name, *header, *added_ids)
    log.assert_remaining_ids(header + added_ids)


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("name", ["events.jsonl.bak", "events.jsonl.1", "../moved.jsonl"])
def test_file_with_one_record_that_is_renamed_back_is_no_header(tmp_path, name, interrupt):
    (tmp_path / "input").mkdir()
    log = start_log(tmp_path / "input", [0])
    path = log.path.rename(log.directory / name)
    read_all_ids(log)
    interrupt(log)
    path.rename(log.path)
    log.append_ids(1)
    log.assert_remaining_ids([1])


@pytest.mark.parametrize("header_line_count", [-1, 1.5, "2", None, True])
def test_invalid_header_line_count_is_refused(tmp_path, header_line_count):
    with pytest.raises(InvalidInputError, match="header_line_count"):
        JsonLinesSource(tmp_path, header_line_count=header_line_count)


@pytest.mark.parametrize("count", [2, 500])
def test_numbered_file_that_starts_with_all_of_a_current_one_is_refused(tmp_path, count):
    log = start_log(tmp_path, range(count))
    log.replace_file("events-2.jsonl", *range(count + 1))
    assert_refusal(log, r"events-2\.jsonl starts with all \d+ bytes of 'events\.jsonl'")
    restart_with_options(log, header_line_count=count)
    log.assert_remaining_ids(list(range(count + 1)))
    assert [name.partition("@")[0] for name in log.names] == ["events.jsonl", "events-2.jsonl"]


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("count", [2, 1000])
def test_second_copy_of_a_generation_is_not_read_even_after_the_first_expires(tmp_path, count, suffix):
    log = start_log(tmp_path, range(count))
    log.rotate_file()
    log.append_ids(-2)
    assert read_all_ids(log) == [-2]
    for counter, length in ((2, count), (3, count // 2)):
        log.replace_file(log.get_path(counter).name, *range(length))
        if suffix:
            compress_file(log.get_path(counter), suffix)
    log.assert_remaining_ids([])
    log.get_path(1).unlink()
    log.assert_remaining_ids([])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("options", [{}, {"copies": True}, {"suffix": "gz"}], ids=["rename", "copytruncate", "gzip"])
@pytest.mark.parametrize(("ids", "is_listed"), [([0, 1], True), ([0, 1], False), ([0, 1, 2], False)])
@pytest.mark.parametrize("is_copy", [False, True])
def test_generation_with_only_the_first_lines_of_its_predecessor_is_refused(
    tmp_path, request, is_copy, ids, is_listed, options, interrupt
):
    log = start_log(tmp_path, [0, 1, 2])
    request.addfinalizer(log.path.open().close)  # An equal file that reuses its inode would be the same file.
    log.rotate_file(**options)
    log.append_ids(*ids)
    assert not (is_listed and read_all_ids(log))
    log.rotate_file(**options)
    log.append_ids(3)
    assert_refusal(log, r"events\.jsonl\.1\S* is a later generation than 'events\.jsonl\.2'", interrupt)
    if is_copy:
        restart_with_options(log, skip_deleted=True)
    else:
        log.get_path(1, options.get("suffix")).unlink()
        log.append_ids(*ids, name="batch.jsonl")
    assert sorted(read_all_ids(log)) == ([3] if is_copy else [*ids, 3])
    restart_with_options(log)
    assert read_all_ids(log) == []


def test_dated_generation_that_equals_its_predecessor_is_refused(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.path.rename(f"{log.path}-20240131")
    log.append_ids(0, 1, name="events.jsonl-20240201")
    assert_refusal(log, r"events\.jsonl-20240201 is a later generation than 'events\.jsonl-20240131'")


@pytest.mark.parametrize("removal", ["none", "deleted", "backup"])
@pytest.mark.parametrize(("count", "index"), [(5, 0), (5, 2), (5, 3), (1000, 500), (20000, 0), (20000, 10000)])
def test_edited_copy_that_replaces_a_file_is_refused(tmp_path, count, index, removal):
    log, edited = start_log(tmp_path, range(count)), [value for value in range(count) if value != index]
    if removal == "deleted":
        delete_read_file(log)
    elif removal == "backup":
        log.path.rename(f"{log.path}~")
    log.replace_file(log.path.name, *edited)
    assert_refusal(log, r"events\.jsonl.* (edited copy|replaced)")
    restart_with_options(log, skip_deleted=True)
    assert read_all_ids(log) == edited


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("trigger", ["successor", "empty_successor", "original_remains", "preserved_time_and_rotation"])
@pytest.mark.parametrize(("old", "new"), [(b'{"id": 0}\n', b""), (b'{"id": 950}\n', b""), (b": ", b":")])
def test_edited_archive_is_refused(tmp_path, old, new, trigger, interrupt):
    log = start_log(tmp_path, range(1000))
    content, modified_ns = log.path.read_bytes(), log.path.stat().st_mtime_ns
    log.rotate_file(suffix=None if trigger == "original_remains" else "gz")
    log.append_ids(*[1000] * (trigger != "empty_successor"))
    read_all_ids(log)
    log.get_path(1, "gz").write_bytes(gzip.compress(content.replace(old, new)))
    if trigger == "preserved_time_and_rotation":
        os.utime(log.get_path(1, "gz"), ns=(0, modified_ns))
        log.rotate_file(suffix="gz")
    assert_refusal(log, r"events\.jsonl\.\d\.gz does not follow 'events\.jsonl", interrupt)
    restart_with_options(log, skip_deleted=True)
    log.append_ids(1001)
    assert read_all_ids(log) == [1001]
    restart_with_options(log)
    log.assert_remaining_ids([])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("tail", [b"", b'{"id": -2}\n'])
@pytest.mark.parametrize("record_count", [1, 500])
@pytest.mark.parametrize(
    ("name_format", "archive_name"),
    [("app-2024-01-31T0{}.jsonl", "app-2024-01-31.jsonl.gz"), ("events.jsonl.{}", "events.jsonl-20240131.gz")],
)
def test_concatenation_of_read_files_is_refused(tmp_path, name_format, archive_name, record_count, tail, interrupt):
    log, paths = RotatedLog(tmp_path), [tmp_path / name_format.format(index) for index in range(3)]
    for index, path in enumerate(paths):
        log.append_ids(*range(index * record_count, (index + 1) * record_count), name=path.name)
    assert read_all_ids(log) == list(range(3 * record_count))
    (tmp_path / archive_name).write_bytes(gzip.compress(b"".join(path.read_bytes() for path in paths) + tail))
    assert_refusal(log, f"{archive_name} (combines|does not follow)", interrupt)
    (tmp_path / archive_name).unlink()
    log.assert_remaining_ids([])


def test_generation_that_arrives_after_its_successor_was_read_is_refused(tmp_path):
    log = start_log(tmp_path, [0])
    log.rotate_file()
    log.append_ids(2)
    assert read_all_ids(log) == [2]
    log.replace_file(log.get_path(2).name, 1)
    assert_refusal(log, r"events\.jsonl\.2 does not follow 'events\.jsonl'")
    log.get_path(2).rename(tmp_path / "late.jsonl")
    log.assert_remaining_ids([1])


def test_successor_waits_for_a_generation_that_a_mirror_transfers_after_it(tmp_path, monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, [0])
    log.rotate_file()
    log.append_ids(1)
    assert read_all_ids(log) == [1]
    log.replace_file(log.path.name, 3)
    assert read_all_ids(log) == []
    log.replace_file(log.get_path(1).name, 1, 2)
    assert read_all_ids(log) == [2, 3]


def test_replacements_through_numbered_temporary_files_are_continued(tmp_path):
    log = start_log(tmp_path, range(3))
    for count in (4, 5, 6):
        log.append_ids(*range(count), name=f"events.jsonl.4821{count}")
        (tmp_path / f"events.jsonl.4821{count}").rename(log.path)
    log.assert_remaining_ids([3, 4, 5])


def test_archive_beside_a_plain_file_with_its_long_header_is_read(tmp_path):
    header = [-1] * 500
    log = start_log(tmp_path, [*header, 0])
    shutil.copy2(log.path, log.get_path(2))
    for value in (1, 2, 3):
        log.rotate_file(suffix="gz")
        log.append_ids(*header, value)
    assert [value for value in read_all_ids(log) if value >= 0] == [1, 2, 3]


def test_header_does_not_continue_in_an_omitted_log_after_a_restart(tmp_path):
    log = start_log(tmp_path, [-1], "events.jsonl")
    log.append_ids(-1, 100, name="events-2.jsonl")
    log.append_ids(0, 1)
    log.restart()
    assert read_all_ids(log) == [0, 1]


@pytest.mark.parametrize("interrupt", INTERRUPTIONS[1:])
@pytest.mark.parametrize("remove_file", [os.unlink, lambda path: path.rename(path.parent.with_name("moved.jsonl"))])
def test_removed_file_needs_its_worker_only_while_it_has_unread_records(tmp_path, monkeypatch, remove_file, interrupt):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    (tmp_path / "input").mkdir()
    log = start_log(tmp_path / "input", [0])
    remove_file(log.path)
    log.run_epoch()
    interrupt(log)
    assert (read_all_ids(log), get_warnings(log), log.offsets[0]) == ([], "", DELETED_OFFSET)
    log.append_ids(1, 2)
    assert read_all_ids(log) == [1, 2]
    log.append_ids(3)
    remove_file(log.path)
    interrupt(log)
    assert_refusal(log, r"partition 'events\.jsonl' was deleted")


@pytest.mark.parametrize("interrupt", INTERRUPTIONS[1:])
def test_deleted_file_that_a_writer_has_open_is_an_error_for_the_next_worker(tmp_path, interrupt):
    log = start_log(tmp_path, [0])
    with log.path.open("a"):
        log.path.unlink()
        log.path.touch()
        read_all_ids(log)
        assert_refusal(log, r"partition 'events\.jsonl' was deleted", interrupt)


@pytest.mark.parametrize("is_restored", [False, True])
def test_directory_that_is_removed_and_created_needs_its_files_or_skip_deleted(tmp_path, is_restored):
    (directory := tmp_path / "input").mkdir()
    log = start_log(directory, range(3))
    shutil.rmtree(directory)
    with pytest.raises(NotADirectoryError):
        read_all_ids(log)
    directory.mkdir()
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    log.append_ids(*range(0 if is_restored else 3, 6))
    log.restart()
    if not is_restored:
        assert_refusal(log, r"partition 'events\.jsonl' was deleted")
        restart_with_options(log, skip_deleted=True)
    assert read_all_ids(log) == [3, 4, 5]


def test_deletion_of_a_longer_copy_that_was_read_is_not_reported(tmp_path):
    log = start_log(tmp_path, range(3))
    log.path.unlink()
    log.append_ids(*range(4))
    assert read_all_ids(log) == [3]
    log.path.unlink()
    log.assert_remaining_ids([])
