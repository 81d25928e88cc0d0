import pytest

from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.record_job import RecordJob


@pytest.mark.parametrize("seed", [1, 7, 10])
def test_backlogs_of_rare_slow_calls_undo_only_one_scale_down(seed):
    settings = JobSettings(target_utilization=0.9)
    job = RecordJob(400, lambda random: 0.5 if random.random() < 0.02 else 0.01, settings=settings, seed=seed)
    assert job.run_for(400).count_reversals() <= 2
