"""JSON Lines files that are renamed, copied, truncated or deleted while a job reads them, or while it is stopped."""

import gzip
import itertools
import json
import os
import random
import shutil
import sys
import time
import zipfile
from contextlib import suppress
from importlib import import_module
from pathlib import Path

import pytest

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError
from streamscale.api.context import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from streamscale.engine.sources import operator as source
from streamscale.engine.sources.verification import verify_positions
from tests.support.source_job import SourceJob

HEADER_ID = -1


class Log(SourceJob):
    """The file events.jsonl, and a job that has read its header and the record 0."""

    def __init__(self, directory, worker_count=2):
        directory.mkdir()
        self.directory, self.path = directory, directory / "events.jsonl"
        self.append_ids(HEADER_ID, 0)
        super().__init__(lambda: JsonLinesSource(directory), worker_count=worker_count)
        assert self.read_ids() == [HEADER_ID, 0]

    def append_ids(self, *ids, name="events.jsonl"):
        with open(self.directory / name, "a") as file:
            file.writelines(json.dumps({"id": value}) + "\n" for value in ids)
        os.utime(self.directory / name, ns=(0, time.time_ns()))  # The kernel's file times have a resolution of 4 ms.

    def rotate_file(self, copies=False):
        for count in range(len(list(self.directory.glob("events.jsonl.*"))), 0, -1):
            os.rename(f"{self.path}.{count}", f"{self.path}.{count + 1}")
        (shutil.copy if copies else os.rename)(self.path, f"{self.path}.1")
        self.path.write_text("")

    def read_ids(self, record_limit=1000):
        return [record["id"] for record in self.read_records(record_limit)]


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time())
    return Log(tmp_path / "input")


@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("interrupt", [lambda log: None, Log.restart, Log.rescale])
def test_two_rotations_with_equal_first_lines_keep_every_record_in_order(log, interrupt, copies):
    log.append_ids(*range(1, 20))
    for value in (20, 21):
        log.rotate_file(copies)
        log.append_ids(HEADER_ID, value)
    interrupt(log)
    assert log.read_ids(record_limit=3) == [*range(1, 20), HEADER_ID, 20, HEADER_ID, 21]


@pytest.mark.parametrize("interrupt", [lambda log: None, Log.restart, Log.rescale])
def test_rotated_file_is_followed_until_its_writer_stops_and_is_finished_once(log, monkeypatch, interrupt):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    log.rotate_file()
    log.append_ids(100)
    interrupt(log)
    assert (log.read_ids(), log.read_ids()) == ([100], [])
    assert log.offsets[0] != DELETED_OFFSET
    log.append_ids(1, name="events.jsonl.1")
    assert log.read_ids() == [1]
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    for _ in range(2):
        interrupt(log)
        assert (log.read_ids(), log.read_ids(), log.offsets[0]) == ([], [], DELETED_OFFSET)


@pytest.mark.parametrize("interrupt", [Log.restart, Log.rescale])
@pytest.mark.parametrize("name", ["events.jsonl.1", "archive.log"])
def test_new_reader_does_not_continue_in_an_older_file_with_the_same_start(log, interrupt, name):
    log.append_ids(1)
    log.path.rename(log.directory / name)
    log.append_ids(HEADER_ID, 0, 9, 9, name="events.jsonl.2")
    os.utime(f"{log.path}.2", (1, 1))
    interrupt(log)
    assert log.read_ids() == [1]


