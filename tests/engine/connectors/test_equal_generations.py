"""Generations of a JSON Lines log are each read once, even if their contents are equal."""

import gzip
import random

import pytest

from tests.engine.connectors.test_file_copies import remove_timeouts, start_log  # noqa: F401
from tests.engine.connectors.test_file_losses import INTERRUPTIONS, copy_without_times, read_all_ids
from tests.engine.connectors.test_file_rotation import compress_file


def test_compressed_generation_that_equals_its_predecessor_is_read(tmp_path):
    log = start_log(tmp_path, [1, 1])
    log.rotate_file(suffix="gz")
    read_all_ids(log)
    log.append_ids(1, 1)
    log.rotate_file(suffix="gz")
    assert read_all_ids(log) == [1, 1]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("ids", [[1], [1, 2]])
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("suffix", [None, "gz", "bz2"])
def test_equal_generations_are_read_once_while_old_ones_expire(tmp_path, suffix, copies, ids, seed):
    log, generator = start_log(tmp_path, ids), random.Random(seed)
    for _ in range(8):
        count = generator.randrange(3)
        for _ in range(count):
            if log.path.stat().st_size:
                log.rotate_file(copies, suffix)
            log.append_ids(*ids)
            log.rotate_file(copies, suffix)
        for counter in range(6, 10):
            log.get_path(counter, suffix).unlink(missing_ok=True)
        generator.choice(INTERRUPTIONS)(log)
        for index in range(2) if seed % 2 else ():
            log._discover_partitions(index)  # A rotation can fall between a poll and a discovery.
        assert read_all_ids(log) == ids * count
        if not log.path.stat().st_size and generator.random() < 0.5:
            log.append_ids(*ids)
            assert read_all_ids(log) == ids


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
