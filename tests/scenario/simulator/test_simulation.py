import json
from pathlib import Path

import pytest

from streamscale.cli.main import main
from streamscale.graph.transfer import MAX_BUSY_FRACTION
from streamscale.scenario.format import OUTAGE_ACTIONS, ROLES
from streamscale.scenario.report import build_report, count_violations
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario, write_scenario

pytestmark = pytest.mark.slow

CURVE_PATH = Path(__file__).parents[3] / "scenarios/curves/video-evening.csv"
# One subtask of counter is half busy at the default 1,000 events/s.
HALF_BUSY = {"cost_us": 500}


def simulate_scenario(directory, policy="default", rescale_mode="live", **keys):
    return Simulation(create_scenario(directory, **keys), policy, rescale_mode).run_to_end()


def get_value_at(run, values, time_s):
    return values[run.times_s.searchsorted(time_s)]


def test_steady_job_conserves_events_and_busy_time(tmp_path):
    run = simulate_scenario(tmp_path, counter=HALF_BUSY)
    assert (run.events_appended, run.final_backlog, run.rescales) == (100_000, 0, [])
    assert run.busy_slot_s == pytest.approx(50, rel=0.05)
    assert run.freshness_s.max() < 2


def test_backlog_drains_at_the_spare_capacity(tmp_path):
    run = simulate_scenario(
        tmp_path, "static", counter=HALF_BUSY, events=[build_event(10, "add_backlog", "events", 20_000)]
    )
    read_rate = 2000 * MAX_BUSY_FRACTION
    assert get_value_at(run, run.backlogs, 20) == pytest.approx(30_000 - 10 * read_rate, rel=0.1)
    assert get_value_at(run, run.backlogs, 12 + 20_000 / (read_rate - 1000)) == 0
    assert run.freshness_s.max() == pytest.approx(20_000 / read_rate + 1.5, abs=1)


def test_sink_limit_backpressures_the_source(tmp_path):
    run = simulate_scenario(tmp_path, "static", events=[build_event(50, "set_max_rate", "store", 400)])
    assert run.final_backlog == pytest.approx(600 * 50, rel=0.01)


def test_slow_node_limits_throughput_until_it_recovers(tmp_path):
    events, cluster = [build_event(10, "slow", "node", 0.25, duration_s=20)], {"max_nodes": 1}
    run = simulate_scenario(tmp_path, "static", counter=HALF_BUSY, events=events, cluster=cluster)
    assert get_value_at(run, run.backlogs, 30) == pytest.approx(10_000, rel=0.1)
    assert run.final_backlog == 0


def test_hot_key_limits_throughput_to_one_thread(tmp_path):
    events = [build_event(0, "set_hot_key", "events", 1.0)]
    run = simulate_scenario(tmp_path, "static", counter={"cost_us": 2000}, events=events)
    assert run.final_backlog == pytest.approx(100_000 - 50_000 * MAX_BUSY_FRACTION, rel=0.05)


def test_window_results_arrive_as_a_burst(tmp_path):
    operators = [
        build_operator("totals", "window", "events:hash", window_s=20),
        build_operator("store", "sink", "totals:hash", cost_us=3000, max_parallelism=1),
    ]
    run = simulate_scenario(tmp_path, "static", job={"operators": operators})
    assert get_value_at(run, run.freshness_s, 39) < 2 < get_value_at(run, run.freshness_s, 42)
    assert run.busy_slot_s == pytest.approx(4 * 1000 * 0.003, rel=0.1)


def test_only_the_restart_pause_grows_with_state(tmp_path):
    def get_pause_s(rescale_mode, bytes_per_key):
        counter = {"cost_us": 2000, "preload_state": True, "state_bytes_per_key": bytes_per_key}
        events = [build_event(10, "scale_traffic", "events", 0.2)]
        run = simulate_scenario(
            tmp_path, "default", rescale_mode, counter=counter, events=events, time_scale=120, duration_s=300
        )
        return run.rescales[0].pause_s

    assert get_pause_s("live", 2_000_000) == pytest.approx(get_pause_s("live", 1000), abs=0.01)
    assert get_pause_s("restart", 2_000_000) > get_pause_s("restart", 1000) + 10


def test_scale_up_waits_for_failing_requests_and_node_startup(tmp_path):
    events = [build_event(0, "fail_provisioning", duration_s=40), build_event(10, "scale_traffic", "events", 4)]
    cluster = {"max_nodes": 8, "slots_per_node": 1, "node_startup_s": 20}
    run = simulate_scenario(tmp_path, counter=HALF_BUSY | {"initial_parallelism": 1}, cluster=cluster, events=events)
    assert 60 <= run.rescales[0].decided_s <= 65


