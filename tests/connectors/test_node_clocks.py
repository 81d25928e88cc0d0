"""A node's wrong clock turns no valid record into a dead letter."""

import json
import time
from functools import partial
from unittest import mock

import pytest

from streamscale import Job
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.event_time.watermarks import WatermarkTracker
from streamscale.connectors import JsonLinesSource, event_clock
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.graph.watermark import Watermark
from tests.support.source_job import SourceJob

GRAPH = JobGraph((OperatorSpec("events", "source"), OperatorSpec("count", "window", (Edge("events", "hash"),))), 1)


@pytest.mark.parametrize("operator", ["events", "count"])
@pytest.mark.parametrize("lead_s", [300, 86_400])
def test_record_without_a_time_is_not_dated_before_the_restored_watermark(tmp_path, operator, lead_s):
    watermark_ms = round((time.time() + lead_s) * 1000)
    tracker = WatermarkTracker(GRAPH, CommittedJob(watermarks={operator: Watermark(watermark_ms)}))
    (tmp_path / "a.jsonl").write_text("{}\n" * 20)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.idle_rule = tracker.get_idle_rules()["events"]
    job.read_records()
    assert (job.batches[0].times_ms.tolist(), job.readers[0].describe_warning()) == ([watermark_ms] * 20, "")


def test_valid_time_is_accepted_directly_after_a_forward_correction(tmp_path, monkeypatch):
    clock = mock.Mock(**{"time.return_value": time.time() - 2 * 86_400, "clock_gettime.return_value": 0.0})
    monkeypatch.setattr(event_clock, "time", clock)
    job = SourceJob(lambda: JsonLinesSource(tmp_path, time="at", time_format="s"))
    clock.time.return_value = time_s = time.time()
    (tmp_path / "a.jsonl").write_text(f"{json.dumps({'at': time_s})}\n" * 20)
    assert (len(job.read_records()), job.dead_letters, job.readers[0].describe_warning()) == (20, [], "")


@pytest.mark.parametrize(("node_offset_s", "coordinator_offset_s"), [(-2 * 86_400, 0), (0, -2 * 86_400)])
def test_time_is_rejected_only_if_it_is_in_the_future_on_both_clocks(
    start_workers, tmp_path, monkeypatch, node_offset_s, coordinator_offset_s
):
    now_s = time.time()
    clock = mock.Mock(**{"time.return_value": now_s + node_offset_s, "clock_gettime.return_value": 0.0})
    monkeypatch.setattr(event_clock, "time", clock)
    (input_directory := tmp_path / "input").mkdir()
    (input_directory / "a.jsonl").write_text(
        "".join(f"{json.dumps({'at': now_s + lead_s})}\n" for lead_s in (2 * 86_400, 0))
    )

    def build_job():
        job = Job("job")
        job.source("events", JsonLinesSource(input_directory, time="at", time_format="s")).sink("output")
        return job

    harness = start_workers(build_job, 1)
    harness.start_epoch = partial(harness.start_epoch, coordinator_time_ms=round((now_s + coordinator_offset_s) * 1000))
    for _ in range(5):
        harness.checkpoint()
    assert list(harness.output["output"].values()) == [[{"at": now_s}]]
