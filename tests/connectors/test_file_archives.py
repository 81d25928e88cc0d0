"""Archives of records that were read are neither read again nor waited for, and similar logs stay separate."""

import gzip
import os
import threading
import time
from unittest import mock

import pytest

from streamscale.api.context import get_context
from streamscale.connectors.files import compressed_files, followed_file, input_directory
from tests.connectors.test_file_copies import RotatedLog, start_log
from tests.connectors.test_file_losses import INTERRUPTIONS, copy_without_times, get_warnings, read_all_ids
from tests.connectors.test_file_rotation import HEADER_ID, compress_file
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(input_directory, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


def combine_hourly_files(log, record_count, tail=b""):
    for hour in range(3):
        log.append_ids(*range(hour * record_count, (hour + 1) * record_count), name=f"app-2024-01-31T0{hour}.jsonl")
    assert read_all_ids(log) == list(range(3 * record_count))
    paths = sorted(log.directory.iterdir())
    content = b"".join(path.read_bytes() for path in paths) + tail
    (log.directory / "app-2024-01-31.jsonl.gz").write_bytes(gzip.compress(content))
    for path in paths:
        path.unlink()


@pytest.mark.parametrize("record_count", [1, 500])
def test_concatenation_of_read_files_is_not_read(tmp_path, record_count):
    log = RotatedLog(tmp_path)
    combine_hourly_files(log, record_count)
    log.assert_remaining_ids([])


def test_concatenation_with_unknown_records_is_reported(tmp_path):
    log = RotatedLog(tmp_path)
    combine_hourly_files(log, 2, b'{"id": 6}\n')
    assert read_all_ids(log) == []
    assert "its first 60 bytes repeat" in get_warnings(log)


def test_concatenation_with_unknown_records_before_known_ones_is_reported(tmp_path):
    log = RotatedLog(tmp_path)
    log.append_ids(7, name="other.jsonl")
    read_all_ids(log)
    (tmp_path / "other.jsonl").unlink()
    combine_hourly_files(log, 2, b'{"id": 6}\n{"id": 7}\n')
    assert read_all_ids(log) == []
    assert "its first 60 bytes repeat" in get_warnings(log)


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
def test_edited_archive_is_reported_and_not_read(tmp_path, interrupt):
    log = start_log(tmp_path, range(1000))
    log.rotate_file(suffix="gz")
    log.append_ids(1000)
    assert read_all_ids(log) == [1000]
    path = log.get_path(1, "gz")
    path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b'{"id": 950}\n', b"")))
    interrupt(log)
    assert read_all_ids(log) == []
    assert "edited copy" in get_warnings(log)
    log.restart()
    log.assert_remaining_ids([])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
