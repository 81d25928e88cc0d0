"""Plays one compressed day on real Flink under `streamscale flink --apply`, with one job per policy.

Usage: python -m benchmarks.flink.day [--time-scale 120]. Prints one JSON line per policy, with the saving that
`streamscale flink --report` predicts from the same day in Prometheus.
"""

import argparse
import contextlib
import json
import math
import tempfile
import time
from pathlib import Path

import numpy as np

from streamscale.autoscaler.settings import DAY_S, DEFAULT_TARGET_UTILIZATION
from tests.support.cluster import run_command
from tests.support.flink.autoscaler import run_autoscaler
from tests.support.flink.cluster import PIPELINE_CONFIG, FlinkCluster, Traffic
from tests.support.flink.prometheus import run_prometheus

# The curve, its start and the noise of scenarios/day.toml.
CURVE_PATH = Path(__file__).resolve().parents[2] / "scenarios/curves/video-evening.csv"
CURVE_START_S = 70800
NOISE = 0.03
PEAK_RATE = 30000
# Name -> (partitioning, microseconds per record). At the peak their loads are those of day.toml's keyed groups.
STAGES = {"sessions": ("hash", 480), "titles": ("hash", 250)}
PEAK_PARALLELISM = {
    name: math.ceil(PEAK_RATE * cost_us / 1e6 / DEFAULT_TARGET_UTILIZATION) for name, (_, cost_us) in STAGES.items()
}
STATIC_SLOT_COUNT = 1 + sum(PEAK_PARALLELISM.values())
WARMUP_S = 20
SAMPLE_INTERVAL_S = 0.5
FRESHNESS_TARGET_S = 5


class MeasuredJob:
    """Samples a job's slots and lag from Flink, independently of the autoscaler."""

    def __init__(self, cluster: FlinkCluster, name: str, traffic: Traffic):
        stages = [f"{stage}:{edge}:{PEAK_PARALLELISM[stage]}:{cost}:0" for stage, (edge, cost) in STAGES.items()]
        self._cluster = cluster
        self._job_id = cluster.submit_job("PipelineJob", name, traffic.path, *stages)
        self._source_id = cluster.get_vertex(self._job_id, "events")["id"]
        self.slot_counts: list[int] = []
        self.read_counts: list[float] = []

    def add_sample(self) -> None:
        details = self._cluster.get_json(f"/jobs/{self._job_id}")
        slot_count = sum(vertex["parallelism"] for vertex in details["vertices"])
        self.slot_counts.append(slot_count if details["state"] == "RUNNING" else self.slot_counts[-1])
        read_count = self._cluster.get_metric_sum(self._job_id, self._source_id, "Source__events.nextIndex")
        self.read_counts.append(read_count if read_count and read_count > 0 else (self.read_counts or [0])[-1])


def predict_saving(flink_url: str, prometheus_url: str, directory: Path, arguments: list) -> dict:
    arguments = [*arguments, "--duration-s", 10, "--interval-s", 1, "--step-s", 3, "--directory", directory]
    run_command(
        "flink", flink_url, "--report", directory, "--prometheus", prometheus_url, *arguments
    ).check_returncode()
    return json.loads((directory / "report.json").read_text())["jobs"][0]


def play_day(directory: Path, policies: list[str], time_scale: float, seed: int) -> None:
    curve_times_s, curve_values = np.loadtxt(CURVE_PATH, delimiter=",", skiprows=1, unpack=True)
    random = np.random.default_rng(seed)
    slot_count = STATIC_SLOT_COUNT * (2 * len(policies) + 1)
    config = {**PIPELINE_CONFIG, "taskmanager.numberOfTaskSlots": slot_count}
    with contextlib.ExitStack() as stack:
        prometheus_url, reporter_config = stack.enter_context(run_prometheus(directory / "prometheus"))
        cluster = stack.enter_context(FlinkCluster(directory, 1, config | reporter_config))
        traffic = Traffic(directory / "traffic")
        jobs = {policy: MeasuredJob(cluster, policy, traffic) for policy in policies}
        # The prediction reads a job that is never rescaled, as a user's is. Restarts leave dips in Prometheus' rates.
        MeasuredJob(cluster, "unscaled", traffic)
        readers = {}
        for policy in policies:
            (directory / policy).mkdir()
            arguments = ["--job", policy, "--policy", policy, "--time-scale", str(time_scale)]
            readers[policy] = stack.enter_context(run_autoscaler(cluster.url, directory / policy, *arguments))
        times_s, arrived_counts = [], []
        duration_s = WARMUP_S + DAY_S / time_scale
        noise = random.normal(1, NOISE, math.ceil(duration_s))
        start_s = time.monotonic()
        while (elapsed_s := time.monotonic() - start_s) < duration_s:
            value = np.interp((CURVE_START_S + elapsed_s * time_scale) % DAY_S, curve_times_s, curve_values)
            traffic.set_rate(PEAK_RATE * value / curve_values.max() * noise[int(elapsed_s)])
            times_s.append(elapsed_s)
            arrived_counts.append(traffic.get_arrived_count())
            for job in jobs.values():
                job.add_sample()
            time.sleep(-(time.monotonic() - start_s) % SAMPLE_INTERVAL_S)

        is_measured = np.array(times_s) >= WARMUP_S
        for policy, job in jobs.items():
            lags_s = (times_s - np.interp(job.read_counts, arrived_counts, times_s))[is_measured]
            mean_slot_count = np.array(job.slot_counts)[is_measured].mean()
            rescales = readers[policy].get_rescales(policy)
            arguments = ["--job", "unscaled", "--policy", policy, "--time-scale", time_scale, "--history-s", duration_s]
            prediction = predict_saving(cluster.url, prometheus_url, directory / f"{policy}-report", arguments)
            result = {
                "slot_seconds": mean_slot_count * DAY_S / time_scale,
                "slot_saving": 1 - mean_slot_count / STATIC_SLOT_COUNT,
                "predicted_slot_saving": 1 - prediction["mean_slot_count"] / STATIC_SLOT_COUNT,
                "predicted_rescale_count": prediction["rescales_per_day"],
                "rescale_count": len(rescales),
                "median_pause_s": np.median([entry["pause_s"] for entry in rescales if entry["pause_s"]] or [0]),
                "lag_p99_s": np.percentile(lags_s, 99),
                "lag_max_s": lags_s.max(),
                "lag_within_target": (lags_s <= FRESHNESS_TARGET_S).mean(),
            }
            print(json.dumps({"policy": policy} | {key: round(value, 3) for key, value in result.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--policies", nargs="+", default=["default", "flink-rules"])
    parser.add_argument("--time-scale", type=float, default=120, help="120 plays the day in 12 minutes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="a new directory that keeps the logs and decision histories")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        play_day(arguments.output or Path(directory), arguments.policies, arguments.time_scale, arguments.seed)


if __name__ == "__main__":
    main()
