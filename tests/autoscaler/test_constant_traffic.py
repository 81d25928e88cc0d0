"""Constant traffic settles at one size. Jobs start with one subtask, so their first backlog can cause one reversal."""

import pytest

from tests.autoscaler.record_job import RecordJob

pytestmark = pytest.mark.slow

SEEDS = pytest.mark.parametrize("seed", range(3))


def create_slow_call_job(rate, slow_fraction, slow_cost_s, seed):
    return RecordJob(rate, lambda random: slow_cost_s if random.random() < slow_fraction else 0.005, seed=seed)


def assert_settled(job, max_reversal_count=1):
    assert job.count_reversals() <= max_reversal_count, job.sizes
    assert min(job.lags_s[-30:]) < 1


@SEEDS
@pytest.mark.parametrize(("rate", "slow_fraction", "slow_cost_s"), [(40, 0.02, 1), (100, 0.01, 1), (100, 0.01, 0.5)])
def test_rare_slow_calls_are_no_steps_of_the_cost(rate, slow_fraction, slow_cost_s, seed):
    assert_settled(create_slow_call_job(rate, slow_fraction, slow_cost_s, seed).run_for(500))


@SEEDS
def test_step_of_a_heavy_tailed_cost_gets_its_scale_up(seed):
    job = create_slow_call_job(100, 0.01, 1, seed).run_for(200)
    draw_cost_s = job.draw_cost_s
    job.draw_cost_s = lambda random: draw_cost_s(random) + 0.06
    assert job.run_for(30).sizes[-1] >= 8
    assert min(job.run_for(60).lags_s[-30:]) < 1


@SEEDS
@pytest.mark.parametrize("has_random_keys", [False, True])
@pytest.mark.parametrize(("key_count", "restarts_to_rescale"), [(2000, False), (1000, True)])
def test_cache_misses_after_a_rescale_cause_no_scale_up(key_count, restarts_to_rescale, has_random_keys, seed):
    job = RecordJob(
        150, lambda _: 0.0105, key_count, has_random_keys, 0.05, restarts_to_rescale=restarts_to_rescale, seed=seed
    )
    assert_settled(job.run_for(300))


def test_cost_that_rises_for_good_during_a_warm_up_gets_its_scale_up():
    job = RecordJob(150, lambda _: 0.0105, 2000, miss_s=0.05)
    while not job.count_reversals():
        job.run_for(1)
    job.draw_cost_s = lambda _: 0.04
    assert max(job.run_for(240).lags_s[-30:]) < 5


@pytest.mark.parametrize("miss_s", [0, 0.05])
def test_cost_that_rises_through_a_rescale_is_followed(miss_s):
    cost_s = 0.001
    job = RecordJob(400, lambda _: cost_s, key_count=200, has_random_keys=False, miss_s=miss_s).run_for(300)
    for _ in range(30):
        cost_s += 0.0003
        job.run_for(1)
    assert max(job.run_for(90).lags_s[-30:]) < 5


@pytest.mark.parametrize("rise_s", [8, 30, 90])
def test_rising_cost_is_followed_although_caches_fill_slowly(rise_s):
    cost_s = 0.002
    job = RecordJob(200, lambda _: cost_s, key_count=2000, miss_s=0.05).run_for(300)
    for _ in range(rise_s):
        cost_s += 0.018 / rise_s
        job.run_for(1)
    assert max(job.run_for(150).lags_s[300:]) < 10
    job.sizes = job.sizes[-1:]
    assert_settled(job.run_for(900), max_reversal_count=0)
    assert job.sizes[-1] <= 6


def test_cost_that_rises_at_a_move_is_ignored_only_for_the_work_of_a_warm_up():
    job = RecordJob(200, lambda _: 0.002, key_count=200, has_random_keys=False, miss_s=0.05).run_for(300)
    job.rate = 600
    while job.sizes[-1] == 1:
        job.run_for(1)
    job.draw_cost_s = lambda _: 0.008
    assert max(job.run_for(80).lags_s[-20:]) < 5


@SEEDS
def test_models_that_the_first_calls_load_cause_no_scale_up(seed):
    assert RecordJob(10, lambda _: 0.0105, miss_s=3, cache_key_count=4, seed=seed).run_for(60).sizes == [1]


@SEEDS
def test_models_that_new_subtasks_load_are_no_cost_and_no_external_limit(seed):
    job = RecordJob(50, lambda _: 0.0105, miss_s=3, cache_key_count=4, seed=seed).run_for(150)
    job.rate, job.sizes = 150, job.sizes[-1:]
    constraints = {job.run_for(1).decision.groups["work"].constraint for _ in range(120)}
    assert "external_limit" not in constraints
    assert job.sizes == [1, 3]
    assert_settled(job)


@pytest.mark.parametrize("interval_s", [20, 30, 45])
def test_periodic_batches_undo_one_scale_down(interval_s):
    assert_settled(RecordJob(75, lambda _: 0.0205, batch_interval_s=interval_s).run_for(600), max_reversal_count=2)


@SEEDS
@pytest.mark.parametrize("key_count", [4, 6])
def test_keys_of_over_half_a_slot_get_a_subtask_each(key_count, seed):
    job = RecordJob(20 * key_count, lambda _: 0.027, key_count, seed=seed).run_for(400)
    assert_settled(job)
    assert job.sizes[-1] == key_count
