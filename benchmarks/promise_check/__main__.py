"""Runs clusters under random faults, and checks what their clients recorded against the documented promises.

python -m benchmarks.promise_check --output /tmp/promises --runs 10 --faults-per-run 105

The runs are concurrent, and each needs about two cores. A run whose directory has a recording is only verified again.
"""

import argparse
import gc
import os
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.promise_check.control_checks import list_steady_latencies
from benchmarks.promise_check.recording import Recording
from benchmarks.promise_check.report import count_coverage, find_violations
from benchmarks.promise_check.run import record_run
from streamscale.logs import configure_logging
from tests.support.tools import extend_path


def check_seed(output_directory, seed, fault_count):
    """Print the run's violations. Return its counts and its highest latency under steady load."""
    configure_logging(f"promise-check-{seed}")
    gc.disable()  # a full collection of the recording would stop the producer and the readers for seconds
    directory = output_directory.resolve() / f"seed-{seed}"
    path = directory / "recording.msgpack"
    if not path.exists():
        directory.mkdir(parents=True)
        path.write_bytes(msgspec.msgpack.encode(record_run(directory, seed, fault_count)))
    recording = msgspec.msgpack.decode(path.read_bytes(), type=Recording)
    violations = find_violations(recording)
    for promise, descriptions in violations.items():
        print(f"seed {seed}: {len(descriptions)} violations of {promise}; the first: {descriptions[0]}", flush=True)
    if not violations:
        for name in ("minio", "etcd", "input", "output"):
            shutil.rmtree(directory / name, ignore_errors=True)
    counts = count_coverage(recording)
    counts["violations"] = sum(map(len, violations.values()))
    return counts, max((latency_s for latency_s, _ in list_steady_latencies(recording)), default=0.0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--faults-per-run", type=int, default=105)
    parser.add_argument("--first-seed", type=int, default=0)
    arguments = parser.parse_args()
    extend_path()
    # The fork handlers of gRPC can abort the child process that restarts PostgreSQL as another user.
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    totals, max_latency_s = Counter(), 0.0
    with ProcessPoolExecutor(arguments.runs) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        runs = {seed: executor.submit(check_seed, arguments.output, seed, arguments.faults_per_run) for seed in seeds}
        for seed, run in runs.items():
            if error := run.exception():
                print(f"seed {seed} did not finish:", *traceback.format_exception(error), flush=True)
                totals["unfinished runs"] += 1
            else:
                counts, latency_s = run.result()
                totals.update(counts)
                max_latency_s = max(max_latency_s, latency_s)
    for name, count in sorted(totals.items()):
        print(f"{name}: {count:,}")
    print(f"highest latency under steady load: {max_latency_s:.1f} s")
    return bool(totals["violations"] or totals["unfinished runs"])


if __name__ == "__main__":
    sys.exit(main())
