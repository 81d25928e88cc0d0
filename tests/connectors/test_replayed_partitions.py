"""The replay after a rollback discovers copies of rotated files, under other names than the job first gave them."""

from copy import deepcopy

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import JsonLinesSource
from streamscale.engine.sources import verification as source_verification
from tests.connectors.test_file_rotation import HEADER_ID, log  # noqa: F401


@pytest.fixture
def job(log, monkeypatch):  # noqa: F811
    monkeypatch.setattr(source_verification, "_DISCOVERY_TIMEOUT_S", 0.0)
    return log


def take_savepoint(job):
    return deepcopy((job.names, job.offsets, job.states))


def read_generation(job, value):
    job.rotate_file(copies=True)
    job.append_ids(HEADER_ID, value)
    assert job.read_ids() == [HEADER_ID, value]


def verify_savepoint(job, savepoint):
    later_names = [name for name in job.names if name not in savepoint[0]]
    assert later_names
    source_verification.verify_positions(JsonLinesSource(job.directory), *savepoint, later_names)


@pytest.mark.parametrize("is_rotated_before_replay", [False, True])
def test_replayed_generations_need_not_be_discovered_again(job, is_rotated_before_replay):
    first_savepoint = take_savepoint(job)
    for value in (1, 2, 3):
        read_generation(job, value)
    second_savepoint = take_savepoint(job)
    if is_rotated_before_replay:
        job.rotate_file(copies=True)
    job.names, job.offsets, job.states = first_savepoint
    job.restart()
    assert job.read_ids()[1::2] == [1, 2, 3]
    verify_savepoint(job, second_savepoint)


@pytest.mark.parametrize("remove", [lambda path: path.unlink(), lambda path: path.rename(path.with_name("done"))])
def test_later_generation_with_the_same_first_line_is_required(job, remove):
    savepoint = take_savepoint(job)
    read_generation(job, 1)
    remove(job.path)
    with pytest.raises(InputDeletedError):
        verify_savepoint(job, savepoint)
