"""Tests of the policy and the transfer model, at the loads and limits that they do not meet."""

import pytest

from benchmarks.random_incidents import measure_incident_cost
from streamscale.graph.transfer import estimate_transfer_s
from tests.autoscaler import test_default_policy, test_prior_art
from tests.expectations.test_random_incidents import COSTLY_SEED
from tests.scenario.simulator import test_node_faults


@pytest.mark.xfail(reason="A lost or slow machine makes a busy job late", strict=True, raises=AssertionError)
def test_saturated_survivors_catch_up_before_the_replacement_arrives(tmp_path):
    test_node_faults.test_survivors_catch_up_before_the_replacement_of_a_lost_node_arrives(tmp_path, cost_us=1400)


@pytest.mark.xfail(reason="The default utilization leaves little headroom", strict=True, raises=AssertionError)
def test_rate_that_doubles_in_ten_minutes_causes_no_lag():
    test_default_policy.test_trend_starts_nodes_before_they_are_needed(None, ramp_s=600, sizes=range(15, 19))


@pytest.mark.xfail(reason="The default utilization leaves little headroom", strict=True, raises=AssertionError)
def test_group_that_waits_for_a_core_lags_under_two_seconds():
    test_default_policy.test_group_that_waits_for_a_core_gets_another_subtask(None, max_lag_s=2)


@pytest.mark.xfail(reason="The default utilization leaves little headroom", strict=True, raises=AssertionError)
def test_day_has_at_most_30_rescales():
    test_prior_art.test_rescale_cost_limits_the_rescales_per_day(None, max_count=30)


@pytest.mark.xfail(reason="The default utilization leaves little headroom", strict=True, raises=AssertionError)
def test_compressed_day_has_at_most_30_rescales():
    test_default_policy.test_mean_utilization_over_a_day_is_near_the_target(None, mean=0.87, max_rescale_count=30)


@pytest.mark.xfail(reason="Moving large state makes a busy job late", strict=True, raises=AssertionError)
def test_saturated_worker_transfers_a_gigabyte_within_a_minute():
    assert estimate_transfer_s(1e9, 1.5) < 60


@pytest.mark.xfail(reason="One spike can cost much node time", strict=True, raises=AssertionError)
def test_spike_adds_at_most_a_tenth_of_the_node_time_beyond_its_work(tmp_path):
    cost = measure_incident_cost(COSTLY_SEED, tmp_path)
    assert cost.node_seconds <= cost.get_max_node_seconds()
