"""Runs clusters under random faults, and checks what their clients recorded against the documented promises.

sudo python -m benchmarks.promise_check --output /tmp/promises

The runs are concurrent, and each needs 8 cores. A run whose directory has a recording is only verified again.
"""

import argparse
import gc
import os
import shutil
import statistics
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec

from benchmarks.promise_check.recording import Recording
from benchmarks.promise_check.report import (
    TIMING_PROMISES,
    count_coverage,
    find_violations,
    format_violations,
    list_durations,
)
from benchmarks.promise_check.run import record_run
from streamscale.logs import configure_logging
from tests.support.tools import extend_path


def check_seed(arguments, seed):
    """Print the run's violations. Return its counts and its measured durations."""
    configure_logging(f"promise-check-{seed}")
    gc.disable()  # a full collection of the recording would stop the producer and the readers for seconds
    directory = arguments.output.resolve() / f"seed-{seed}"
    path = directory / "recording.msgpack"
    if not path.exists():
        directory.mkdir(parents=True)
        fault_counts = arguments.faults_per_run, arguments.isolated_faults_per_run
        recording = record_run(directory, seed, arguments.rate, *fault_counts, arguments.fault_interval_s)
        path.write_bytes(msgspec.msgpack.encode(recording))
    recording = msgspec.msgpack.decode(path.read_bytes(), type=Recording)
    violations = find_violations(recording)
    loads = statistics.quantiles((load for _, load in recording.load_samples), n=100)
    heading = f"seed {seed}: CPU utilization: median {loads[49]:.0%}, 95th percentile {loads[94]:.0%}"
    print(heading, *format_violations(recording, violations), sep="\n  ", flush=True)
    if not violations:
        for name in ("minio", "etcd", "kafka", "input", "output"):
            shutil.rmtree(directory / name, ignore_errors=True)
    counts = count_coverage(recording)
    counts.update({"correctness violations": 0, "timing violations": 0})
    for promise, descriptions in violations.items():
        counts["timing violations" if promise in TIMING_PROMISES else "correctness violations"] += len(descriptions)
    return counts, list_durations(recording)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--faults-per-run", type=int, default=105, help="overlapping faults")
    parser.add_argument("--fault-interval-s", type=float, default=3, help="the mean time between them")
    parser.add_argument("--isolated-faults-per-run", type=int, default=7, help="further faults, about 15 s each")
    parser.add_argument("--rate", type=int, default=1000, help="steady events/s; the peak is twice that")
    parser.add_argument("--first-seed", type=int, default=0)
    arguments = parser.parse_args()
    extend_path()
    # The fork handlers of gRPC can abort the child process that restarts PostgreSQL as another user.
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    totals, durations = Counter(), []
    with ProcessPoolExecutor(arguments.runs) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        runs = {seed: executor.submit(check_seed, arguments, seed) for seed in seeds}
        for seed, run in runs.items():
            if error := run.exception():
                print(f"seed {seed} did not finish:", *traceback.format_exception(error), flush=True)
                totals["unfinished runs"] += 1
            else:
                counts, run_durations = run.result()
                totals.update(counts)
                durations += run_durations
    for name, count in sorted(totals.items()):
        print(f"{name}: {count:,}")
    for name, group in groupby(sorted(durations), itemgetter(0)):
        print(f"longest {name}: {max(duration_s for _, duration_s in group):.1f} s")
    return bool(totals["correctness violations"] or totals["timing violations"] or totals["unfinished runs"])


if __name__ == "__main__":
    sys.exit(main())
