import pytest
import tomli_w

from benchmarks.simulate_faults import ONE_CORE_VMS, build_many_keys
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.simulator.run import Simulation

MEASURED_OVER_TARGET_S = 226  # with release 0.3; see journal/earlier-results.md


@pytest.mark.xfail(reason="The simulator understates the lag after a fault", strict=True, raises=AssertionError)
def test_default_model_is_near_the_measured_lag_of_a_lost_machine(tmp_path):
    table = build_many_keys()
    table["cluster"] = {name: value for name, value in table["cluster"].items() if name not in ONE_CORE_VMS}
    (path := tmp_path / "scenario.toml").write_text(tomli_w.dumps(table))
    scenario = read_scenario(path)
    [fault] = build_report(scenario, Simulation(scenario).run_to_end())["faults"]
    assert fault["over_target_s"] > MEASURED_OVER_TARGET_S / 1.5
