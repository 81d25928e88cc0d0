"""Record the summaries that the controller gets, and print each worker's load from such a record."""

import argparse
import gzip
import statistics
from collections import Counter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from streamscale.cluster.records import JobSummary

TIME_FIELDS = ("elapsed_s", "busy_s", "cpu_s", "core_wait_s")


def append_summary(path, summary):
    """Append one gzip member with one JSON line. The times of workers are rounded, which halves its size."""
    if summary.metrics:
        work = [
            replace(each, **{name: round(getattr(each, name), 3) for name in TIME_FIELDS})
            for each in summary.metrics.work
        ]
        summary = replace(summary, metrics=replace(summary.metrics, work=work))
    with path.open("ab") as file:
        file.write(gzip.compress(msgspec.json.encode(summary) + b"\n", compresslevel=3))


def read_summaries(path):
    with gzip.open(path) as file:
        yield from map(msgspec.json.Decoder(JobSummary).decode, file)


def print_loads(path):
    counters = {}
    print("time_s state attempt generation nodes freshness_s median_load busiest_workers")
    for summary in read_summaries(path):
        loads = Counter()
        for work in summary.metrics.work if summary.metrics else ():
            key = summary.name, summary.attempt, summary.generation, work.slot, work.group
            previous, counters[key] = counters.get(key, work), work
            if elapsed_s := work.elapsed_s - previous.elapsed_s:
                loads[work.slot] += (
                    work.busy_s + work.core_wait_s - previous.busy_s - previous.core_wait_s
                ) / elapsed_s
        if not loads:
            continue
        print(
            f"{summary.time_s:.1f} {summary.state} {summary.attempt} {summary.generation}",
            len({slot.node_id for slots in summary.placement.values() for slot in slots}),
            f"{summary.freshness_s or 0:.1f} {statistics.median(loads.values() or [0]):.2f}",
            *(f"{slot.node_id}/{slot.index}={load:.2f}" for slot, load in loads.most_common(3)),
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="summaries.jsonl.gz of the control role of benchmarks.multi_host")
    print_loads(parser.parse_args().path)
