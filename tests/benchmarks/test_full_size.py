"""The whole chain of benchmarks.full_size at a tiny size, with loopback addresses as hosts."""

import json
import random
import re
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import psutil
import pytest

from benchmarks.full_size.__main__ import build_parser
from benchmarks.full_size.critical_path import count_workers_with_several_groups
from benchmarks.full_size.trace_archive import pack_trace, read_tables
from benchmarks.full_size.tracing import append_events
from streamscale.cluster.server_process import allocate_port
from streamscale.scenario.reader import read_scenario
from tests.support.tiers import ROOT_DIRECTORY
from tests.support.tools import extend_path
from tests.support.waiting import wait_until


def run_command(*arguments):
    options = build_parser().parse_args(list(map(str, arguments)))
    options.run(options)


def stop_host(process):
    descendants = psutil.Process(process.pid).children(recursive=True)
    process.terminate()
    process.wait()
    wait_until(lambda: not any(map(is_alive, descendants)), description="the end of the host's roles")


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def choose_hosts(count):
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    return [f"{network}.{index + 1}" for index in range(count)]


def run_hosts(tmp_path, hosts):
    """Run until the benchmark on the first host has ended, and pack the results."""
    extend_path()
    with ExitStack() as stack:
        for host in hosts:
            command = [sys.executable, "-m", "benchmarks.full_size", "start", tmp_path / "run", f"--host={host}"]
            command += [f"--directory={tmp_path / host}", f"--store-directory={tmp_path / host / 'second'}"]
            log_file = stack.enter_context((tmp_path / f"{host}.log").open("w"))
            stack.callback(stop_host, subprocess.Popen(command, cwd=ROOT_DIRECTORY, stdout=log_file))
        wait_until(lambda: "has exited" in (tmp_path / f"{hosts[0]}.log").read_text(), timeout_s=240)
        for host in hosts:
            run_command("pack", tmp_path / host, tmp_path / "results" / host)


def test_fleet_on_several_hosts_is_checked_and_analyzed(tmp_path, capsys):
    control, store, coordinator, agent = hosts = choose_hosts(4)
    run_command(
        *("prepare", "fleet", tmp_path / "run", "--fraction=0.003", "--duration-s=10"),
        *(f"--base-port={allocate_port() - 2}", "--control-host", control, "--store-hosts", store),
        *("--coordinator-hosts", coordinator, "--agent-hosts", agent),
    )
    run_hosts(tmp_path, hosts)
    report = json.loads((tmp_path / "results" / control / "report.json").read_text())
    assert report["job_count"] == 12 and report["events_appended"] > 1000
    assert not any(report["violations"].values())
    run_command("analyze-fleet", tmp_path / "results")
    output = capsys.readouterr().out
    assert "Mean nodes: 1.0" in output and "bench: 0.0 puts" not in output
    times_s = {"start_s": 4, "end_s": 9, "input_wait_s": 3, "checkpoint_s": 6, "log_s": 0.1}
    report["late_episodes"] = [{"job": "small-7", "shard": "", "node_ids": [agent], "rescale_reason": "", **times_s}]
    (tmp_path / "results" / control / "report.json").write_text(json.dumps(report))
    run_command("analyze-fleet", tmp_path / "results")
    assert re.search(rf"small-7 \| [a-z ]+ \| {agent} \| 3.0 \+ 6.0 \+ 0.1", capsys.readouterr().out)


def test_run_on_several_hosts_is_checked_and_analyzed(tmp_path, capsys):
    control, *others = hosts = choose_hosts(5)
    run_command(
        *("prepare", "full", tmp_path / "run", "--fraction=0.0002", "--duration-s=14", "--node-slots=1"),
        *("--node-memory-mb=4000", "--node-disk-mb=4000", f"--base-port={allocate_port() - 2}"),
        *("--control-host", control, "--store-hosts", *others[:2], "--agent-hosts", *others[2:]),
    )
    run_hosts(tmp_path, hosts)
    assert "within_target_outside_faults" in (tmp_path / control / "bench.log").read_text()
    report = json.loads((tmp_path / "results" / control / "report.json").read_text())
    assert report["events_appended"] > 4000
    assert not any(report["violations"].values())
    for directory in (tmp_path / others[1], tmp_path / others[1] / "second"):
        assert {path.name for path in directory.glob("store/minio/checkpoints/streamscale/*")} <= {"state", "output"}
    assert any((tmp_path / others[1]).glob("**/streamscale/*"))
    tables = read_tables(tmp_path / "results")
    assert {"task", "first_task", "worker", "deploy", "upload", "commit", "progress", "host"} <= tables.keys()
    assert min(tables["task"][name].max() for name in ("operator_s", "record_count", "cpu_s")) > 0
    assert min(tables["host"][f"{role}_s"].max() for role in ("worker", "agent", "coordinator", "bench", "minio")) > 0
    run_command("analyze", tmp_path / "results")
    output = capsys.readouterr().out
    for text in ("| `sessions` |", "| Committed and read |", "In the operators' functions", "2 store"):
        assert text in output


def test_day_has_the_curve_and_default_settings(tmp_path):
    hosts = ("--control-host", "a", "--store-hosts", "b", "c", "--agent-hosts", "d")
    run_command("prepare", "tenth", tmp_path / "run", "--day", "--duration-s=1830", *hosts)
    scenario = read_scenario(tmp_path / "run" / "scenario.toml")
    assert (scenario.table.time_scale, scenario.table.target_utilization) == (48, None)
    assert scenario.jobs[0].sources["events"].table.peak_rate == 150_000


def test_hosts_keep_the_tasks_of_the_same_checkpoints(tmp_path):
    for node in "ab":
        (tmp_path / node).mkdir()
        events = [("task", {"time_s": 1.8e9 + epoch / 8, "node": node, "epoch": epoch}) for epoch in range(0, 800, 8)]
        append_events(tmp_path / node, events)
        pack_trace(tmp_path / node, tmp_path / node, checkpoint_stride=4)
    tasks = read_tables(tmp_path)["task"]
    assert tasks.epoch[tasks.node == "a"].tolist() == tasks.epoch[tasks.node == "b"].tolist()
    assert 20 < len(tasks) < 100
    assert tasks.time_s == pytest.approx(1.8e9 + tasks.epoch / 8, abs=0.001)


def test_only_groups_of_one_epoch_count_as_sharing_a_worker():
    operators = np.rec.fromrecords([(0, "a"), (1, "a"), (2, "b")], names="index,group")
    one_group = [("x", 1, 0, 5, 0), ("x", 1, 0, 5, 1), ("y", 1, 0, 5, 2), ("x", 1, 0, 6, 2)]
    for rows, expected_count in ((one_group, 0), ([*one_group, ("y", 1, 0, 5, 1)], 1)):
        tasks = np.rec.fromrecords(rows, names="node,process,attempt,epoch,operator")
        assert count_workers_with_several_groups(tasks, operators) == expected_count
