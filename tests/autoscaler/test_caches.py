"""Cache misses leave no false finding in the estimate."""

import pytest

from streamscale.autoscaler.config import build_config
from streamscale.autoscaler.costs import OperatorCost
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.groups import Contention
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.saved_state import decode_state
from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.record_job import GRAPH, RecordJob


def test_cache_misses_that_have_ended_leave_no_fixed_cost():
    """The record counts and busy seconds are those of a real job, whose caches filled while it caught up."""
    config, cost = build_config(GRAPH, JobSettings(), Environment()), OperatorCost()
    for _ in range(10):
        cost = cost.add_interval(config, Interval(1.0, 1.0, 15), 1)
    cost = cost.begin_execution(config, 16)
    cold_samples = [(56, 3.9), (60, 4.0), (62, 4.1), (60, 4.0), (167, 10.27), (139, 8.88), (203, 12.34), (190, 11.5)]
    for record_count, busy_s in [*cold_samples, (399, 6.38), (917, 9.94), (744, 7.87), *[(150, 1.65)] * 10]:
        cost = cost.add_interval(config, Interval(1.0, busy_s, record_count), 16)
    assert (cost.cost_s, cost.fixed_load) == (pytest.approx(0.011, rel=0.15), 0)


def test_cache_misses_that_have_ended_leave_no_contention_exponent():
    contention = Contention()
    for parallelism, cost_s in [(1, 0.015), (16, 0.06), (16, 0.01)]:
        contention = contention.add_cost(parallelism, load=150 * cost_s, input_rate=150)
    assert contention.exponent == 0


def test_warm_up_after_a_scale_down_makes_no_key_group_hot():
    job = RecordJob(150, lambda _: 0.01, key_count=2500, has_random_keys=False, miss_s=0.06)
    while not job.count_reversals():
        job.run_for(1)
    before, after = (decode_state(job.run_for(duration_s).autoscaler.export_state()).estimate for duration_s in (0, 10))
    assert after.groups["work"].hot_share == pytest.approx(before.groups["work"].hot_share)


def test_cost_step_with_a_cache_is_not_confirmed_as_an_external_limit():
    job = RecordJob(150, lambda _: 0.0102, key_count=1500, miss_s=0.05).run_for(130)
    job.draw_cost_s = lambda _: 0.0202
    assert job.run_for(110).decision.groups["work"].constraint != "external_limit"


def test_external_limit_of_a_job_with_a_cache_is_confirmed():
    job = RecordJob(150, lambda _: 0.0102, key_count=1500, miss_s=0.05).run_for(130)
    job.draw_cost_s = lambda _: job.sizes[-1] / 120
    assert (job.run_for(130).decision.groups["work"].constraint, job.sizes[-1]) == ("external_limit", 3)
