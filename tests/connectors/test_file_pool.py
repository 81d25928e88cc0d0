"""A directory with more JSON Lines files than a worker can keep open."""

import resource

import pytest

from streamscale.api.connectors import InputDeletedError
from tests.connectors.test_file_copies import RotatedLog
from tests.connectors.test_file_losses import get_warnings, read_all_ids
from tests.connectors.test_file_rotation import is_open

FILE_COUNT, OPEN_FILE_LIMIT = 40, 32


@pytest.fixture
def log(tmp_path, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    log = RotatedLog(tmp_path)
    for value in range(FILE_COUNT):
        log.append_ids(value, name=f"part-{value}.jsonl")
    assert sorted(read_all_ids(log)) == list(range(FILE_COUNT))
    closed_paths = [path for path in tmp_path.iterdir() if not is_open(path)]
    assert len(closed_paths) > FILE_COUNT - OPEN_FILE_LIMIT
    log.path = closed_paths[0]
    return log


def test_closed_file_is_followed_through_a_rename(log):
    log.append_ids(100, name=log.path.name)
    log.path.rename(log.directory / "renamed.txt")
    log.assert_remaining_ids([100])


def test_removal_of_a_closed_file_is_reported(log):
    log.path.unlink()
    assert read_all_ids(log) == []
    assert f"'{log.path.name}' was removed while the limit of open files" in get_warnings(log)


def test_removal_of_a_closed_file_with_unread_records_is_an_error(log):
    paths = list(log.directory.iterdir())
    for path in paths:
        log.append_ids(100, name=path.name)
    for reader in log.readers:
        reader.poll_end_offsets()
    next(path for path in paths if not is_open(path)).unlink()
    with pytest.raises(InputDeletedError, match="part-"):
        read_all_ids(log)
