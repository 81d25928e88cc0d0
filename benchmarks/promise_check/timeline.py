"""Prints one job's faults, requests, states and rescales in time order, to investigate a violation.

python -m benchmarks.promise_check.timeline RECORDING JOB
"""

import sys
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path

import msgspec

from benchmarks.promise_check.recording import Recording


def list_entries(recording, job):
    for start_s, _ in recording.steady_periods:
        yield start_s, "steady period"
    for fault in recording.faults:
        yield fault.start_s, f"FAULT {fault.action} {fault.role} {fault.target} for {fault.end_s - fault.start_s:.1f} s"
    for request in recording.requests:
        if request.job in (job, "") and request.action != "rescale":
            yield request.time_s, f"request {request.action} {request.arguments}: {request.outcome}"
    samples = (sample for sample in recording.samples if sample.job == job and sample.state != "rescaling")
    for (state, reason), group in groupby(samples, lambda sample: (sample.state, sample.reason)):
        yield next(group).time_s, f"status {state} {reason[-200:]!r}"
    commits = [commit for commit in recording.commits if commit.job == job]
    for attempt, group in groupby(commits, lambda commit: commit.attempt):
        yield next(group).time_s, f"attempt {attempt}"
    for commit in commits:
        if rescale := commit.rescale:
            yield commit.time_s, f"rescale to {[*rescale.new_parallelism.values()]} {rescale.outcome} {rescale.failure}"
        if commit.deployment:
            yield commit.time_s, f"nodes {sorted({slot.node_id for slot in commit.deployment.assignment.get_slots()})}"


if __name__ == "__main__":
    entries = list_entries(msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=Recording), sys.argv[2])
    for time_s, text in sorted(entries):
        print(datetime.fromtimestamp(time_s, UTC).time().isoformat("milliseconds"), text)
