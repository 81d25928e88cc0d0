"""Measure one worker's CPU time for JSON records with event times, live and in a replay.

PYTHONPATH selects the checkout that is measured: its src directory and its root.
"""

import json
import random
import tempfile
import time
from pathlib import Path

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.protocol.worker import EpochDone
from tests.support.workers import WorkerHarness

RECORD_COUNT = 200_000
# (is_live, partition_count, records per epoch, jitter_s, has_timers)
CASES = [
    (False, 1, 20_000, 0, False),
    (False, 8, 20_000, 0, False),
    (False, 8, 20_000, 3, False),
    (False, 8, 20_000, 0, True),
    (True, 1, 2000, 0, False),
    (True, 8, 2000, 0, False),
    (True, 8, 2000, 3, False),
    (True, 8, 2000, 0, True),
    (True, 64, 2000, 0, False),
]


def count_record(record, context):
    context.state = (context.state or 0) + 1


def count_with_timer(record, context):
    context.state, context.timer_ms = (context.state or 0) + 1, context.time_ms + 60_000


def append_lines(directory, lines, partition_count):
    for index in range(partition_count):
        with open(directory / f"part-{index}.jsonl", "a") as file:
            file.writelines(lines[index::partition_count])


def measure_record_cpu_us(directory, is_live, partition_count, epoch_record_count, jitter_s, has_timers):
    def build_job():
        job = Job("job")
        events = job.source("events", JsonLinesSource(directory, key="key", time="time", time_format="s"))
        options = {"on_timer": lambda context: None} if has_timers else {}
        events.process("count", count_with_timer if has_timers else count_record, state=int, **options).sink("output")
        return job

    generator, cpu_s, read_count = random.Random(0), 0.0, 0
    times_s = [1_700_000_000 + index / 10_000 - jitter_s * generator.random() for index in range(RECORD_COUNT)]
    lines = [json.dumps({"key": generator.randrange(5000), "time": each, "path": "x" * 100}) + "\n" for each in times_s]
    append_lines(directory, lines[: (written_count := epoch_record_count if is_live else len(lines))], partition_count)
    harness = WorkerHarness(build_job, directory)
    harness.deploy(harness.build_assignment(1))
    while read_count < RECORD_COUNT:
        start_s = time.thread_time()
        harness.start_epoch(record_limit=epoch_record_count * (5 if is_live else 1))
        while not (reports := harness.get_events(EpochDone, epoch=harness.epoch)):
            harness.run_steps(1)
        cpu_s, read_count = cpu_s + time.thread_time() - start_s, read_count + reports[0].total_records_read
        harness.events.clear()
        append_lines(directory, lines[written_count : written_count + epoch_record_count], partition_count)
        written_count += epoch_record_count
    harness.close()
    return cpu_s / RECORD_COUNT * 1e6


def main():
    for case in CASES:
        with tempfile.TemporaryDirectory() as directory:
            print(case, f"{measure_record_cpu_us(Path(directory), *case):.2f} µs per record", flush=True)


if __name__ == "__main__":
    main()
