import asyncio
import itertools
from unittest import mock

import pytest

from streamscale.autoscaler.work import GroupWork
from streamscale.cluster.agent import host_speed
from streamscale.cluster.agent.host_speed import HostSpeedMeter, HostTimes, compute_host_speed
from streamscale.cluster.agent.metrics import MetricsMerger
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import MetricsReport
from streamscale.thread_times import BusyClock, ThreadTimes


@pytest.mark.parametrize(
    ("steal_s", "running_s", "stopped_s", "expected_speed"),
    [
        (0, 1, 0, 1),
        (0.4, 0.4, 0, 0.5),
        (0.02, 0.02, 0, 0.96),
        (0, 0.2, 0.8, 0.2),
        (0.5, 0.5, 0.3, 0.5),
        (0, 0, 2, 0.01),
    ],
)
def test_host_speed_is_the_time_without_steal_or_stops(steal_s, running_s, stopped_s, expected_speed):
    end = HostTimes(10 + steal_s, 10 + running_s, 10 + stopped_s, 11)
    assert compute_host_speed(HostTimes(10, 10, 10, 10), end) == expected_speed


@pytest.mark.parametrize(
    ("cause", "delay_s", "expected_speed"),
    [("stop", 0.075, 0.2), ("stop", 0.004, 1), ("core_wait", 0.075, 1), ("own_work", 0.075, 1)],
)
async def test_only_long_delays_that_the_node_does_not_cause_are_stops(monkeypatch, cause, delay_s, expected_speed):
    """Of 2.5 sleeps, one is late."""
    times_s, delays_s = dict.fromkeys(["now", "stop", "core_wait", "own_work"], 0.0), itertools.cycle([0, 1, 0, 0, 1])

    async def sleep(duration_s):
        if times_s["now"] > 5:
            raise asyncio.CancelledError
        times_s[cause] += (late_s := delay_s * next(delays_s))
        times_s["now"] += duration_s + late_s

    clock = mock.Mock(monotonic=lambda: times_s["now"], process_time=lambda: times_s["own_work"])
    core = mock.Mock(steal=0, user=0, nice=0, system=0, irq=0, softirq=0)
    monkeypatch.setattr(host_speed, "time", clock)
    monkeypatch.setattr(host_speed, "asyncio", mock.Mock(sleep=sleep))
    monkeypatch.setattr(host_speed.psutil, "cpu_times", lambda percpu: [core])
    monkeypatch.setattr(BusyClock, "measures_core_waits", True)
    monkeypatch.setattr(BusyClock, "read_times", lambda _: ThreadTimes(times_s["now"] - times_s["core_wait"], 0, 0))
    meter = HostSpeedMeter()
    with pytest.raises(asyncio.CancelledError):
        await meter.run(lambda: True)
    assert meter.speed == pytest.approx(expected_speed, abs=0.03)


async def test_change_of_the_nodes_cores_is_no_steal_time(monkeypatch):
    meter, affinities = HostSpeedMeter(), iter([{0}, {0}, {1}, {1}, {1}])
    cores = [mock.Mock(steal=steal_s, user=0, nice=0, system=0, irq=0, softirq=0) for steal_s in (0, 100)]

    def get_affinity(_pid):
        assert meter.speed == 1
        if affinity := next(affinities, None):
            return affinity
        raise asyncio.CancelledError

    monkeypatch.setattr(host_speed, "_SAMPLE_INTERVAL_S", 0.001)
    monkeypatch.setattr(host_speed, "os", mock.Mock(sched_getaffinity=get_affinity))
    monkeypatch.setattr(host_speed.psutil, "cpu_times", lambda percpu: cores)
    with pytest.raises(asyncio.CancelledError):
        await meter.run(lambda: False)


def test_reports_carry_the_host_speed():
    merger = MetricsMerger()
    merger.add_report(0, MetricsReport(1, 1, {}, [GroupWork(Slot("a", 0), "count", 1, 10, 0.5, 0.5, 0)]), now_s=0)
    [report] = merger.take_reports(now_s=0, host_speed=0.4)
    assert [work.host_speed for work in report.work] == [0.4]
