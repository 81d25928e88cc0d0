"""Plays cluster.node_speeds: stops all processes of each node for a share of the time, as a busy hypervisor does.

The player is a process of its own, because a wait for bench's GIL would prolong a stop.
"""

import fcntl
import pickle
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass

from streamscale.cluster.processes import ClusterDirectory, RoleProcess, load_process
from streamscale.scenario.bench.provisioning import list_requested_nodes
from streamscale.scenario.node_speeds import NodeSpeeds
from streamscale.scenario.synthetic.steal_time import StealCounter

PERIOD_S = 0.05
# A stop wakes every thread of the node twice, so shorter ones are merged.
MIN_STOP_S = 0.01
# Steal time that a late player has missed, or has exceeded, is compensated up to this much.
MAX_DEBT_S = 0.1
MAX_WAIT_S = 0.15
DISCOVERY_INTERVAL_S = 0.1


@dataclass(frozen=True)
class SpeedPlayer:
    directory: ClusterDirectory
    speeds: NodeSpeeds
    start_time_s: float  # Unix time
    duration_s: float

    @contextmanager
    def run_process(self) -> Iterator[None]:
        """The process resumes every node and exits when its standard input closes, also if this one is killed."""
        command = [sys.executable, "-P", "-c", f"from {__name__} import play_from_stdin; play_from_stdin()"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as process:
            assert process.stdin
            pickle.dump(self, process.stdin)
            process.stdin.flush()
            yield
        if process.returncode:
            raise RuntimeError(f"the player of cluster.node_speeds exited with status {process.returncode}")

    def play_nodes(self, stopped: threading.Event) -> None:
        started_ids: set[str] = set()
        while not stopped.wait(DISCOVERY_INTERVAL_S):
            for index, node_id in enumerate(list_requested_nodes(self.directory)):
                if node_id not in started_ids and (agent := load_process(self.directory, node_id)):
                    started_ids.add(node_id)
                    threading.Thread(target=self._play_node, args=(agent, index, stopped)).start()

    def _play_node(self, agent: RoleProcess, index: int, stopped: threading.Event) -> None:
        # The random delay keeps the nodes from stopping together.
        stopped.wait(max(0.0, self.start_time_s - time.time()) + random.uniform(0, PERIOD_S))
        debt_s, previous_s = 0.0, max(0.0, time.time() - self.start_time_s)
        with closing(StealCounter(self.directory.root, agent.name)) as counter:
            while not stopped.is_set() and (time_s := time.time() - self.start_time_s) < self.duration_s:
                speeds = self.speeds.get_speeds(max(0.0, time_s))
                steal_share = 1 - speeds[index % len(speeds)]
                debt_s = min(max(debt_s + steal_share * (time_s - previous_s), -MAX_DEBT_S), MAX_DEBT_S)
                if debt_s >= MIN_STOP_S:
                    if load_process(self.directory, agent.name) is None:
                        return  # The node was released.
                    debt_s -= _stop_node(agent, counter, min(debt_s, PERIOD_S))
                previous_s = time_s
                next_stop_s = min((MIN_STOP_S - debt_s) / max(steal_share, 1e-9), MAX_WAIT_S)
                stopped.wait(max(PERIOD_S * (1 - steal_share), next_stop_s))


def _stop_node(agent: RoleProcess, counter: StealCounter, duration_s: float) -> float:
    """Return the time for which the node was stopped. A fault that has suspended the speed stands in for the stop."""
    try:
        fcntl.flock(counter.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        time.sleep(duration_s)
        return duration_s
    try:
        agent.pause()
        start_s = time.monotonic()
        time.sleep(duration_s)
        counter.add_time(stopped_s := time.monotonic() - start_s)
    finally:
        agent.resume()
        fcntl.flock(counter.descriptor, fcntl.LOCK_UN)
    return stopped_s


@contextmanager
def suspend_node_speed(directory: ClusterDirectory, node_id: str) -> Iterator[None]:
    """Keep the player from signalling the node, since its SIGCONT would end a fault's pause."""
    with closing(StealCounter(directory.root, node_id)) as counter:
        fcntl.flock(counter.descriptor, fcntl.LOCK_EX)
        yield


def play_from_stdin() -> None:
    player: SpeedPlayer = pickle.load(sys.stdin.buffer)
    stopped = threading.Event()
    threading.Thread(target=player.play_nodes, args=(stopped,)).start()
    sys.stdin.buffer.read()
    stopped.set()
