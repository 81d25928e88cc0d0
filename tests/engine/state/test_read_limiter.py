from contextlib import ExitStack
from unittest import mock

import numpy as np
import pytest

from streamscale.engine.state import read_limiter
from streamscale.engine.state.read_limiter import ReadLimiter
from tests.engine.state.cluster import KEY_GROUP_COUNT


class FakeTime:
    now_s = 0.0

    def monotonic(self):
        return self.now_s

    def sleep(self, duration_s):
        self.now_s += duration_s + 1e-9


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(read_limiter, "time", clock := FakeTime())
    condition = mock.MagicMock(wait=clock.sleep)
    monkeypatch.setattr(read_limiter, "threading", mock.Mock(Condition=lambda: condition))
    return clock


@pytest.mark.parametrize("read_s", [0.2, 1.0])
@pytest.mark.parametrize(("concurrency", "is_enabled", "expected"), [(0.2, True, 0.2), (1, True, 1), (0.2, False, 1)])
def test_slow_reads_run_for_the_given_fraction_of_the_time(clock, read_s, concurrency, is_enabled, expected):
    limiter = ReadLimiter(concurrency, lambda: is_enabled)
    for _ in range(200):
        with limiter.acquire_permit():
            clock.sleep(read_s)
    assert 200 * read_s / clock.now_s == pytest.approx(expected, rel=0.03)


def test_concurrency_rises_while_reads_are_fast_and_returns_to_the_share(clock):
    limiter = ReadLimiter(0.2, lambda: True)

    def run_reads(count, concurrency, read_s):
        start_s = clock.now_s
        for _ in range(count):
            with ExitStack() as stack:
                for _ in range(concurrency):
                    stack.enter_context(limiter.acquire_permit())
                clock.sleep(read_s)
        return clock.now_s - start_s

    run_reads(20, 1, 0.05)
    assert run_reads(10, read_limiter.MAX_CONCURRENCY, 0.05) == pytest.approx(0.5)
    run_reads(1, read_limiter.MAX_CONCURRENCY, 0.3)
    assert run_reads(10, 1, 0.3) == pytest.approx(15)


def test_first_read_of_a_tiny_share_starts_soon(clock):
    with ReadLimiter(1e-9, lambda: True).acquire_permit():
        assert clock.now_s < 2.1


def test_every_read_of_a_prefetch_is_limited_and_no_read_of_a_restore(cluster):
    cluster.run_checkpoint(range(60), payload_bytes=500)
    object_store = cluster.object_store
    with (
        mock.patch.object(
            ReadLimiter, "acquire_permit", autospec=True, side_effect=ReadLimiter.acquire_permit
        ) as limit,
        mock.patch.object(object_store, "get_ranges", wraps=object_store.get_ranges) as get_ranges,
    ):
        cluster.replace_all_stores()
        cluster.restore(cluster.owners, lazy=False)
        restore_read_count = len(get_ranges.call_args_list)
        assert not limit.called
        cluster.wait_for_prefetch(cluster.prefetch(np.zeros(KEY_GROUP_COUNT, np.int64)))
    assert len(limit.call_args_list) == len(get_ranges.call_args_list) - restore_read_count > 0
