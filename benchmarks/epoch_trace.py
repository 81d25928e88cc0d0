"""Show where the time of a job's workers goes, and what its freshness consists of.

    mkdir trace
    EPOCH_TRACE_DIRECTORY=$PWD/trace PYTHONPATH=$PWD/benchmarks/epoch_tracing streamscale bench SCENARIO --output run
    python -m benchmarks.epoch_trace trace

Each line covers one period. The fractions of a core are those of the busiest worker and, after the slash, the mean.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np


def read_events(directory):
    """Return, for each kind of event, its tuples of (Unix time, process, fields...) in the order of time."""
    events = defaultdict(list)
    for path in directory.rglob("*.jsonl"):
        for line in path.read_text().split("\n")[:-1]:
            for kind, time_s, *fields in json.loads(line):
                events[kind].append((time_s, path.stem, *fields))
    return {kind: sorted(rows, key=lambda row: row[0]) for kind, rows in events.items()}


def compute_mean(values):
    return np.mean(values) if len(values) else np.nan


def compute_core_fractions(samples, kinds):
    """Return one row for each process: CPU, compute thread, waiting for a core, synthetic work, slot budget."""
    by_process = defaultdict(list)
    for time_s, process, kind, *times_s in samples:
        if kind in kinds:
            by_process[process].append([time_s, *times_s])
    differences = [np.subtract(rows[-1], rows[0]) for rows in by_process.values() if len(rows) > 1]
    return np.array([each[1:] / each[0] for each in differences] or np.zeros((1, 5)))


def describe_workers(events):
    workers = compute_core_fractions(events["times"], {"task"})
    cpu, compute, core_wait, synthetic, budget = workers.T
    columns = {"compute": compute, "engine": compute - synthetic, "threads": cpu - compute, "core wait": core_wait}
    columns |= {"budget": budget, "idle": 1 - compute - core_wait}
    busiest = (compute + core_wait).argmax()
    fractions = " ".join(f"{name} {each[busiest]:.3f}/{each.mean():.3f}" for name, each in columns.items())
    agent = compute_core_fractions(events["times"], {"agent"})[:, 0].mean()
    coordinator = compute_core_fractions(events["times"], {"start", "done", "commit"})[:, 0].sum()
    return f"{len(workers)} workers: {fractions} agent {agent:.3f} coordinator {coordinator:.2f}"


def describe_epochs(events, processed_at_s, period_s):
    phases_s, done_at_s = [], {(row[2], row[3]): row[0] for row in events["done"]}
    for time_s, _, attempt, epoch, cut_s, unread_since_s in events["commit"]:
        if (done_s := done_at_s.get((attempt, epoch))) and (processed_s := processed_at_s.get((attempt, epoch))):
            unread_s = max(0, cut_s - (unread_since_s or cut_s))
            phases_s.append([unread_s, processed_s - cut_s, done_s - processed_s, time_s - done_s])
    unread_s, pipeline_s, upload_s, log_s = np.mean(phases_s or np.zeros((1, 4)), axis=0)
    return (
        f"{len(events['start']) / period_s:4.1f} epochs/s {len(events['commit']) / period_s:.1f} commits/s "
        f"{compute_mean([row[5] for row in events['start']]):4.1f} running "
        f"{sum(row[4] for row in events['done']) / period_s:6.0f} records/s "
        f"limit {compute_mean([row[4] for row in events['start']]):5.0f} "
        f"backlog {compute_mean([row[5] for row in events['done']]):6.0f} "
        f"unread {unread_s:.2f} pipeline {pipeline_s:.2f} upload {upload_s:.2f} log {log_s:.2f} s"
    )


def print_task_costs(tasks):
    costs_s = defaultdict(lambda: ([], []))
    for *_, is_checkpoint, name, engine_s, _ in tasks:
        costs_s[name][is_checkpoint].append(engine_s)
    print("median engine CPU time of a task in ms, without and with a checkpoint:")
    print(", ".join(f"{name} {np.median(a) * 1e3:.2f} {np.median(b) * 1e3:.2f}" for name, (a, b) in costs_s.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--period-s", type=float, default=10)
    arguments = parser.parse_args()
    events, period_s = read_events(arguments.directory), arguments.period_s
    processed_at_s = {(row[3], row[4]): row[0] for row in events["task"]}
    first_s = next(row[0] for row in events["done"] if row[4])
    for start_s in np.arange(first_s, events["done"][-1][0] - period_s, period_s):
        period = {kind: [row for row in rows if 0 <= row[0] - start_s < period_s] for kind, rows in events.items()}
        print(
            f"{start_s - first_s:3.0f} s", describe_epochs(period, processed_at_s, period_s), describe_workers(period)
        )
    print_task_costs(events["task"])


if __name__ == "__main__":
    main()
