"""What docs/jobs.md shows and promises, on real workers."""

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
    def add_operators(clicks):
        *definitions, expression = re.search(r"def add_click.*?(?=\n```)", PAGE.read_text(), re.DOTALL)[0].splitlines()
        namespace = {"clicks": clicks}
        exec("\n".join(definitions), namespace)
        return eval(expression, namespace)

    events = [(user, minute * 60_000, {}) for user in range(10) for minute in (0, 20, 40, 70, 200, 229)]
    random.Random(0).shuffle(events)
    harness = start_workers(define_job(events, add_operators))
    harness.checkpoint(watermark_ms=300 * 60_000)
    assert harness.output["output"] == {
        user: [{"user": user, "click_count": count} for count in (3, 1, 2)] for user in range(10)
    }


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
