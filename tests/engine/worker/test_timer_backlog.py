"""A record waits while the watermark fires the timers that are due before it, if they do not fit one epoch."""

import pytest

from streamscale import Job
from streamscale.engine.operators import step
from streamscale.engine.worker import epoch_guard
from tests.engine.worker.test_total_order import MergedSource, add_window
from tests.support.tracked_run import TrackedRun
from tests.support.workers import WorkerHarness

TIMER_COUNT = 600
FITTING_TIMER_COUNT = 200
INPUTS = {"source": lambda stream: stream, "sort": lambda stream: stream.sort_by_time("sort"), "window": add_window}


def run_reports(start_workers, monkeypatch, add_input):
    """Return the output, and the most timer calls of one epoch. Each call counts as allocated memory."""
    calls = []
    call_bytes = WorkerHarness.memory_budget.max_growth_bytes // FITTING_TIMER_COUNT
    monkeypatch.setattr(epoch_guard, "read_anonymous_bytes", lambda _: len(calls) * call_bytes)
    monkeypatch.setattr(step, "_PROGRESS_INTERVAL_S", 0.0)

    def start_timer(_value, context):
        context.timer_ms = None if context.state else context.time_ms + 1000
        yield "record"

    def emit_report(context):
        calls.append(context.time_ms)
        context.state = (context.state or 0) + 1
        context.timer_ms = context.time_ms + 1000 if context.state < TIMER_COUNT else None
        yield context.state

    def build_job():
        job, rows = Job("job", key_groups=16), [("a", 1000, 0), ("a", 700_000, 0), ("other", 710_000, 0)]
        stream = add_input(job.source("events", MergedSource({"p": rows})))
        stream.process("reports", start_timer, state=int, on_timer=emit_report).sink("output")
        return job

    run, max_call_count = TrackedRun(harness := start_workers(build_job, 1), record_limits=[100]), 0
    while len(harness.output["output"]["a"]) < TIMER_COUNT + 2 and run.time_s < 500:
        run.commit_checkpoint(max_work_s=1000.0)
        run.time_s, max_call_count = run.time_s + 1, max(max_call_count, len(calls))
        calls.clear()
    return harness.output["output"]["a"], max_call_count


@pytest.mark.usefixtures("immediate_confirmation")
@pytest.mark.parametrize("name", INPUTS)
def test_timers_before_a_record_fire_over_several_epochs(start_workers, monkeypatch, name):
    output, max_call_count = run_reports(start_workers, monkeypatch, INPUTS[name])
    assert output == ["record", *range(1, TIMER_COUNT + 1), "record"]
    assert max_call_count < FITTING_TIMER_COUNT + 10