def test_compressed_generations_of_logs_with_an_equal_header_are_read_in_order(tmp_path, interrupt):
    log, received = RotatedLog(tmp_path), []
    for generation in range(4):
        for index, name in enumerate(["api", "web", "worker"]):
            log.path, log.name_format = tmp_path / f"{name}.jsonl", name + ".jsonl.{}"
            if generation:
                log.rotate_file(suffix="gz")
            log.append_ids(HEADER_ID, 10 * index + generation, name=log.path.name)
        received += [] if generation else read_all_ids(log)
    interrupt(log)
    received += read_all_ids(log)
    assert [[value % 10 for value in received if value // 10 == index] for index in range(3)] == [[0, 1, 2, 3]] * 3
    log.assert_remaining_ids([])


@pytest.mark.parametrize("tail_ids", [[], [-2]])
def test_successor_is_read_while_a_large_archive_is_decompressed(tmp_path, monkeypatch, tail_ids):
    log = start_log(tmp_path, range(1000))
    log.rotate_file()
    read_all_ids(log)
    log.append_ids(*tail_ids, name="events.jsonl.1")
    compress_file(log.get_path(1), "bz2")
    may_copy, threads, copy_file = threading.Event(), [], compressed_files.shutil.copyfileobj

    def copy_after_event(*files):
        threads.append(threading.current_thread())
        assert threads[-1] is not threading.main_thread()
        may_copy.wait()
        copy_file(*files)

    monkeypatch.setattr(compressed_files.shutil, "copyfileobj", copy_after_event)
    monkeypatch.setattr(input_directory, "_MAX_SYNCHRONOUS_BYTES", 0)
    log.append_ids(1000)
    assert read_all_ids(log) == [1000]
    may_copy.set()
    wait_until(lambda: threads and not threads[0].is_alive())
    log.assert_remaining_ids(tail_ids)


def test_second_writer_with_an_equal_header_gets_its_own_partition(tmp_path):
    log = start_log(tmp_path, [0, 1])
    (tmp_path / "events-2.jsonl").write_bytes(log.path.read_bytes() + b'{"id": 2}\n')
    log.assert_remaining_ids([0, 1, 2])
    assert [name.partition("@")[0] for name in log.names] == ["events.jsonl", "events-2.jsonl"]


@pytest.mark.parametrize(("suffix", "expected"), [("offset", [1]), ("a8Xk2q", [])])
def test_only_a_temporary_file_of_rsync_delays_later_files(tmp_path, monkeypatch, suffix, expected):
    monkeypatch.setattr("streamscale.connectors.files.directory_listing._TRANSFER_TIMEOUT_S", 3600)
    log = RotatedLog(tmp_path)
    (tmp_path / f".app-2024-01-30.jsonl.{suffix}").touch()
    log.append_ids(1, name="app-2024-01-31.jsonl")
    assert read_all_ids(log) == expected


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize(
    ("record_count", "old", "new"), [(1000, b'{"id": 0}\n', b""), (1000, b"9}", b"9 }"), (9, b'{"id": 5}\n', b"")]
)
def test_archive_that_is_edited_anywhere_is_reported_and_not_read(tmp_path, record_count, old, new, interrupt):
    log = start_log(tmp_path, range(record_count))
    log.rotate_file(suffix="gz")
    log.append_ids(1000)
    assert read_all_ids(log) == [1000]
    path = log.get_path(1, "gz")
    path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(old, new)))
    os.utime(path, ns=(0, time.time_ns()))
    interrupt(log)
    assert read_all_ids(log) == []
    assert "edited copy" in get_warnings(log)


def test_missed_generation_with_the_first_line_of_an_expired_one_is_read(tmp_path):
    log = start_log(tmp_path, [HEADER_ID, 0])
    log.rotate_file(suffix="gz")
    log.append_ids(1)
    assert read_all_ids(log) == [1]
    for ids in ([HEADER_ID, 2], [3]):
        log.rotate_file(suffix="gz")
        log.append_ids(*ids)
    log.get_path(3, "gz").unlink()
    log.assert_remaining_ids([HEADER_ID, 2, 3])


