"""The simulated shifts, against runs of noisy-peak on 45 nodes of a 32-core machine. See journal/uneven-machines.md."""

import shutil
import tomllib

import pytest
import tomli_w

from streamscale.scenario.reader import read_scenario
from streamscale.scenario.simulator import constants, run
from tests.support.expectations import SCENARIO_DIRECTORY
from tests.support.scenarios import build_event


def simulate_fixed_size(directory, events=()):
    shutil.copy(SCENARIO_DIRECTORY / "noisy" / "node-speeds.csv", directory)
    table = tomllib.loads((SCENARIO_DIRECTORY / "noisy" / "noisy-peak.toml").read_text())
    table.update(duration_s=100, warmup_s=0, target_utilization=0.645, events=list(events))
    (directory / "scenario.toml").write_text(tomli_w.dumps(table))
    measurements = run.Simulation(read_scenario(directory / "scenario.toml"), "static", paused=True).run_to_end()
    assert (sum(not node.requested_s for node in measurements.nodes), measurements.rescales) == (45, [])
    return measurements


def test_job_is_as_fresh_as_measured(tmp_path):
    assert 4.7 / 2 < simulate_fixed_size(tmp_path).freshness_s.max() <= 5


@pytest.mark.parametrize("step_s", [0.25, 1.0])
@pytest.mark.parametrize(("has_shifts", "measured_rate"), [(True, 78_000), (False, 57_000)])
def test_rate_under_a_backlog_is_the_measured_one(tmp_path, monkeypatch, step_s, has_shifts, measured_rate):
    monkeypatch.setattr(run, "STEP_LENGTHS_S", (step_s,))
    if not has_shifts:
        monkeypatch.setattr(constants, "SHIFT_DELAY_S", 1e9)
    measurements = simulate_fixed_size(tmp_path, [build_event(0, "scale_traffic", "events", 10, duration_s=5)])
    rate = (measurements.events_appended - measurements.final_backlog) / 100
    assert rate == pytest.approx(measured_rate, rel=0.1)
