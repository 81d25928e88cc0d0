"""Open bugs of the JSON Lines source."""

import time

import pytest

from streamscale.engine.connectors import followed_file, input_directory
from streamscale.engine.connectors.base import InputDeletedError
from streamscale.engine.context import get_context
from tests.engine.connectors.test_file_copies import start_log
from tests.engine.connectors.test_file_losses import get_warnings, read_all_ids


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(input_directory, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


@pytest.mark.xfail(reason="An input file can come and go unnoticed", strict=True, raises=AssertionError)
def test_file_that_is_written_and_removed_during_a_stop_is_reported(tmp_path):
    log = start_log(tmp_path, [0])
    for value in (1, 2):
        log.append_ids(value, name=f"batch-{value}.jsonl")
    (tmp_path / "batch-1.jsonl").unlink()
    log.restart()
    read_all_ids(log)
    assert get_warnings(log)


@pytest.mark.xfail(reason="A deleted input file is lost with its worker", strict=True, raises=InputDeletedError)
def test_deleted_file_is_read_after_a_rescale_by_restart(tmp_path):
    log = start_log(tmp_path, [0])
    log.append_ids(1)
    log.path.unlink()
    log.restart()
    assert read_all_ids(log) == [1]


@pytest.mark.xfail(reason="A mirror's generations can be read out of order", strict=True, raises=AssertionError)
def test_generation_that_a_mirror_receives_late_is_not_overtaken(tmp_path):
    log = start_log(tmp_path, [0])
    log.replace_file(log.path.name, 2)
    received = read_all_ids(log)
    log.replace_file("events.jsonl.1", 0, 1)
    assert received + read_all_ids(log) == [1, 2]
