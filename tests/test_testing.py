"""streamscale.testing, as the tests of a job use it."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest

from streamscale import Job, Sink
from streamscale.connectors import JsonLinesSource
from streamscale.errors import InvalidInputError
from streamscale.testing import start_job
from tests.support.workers import ListSource

COUNT = {"state": int, "add": lambda count, _: count + 1, "result": lambda window, count: (window.key, count)}


def define_job(add_operators, source=None):
    job = Job("job")
    source = source or JsonLinesSource("unused", key="user", time="at", time_format="s")
    add_operators(job.source("clicks", source)).sink("out")
    return job


def test_only_the_test_moves_the_watermark():
    with start_job(define_job(lambda clicks: clicks.window("count", size_s=10, **COUNT))) as run:
        run.send("clicks", [{"user": "ada", "at": at} for at in (1, 9000, 2)])
        assert run.read_output("out") == []
        run.advance_time(10_000)
        assert (run.read_output("out"), run.read_output("out")) == ([("ada", 2)], [])
        run.send("clicks", [{"user": "ada", "at": 3}, {"at": 20}])
        assert [(each.operator, each.reason, each.record) for each in run.read_dead_letters()] == [
            ("clicks", "the key field 'user' is missing", {"at": 20}),
            ("count", "late record: its window closed at 10000 ms", {"user": "ada", "at": 3}),
        ]
        run.finish()
        assert run.read_output("out") == [("ada", 1)]


def test_results_and_timers_interleave_in_time_order():
    def report_result(_result, context):
        context.timers.add(context.time_ms + 5000)
        yield "result"

    def add_operators(clicks):
        counts = clicks.window("count", size_s=10, **COUNT)
        return counts.process("timers", report_result, state=None, on_timer=lambda _: ["timer"])

    run = start_job(define_job(add_operators))
    run.send("clicks", [{"user": "ada", "at": at} for at in (1, 11, 21)])
    run.advance_time(100_000)
    assert run.read_output("out") == ["result", "timer"] * 3


def test_processing_timer_follows_the_clock():
    def set_timer(_click, context):
        context.processing_timers.add(context.processing_time_ms + 500)

    options = {"state": None, "on_processing_timer": lambda context: [context.processing_time_ms]}
    run = start_job(define_job(lambda clicks: clicks.process("timers", set_timer, **options)))
    run.advance_processing_time(1000)
    run.send("clicks", [{"user": "ada", "at": 1}])
    run.advance_processing_time(1499)
    assert run.read_output("out") == []
    run.advance_processing_time(1500)
    assert run.read_output("out") == [1500]


def test_runs_of_one_job_share_no_state_and_call_no_connector():
    class FailingSink(Sink):
        def publish(self, part):
            raise AssertionError

    def count_click(_click, context):
        context.state = (context.state or 0) + 1
        yield context.state

    job = Job("job")
    job.source("clicks", ListSource(None)).process("count", count_click, state=int).sink("out", FailingSink())
    first, second = start_job(job), start_job(job)
    for run in (first, second, first):
        run.send("clicks", [1], key=0)
    assert (first.read_output("out"), second.read_output("out")) == ([1, 2], [1])


def test_async_function_setup_and_large_output():
    offsets = []

    async def add_offset(number):
        await asyncio.sleep(0)
        return "x" * 2000 + str(number + offsets[0])

    job = define_job(lambda each: each.map("add", add_offset, setup=lambda: offsets.append(7)), ListSource(None))
    run = start_job(job)
    run.send("clicks", range(2000), key=lambda number: number % 3, time_ms=5)
    assert run.read_output("out") == ["x" * 2000 + str(number + 7) for number in range(2000)]


def test_records_are_copied_and_keep_their_order():
    clicks = [{"user": at % 5, "at": at * 7919 % 1000} for at in range(3000)]
    run = start_job(define_job(lambda each: each.map("pop", lambda click: click.pop("at")).key_by()))
    run.send("clicks", clicks)
    assert run.read_output("out") == [click["at"] for click in clicks]


def test_exception_of_the_job_reaches_the_test():
    run = start_job(define_job(lambda clicks: clicks.map("divide", lambda _: 1 / 0)))
    with pytest.raises(ZeroDivisionError) as raised:
        run.send("clicks", [{"user": "ada", "at": 1}])
    assert "in operator 'divide', for key 'ada'" in raised.value.__notes__[0]
    with pytest.raises(InvalidInputError, match="has finished, failed"):
        run.advance_time(0)


def test_state_of_a_wrong_type_fails_as_on_a_cluster():
    run = start_job(define_job(lambda clicks: clicks.window("count", size_s=1, **COUNT | {"add": lambda *_: "text"})))
    with pytest.raises(TypeError, match="state"):
        run.send("clicks", [{"user": "ada", "at": 1}])


def test_invalid_call_is_refused():
    run = start_job(define_job(lambda clicks: clicks, ListSource(None)))
    run.advance_time(5)
    for call, message in [
        (lambda: run.send("other", []), "no source 'other'"),
        (lambda: run.send("clicks", {"user": "ada"}), "expected a list"),
        (lambda: run.send("clicks", [1]), "pass key"),
        (lambda: run.read_output("other"), "no sink 'other'"),
        (lambda: run.advance_time(4), "from the watermark 5"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            call()


def test_example_of_the_manual_passes(tmp_path):
    page = (Path(__file__).parents[1] / "docs" / "testing.md").read_text()
    for name, code in zip(("views.py", "test_views.py"), re.findall(r"```python\n(.*?)```", page, re.S), strict=True):
        (tmp_path / name).write_text(code)
    command = [sys.executable, "-c", "import test_views; test_views.test_views_are_counted_per_minute()"]
    subprocess.run(command, cwd=tmp_path, check=True)
