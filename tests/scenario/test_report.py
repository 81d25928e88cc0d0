import json

import numpy as np
import pytest

from streamscale.cli.scenario_arguments import publish_report
from streamscale.scenario.measurements import (
    FaultMeasurement,
    NodeInterval,
    OutputViolations,
    RescaleMeasurement,
    RunMeasurements,
)
from streamscale.scenario.report import build_report
from tests.support.scenarios import build_event, create_scenario

TIMES_S = np.arange(1001) / 10


def build_parallelism(count):
    return {"events": 1, "counter": count, "store": count}


def build_rescale(decided_s, count, is_completed=True, **fields):
    return RescaleMeasurement("job", decided_s, decided_s + 2, is_completed, build_parallelism(count), **fields)


def build_freshness(*spikes):
    freshness_s = np.ones((len(TIMES_S), 1))
    for from_s, to_s, value in spikes:
        freshness_s[from_s * 10 : to_s * 10] = value
    return freshness_s


def create_report(tmp_path, scenario_keys=None, **fields):
    scenario = create_scenario(tmp_path, counter={"cost_us": 5500}, warmup_s=20, **(scenario_keys or {}))
    defaults = {
        "mode": "simulate",
        "policy": "default",
        "rescale_mode": "live",
        "times_s": TIMES_S,
        "freshness_s": build_freshness(),
        "source_rates": TIMES_S,
        "backlogs": TIMES_S,
        "nodes": [NodeInterval(-5)],
        "busy_slot_s": 100,
        "initial_parallelism": {"job": build_parallelism(8)},
        "rescales": [],
        "deferred": {},
        "refused": {},
        "over_capacity_count": 0,
        "events_appended": 1,
        "final_backlog": 0,
    }
    return build_report(scenario, RunMeasurements(**defaults | fields))


def test_node_time_excludes_warmup_and_includes_minimum_billing(tmp_path):
    nodes = [NodeInterval(-5), NodeInterval(-5, 10), NodeInterval(-5, 30), NodeInterval(50, 51), NodeInterval(101)]
    report = create_report(tmp_path, {"time_scale": 6, "cluster": {"max_nodes": 9, "min_billing_s": 60}}, nodes=nodes)
    assert (report["node_seconds"], report["peak_node_count"], report["static_node_count"]) == (100, 2, 4)
    assert report["machine_saving"] == 1 - 100 / 320
    assert report["utilization"]["mean"] == 0.5
    assert report["saving_limit"] == pytest.approx(1 - 5.5 / 8, abs=0.001)


def test_net_cost_includes_the_control_plane_and_store_requests(tmp_path):
    prices = {"node_per_hour": 1, "control_plane_per_hour": 0.5, "put_or_list_per_1000": 0.05, "get_per_1000": 0.01}
    report = create_report(tmp_path, {"prices": prices}, store_put_count=150, store_list_count=50, store_get_count=1000)
    expected = {"nodes": 1, "control_plane": 0.5, "store_requests": 0.72, "total": 2.22, "static_nodes": 4}
    assert report["cost_per_hour"] == pytest.approx(expected | {"net_saving": 0.445})


def test_time_over_target_is_attributed_to_the_latest_fault(tmp_path):
    faults = [
        FaultMeasurement("slow", "node", 30),
        FaultMeasurement("kill", "node", 70),
        FaultMeasurement("kill", "node"),
    ]
    report = create_report(tmp_path, faults=faults, freshness_s=build_freshness((45, 50, 6), (55, 57, 6), (73, 77, 9)))
    assert [fault["over_target_s"] for fault in report["faults"]] == [pytest.approx(7), pytest.approx(4), None]
    assert report["faults"][0]["recovered_s"] == pytest.approx(47)
    assert report["freshness"]["over_target_s"] == pytest.approx(11, abs=0.1)


def test_freshness_excludes_warmup_but_timeline_includes_it(tmp_path):
    report = create_report(tmp_path, freshness_s=build_freshness((5, 6, 30), (40, 48, 7)))
    assert report["freshness"]["max_s"] == 7
    assert report["freshness"]["within_target"] == pytest.approx(0.9, abs=0.001)
    assert max(point["freshness_s"] for point in report["timeline"]) == 30
    assert np.diff([point["t_s"] for point in report["timeline"]]) == pytest.approx([100 / 199] * 199, abs=1e-5)


def test_rescales_migrations_and_aborts_are_counted_separately(tmp_path):
    rescales = [
        build_rescale(5, 7, pause_s=9),
        build_rescale(30, 6, bytes_moved=10),
        build_rescale(40, 6, bytes_moved=5, pause_s=0.3),
        build_rescale(50, 2, is_completed=False),
    ]
    report = create_report(tmp_path, rescales=rescales)
    expected = {"count": 1, "migrations": 1, "aborted": 1, "bytes_moved": 15, "max_pause_s": 0.3, "max_duration_s": 2}
    assert expected.items() <= report["rescales"].items()
    assert list(dict.fromkeys(point["parallelism"]["store"] for point in report["timeline"])) == [8, 7, 6]


@pytest.mark.parametrize(("second_s", "factor", "expected_count"), [(50, 1.05, 2), (50, 1.2, 0), (61, 1.05, 0)])
def test_reversal_needs_steady_demand_within_the_window(tmp_path, second_s, factor, expected_count):
    keys = {"time_scale": 100, "events": [build_event(40, "scale_traffic", "events", factor)]}
    report = create_report(tmp_path, keys, rescales=[build_rescale(30, 7), build_rescale(second_s, 8)])
    assert report["rescales"]["reversals"] == expected_count


def test_lag_figures_leave_out_faults_and_rescales_that_start_late(tmp_path):
    report = create_report(
        tmp_path,
        freshness_s=build_freshness((31, 34, 6), (45, 51, 8), (51, 55, 20), (71, 80, 40)),
        rescales=[build_rescale(30, 9, is_completed=False), build_rescale(50, 10), build_rescale(70, 11, pause_s=6)],
        faults=[FaultMeasurement("kill", "node", 70.5, output_gap_s=7), FaultMeasurement("kill", "controller")],
    )
    assert {"max_lag_increase_s": 5, "max_lag_window_s": 3, "max_pause_s": 0}.items() <= report["rescales"].items()
    assert [(fault["fired_at_s"], fault["recovered_s"]) for fault in report["faults"]] == [(70.5, 9.5), (None, None)]


def test_history_violations(tmp_path):
    mismatched = RescaleMeasurement("job", 1, 2, True, build_parallelism(3) | {"store": 4})
    report = create_report(tmp_path, rescales=[mismatched, build_rescale(30, 65), build_rescale(31, 5)])
    expected = {"lost": None, "forward_mismatch": 1, "out_of_bounds": 2, "concurrent_rescales": 1}
    assert expected.items() <= report["violations"].items()


@pytest.mark.parametrize("lost_count", [0, 1])
def test_exit_status_reflects_violations(tmp_path, lost_count):
    report = create_report(tmp_path, mode="bench", output_violations=OutputViolations(lost=lost_count))
    assert publish_report(report, tmp_path / "output") == lost_count
    assert json.loads((tmp_path / "output" / "report.json").read_text()) == report
