"""The cluster settings that describe machines on shared hosts."""

import numpy as np
import pytest

from streamscale.scenario.simulator.processors import draw_slowdowns
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import create_scenario


def test_node_speeds_have_the_stated_spread_and_change_gradually(tmp_path):
    table = create_scenario(tmp_path, cluster={"max_nodes": 4, "speed_spread": 0.05}).table
    first, second, later = (draw_slowdowns(table, 5000, time_s) for time_s in (100, 100.25, 400))
    assert (first.mean(), first.std()) == pytest.approx((1, 0.05), abs=0.004)
    assert np.corrcoef(first, second)[0, 1] > 0.95
    assert 0.3 < np.corrcoef(first, later)[0, 1] < 0.6
    assert np.array_equal(draw_slowdowns(table, 10, 100), first[:10])


@pytest.mark.parametrize(
    ("machines", "is_late"), [({}, False), ({"core_wait_fraction": 0.2}, True), ({"speed_spread": 0.3}, True)]
)
def test_job_without_spare_capacity_is_late_on_shared_hosts(tmp_path, machines, is_late):
    bounds = {"min_parallelism": 16, "max_parallelism": 16, "initial_parallelism": 16}
    scenario = create_scenario(
        tmp_path,
        duration_s=120,
        cluster={"max_nodes": 16, "slots_per_node": 1, **machines},
        source={"peak_rate": 10_000, "key_count": 100_000, "zipf_exponent": 0},
        counter={"cost_us": 1400, **bounds},
    )
    assert (Simulation(scenario).run_to_end().freshness_s.max() > 5) == is_late
