"""JSON Lines files that are removed before a worker can open them are reported, and no others."""

import time

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import get_context
from streamscale.connectors.files import listed_file
from tests.connectors.test_file_copies import start_log
from tests.connectors.test_file_losses import get_warnings, read_all_ids
from tests.connectors.test_file_rotation import compress_file


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)
    return start_log(tmp_path, [0])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("name_format", ["events.jsonl.{}", "events.{}.jsonl"])
def test_generations_between_two_listings_give_no_warning(log, name_format, copies, suffix):
    log.name_format = name_format
    for value in (1, 2, 3):
        log.rotate_file(copies, suffix)
        log.append_ids(value)
    log.assert_remaining_ids([1, 2, 3])


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("name_format", ["events.jsonl.{}", "events.{}.jsonl"])
def test_generation_that_expires_between_two_listings_is_reported(log, capsys, name_format, copies, suffix):
    log.name_format = name_format
    log.rotate_file(copies, suffix)
    log.append_ids(1)
    assert read_all_ids(log) == [1]
    for value in (2, 3, 4):
        log.rotate_file(copies, suffix)
        log.append_ids(value)
    for counter in (2, 3, 4):
        log.get_path(counter, suffix).unlink()
    if copies:  # The job had not seen the end of the generation that it was reading.
        with pytest.raises(InputDeletedError, match="may have had unread records"):
            read_all_ids(log)
        return
    assert read_all_ids(log) == [3, 4]
    assert f"'{log.get_path(1, suffix).name}' is the oldest generation left" in capsys.readouterr().err


@pytest.mark.parametrize("is_longer_copy", [False, True])
def test_file_that_a_rename_overwrites_is_reported_unless_a_longer_copy_does(log, is_longer_copy):
    received = []
    for value in range(1, 6):
        log.replace_file(log.path.name, *(range(value + 1) if is_longer_copy else [value]))
        received += [record["id"] for record in log.run_epoch()] if value == 2 else []
    assert received + read_all_ids(log) == ([1, 2, 3, 4, 5] if is_longer_copy else [2, 5])
    assert ("'events.jsonl' was replaced before" in get_warnings(log)) != is_longer_copy


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_generations_that_expire_while_the_job_is_stopped_are_reported(log, suffix):
    log.rotate_file(suffix=suffix)
    log.path.unlink()
    read_all_ids(log)
    for value in (1, 2, 3):
        log.append_ids(value)
        log.rotate_file(suffix=suffix)
    for counter in (3, 4):
        log.get_path(counter, suffix).unlink()
    log.restart()
    assert read_all_ids(log) == [2, 3]
    assert f"'{log.get_path(2, suffix).name}' is the oldest generation left" in get_warnings(log)


def test_repeated_transfers_of_a_rotated_log_give_no_warning(log):
    log.rotate_file()
    log.restart()
    read_all_ids(log)
    for count in (1, 2):
        log.replace_file(log.path.name, *range(1, count + 1))
    assert (read_all_ids(log), get_warnings(log)) == ([1, 2], "")


def test_empty_file_that_transfers_replace_gives_no_warning_after_a_stop(log):
    for value in (1, 2):
        log.rotate_file()
        read_all_ids(log)
        log.replace_file(log.path.name, value)
        if value == 2:
            log.restart()
        assert (read_all_ids(log), get_warnings(log)) == ([value], "")


def test_retargeted_link_gives_no_warning(log):
    for day in (1, 2, 3):
        log.append_ids(day, name=f"app-2024-01-0{day}.jsonl")
        (log.directory / "app.jsonl").unlink(missing_ok=True)
        (log.directory / "app.jsonl").symlink_to(f"app-2024-01-0{day}.jsonl")
        assert (read_all_ids(log), get_warnings(log)) == ([day], "")


def test_delayed_compression_of_numbered_generations_gives_no_warning(log):
    log.name_format = "events.{}.jsonl"
    for value in (1, 2, 3):
        if value > 1:
            compress_file(log.get_path(1))
            log.get_path(1, "gz").rename(log.get_path(10 - value, "gz"))
        log.rotate_file()
        log.append_ids(value)
    assert (read_all_ids(log), get_warnings(log)) == ([1, 2, 3], "")
