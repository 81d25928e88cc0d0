"""Open bugs of the JSON Lines source with rewritten archives and mirrors."""

import time

import pytest

from streamscale.engine.connectors import followed_file, input_directory
from streamscale.engine.context import get_context
from tests.engine.connectors.test_file_copies import start_log
from tests.engine.connectors.test_file_losses import read_all_ids


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(input_directory, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)


@pytest.mark.xfail(reason="A mirror's numbered log can continue another", strict=True, raises=AssertionError)
def test_mirrored_log_of_a_second_writer_gets_its_own_partition(tmp_path):
    log = start_log(tmp_path, [0, 1])
    log.replace_file("events-2.jsonl", 0, 1, 2)
    assert read_all_ids(log) == [0, 1, 2]
