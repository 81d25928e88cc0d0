import asyncio
import time
from unittest import mock

import pytest

from streamscale.cluster import time_slices
from streamscale.cluster.time_slices import TIME_SLICE_S, iterate_in_time_slices


async def test_other_tasks_run_between_slow_items():
    events = []
    asyncio.get_running_loop().call_soon(events.append, "other")
    async for item in iterate_in_time_slices(["first", "second"]):
        time.sleep(2 * TIME_SLICE_S)
        events.append(item)
    assert events == ["first", "other", "second"]


async def test_paced_items_come_in_batches(monkeypatch):
    clock, times_s = mock.Mock(), []
    clock.monotonic.return_value = 0.0

    async def sleep(duration_s):
        clock.monotonic.return_value += duration_s

    monkeypatch.setattr(time_slices, "time", clock)
    monkeypatch.setattr(time_slices, "asyncio", mock.Mock(sleep=sleep))
    async for _ in iterate_in_time_slices(range(9), interval_s=0.4 * time_slices.BATCH_INTERVAL_S):
        times_s.append(clock.monotonic() / time_slices.BATCH_INTERVAL_S)
    assert times_s == pytest.approx([0] * 3 + [1.2] * 3 + [2.4] * 3)
