"""Whole runs on real processes."""

import json

import psutil
import pytest

from streamscale.cli.main import main
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.errors import InvalidInputError
from streamscale.scenario.bench.benchmark import BenchOptions, bench_running_cluster
from tests.support.scenarios import build_event, build_operator, create_scenario, write_scenario
from tests.support.waiting import wait_until


def run_bench(scenario_path, *options):
    output_directory = scenario_path.parent / "output"
    exit_status = main(["bench", str(scenario_path), "--output", str(output_directory), *options])
    report = json.loads((output_directory / "report.json").read_text())
    assert {name: count for name, count in report["violations"].items() if count} == {}
    assert exit_status == 0
    return report


@pytest.mark.parametrize("is_per_record", [False, True])
def test_complex_graph_equals_the_sequential_run(tmp_path, is_per_record):
    sources = [
        {"name": "views", "peak_rate": 2000, "partitions": 5, "key_count": 300, "initial_parallelism": 2},
        {"name": "clicks", "peak_rate": 500, "partitions": 3, "key_count": 2, "event_bytes": 10},
    ]
    operators = [
        build_operator("split", "map", "views:rebalance", selectivity=2.5, initial_parallelism=3),
        build_operator("left", "keyed", "split:hash clicks:hash", state_update_bytes=9, preload_state=True),
        build_operator("right", "map", "split:hash", key_count=1000, selectivity=0.5, initial_parallelism=2),
        build_operator("merge", "keyed", "right:hash left:rebalance", key_count=7, selectivity=1.3, cost_us=1),
        build_operator("short", "window", "merge:hash", window_s=0.3, state_bytes_per_key=0, initial_parallelism=2),
        build_operator("long", "window", "short:hash left:hash", window_s=1, key_count=3, state_update_bytes=64),
        build_operator("final", "keyed", "long:hash short:hash merge:hash merge:hash", initial_parallelism=2),
        build_operator("combined", "window", "short:hash split:hash", window_s=0.5, key_count=5, combine=True),
        build_operator("store", "sink", "final:forward"),
        build_operator("totals", "sink", "combined:hash long:hash"),
        build_operator("archive", "sink", "long:rebalance", key_count=1, max_rate=1000),
    ]
    events = [
        build_event(1, "set_hot_key", "views", 0.5, duration_s=1),
        *([] if is_per_record else [build_event(1.5, "set_selectivity", "right", 1.7, ramp_s=1)]),
        build_event(2, "add_backlog", "clicks", 3000),
        build_event(2, "slow", "node", 0.5),
        build_event(3, "scale_traffic", "clicks", 0),
    ]
    # Only direct children: a session's PostgreSQL server starts autovacuum processes at any time.
    children = set(psutil.Process().children())
    job = {"sources": sources, "operators": operators, "count": 2, "per_record": is_per_record}
    report = run_bench(
        write_scenario(tmp_path, duration_s=4, job=job, events=events), "--store", str(tmp_path / "store")
    )
    assert not list((tmp_path / "store").iterdir())
    assert report["events_appended"] == pytest.approx(2 * (8000 + 1500 + 3000), abs=16)
    assert min(report["store"].values()) > 0
    assert [len(fault["processes"]) for fault in report["faults"]] == [1]
    assert {path.name for path in (tmp_path / "output").iterdir()} == {"report.json", "report.html", "logs"}
    assert {child for child in psutil.Process().children() if child.status() != "zombie"} <= children


def test_per_record_state_survives_a_rescale_and_a_lost_node(tmp_path):
    path = write_scenario(
        tmp_path,
        duration_s=10,
        time_scale=60,
        job={"per_record": True},
        source={"event_bytes": 32, "initial_parallelism": 1},
        counter={"cost_us": 1200, "cost_mode": "wait", "preload_state": True, "initial_parallelism": 1},
        events=[build_event(7, "wipe", "node", duration_s=1)],
    )
    report = run_bench(path)
    assert report["faults"][0]["processes"]
    assert report["rescale_history"]


def test_fault_of_each_role_leaves_output_correct(tmp_path):
    events = [
        build_event(0, "start_controller"),
        build_event(0, "fail_provisioning", duration_s=3),
        build_event(1, "wipe", "node", duration_s=1),
        build_event(3, "partition", "coordinator", duration_s=4),
        build_event(4, "pause", "controller", duration_s=1),
        build_event(7, "kill", "metadata"),
        build_event(99, "kill", "node"),
    ]
    counter = {"cost_us": 2000, "cost_mode": "wait", "preload_state": True}
    report = run_bench(write_scenario(tmp_path, duration_s=12, counter=counter, events=events))
    assert [len(fault["processes"]) for fault in report["faults"]] == [1, 1, 1, 1, 0]
    assert report["faults"][-1]["fired_at_s"] is None


def test_running_cluster_is_reused_and_left_without_jobs(tmp_path):
    scenario_path = write_scenario(tmp_path, duration_s=1)
    with LocalCluster(tmp_path / "cluster", LocalClusterOptions()) as cluster:
        options = [
            *("--controller", cluster.controller_urls[0], "--credentials", cluster.access.credentials_directory),
            *("--metadata", cluster.access.metadata_url, "--store", cluster.access.store_url),
        ]
        for _ in range(2):
            assert run_bench(scenario_path, *options)["events_appended"] == pytest.approx(1000, abs=8)
        wait_until(lambda: [job.state for job in cluster.create_client().list_jobs()] == ["cancelled"] * 2)


def test_events_that_wait_for_a_rescale_reach_workers_without_a_coordinator(tmp_path):
    events = [
        build_event(0, "kill", "coordinator", during_rescale=True),
        build_event(0, "add_backlog", "events", 500, during_rescale=True),
        build_event(0, "set_selectivity", "counter", 2, during_rescale=True),
    ]
    counter = {"cost_us": 1200, "cost_mode": "wait", "initial_parallelism": 1}
    report = run_bench(write_scenario(tmp_path, duration_s=20, time_scale=600, counter=counter, events=events))
    assert report["faults"][0]["fired_at_s"] is not None
    assert report["events_appended"] == pytest.approx(20_500, abs=8)


def test_faults_are_refused_on_a_running_cluster(tmp_path):
    scenario = create_scenario(tmp_path, events=[build_event(1, "kill", "node")])
    with pytest.raises(InvalidInputError, match=r"events\[0\]: action kill needs a cluster that bench starts"):
        bench_running_cluster(scenario, None, BenchOptions())
