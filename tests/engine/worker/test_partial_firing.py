"""A window that a ceiling has fired in part must finish without further input."""

import random

import pytest

from streamscale import Job
from streamscale.graph.watermark import Watermark
from tests.engine.worker.test_total_order import MergedSource
from tests.support.tracked_run import TrackedRun

pytestmark = pytest.mark.usefixtures("immediate_confirmation")


@pytest.mark.parametrize("disorder_ms", [299, 0])
@pytest.mark.parametrize("seed", [0, 22])
def test_windows_fire_after_the_last_record_of_a_backlog(start_workers, seed, disorder_ms):
    generator = random.Random(seed)
    rows = [(index, 10_000 + index * 12 - generator.randint(0, disorder_ms), 0) for index in range(200)]
    partitions = {name: [] for name in "pqrs"}
    for row in rows:
        partitions[generator.choice("pqrs")].append(row)

    def build_job():
        job, source = Job("job", key_groups=16), MergedSource(partitions)
        source.max_delay_s = 0.3
        events = job.source("events", source)
        counts = events.window(
            "count", size_s=0.2, state=int, add=lambda count, _: count + 1, result=lambda _, count: count
        )
        events.union(counts).key_by().sink("output")
        return job

    (run := TrackedRun(start_workers(build_job, range(1, 4), seed), [1000])).run_until_unchanged()
    run.run_until_unchanged()
    assert run.cuts[-1].watermarks["count"] >= Watermark(run.cuts[-1].watermarks["events"].time_ms)