@pytest.mark.parametrize(
    ("action", "value", "reason"), [("drop_metrics", 0.5, "incomplete_metrics"), ("delay_metrics", 30, "stale_metrics")]
)
def test_impaired_metrics_defer_a_scale_down(tmp_path, action, value, reason):
    events = [build_event(10, action, "counter", value, duration_s=60), build_event(20, "scale_traffic", "events", 0.2)]
    run = simulate_scenario(tmp_path, counter={"cost_us": 2000}, events=events, time_scale=120, duration_s=150)
    assert reason in run.deferred
    assert run.rescales[0].decided_s >= 70


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("action", OUTAGE_ACTIONS)
def test_job_recovers_from_a_fault_during_a_rescale(tmp_path, action, role):
    events = [
        build_event(20, "scale_traffic", "events", 0.5),
        build_event(0, action, role, duration_s=20, during_rescale=True),
    ]
    run = simulate_scenario(tmp_path, counter={"cost_us": 4000}, events=events, time_scale=120, duration_s=150)
    assert run.faults[0].fired_at_s == run.rescales[0].decided_s
    stalls_job = role in ("node", "coordinator")
    assert (run.faults[0].output_gap_s > 1, run.rescales[0].is_completed) == (stalls_job, not stalls_job)
    assert run.rescales[0].parallelism["counter"] < run.initial_parallelism["job"]["counter"]
    assert run.rescales[-1].is_completed
    assert run.rescales[-1].parallelism["counter"] < run.initial_parallelism["job"]["counter"]
    assert run.freshness_s[-1] < 2


def test_job_recovers_from_the_permanent_loss_of_its_only_node(tmp_path):
    run = simulate_scenario(
        tmp_path, cluster={"max_nodes": 4, "node_startup_s": 60}, events=[build_event(10, "wipe", "node")]
    )
    assert run.faults[0].output_gap_s == pytest.approx(60, abs=6)
    assert run.final_backlog == 0


def test_small_jobs_follow_the_ideal_node_count(tmp_path):
    scenario = create_scenario(
        tmp_path,
        source={"curve": str(CURVE_PATH), "noise": 0.05},
        counter={"cost_us": 200},
        job={"count": 60, "rate_spread": 0.7},
        cluster={"max_nodes": 30},
        duration_s=300,
        time_scale=288,
        warmup_s=20,
    )
    report = build_report(scenario, Simulation(scenario).run_to_end())
    assert count_violations(report) == 0
    assert report["freshness"]["worst_job_within_target"] == 1
    assert report["machine_saving"] >= 0.85 * report["ideal_saving"]


def test_static_policy_holds_exactly_the_static_node_count(tmp_path):
    job = {"count": 8, "rate_spread": 1.0}
    scenario = create_scenario(tmp_path, counter={"cost_us": 900}, job=job, cluster={"max_nodes": 40})
    assert build_report(scenario, Simulation(scenario, "static").run_to_end())["machine_saving"] == 0


def test_command_replays_a_spreadsheet_export(tmp_path):
    traffic_path = tmp_path / "traffic.csv"
    traffic_path.write_bytes(b"\xef\xbb\xbftimestamp,value\r\n2024-02-01T18:00:00Z,0\r\n2024-02-01T18:05:00Z,80\r\n")
    arguments = ["simulate", str(write_scenario(tmp_path)), "--output", str(tmp_path), "--traffic", str(traffic_path)]
    assert main(arguments) == 0
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["mode"], report["duration_s"], report["events_appended"]) == ("simulate", 300, 150_000)


def test_command_refuses_traffic_shorter_than_the_warmup(tmp_path, capsys):
    traffic_path = tmp_path / "traffic.csv"
    traffic_path.write_text("time_s,value\n0,1\n10,2\n")
    scenario_path = write_scenario(tmp_path, warmup_s=20)
    assert main(["simulate", str(scenario_path), "--output", str(tmp_path), "--traffic", str(traffic_path)]) == 2
    assert "traffic.csv: the rows span 10 s" in capsys.readouterr().err


def test_command_refuses_state_larger_than_the_cluster(tmp_path, capsys):
    counter = {"preload_state": True, "state_bytes_per_key": 1_000_000}
    path = write_scenario(tmp_path, counter=counter, cluster={"max_nodes": 2, "disk_per_node_mb": 100})
    assert main(["simulate", str(path), "--output", str(tmp_path)]) == 2
    assert "max_nodes is 2" in capsys.readouterr().err


def test_job_with_large_state_releases_the_nodes_that_unequal_shares_save(tmp_path):
    keys = {"cost_us": 850, "preload_state": True, "state_bytes_per_key": 5000}
    operators = [build_operator(f"stage{index}", "keyed", "events:hash", **keys) for index in range(8)]
    operators += [build_operator(f"store{index}", "sink", f"stage{index}:forward") for index in range(8)]
    run = simulate_scenario(
        tmp_path,
        job={"key_groups": 1024, "operators": operators},
        source={"key_count": 100_000},
        cluster={"max_nodes": 20, "slots_per_node": 2},
        target_utilization=0.75,
        duration_s=900,
    )
    assert (len(run.nodes), sum(node.released_s is None for node in run.nodes)) in ((8, 5), (8, 6))
    assert len(run.rescales) <= 3
    assert run.freshness_s.max() < 5
