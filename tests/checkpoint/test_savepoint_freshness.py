import pytest

from streamscale.checkpoint.shard_state import CommittedJob


@pytest.mark.parametrize(
    ("saved_s", "latest_s", "expected_s"),
    [(10, 10, 10), (10, 40, 10), (0, 20, 20), (0, 40, 30)],
    ids=["lagging", "caught_up", "earlier_format_lagging", "earlier_format_caught_up"],
)
def test_restored_savepoint_keeps_its_lag(saved_s, latest_s, expected_s):
    job = CommittedJob(epoch=1, covered_until_s=saved_s)
    job.add_savepoint(1, [], 30)
    job.covered_until_s = latest_s
    job.restore_savepoint(job.savepoints[0])
    assert job.covered_until_s == expected_s
