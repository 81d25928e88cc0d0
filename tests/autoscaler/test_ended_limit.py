"""An external limit binds only for as long as nothing suggests that it has ended."""

import pytest

from streamscale.autoscaler.decision import Environment
from tests.autoscaler.fluid_job import FluidJob


def create_limited_job():
    """Return a job whose sink is limited to what its two subtasks can process, so only a scale-up shows the end."""
    job = FluidJob(environment=Environment(), parallelism={"events": 4, "sessions": 12, "store": 2})
    job.rates, job.max_rates = {"events": 15_000}, {"store": 5000}
    job.autoscaler.update_job_version(1)
    assert job.run_for(100).decision.groups["store"].constraint == "external_limit"
    assert job.parallelism["store"] == 2
    return job


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("version", [1, 2])
def test_only_a_new_version_ends_the_limit(version, fails_over):
    job = create_limited_job()
    if fails_over:
        job.fail_over()
    job.max_rates = {}
    job.autoscaler.update_job_version(version)
    assert (job.run_for(100).backlogs["events"] == 0) == (version == 2)


@pytest.mark.parametrize("has_ended", [False, True])
def test_manual_rescale_is_undone_only_if_it_gains_nothing(has_ended):
    job = create_limited_job()
    job.max_rates = {} if has_ended else job.max_rates
    job.parallelism, job.generation = job.parallelism | {"store": 8}, job.generation + 1
    job.reset_counters()
    job.run_for(100)
    assert (job.parallelism["store"] > 2, job.backlogs["events"] == 0) == (has_ended, has_ended)


def test_limit_is_still_reported_during_a_rescale():
    job = create_limited_job()
    groups = job.autoscaler.make_decision(job.decision.time_s, job.parallelism, is_rescaling=True).groups
    assert [name for name, group in groups.items() if group.constraint == "external_limit"] == ["store"]