def test_mirrored_log_of_a_second_writer_gets_its_own_partition(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.replace_file("events-2.jsonl", 0, 1, 2)
    assert read_all_ids(log) == [0, 1, 2]


@pytest.mark.parametrize("is_rotation", [False, True])
def test_numbered_file_of_a_mirror_waits_for_the_rest_of_its_transfer(tmp_path, monkeypatch, is_rotation):
    monkeypatch.setattr(input_directory, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, [0, 1])
    log.replace_file("events-2.jsonl", 0, 1, 2)
    assert read_all_ids(log) == []
    log.replace_file("events.jsonl", *([3] if is_rotation else [0, 1, 3]))
    assert sorted(read_all_ids(log)) == ([2, 3] if is_rotation else [0, 1, 2, 3])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize("is_listed_between", [False, True])
@pytest.mark.parametrize("last_hour", [1, 2])
def test_unread_member_of_a_concatenation_is_read_once(tmp_path, last_hour, is_listed_between, interrupt):
    log = RotatedLog(tmp_path)
    for hour in range(2):
        log.append_ids(2 * hour, 2 * hour + 1, name=f"app-2024-01-31T0{hour}.jsonl")
    assert read_all_ids(log) == [0, 1, 2, 3]
    content = b"".join(b'{"id": %d}\n' % value for value in range(6))
    (tmp_path / "app-2024-01-31.jsonl.gz").write_bytes(gzip.compress(content))
    received = read_all_ids(log) if is_listed_between else []
    log.append_ids(4, 5, name=f"app-2024-01-31T0{last_hour}.jsonl")
    interrupt(log)
    assert received + read_all_ids(log) == [4, 5]


@pytest.mark.parametrize("record_count", [2, 500])
def test_first_member_does_not_continue_in_a_concatenation_after_a_rescale(tmp_path, record_count):
    log = RotatedLog(tmp_path)
    combine_hourly_files(log, record_count)
    log.rescale()
    log.assert_remaining_ids([])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize(("counter", "ids"), [(1, [2, 3]), (2, [0, 1])])
def test_rewritten_generation_that_shared_its_time_with_others_is_not_read(tmp_path, counter, ids, suffix):
    log = start_log(tmp_path, [0, 1])
    for value in (2, 4):
        log.rotate_file()
        log.append_ids(value, value + 1)
        assert read_all_ids(log) == [value, value + 1]
    modified_ns = time.time_ns()
    for path in tmp_path.iterdir():
        os.utime(path, ns=(0, modified_ns))
    log.restart()
    assert read_all_ids(log) == []
    log.replace_file(log.get_path(counter).name, *ids)
    if suffix:
        compress_file(log.get_path(counter))
    log.assert_remaining_ids([])


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("compressed_count", [0, 2, 3])
def test_equal_generations_are_not_read_again_from_a_copy_without_times(tmp_path, compressed_count, seed):
    (tmp_path / "input").mkdir()
    log = start_log(tmp_path / "input", [1, 2])
    for index in range(3):
        log.path.rename(log.get_path(3 - index))
        if index < compressed_count:
            compress_file(log.get_path(3 - index))
        read_all_ids(log)
        log.append_ids(1, 2)
        assert read_all_ids(log) == [1, 2]
    copy_without_times(log, seed)
    log.assert_remaining_ids([])


@pytest.mark.parametrize("interrupt", INTERRUPTIONS)
@pytest.mark.parametrize(
    ("counter", "suffix", "rotation_count"), [(3, "gz", 0), (2, None, 1), (2, "zst", 1), (2, "zst", 2)]
)
def test_second_copy_of_an_archive_is_not_read(tmp_path, counter, suffix, rotation_count, interrupt):
    log = start_log(tmp_path, [0, 1])
    for value in (2, 4):
        log.rotate_file(suffix="gz")
        log.append_ids(value, value + 1)
        assert read_all_ids(log) == [value, value + 1]
    log.get_path(counter).write_bytes(gzip.decompress(log.get_path(2, "gz").read_bytes()))
    if suffix:
        compress_file(log.get_path(counter), suffix)
    expected = list(range(6, 6 + rotation_count))
    for value in expected:
        log.append_ids(value)
        log.rotate_file(suffix="gz")
    interrupt(log)
    log.assert_remaining_ids(expected)


def transfer_generations(log, latest, request):
    for counter in range(latest + 1):
        path, generation = log.get_path(counter, "gz") if counter else log.path, latest - counter
        log.append_ids(2 * generation, 2 * generation + 1, name=".transfer")
        os.utime(log.directory / ".transfer", (0, get_context().submitted_at_s + 10 * generation - 5))
        if counter:
            compress_file(log.directory / ".transfer")
        (log.directory / (".transfer.gz" if counter else ".transfer")).rename(path)
        request.addfinalizer(path.open().close)  # No later file may reuse its inode.


def test_archive_that_a_mirror_transfers_under_its_next_name_is_read_once(tmp_path, monkeypatch, request):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    log, received = RotatedLog(tmp_path), []
    for latest in range(4):
        transfer_generations(log, latest, request)
        received += read_all_ids(log)
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    assert received + read_all_ids(log) == list(range(8))


def test_missed_generation_with_the_end_of_an_expired_one_is_read(tmp_path):
    log = start_log(tmp_path, [-2, *range(500)])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(-3, *range(500))
    log.rotate_file(suffix="gz")
    log.get_path(2, "gz").unlink()
    assert read_all_ids(log) == [-3, *range(500)]


def test_archive_beside_a_decompressed_copy_of_another_generation_is_read(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.rotate_file(suffix="gz")
    log.append_ids(2)
    read_all_ids(log)
    log.get_path(2).write_bytes(gzip.decompress(log.get_path(1, "gz").read_bytes()))
    for value in (3, 4):
        log.append_ids(value)
        log.rotate_file(suffix="gz")
    log.restart()
    assert read_all_ids(log) == [3, 4]


@pytest.mark.parametrize("written_fraction", [0, 0.001, 0.5, 1])
def test_archive_that_is_being_written_beside_its_original_is_not_read(tmp_path, written_fraction):
    log = start_log(tmp_path, [0])
    log.rotate_file()
    log.append_ids(*range(1, 5000))
    log.rotate_file()
    content = gzip.compress(log.get_path(1).read_bytes())
    log.get_path(1, "gz").write_bytes(content[: int(written_fraction * len(content))])
    log.assert_remaining_ids(list(range(1, 5000)))


def test_generations_that_are_compressed_between_a_poll_and_its_discovery_are_read(tmp_path):
    log = start_log(tmp_path, [0], "events.jsonl", "events.{}.jsonl")
    for value in (1, 2, 3):
        log.append_ids(value)
        log.rotate_file(suffix="gz")
    log.append_ids(4)
    for index in range(len(log.readers)):
        log._discover_partitions(index)
    log.assert_remaining_ids([1, 2, 3, 4])


@pytest.mark.parametrize("removed_lines", [slice(2, 3), slice(1000)], ids=["edited", "tail"])
def test_edited_archive_beside_its_original_is_not_read(tmp_path, removed_lines):
    log = start_log(tmp_path, range(2000))
    log.rotate_file()
    log.append_ids(-2)
    assert read_all_ids(log) == [-2]
    lines = log.get_path(1).read_bytes().splitlines(keepends=True)
    del lines[removed_lines]
    log.get_path(1, "gz").write_bytes(gzip.compress(b"".join(lines)))
    os.utime(log.get_path(1, "gz"), (0, time.time() + 1))
    assert read_all_ids(log) == []
    assert "appears to be an edited copy" in get_warnings(log)
    log.get_path(1).unlink()
    log.restart()
    assert read_all_ids(log) == []


def test_archive_that_is_renumbered_during_an_unfinished_transfer_is_read_once(tmp_path, monkeypatch, request):
    monkeypatch.setattr("streamscale.connectors.files.directory_listing._TRANSFER_TIMEOUT_S", 3600)
    log, received, temporary_path = RotatedLog(tmp_path), [], tmp_path / ".events.jsonl.9.gz.a8Xk2q"
    for latest in range(4):
        transfer_generations(log, latest, request)
        received += read_all_ids(log)
        temporary_path.touch()
    temporary_path.unlink()
    assert received + read_all_ids(log) == list(range(8))


def test_archive_whose_comparison_is_interrupted_is_read(tmp_path):
    log = start_log(tmp_path, [-1, 0])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(-1, 1)
    log.rotate_file(suffix="gz")
    with mock.patch.object(input_directory.InputDirectory, "_recognize_copy", side_effect=FileNotFoundError):
        assert read_all_ids(log) == []
    log.assert_remaining_ids([-1, 1])


@pytest.mark.parametrize("trigger", ["preserved_modification_time", "preserved_time_and_rotation"])
def test_edited_archive_that_predates_the_current_file_is_not_read(tmp_path, trigger):
    log = start_log(tmp_path, range(900))
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    log.append_ids(*range(900, 1000))
    read_all_ids(log)
    log.rotate_file(suffix="gz")
    log.append_ids(1000)
    read_all_ids(log)
    path = log.get_path(1, "gz")
    modified_ns = path.stat().st_mtime_ns
    edited_path = tmp_path / ".edited"
    edited_path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()).replace(b'{"id": 5}\n', b"")))
    os.utime(edited_path, ns=(0, modified_ns))
    edited_path.rename(path)
    if trigger == "preserved_time_and_rotation":
        log.rotate_file(suffix="gz")
        log.restart()
    log.append_ids(1001)
    assert read_all_ids(log) == [1001]
