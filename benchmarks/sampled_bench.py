"""Run `streamscale bench` on a cluster whose faults come from outside, and print each rollback's time over the target.

Arguments that this script does not know go to `streamscale bench`.
"""

import argparse
import itertools
import json
import math
from pathlib import Path
from unittest import mock

import numpy as np

from streamscale.cli.main import main as run_command
from streamscale.scenario.bench import benchmark

CPU_INTERVAL_SAMPLE_COUNT = 20
# A fault's effects end when freshness has been within this margin of its earlier maximum for STEADY_WINDOW_S.
STEADY_MARGIN_S = 0.25
STEADY_WINDOW_S = 5.0


def find_rollback_times(samples):
    """The first summary of an attempt still has the last commit of the previous one."""
    pairs = itertools.pairwise(samples)
    return sorted({after["last_commit_time_s"] for before, after in pairs if after["attempt"] != before["attempt"]})


def measure_fault(times_s, freshness_s, target_s, start_s, next_start_s):
    def get_maximum(from_s, until_s):
        return float(freshness_s[(from_s <= times_s) & (times_s < until_s)].max(initial=0))

    steady_s = min(target_s, get_maximum(start_s - STEADY_WINDOW_S, start_s) + STEADY_MARGIN_S)
    end_s = start_s + 1
    while end_s < next_start_s and get_maximum(end_s, end_s + STEADY_WINDOW_S) > steady_s:
        end_s = min(end_s + 1, next_start_s)
    durations_s = np.diff(times_s.clip(start_s, end_s), prepend=start_s)
    return {
        "start_s": start_s,
        "end_s": end_s,
        "max_freshness_s": get_maximum(start_s, end_s),
        "over_target_s": float(durations_s @ (freshness_s > target_s)),
    }


def summarize_samples(report, measurements, samples):
    start_time_s, warmup_s, duration_s = report["start_time_s"], report["warmup_s"], report["duration_s"]
    samples = [each for each in samples if warmup_s <= each["time_s"] - start_time_s <= duration_s]
    is_measured = (warmup_s <= measurements.times_s) & (measurements.times_s <= duration_s)
    times_s, freshness_s = measurements.times_s[is_measured], measurements.freshness_s.max(axis=1)[is_measured]
    target_s = report["freshness"]["target_s"]
    starts_s = [time_s - start_time_s for time_s in find_rollback_times(samples)]
    faults = [
        measure_fault(times_s, freshness_s, target_s, *each) for each in itertools.pairwise([*starts_s, math.inf])
    ]
    is_steady = np.ones(len(times_s), bool)
    for fault in faults:
        is_steady &= (times_s < fault["start_s"]) | (fault["end_s"] <= times_s)
    cpu_intervals = itertools.pairwise(samples[::CPU_INTERVAL_SAMPLE_COUNT])
    return {
        "faults": faults,
        "within_target_outside_faults": float((freshness_s[is_steady] <= target_s).mean()),
        "p99_outside_faults_s": float(np.quantile(freshness_s[is_steady], 0.99)),
        "max_outside_faults_s": float(freshness_s[is_steady].max()),
        "coordinator_cores": get_coordinator_cores(samples[0], samples[-1]),
        "max_coordinator_cores": max(itertools.starmap(get_coordinator_cores, cpu_intervals), default=None),
    } | {f"max_{key}": max(each[key] for each in samples) for key in ("subtask_count", "worker_count", "state_bytes")}


def get_coordinator_cores(first, last):
    return (last["coordinator_cpu_s"] - first["coordinator_cpu_s"]) / (last["time_s"] - first["time_s"])


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--samples", type=Path, help="the output of the control role of benchmarks.multi_host")
    arguments, bench_arguments = parser.parse_known_args(argv)
    # The report has only each second's maximum of the freshness samples.
    with mock.patch.object(benchmark, "build_report", wraps=benchmark.build_report) as build_report:
        exit_status = run_command(["bench", "--output", str(arguments.output), *bench_arguments])
    if arguments.samples and build_report.called:
        report = json.loads((arguments.output / "report.json").read_text())
        # The file can include the role's standard error.
        lines = arguments.samples.read_text().split("\n")[:-1]
        samples = [json.loads(line) for line in lines if line.startswith('{"time_s"')]
        print(json.dumps(summarize_samples(report, build_report.call_args.args[1], samples)))
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())
