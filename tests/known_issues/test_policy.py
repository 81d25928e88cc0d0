import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.fluid_job import FluidJob
from tests.autoscaler.record_job import RecordJob


@pytest.mark.xfail(reason="A first scale-down can be undone", strict=True)
@pytest.mark.parametrize(
    "fields",
    [
        {"rate": 75, "draw_cost_s": lambda _: 0.0205, "batch_interval_s": 20},
        {"rate": 400, "draw_cost_s": lambda random: 0.5 if random.random() < 0.02 else 0.01},
    ],
    ids=["batches", "slow_calls"],
)
def test_no_scale_down_is_undone_at_constant_traffic(fields):
    job = RecordJob(**fields, settings=JobSettings(target_utilization=0.9), seed=1)
    assert job.run_for(400).count_reversals() <= 1


@pytest.mark.xfail(reason="A scale-down ignores the cost of refilling caches", strict=True)
def test_job_with_a_cache_stays_fresh_through_a_scale_down():
    job = RecordJob(150, lambda _: 0.0105, key_count=2000, has_random_keys=False, miss_s=0.05)
    while not job.count_reversals():
        job.run_for(1)
    assert max(job.run_for(60).lags_s[-60:]) < 5


@pytest.mark.xfail(reason="A scale-up for a backlog can come too late to help", strict=True)
def test_rescale_during_catch_up_adds_no_lag():
    job = FluidJob(environment=Environment()).run_for(200)
    job.environment = Environment(rescale_duration_s=15, rescale_pause_s=12)  # which the policy has not measured yet
    job.backlogs = {"events": 90_000}
    assert job.run_for(100).max_lag_s <= 9


@pytest.mark.xfail(reason="The flush after a partial stall counts as a spike", strict=True)
def test_flush_after_a_partial_stall_is_not_demand():
    job = FluidJob(environment=Environment()).run_for(200)
    job.rates = {"events": 5000}
    job.run_for(40).rates = {"events": 30_000}
    assert job.run_for(10).decision.groups["sessions"].load_slots == pytest.approx(7, rel=0.2)


@pytest.mark.xfail(reason="An external limit can be misreported", strict=True)
def test_slow_sink_on_a_full_cluster_is_named():
    job = FluidJob(environment=Environment(can_share_slots=False)).run_for(200)
    job.slot_limit, job.max_rates = 13, {"store": 2000}
    assert job.run_for(200).decision.groups["store"].constraint == "external_limit"


@pytest.mark.xfail(reason="A rising cost and cold caches cannot be separated", strict=True)
def test_rising_cost_with_models_gets_at_most_three_times_the_steady_size():
    cost_s = 0.002
    job = RecordJob(200, lambda _: cost_s, miss_s=3, cache_key_count=4).run_for(300)
    for _ in range(8):
        cost_s += 0.018 / 8
        job.run_for(1)
    assert max(job.run_for(100).sizes) <= 3 * 6
