"""A source of which some producers write in batches, and the others steadily. The mean load is 7 slots."""

import pytest

from streamscale.autoscaler.batches import BatchFilter
from streamscale.autoscaler.decision import Environment
from tests.autoscaler.fluid_job import FluidJob


def create_job(interval_s, batch_share):
    job = FluidJob(environment=Environment(), noise=0.03).run_for(200)
    job.rates = {
        "events": lambda time_s: 10_000 * (1 - batch_share + batch_share * interval_s * (not time_s % interval_s))
    }
    return job


def list_loads(job, duration_s):
    return [job.run_for(1).decision.groups["sessions"].load_slots for _ in range(duration_s)]


def filter_rates(rates):
    batch_filter, results = BatchFilter(), []
    for time_s, rate in enumerate(rates):
        batch_filter, samples = batch_filter.filter_sample((time_s, 1.0, rate), timeout_s=720)
        results += [each for _, _, each in samples]
    return results


def test_batches_of_one_producer_count_in_the_rate():
    job = FluidJob(environment=Environment()).run_for(200)
    job.rates = {"events": lambda time_s: 5000 if time_s % 10 else 55_000}
    assert job.run_for(125).decision.groups["sessions"].load_slots == pytest.approx(7, rel=0.2)


@pytest.mark.parametrize("batch_share", [0.8, 0.98, 0.99, 0.995])
def test_input_that_is_mostly_batches_does_not_accumulate(batch_share):
    job = create_job(30, batch_share).run_for(400)
    job.max_lag_s = 0
    assert max(list_loads(job, 600)) < 1.2 * 7
    assert min(job.run_for(1).backlogs["events"] for _ in range(30)) < 10_000


def test_batches_that_have_ended_leave_the_rate():
    job = create_job(10, 0.5).run_for(200)
    job.rates = {"events": 5000}
    assert list_loads(job, 45)[-1] == pytest.approx(3.5, rel=0.1)


def test_step_beside_batches_is_followed_within_seconds():
    job = create_job(10, 0.5).run_for(203)
    get_rate = job.rates["events"]
    job.rates = {"events": lambda time_s: get_rate(time_s) + 20_000}
    assert list_loads(job, 4)[-1] == pytest.approx(21, rel=0.1)


def test_stall_of_all_producers_does_not_count_the_batches_twice():
    job = create_job(10, 0.8).run_for(205)
    rates, job.rates = job.rates, {"events": 0}
    job.run_for(19).rates = {"events": 200_000}
    job.run_for(1).rates = rates
    assert max(list_loads(job, 60)) < 1.2 * 7


def test_two_peaks_are_no_batches():
    rates = ([100] * 9 + [1100]) * 2 + [100] * 20
    assert filter_rates(rates) == rates


def test_single_flush_among_batches_does_not_raise_their_rate():
    assert filter_rates(([100] * 9 + [1100]) * 4 + [100] * 9 + [100_000, 100, 100])[-1] == 200


def test_demand_of_short_and_long_writes_does_not_exceed_their_peak_rate():
    rates = ([30, 30, 530] * 3 + [30, 30] + [530] * 7) * 3
    assert max(filter_rates(rates)) <= max(rates)


def test_step_to_the_peak_rate_of_the_batches_counts_those_that_continue():
    rates = [100, 100, 400] * 4 + [400, 400, 700] * 4
    assert sum(filter_rates(rates)[-12:]) == sum(rates[-12:])
