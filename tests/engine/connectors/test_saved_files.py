"""Input files that are edited, replaced or removed as ordinary tools do it."""

import json

import pytest

from streamscale.engine.connectors import followed_file
from tests.engine.connectors.test_file_copies import remove_timeouts, start_log  # noqa: F401
from tests.engine.connectors.test_file_losses import get_warnings, read_all_ids


def encode_ids(ids):
    return "".join(json.dumps({"id": value}) + "\n" for value in ids).encode()


@pytest.mark.parametrize("first_size_bytes", [0, 5, 100, 5000])
@pytest.mark.parametrize("has_backup", [False, True])
def test_file_continues_in_a_longer_copy_that_is_listed_during_its_write(
    tmp_path, monkeypatch, has_backup, first_size_bytes
):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", 3600)
    monkeypatch.setattr("streamscale.engine.connectors.input_directory.ROTATION_TIMEOUT_S", 3600)
    log, content = start_log(tmp_path, range(1000)), encode_ids(range(1001))
    backup = log.path.rename(f"{log.path}~")
    if not has_backup:
        backup.unlink()
    with log.path.open("wb", buffering=0) as file:
        file.write(content[:first_size_bytes])
        assert read_all_ids(log) == []
        file.write(content[first_size_bytes:])
    backup.unlink(missing_ok=True)
    log.assert_remaining_ids([1000])


@pytest.mark.parametrize(("timeout_s", "ids"), [(3600, [-1, 5]), (0, [-1])])
def test_new_log_with_the_header_of_a_deleted_one_is_read_while_it_is_open(tmp_path, monkeypatch, timeout_s, ids):
    monkeypatch.setattr(followed_file, "ROTATION_TIMEOUT_S", timeout_s)
    log = start_log(tmp_path, [-1, 0, 1, 2])
    log.path.unlink()
    with log.path.open("wb", buffering=0) as file:
        file.write(encode_ids(ids))
        assert (read_all_ids(log), get_warnings(log)) == (ids, "")
