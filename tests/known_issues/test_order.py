"""Orders that differ between a live run and its replay, or from the input."""

import pytest

from streamscale.connectors.event_clock import EventClock
from tests.engine.worker.test_in_band_order import add_window_results, clock, run_live_and_replay, start_run  # noqa: F401

pytestmark = pytest.mark.usefixtures("immediate_confirmation")


@pytest.mark.xfail(
    reason="Equal times in different partitions can swap in a replay", strict=True, raises=AssertionError
)
def test_replay_keeps_the_order_of_equal_times(start_workers):
    live, replay = run_live_and_replay(start_workers, [("q", 1000), ("p", 1000)], lambda stream: stream)
    assert replay == live


@pytest.mark.xfail(reason="A silent partition or a fast clock can reorder results", strict=True, raises=AssertionError)
def test_results_have_one_order_beside_a_record_ahead_of_the_clock(start_workers, monkeypatch):
    """The clock has passed all records only when the replay starts."""
    clock_times_ms = iter([1500, 30_000])

    def start_workers_with_clock(*arguments):
        time_ms = next(clock_times_ms)
        monkeypatch.setattr(EventClock, "get_time_ms", lambda _: time_ms)
        return start_workers(*arguments)

    arrivals = [("p", time_ms) for time_ms in (1000, 10_000, 20_000)]
    live, replay = run_live_and_replay(start_workers_with_clock, arrivals, add_window_results)
    assert replay[: len(live)] == live


@pytest.mark.xfail(reason="A silent partition or a fast clock can reorder results", strict=True, raises=AssertionError)
def test_result_precedes_the_record_after_a_gap_in_a_recent_backlog(start_workers, clock):  # noqa: F811
    clock.time, partitions = lambda: 60.0, {"p": [("a", 1000, "first")]}
    (run := start_run(start_workers, partitions, add_window_results)).run_until_unchanged()
    clock.monotonic = lambda: 20.0
    run.run_until_unchanged()
    partitions["p"] += [("b", 1001, "backlog")] * 1100 + [("a", 50_000, "jump")]
    run.run_until_unchanged()
    clock.monotonic = lambda: 40.0
    run.run_until_unchanged()
    assert run.harness.output["output"]["a"] == ["first", 1, "jump"]
