"""Orders that differ between a live run and its replay."""

import pytest

from streamscale import Job
from tests.engine.conftest import immediate_confirmation, start_workers  # noqa: F401
from tests.engine.worker.test_total_order import MergedSource, add_window
from tests.engine.worker.tracked_run import TrackedRun

pytestmark = pytest.mark.usefixtures("immediate_confirmation")


def run_live_and_replay(start_workers, arrivals, add_operators):  # noqa: F811
    """arrivals are (partition, time_ms) pairs. Return the output of both runs."""
    partitions = {name: [] for name, _ in sorted(arrivals)}

    def build_job():
        job = Job("job", key_groups=16)
        add_operators(job.source("events", MergedSource(partitions))).key_by().sink("output")
        return job

    live = TrackedRun(start_workers(build_job, 1), record_limits=[100])
    for name, time_ms in arrivals:
        partitions[name].append(("a", time_ms, f"{name} {time_ms}"))
        live.run_until_unchanged()
    (replay := TrackedRun(start_workers(build_job, 1), record_limits=[100])).run_until_unchanged()
    return live.harness.output["output"]["a"], replay.harness.output["output"]["a"]


@pytest.mark.xfail(
    reason="Equal times in different partitions can swap in a replay", strict=True, raises=AssertionError
)
def test_replay_keeps_the_order_of_equal_times(start_workers):  # noqa: F811
    live, replay = run_live_and_replay(start_workers, [("q", 1000), ("p", 1000)], lambda stream: stream)
    assert replay == live


@pytest.mark.xfail(
    reason="Window and timer results can have another order in a replay", strict=True, raises=AssertionError
)
def test_sink_gets_results_and_records_in_one_order(start_workers):  # noqa: F811
    arrivals = [("p", time_ms) for time_ms in (1000, 10_000, 20_000)]
    live, replay = run_live_and_replay(start_workers, arrivals, lambda stream: stream.union(add_window(stream)))
    assert replay == live
