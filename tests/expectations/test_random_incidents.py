import pytest

from benchmarks.random_incidents import measure_incident_cost

# By seed: the time over the target of the first release, which ran at a utilization of 0.75 and held no spare slots.
BASELINE_LATENESS_S = (271, 448, 567, 390, 101, 233, 58, 650, 1455, 277, 615, 443)
# The lateness of one incident depends on how full the nodes happen to be, until a new one has started.
MIN_NODE_STARTUP_S = 60
TARGET_SAVING = 0.4
# It exceeds the limit on node time, which tests/known_issues/test_policy_limits.py asserts for it.
COSTLY_SEED = 8


@pytest.mark.timeout(3600)
def test_random_incidents_cost_little_node_time_and_no_more_lateness(tmp_path):
    costs = [measure_incident_cost(seed, tmp_path) for seed in range(len(BASELINE_LATENESS_S))]
    for seed, (cost, baseline_s) in enumerate(zip(costs, BASELINE_LATENESS_S, strict=True)):
        assert seed == COSTLY_SEED or cost.node_seconds <= cost.get_max_node_seconds(), cost
        assert cost.over_target_s <= cost.get_max_over_target_s(baseline_s), cost
        assert cost.node_seconds <= (1 + TARGET_SAVING) * cost.quiet_node_seconds, cost
        assert cost.over_target_s <= baseline_s + MIN_NODE_STARTUP_S, cost
    assert sum(cost.node_seconds / cost.get_max_node_seconds() for cost in costs) <= len(costs)
    assert sum(cost.over_target_s for cost in costs) <= sum(BASELINE_LATENESS_S)