def compress_file(path, suffix="gz"):
    if suffix == "zip":
        with zipfile.ZipFile(f"{path}.zip", "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr(path.name, path.read_bytes())
    else:
        zstd = "compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd"
        module = import_module({"gz": "gzip", "bz2": "bz2", "xz": "lzma", "zst": zstd, "deflate": "zlib"}[suffix])
        Path(f"{path}.{suffix}").write_bytes(module.compress(path.read_bytes()))
    shutil.copystat(path, f"{path}.{suffix}")
    path.unlink()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("compresses", [False, True])
@pytest.mark.parametrize(
    ("name_format", "copies"),
    [
        ("events.jsonl.{}", False),
        ("events.jsonl-202401{}", True),
        ("events.jsonl.2024-01-31.{}", False),
        ("events.{}.jsonl", False),
        ("events-2024-01-31T10-00-{0}.{0}7.jsonl", False),
        ("events.2024-01-31.{}.jsonl", False),
    ],
)
def test_generations_that_were_rotated_while_stopped_are_read_in_order(log, name_format, copies, compresses, seed):
    generator, received = random.Random(seed), []
    for value in range(10, 22):
        log.append_ids(value)
        rotated_path = log.directory / name_format.format(value)
        (shutil.copy2 if copies else os.rename)(log.path, rotated_path)
        log.path.write_text("")
        if compresses:
            compress_file(rotated_path)
        log.append_ids(*[HEADER_ID] * (seed % 2), -value)
        if value % 4 == 1:
            log.restart()
            for _ in range(6):
                received += [record["id"] for record in log.run_epoch(generator.randint(1, 3))]
                generator.choice([log.restart, log.rescale, lambda: None])()
            received += log.read_ids()
    expected = [each for value in range(10, 22) for each in (value, -value)]
    assert [value for value in received if value != HEADER_ID] == expected


def test_copytruncate_with_compression_does_not_stop_a_running_job(log):
    log.append_ids(1)
    log.rotate_file(copies=True)
    compress_file(log.directory / "events.jsonl.1")
    log.append_ids(2)
    assert log.read_ids() == [1, 2]


def test_compressed_daily_files_are_read_from_the_unfinished_one(log):
    paths = [log.directory / f"app-2024-01-1{day}.jsonl" for day in range(4)]
    log.append_ids(100, name=paths[0].name)
    os.utime(paths[0], (1, 1))
    compress_file(paths[0])
    log.append_ids(101, name=paths[1].name)
    assert log.read_ids() == [101]
    for day in (1, 2, 3):
        log.append_ids(day, name=paths[day].name)
    compress_file(paths[1])
    compress_file(paths[2])
    log.restart()
    assert log.read_ids() == [1, 2, 3]


@pytest.mark.parametrize("suffix", ["gz", "bz2", "xz", "zst", "zip"])
@pytest.mark.parametrize("header", [[], [HEADER_ID]])
@pytest.mark.parametrize("name_format", ["events.jsonl-202401{}", "events-2024-01-{}.jsonl", "events.{}.jsonl"])
def test_generations_that_were_compressed_before_any_worker_opened_them_are_read(log, name_format, header, suffix):
    generator, received = random.Random(name_format + suffix), []
    for value in range(10, 20):
        log.append_ids(*header, value)
        rotated_path = log.path.rename(log.directory / name_format.format(value))
        if value == 10:
            received += log.read_ids()
        compress_file(rotated_path, suffix)
        if value % 3 == 1:
            for _ in range(6):
                received += [record["id"] for record in log.run_epoch(generator.randint(1, 3))]
                generator.choice([log.restart, log.rescale, lambda: None])()
            received += log.read_ids()
            log.restart()
    assert [value for value in received + log.read_ids() if value != HEADER_ID] == list(range(10, 20))


@pytest.mark.parametrize("compresses", [False, True])
def test_first_file_of_a_series_is_read_if_it_was_rotated_after_the_submission(log, compresses):
    for count in (2, 1):
        log.append_ids(count, name=f"other.jsonl.{count}")
    os.utime(log.directory / "other.jsonl.2", (1, 1))
    for path in list(log.directory.glob("other*")) if compresses else ():
        compress_file(path)
    log.append_ids(5, name="other.jsonl")
    log.restart()
    assert log.read_ids() == [1, 5]


def test_copy_of_a_gzip_file_that_is_older_than_the_job_is_ignored(log):
    Path(f"{log.path}.1.gz").write_bytes(gzip.compress(b'{"id": 1}\n', mtime=1))
    assert log.read_ids() == []


def test_new_compressed_file_is_reported_unless_it_was_read(log, capsys):
    log.append_ids(1, name="upload.jsonl")
    for path in (log.directory / "upload.jsonl", log.path):
        compress_file(path)
    assert log.read_ids() == []
    (warning,) = capsys.readouterr().err.splitlines()
    assert "'upload.jsonl.gz' was never read" in warning


def test_incomplete_compressed_file_is_named(log):
    log.path.rename(f"{log.path}.1.gz").write_bytes(gzip.compress(b"{}")[:-4])
    log.restart()
    with pytest.raises(InputDeletedError, match=r"events\.jsonl\.1\.gz may have unread records"):
        log.read_ids()


@pytest.mark.parametrize("seed", range(20))
def test_random_file_operations_lose_and_repeat_nothing(log, seed):
    generator, ids, written, received = random.Random(seed), itertools.count(1), [], []

    def append_records(name="events.jsonl"):
        path, values = log.directory / name, list(itertools.islice(ids, generator.randint(1, 9)))
        log.append_ids(*([] if path.exists() and path.stat().st_size else [HEADER_ID]), *values, name=name)
        written.extend((name, value) for value in values)

    def replace_by_copy():
        os.replace(shutil.copy2(log.path, log.directory / ".temporary"), log.path)

    def move_to_new_volume():
        received.extend(log.read_ids())
        copy = shutil.copytree(log.directory, log.directory.with_name("copy"))
        shutil.rmtree(log.directory)
        copy.rename(log.directory)
        log.restart()

    def consume_spool_file():
        append_records(name := f"spool-{len(written)}.jsonl")
        received.extend(log.read_ids())
        (log.directory / name).unlink()
        received.extend(log.read_ids())

    operations = [
        *[append_records, lambda: received.extend(each["id"] for each in log.run_epoch(generator.randint(1, 20)))] * 3,
        lambda: (log.rotate_file(copies=generator.random() < 0.5), append_records()),
        *[replace_by_copy, move_to_new_volume, consume_spool_file, log.restart, log.rescale],
    ]
    for _ in range(60):
        generator.choice(operations)()
    received = [value for value in received + log.read_ids() if value != HEADER_ID]
    assert sorted(received) == [value for _, value in written]
    expected = [value for name, value in written if name == "events.jsonl"]
    assert [value for value in received if value in expected] == expected


def test_rotated_files_from_before_the_job_and_backup_copies_are_not_read(log):
    log.append_ids(HEADER_ID, 100, name="events.jsonl.7")
    os.utime(f"{log.path}.7", (1, 1))
    shutil.copy(log.path, f"{log.path}.20240131")
    shutil.copy(log.path, f"{log.path}.bak")
    log.append_ids(1)
    assert log.read_ids() == [1]
    log.path.unlink()
    assert log.read_ids() == []
    log.restart()
    assert log.read_ids() == []


@pytest.mark.parametrize("name", ["events.jsonl.bak", "renamed.jsonl", "../moved.jsonl"])
def test_file_that_returns_is_not_read_again(log, name):
    moved_path = log.path.rename(log.directory / name)
    log.append_ids(1, name=name)
    assert log.read_ids() == [1]
    log.restart()
    assert log.read_ids() == []
    moved_path.rename(log.path)
    log.append_ids(2)
    assert log.read_ids() == [2]


def test_file_renamed_between_discovery_and_admission_is_read_once(log):
    log.append_ids(1, name="first.jsonl")
    log.run_epoch()
    (log.directory / "first.jsonl").rename(log.directory / "second.jsonl")
    log.run_epoch(admits_partitions=False)
    assert log.read_ids() == [1]


def test_file_deleted_between_discovery_and_admission_is_read(log):
    log.append_ids(1, name="events-2024-01-31.jsonl")
    log.append_ids(HEADER_ID, 2, name="events-2024-02-01.jsonl")
    log.run_epoch()
    (log.directory / "events-2024-02-01.jsonl").unlink()
    assert log.read_ids() == [1, HEADER_ID, 2]


def test_equal_file_with_another_name_is_new_but_a_link_is_not(log):
    shutil.copy(log.path, log.directory / "other.jsonl")
    (log.directory / "current.jsonl").symlink_to(log.path)
    assert log.read_ids() == [HEADER_ID, 0]


def test_deleted_file_is_read_to_its_end_and_closed(log):
    with log.path.open("a") as file:
        file.write('{"id": 1}\n{"id":')
    assert is_open(log.path)
    log.path.unlink()
    assert (log.read_ids(), [letter.record for letter in log.dead_letters]) == ([1], ['{"id":'])
    assert (log.offsets, is_open(log.path)) == ({0: DELETED_OFFSET}, False)


def test_former_owner_closes_the_file(log):
    log.rescale()
    assert not is_open(log.path)


def is_open(path):
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            if str(link.readlink()).removesuffix(" (deleted)") == str(path):
                return True
    return False


@pytest.mark.parametrize("interrupt", [Log.restart, Log.rescale])
def test_unfinished_file_that_a_new_reader_cannot_find_is_an_error(log, interrupt):
    log.append_ids(1)
    log.path.unlink()
    interrupt(log)
    with pytest.raises(ValueError, match=r"partition 'events\.jsonl' .* may have had unread records"):
        log.read_ids()


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("ids", [[], [HEADER_ID], [HEADER_ID, 5], [7, 8, 9]])
def test_truncation_without_a_copy_is_an_error_unless_skipped(log, ids, is_stopped):
    log.path.write_text("")
    log.append_ids(*ids)
    if is_stopped:
        log.restart()
    with pytest.raises((InputDeletedError, ValueError), match=r"events\.jsonl.*truncated"):
        log.read_ids()
    log.restart(lambda: JsonLinesSource(log.directory, skip_deleted=True))
    assert log.read_ids() == ids


def test_positions_without_proofs_resume_exactly(log):
    log.append_ids(100, name="events.jsonl.1")
    log.append_ids(1)
    (finished,) = JsonLinesSource(log.directory, pattern="*.1").list_partitions()
    names = [name.partition("#")[0] for name in (finished.replace(".1@", "@"), *log.names)]
    log.append_ids(101, name="events.jsonl.1")
    job = SourceJob(lambda: JsonLinesSource(log.directory), names, {0: DELETED_OFFSET, 1: log.offsets[0]}, 2)
    assert (job.read_records(), job.names) == ([{"id": 1}], names)


def test_partition_count_is_not_limited(log, monkeypatch):
    monkeypatch.setattr(source, "MAX_PARTITION_COUNT", 2)
    for value in range(1, 6):
        log.append_ids(value, name=f"{value}.jsonl")
    assert log.read_ids() == [1, 2, 3, 4, 5]


def test_positions_of_a_savepoint_are_verified(log):
    log.append_ids(1)
    verify_positions(JsonLinesSource(log.directory), log.names, log.offsets, log.states)
    log.path.unlink()
    with pytest.raises(ValueError, match="was deleted"):
        verify_positions(JsonLinesSource(log.directory), log.names, log.offsets, log.states)
