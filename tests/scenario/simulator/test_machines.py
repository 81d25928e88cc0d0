"""The cluster settings that describe machines on shared hosts."""

import numpy as np
import pytest

from streamscale.scenario.reader import read_scenario
from streamscale.scenario.simulator.processors import draw_slowdowns
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import create_scenario, write_scenario


def test_node_speeds_have_the_stated_spread_and_change_gradually(tmp_path):
    table = create_scenario(tmp_path, cluster={"max_nodes": 4, "speed_spread": 0.05}).table
    first, second, later = (draw_slowdowns(table, 5000, time_s) for time_s in (100, 100.25, 400))
    assert (first.mean(), first.std()) == pytest.approx((1, 0.05), abs=0.004)
    assert np.corrcoef(first, second)[0, 1] > 0.95
    assert 0.3 < np.corrcoef(first, later)[0, 1] < 0.6
    assert np.array_equal(draw_slowdowns(table, 10, 100), first[:10])


@pytest.mark.parametrize(
    ("machines", "key_group_count", "is_late"),
    [
        ({}, 16, False),
        ({"core_wait_fraction": 0.2}, 64, True),
        ({"speed_spread": 0.3}, 16, True),  # no subtask has a second key group that it could lend
        ({"speed_spread": 0.3}, 1024, False),
    ],
)
def test_job_without_spare_capacity_is_late_on_shared_hosts(tmp_path, machines, key_group_count, is_late):
    bounds = {"min_parallelism": 16, "max_parallelism": 16, "initial_parallelism": 16}
    scenario = create_scenario(
        tmp_path,
        duration_s=120,
        job={"key_groups": key_group_count},
        cluster={"max_nodes": 16, "slots_per_node": 1, **machines},
        source={"peak_rate": 10_000, "key_count": 100_000, "zipf_exponent": 0},
        counter={"cost_us": 1400, **bounds},
    )
    assert (Simulation(scenario).run_to_end().freshness_s.max() > 5) == is_late


@pytest.mark.parametrize(("first_column", "late_from_s"), [(0, 60), (1, None), (2, 20)])
def test_job_falls_behind_when_its_node_becomes_slow(tmp_path, first_column, late_from_s):
    (tmp_path / "speeds.csv").write_text("time_s,a,b,c\n0,1,1,1\n20,1,1,0.2\n60,0.2,1,0.2\n")
    cluster = {"max_nodes": 1, "slots_per_node": 1, "node_speeds": "speeds.csv"}
    path = write_scenario(tmp_path, cluster=cluster, counter={"cost_us": 500})
    run = Simulation(read_scenario(path, first_column)).run_to_end()
    late_times_s = run.times_s[run.freshness_s.max(axis=1) > 5]
    if late_from_s is None:
        assert not len(late_times_s)
    else:
        assert late_from_s < late_times_s[0] < late_from_s + 10
