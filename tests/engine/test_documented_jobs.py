"""What docs/jobs.md shows and promises, on real workers."""

import ast
import random
import re
from pathlib import Path

import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError

PAGE = Path(__file__).parents[2] / "docs" / "jobs.md"


def test_session_example_does_not_depend_on_the_order_of_clicks(start_workers):
    events = [(user, minute * 60_000, {}) for user in range(10) for minute in (0, 20, 40, 70, 200, 229)]
    random.Random(0).shuffle(events)
    harness = start_workers(
        define_job(events, lambda each: load_example(r'clicks\.window\(\n    "sessions"', clicks=each))
    )
    harness.checkpoint(watermark_ms=300 * 60_000)
    assert harness.output["output"] == {
        user: [{"user": user, "click_count": count} for count in (3, 1, 2)] for user in range(10)
    }


def load_example(first_line, **namespace):
    """Return the stream that the last statement of a code block builds."""
    *definitions, last = ast.parse(re.search(rf"{first_line}.*?(?=\n```)", PAGE.read_text(), re.DOTALL)[0]).body
    exec("\n".join(map(ast.unparse, definitions)), namespace)
    return eval(ast.unparse(last), namespace)


def test_collection_example_counts_the_visitors_of_a_day(start_workers):
    events = [(0, hour * 3_600_000, {"page": "home", "user": user}) for hour, user in ((0, "a"), (1, "b"), (2, "a"))]
    harness = start_workers(
        define_job(events, lambda each: load_example("from streamscale import MapState", clicks=each))
    )
    harness.checkpoint(watermark_ms=25 * 3_600_000)
    events.append((0, 25 * 3_600_000, {"page": "home", "user": "c"}))
    harness.checkpoint(watermark_ms=25 * 3_600_000)
    assert [record["visitor_count"] for record in harness.output["output"]["home"]] == [1, 2, 2, 2]


def test_processing_timer_example_reports_a_silent_device(start_workers):
    harness = start_workers(define_job([("tv", 0, {})], lambda each: load_example("def watch_device", heartbeats=each)))
    for time_ms in (1000, 70_000):
        harness.start_epoch(coordinator_time_ms=time_ms)
    harness.checkpoint()
    assert harness.output["output"] == {"tv": [{"device": "tv", "silent_at_ms": 61_000}]}


def test_exception_names_the_file_of_its_record(start_workers, tmp_path):
    def build_job():
        job = Job("job", key_groups=8)
        job.source("events", JsonLinesSource(tmp_path)).map("bad", lambda record: record["absent"]).sink("output")
        return job

    (tmp_path / "orders.jsonl").write_text("{}\n")
    harness = start_workers(build_job, parallelism=1)
    with pytest.raises(WorkerFailedError, match=r"offset 0 of partition 'orders\.jsonl' of"):
        for _ in range(3):
            harness.checkpoint()
