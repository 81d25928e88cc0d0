"""cluster.node_speeds on real processes."""

import json
import subprocess
import time
from contextlib import ExitStack, closing

import msgspec
import numpy as np
import psutil
import pytest

from streamscale.cli.main import main
from streamscale.cluster.config import ClusterAccess, NodeSize
from streamscale.cluster.processes import ClusterDirectory, acquire_exclusive_lock, create_agent_process
from streamscale.scenario.bench.provisioning import list_requested_nodes, log_node_request
from streamscale.scenario.bench.steal import SpeedPlayer, suspend_node_speed
from streamscale.scenario.node_speeds import NodeSpeeds
from streamscale.scenario.synthetic import steal_time
from streamscale.scenario.synthetic.steal_time import StealCounter
from tests.support.scenarios import build_event, write_scenario
from tests.support.waiting import wait_until


def read_steal_s(directory, node_id):
    with closing(StealCounter(directory.root, node_id)) as counter:
        return counter.read_total_s()


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "processes").mkdir()
    return ClusterDirectory(tmp_path)


@pytest.fixture
def start_node(directory):
    """Return a function that registers an idle process as the agent of a requested node."""

    def start_process(node_id):
        process = stack.enter_context(subprocess.Popen(["sleep", "600"], start_new_session=True))
        stack.callback(process.kill)
        access = ClusterAccess(metadata_url="", store_url="", credentials_directory="")
        agent = create_agent_process(directory, access, node_id, NodeSize())
        agent.pid_path.write_text(str(process.pid))
        assert acquire_exclusive_lock(stack.enter_context(agent.pid_path.open()))
        (directory.processes / f"{node_id}.json").write_bytes(msgspec.json.encode(agent.spec))
        log_node_request(directory, node_id)
        return agent

    with ExitStack() as stack:
        yield start_process


def create_player(directory, *speeds):
    return SpeedPlayer(directory, NodeSpeeds(np.ones(1), np.array([speeds])), time.time(), 600)


def is_stopped(agent):
    return psutil.Process(agent.get_pid()).status() == psutil.STATUS_STOPPED


def test_nodes_take_repeating_columns_in_the_order_of_their_requests(directory, start_node):
    agents = [start_node("z"), start_node("y")]
    with create_player(directory, 0.2, 1).run_process():
        wait_until(lambda: is_stopped(agents[0]))
        agents.append(start_node("x"))
        wait_until(lambda: min(read_steal_s(directory, "z"), read_steal_s(directory, "x")) > 0.3)
    assert read_steal_s(directory, "y") == 0
    assert not any(map(is_stopped, agents))


def test_player_does_not_resume_a_node_that_a_fault_has_paused(directory, start_node):
    paused, _ = start_node("paused"), start_node("other")
    with create_player(directory, 0.5).run_process():
        wait_until(lambda: read_steal_s(directory, "paused"))
        with suspend_node_speed(directory, "paused"):
            paused.pause()
            paused_steal_s, other_steal_s = read_steal_s(directory, "paused"), read_steal_s(directory, "other")
            wait_until(lambda: read_steal_s(directory, "other") > other_steal_s + 0.3)
            assert is_stopped(paused)
            assert read_steal_s(directory, "paused") == paused_steal_s
        wait_until(lambda: read_steal_s(directory, "paused") > paused_steal_s)


def test_sleep_counts_only_the_time_in_which_the_node_runs(directory, monkeypatch):
    class StolenTime:
        """Three quarters of each sleep are stolen."""

        now_s = 0.0

        def monotonic(self):
            return self.now_s

        def sleep(self, duration_s):
            self.now_s += duration_s + 1e-6
            counter.add_time(0.75 * duration_s)

    monkeypatch.setattr(steal_time, "time", clock := StolenTime())
    with closing(StealCounter(directory.root, "node")) as counter:
        counter.sleep_running(2, clock.sleep)
    assert clock.now_s == pytest.approx(8, abs=0.01)


def test_bench_slows_the_nodes_and_their_output_is_correct(tmp_path):
    (tmp_path / "speeds.csv").write_text("time_s,a,b\n0,1,0.5\n")
    path = write_scenario(
        tmp_path,
        duration_s=4,
        cluster={"max_nodes": 2, "node_startup_s": 0, "node_speeds": "speeds.csv"},
        counter={"cost_us": 300, "cost_mode": "wait"},
        events=[build_event(2, "pause", "node", duration_s=0.3)],
    )
    output_directory = tmp_path / "output"
    assert main(["bench", str(path), f"--output={output_directory}", "--first-speed-column=1", "--keep-data"]) == 0
    directory = ClusterDirectory(next(output_directory.glob("cluster-*")))
    assert read_steal_s(directory, list_requested_nodes(directory)[0]) > 0
    assert json.loads((output_directory / "report.json").read_text())["faults"][0]["processes"]
