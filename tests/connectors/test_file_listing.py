"""Listings of a JSON Lines directory that meet a rotation, or an unusual file name."""

import gzip
import os
import time

import pytest

from streamscale.api.context import get_context
from streamscale.connectors.files import directory_listing, input_directory, listed_file
from tests.connectors.test_file_losses import read_all_ids
from tests.connectors.test_file_rotation import Log, compress_file


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time())
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 3600)
    monkeypatch.setattr(directory_listing, "_TRANSFER_TIMEOUT_S", 3600)
    return Log(tmp_path / "input", worker_count=1)


def write_generations(log):
    for value in (1, 2, 3):
        log.rotate_file()
        log.append_ids(value)


@pytest.mark.parametrize("suffix", ["", ".gz"])
def test_generation_that_is_renamed_after_the_listing_is_not_overtaken(log, monkeypatch, suffix):
    write_generations(log)
    if suffix:
        compress_file(log.directory / "events.jsonl.2")
    list_directory, paths = input_directory.list_directory, [f"{log.path}.{count}{suffix}" for count in (2, 4)]

    def list_and_rename(path):
        listing = list_directory(path)
        os.rename(*paths)
        paths.reverse()
        return listing

    with monkeypatch.context() as patch:
        patch.setattr(input_directory, "list_directory", list_and_rename)
        log.run_epoch()
    assert read_all_ids(log) == [1, 2, 3]


@pytest.mark.parametrize("omitted_name", ["events.jsonl.2", "events.jsonl.3"])
def test_generation_that_readdir_omits_is_neither_overtaken_nor_deleted(log, monkeypatch, omitted_name):
    write_generations(log)
    log.restart()
    scan_directory, omitted_names = os.scandir, iter([omitted_name, "", omitted_name])

    def scan_incompletely(path):
        name = next(omitted_names, "")
        return [entry for entry in scan_directory(path) if entry.name != name]

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_incompletely)
        log.run_epoch()
    assert read_all_ids(log) == [1, 2, 3]


@pytest.mark.parametrize("size_bytes", [0, 15])
@pytest.mark.parametrize("name", ["events.jsonl.1.gz", ".events.jsonl.1.gz.Ab3dE9"])
def test_incomplete_compressed_generation_is_not_overtaken(log, name, size_bytes):
    content, path = gzip.compress(b'{"id": 1}\n'), log.directory / name
    log.path.rename(f"{log.path}.2")
    log.append_ids(2)
    path.write_bytes(content[:size_bytes])
    os.utime(path, ns=(times_ns := (0, time.time_ns())))
    log.run_epoch()
    path.write_bytes(content)
    os.utime(path.rename(f"{log.path}.1.gz"), ns=times_ns)
    assert read_all_ids(log) == [1, 2]


def test_generation_whose_inode_is_reused_after_the_listing_is_not_overtaken(log, monkeypatch):
    write_generations(log)
    log.readers[0].poll_end_offsets()
    list_directory, values = input_directory.list_directory, [4]

    def list_and_rotate(path):
        listing = list_directory(path)
        if values:
            log.rotate_file(copies=True)
            os.utime(f"{log.path}.1", ns=(0, time.time_ns()))
            log.append_ids(values.pop())
        return listing

    monkeypatch.setattr(input_directory, "list_directory", list_and_rotate)
    assert read_all_ids(log) == [1, 2, 3, 4]


def test_new_file_that_is_listed_together_with_its_archive_is_read_once(log):
    log.path.rename(f"{log.path}.2")
    log.append_ids(1, 2)
    (log.directory / "events.jsonl.1.gz").write_bytes(gzip.compress(log.path.read_bytes()))
    os.utime(f"{log.path}.1.gz", ns=(0, time.time_ns()))
    log.run_epoch()
    log.path.unlink()
    assert read_all_ids(log) == [1, 2]


def test_file_whose_name_is_not_utf_8_is_read(log):
    name = os.fsdecode(b"caf\xe9.jsonl")
    for value in (1, 2):
        log.append_ids(value, name=name)
        assert (log.read_ids(), log.batches[-1].keys.tolist()) == ([value], [r"caf\xe9.jsonl"])
        log.restart()
