"""Archives of records that were read are neither read again nor waited for, and similar logs stay separate."""

import gzip
import os
import threading
import time
from unittest import mock

import pytest

from streamscale.api.context import get_context
from streamscale.connectors.files import listed_file
from tests.connectors.test_file_copies import RotatedLog, start_log
from tests.connectors.test_file_losses import INTERRUPTIONS, read_all_ids
from tests.connectors.test_file_rotation import HEADER_ID, compress_file
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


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
    may_copy, threads, copy_file = threading.Event(), [], listed_file.shutil.copyfileobj

    def copy_after_event(*files):
        threads.append(threading.current_thread())
        assert threads[-1] is not threading.main_thread()
        may_copy.wait()
        copy_file(*files)

    monkeypatch.setattr(listed_file.shutil, "copyfileobj", copy_after_event)
    monkeypatch.setattr(listed_file, "_MAX_SYNCHRONOUS_BYTES", 0)
    log.append_ids(1000)
    assert read_all_ids(log) == [1000]
    may_copy.set()
    wait_until(lambda: threads and not threads[0].is_alive())
    log.assert_remaining_ids(tail_ids)


@pytest.mark.parametrize(("suffix", "expected"), [("offset", [1]), ("a8Xk2q", [])])
def test_only_a_temporary_file_of_rsync_delays_later_files(tmp_path, monkeypatch, suffix, expected):
    monkeypatch.setattr("streamscale.connectors.files.directory_listing._TRANSFER_TIMEOUT_S", 3600)
    log = RotatedLog(tmp_path)
    (tmp_path / f".app-2024-01-30.jsonl.{suffix}").touch()
    log.append_ids(1, name="app-2024-01-31.jsonl")
    assert read_all_ids(log) == expected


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


@pytest.mark.parametrize("is_rotation", [False, True])
def test_numbered_file_of_a_mirror_waits_for_the_rest_of_its_transfer(tmp_path, monkeypatch, is_rotation):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log = start_log(tmp_path, [0, 1])
    log.replace_file("events-2.jsonl", 0, 1, 2)
    assert read_all_ids(log) == []
    log.replace_file("events.jsonl", *([3] if is_rotation else [0, 1, 3]))
    assert sorted(read_all_ids(log)) == ([2, 3] if is_rotation else [0, 1, 2, 3])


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
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log, received = RotatedLog(tmp_path), []
    for latest in range(4):
        transfer_generations(log, latest, request)
        received += read_all_ids(log)
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    assert received + read_all_ids(log) == list(range(8))


def test_missed_generation_with_the_end_of_an_expired_one_is_read(tmp_path):
    log = start_log(tmp_path, [-2, *range(500)])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(-3, *range(500))
    for _ in range(2):
        log.rotate_file(suffix="gz")
    log.get_path(3, "gz").unlink()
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
    with mock.patch.object(listed_file.ListedFile, "open_content", side_effect=FileNotFoundError):
        assert read_all_ids(log) == []
    log.assert_remaining_ids([-1, 1])
