import pytest

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.versioning import StoredFormatError
from tests.checkpoint.log_model import verify_schedules, verify_seed, verify_seeds

REMOVED_CHECKS = {
    "writer's term check": (ManifestLog, "_is_fenced", lambda _: False),
    "reader's term check": (ChainReader, "select_final_entries", lambda _, tail: tail.entries),
    "truncation check": (ChainReader, "read_untruncated_tail", ChainReader.read_tail),
}


def test_readers_and_writers_agree_under_random_schedules():
    assert verify_seeds(400) == 400


@pytest.mark.parametrize("seed", [592, 1898, 3409])
def test_schedule_that_once_caused_a_violation(seed):
    verify_seed(seed)


def test_readers_and_writers_agree_under_every_schedule_with_one_preemption():
    assert verify_schedules(1) > 100


@pytest.mark.parametrize("check", REMOVED_CHECKS)
def test_removing_a_check_causes_a_violation(monkeypatch, check):
    monkeypatch.setattr(*REMOVED_CHECKS[check])
    with pytest.raises((AssertionError, StoredFormatError)):
        verify_seeds(2000)
