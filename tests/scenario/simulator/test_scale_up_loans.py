"""The simulated subtasks of a scale-up carry load while their state loads."""

import numpy as np
import pytest

from streamscale.scenario.simulator import coordinator
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario


@pytest.mark.parametrize("has_loans", [True, False])
def test_backlog_falls_before_the_switch_only_with_loans(tmp_path, monkeypatch, has_loans):
    if not has_loans:
        monkeypatch.setattr(coordinator, "MIN_INTERIM_BYTES", np.inf)
    sessions = build_operator("sessions", "keyed", "events:hash", cost_us=6000, state_bytes_per_key=50_000)
    scenario = create_scenario(
        tmp_path,
        job={"key_groups": 1024, "operators": [sessions | {"preload_state": True}]},
        source={"key_count": 100_000},
        cluster={"max_nodes": 30, "node_startup_s": 0, "slots_per_node": 4, "disk_per_node_mb": 50_000},
        duration_s=120,
        target_utilization=0.75,
        events=[build_event(60, "add_backlog", "events", 100_000)],
    )
    run = Simulation(scenario).run_to_end()
    move = next(each for each in run.rescales if each.decided_s >= 60)
    before, after = np.interp([move.finished_s - 4, move.finished_s - 2], run.times_s, run.backlogs)
    # Its first workers process at most 0.95 / 0.75 of the input, which is 1,000 records/s.
    assert ((before - after) / 2 > 1000) == has_loans
