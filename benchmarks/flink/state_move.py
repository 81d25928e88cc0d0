"""Measures the commit pause and record gap of rescales and SIGKILLs at 3 GB, on tuned Flink and on streamscale.

Usage: python -m benchmarks.flink.state_move [--systems flink streamscale]. Prints one JSON line per system.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from functools import partial
from itertools import pairwise
from pathlib import Path

from tests.support.flink.cluster import FlinkCluster, Traffic
from tests.support.waiting import wait_until

DIRECTORY = Path(__file__).resolve().parent
RESCALE_SCENARIO = DIRECTORY.parents[1] / "scenarios/state-move.toml"
KILL_SCENARIO = DIRECTORY / "state-kill.toml"
CHECKPOINT_INTERVAL_MS = 1000
# Before each measurement, so that RocksDB's compaction after the previous rescale has ended.
COMPACTION_DELAY_S = 15
RAMP_S = 10
TUNED_CONFIG = {
    "taskmanager.memory.process.size": "4096m",
    "taskmanager.memory.managed.fraction": 0.6,
    "pipeline.object-reuse": "true",
    "state.backend.type": "rocksdb",
    "execution.checkpointing.incremental": "true",
    "execution.state-recovery.from-local": "true",
    "execution.checkpointing.local-backup.enabled": "true",
    "state.backend.rocksdb.use-ingest-db-restore-mode": "true",
    "state.backend.rocksdb.incremental-restore-async-compact-after-rescale": "true",
    "state.backend.rocksdb.rescaling.use-delete-files-in-range": "true",
    "state.backend.rocksdb.use-bloom-filter": "true",
    "heartbeat.interval": "500ms",
    "heartbeat.timeout": "10s",
    "heartbeat.rpc-failure-threshold": 1,
    "web.checkpoints.history": 300,
}


class FlinkRun:
    def __init__(self, cluster: FlinkCluster, job_id: str):
        self._cluster = cluster
        self._job_id = job_id

    def wait_for_steady_state(self, rate: float) -> None:
        source_id = self._cluster.get_vertex(self._job_id, "events")["id"]

        def is_steady():
            backlog = self._cluster.get_metric_sum(self._job_id, source_id, "Source__events.pendingRecords")
            recent_count = sum(commit_ms > time.time() * 1000 - 3500 for commit_ms in self._get_commit_times())
            return backlog is not None and backlog < rate and recent_count >= 3

        wait_until(is_steady, timeout_s=600, interval_s=0.5)

    def measure_restart(self, action) -> dict[str, float]:
        def has_recovered():
            resumed_ms = self._get_latest_marker("FIRST_RECORD")
            return resumed_ms > action_ms and sum(time_ms > resumed_ms for time_ms in self._get_commit_times()) >= 4

        previous_commit_ms = self._get_commit_times()[-1]
        action_ms = time.time() * 1000
        action()
        wait_until(has_recovered, timeout_s=300, interval_s=0.5)
        commits_ms = [time_ms for time_ms in self._get_commit_times() if time_ms >= previous_commit_ms]
        longest_gap_ms = max(end - start for start, end in pairwise(commits_ms))
        resumed_ms = self._get_latest_marker("FIRST_RECORD")
        return {
            "commit_pause_s": (longest_gap_ms - CHECKPOINT_INTERVAL_MS) / 1000,
            "record_gap_s": (resumed_ms - self._get_latest_marker("LAST_RECORD")) / 1000,
            "action_to_resume_s": round(resumed_ms - action_ms) / 1000,
        }

    def _get_commit_times(self) -> list[int]:
        history = self._cluster.get_json(f"/jobs/{self._job_id}/checkpoints")["history"]
        return sorted(entry["latest_ack_timestamp"] for entry in history if entry["status"] == "COMPLETED")

    def _get_latest_marker(self, marker: str) -> int:
        outputs = (path.read_text() for path in self._cluster.directory.glob("taskmanager-*.out"))
        return max(int(time_ms) for output in outputs for time_ms in re.findall(marker + r" (\d+)", output))


def measure_flink(directory: Path, arguments: argparse.Namespace) -> dict:
    scenario = tomllib.loads(RESCALE_SCENARIO.read_text())
    source, operator = scenario["jobs"][0]["sources"][0], scenario["jobs"][0]["operators"][0]
    low, high, rate = operator["min_parallelism"], operator["max_parallelism"], source["peak_rate"]
    key_count = arguments.flink_key_count or source["key_count"]
    # The rate at which the lower parallelism reaches the target utilization, so an autoscaler would scale up.
    scale_up_rate = low * scenario["target_utilization"] / operator["cost_us"] * 1e6
    config = TUNED_CONFIG | dict(option.split("=", 1) for option in arguments.flink_config)
    rescales, kills = [], []
    with FlinkCluster(directory, high, config, [DIRECTORY / "jobs"]) as cluster:
        traffic = Traffic(directory / "traffic", backlog=key_count)
        state_arguments = operator["state_bytes_per_key"], operator.get("state_update_bytes", 0), operator["cost_us"]
        job_id = cluster.submit_job("StateMoveJob", traffic.path, low, key_count, *state_arguments)
        run = FlinkRun(cluster, job_id)
        vertex_id = cluster.get_vertex(job_id, "keyed")["id"]
        run.wait_for_steady_state(rate)
        state_bytes = cluster.get_json(f"/jobs/{job_id}/checkpoints")["latest"]["completed"]["state_size"]
        for index in range(2 * arguments.flink_rescale_pairs + arguments.flink_kills):
            traffic.set_rate(rate)
            time.sleep(COMPACTION_DELAY_S)
            run.wait_for_steady_state(rate)
            if index >= 2 * arguments.flink_rescale_pairs:
                subtask = cluster.get_json(f"/jobs/{job_id}/vertices/{vertex_id}")["subtasks"][index % low]
                kills.append(run.measure_restart(cluster.processes[subtask["taskmanager-id"]].kill))
                cluster.start_taskmanager()
                cluster.wait_for_taskmanagers()
            elif index % 2:
                rescales.append(run.measure_restart(partial(cluster.set_parallelism, job_id, vertex_id, low)))
            else:
                for second in range(1, RAMP_S + 1):
                    traffic.set_rate(rate + (scale_up_rate - rate) * second / RAMP_S)
                    time.sleep(1)
                rescales.append(run.measure_restart(partial(cluster.set_parallelism, job_id, vertex_id, high)))
    return {
        "state_mb": round(state_bytes / 1e6),
        "rescale_commit_pause_s": [rescale["commit_pause_s"] for rescale in rescales],
        "rescale_record_gap_s": [rescale["record_gap_s"] for rescale in rescales],
        "kill_commit_pause_s": [kill["commit_pause_s"] for kill in kills],
        "kill_record_gap_s": [kill["action_to_resume_s"] for kill in kills],
    }


def run_scenario(scenario_path: Path, output_directory: Path) -> dict:
    command = [sys.executable, "-m", "streamscale", "bench", scenario_path, "--output", output_directory]
    subprocess.run([*command, "--rescale-mode", "live"], check=True, stdout=sys.stderr)
    return json.loads((output_directory / "report.json").read_text())


def measure_streamscale(directory: Path, arguments: argparse.Namespace) -> dict:
    rescales = run_scenario(RESCALE_SCENARIO, directory / "rescale")["rescales"]
    faults = run_scenario(KILL_SCENARIO, directory / "kill")["faults"]
    return {
        "rescales": {name: value for name, value in rescales.items() if isinstance(value, int | float)},
        "kill_commit_pause_s": [round(fault["output_gap_s"] - CHECKPOINT_INTERVAL_MS / 1000, 3) for fault in faults],
    }


def main() -> None:
    systems = {"flink": measure_flink, "streamscale": measure_streamscale}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=systems, default=list(systems))
    parser.add_argument("--flink-rescale-pairs", type=int, default=3, help="each scales up, then down")
    parser.add_argument("--flink-kills", type=int, default=3)
    parser.add_argument("--flink-key-count", type=int, help="default: the scenario's key_count")
    parser.add_argument("--flink-config", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    for system in arguments.systems:
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps({"system": system, **systems[system](Path(directory), arguments)}), flush=True)


if __name__ == "__main__":
    main()
