import threading
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

import numpy as np
import pytest

from streamscale.engine.state import read_limiter
from streamscale.engine.state.read_limiter import MIN_WINDOW, ReadLimiter
from streamscale.protocol.download_limit import MAX_CONCURRENCY, READ_BYTES, DownloadLimit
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


def run_reads(clock, limiter, count, concurrency, read_s, size_bytes=READ_BYTES):
    """Run count rounds of concurrency reads, and return their total time."""
    start_s = clock.now_s
    for _ in range(count):
        with ExitStack() as stack:
            for _ in range(concurrency):
                stack.enter_context(limiter.acquire_permit(size_bytes))
            clock.sleep(read_s)
    return clock.now_s - start_s


def count_immediate_permits(limiter, stack):
    with mock.patch.object(limiter._condition, "wait", side_effect=TimeoutError), suppress(TimeoutError):
        for count in range(100):  # noqa: B007
            stack.enter_context(limiter.acquire_permit(READ_BYTES))
    return count


@pytest.mark.parametrize("read_s", [0.2, 1.0])
@pytest.mark.parametrize(
    ("weight", "limit", "expected"),
    [(1, DownloadLimit(0.2), 0.2), (0.5, DownloadLimit(0.02), 0.01), (0.25, DownloadLimit(4), 1), (0.2, None, 1)],
)
def test_reads_run_for_the_given_fraction_of_the_time(clock, read_s, weight, limit, expected):
    duration_s = run_reads(clock, ReadLimiter(weight, lambda: limit), 200, 1, read_s)
    assert 200 * read_s / duration_s == pytest.approx(expected, rel=0.03)


def test_small_reads_count_as_a_part_of_one(clock):
    limiter = ReadLimiter(1, lambda: DownloadLimit(1))
    assert run_reads(clock, limiter, 10, 8, 0.05, size_bytes=100) == pytest.approx(0.5)


def test_requests_stay_within_the_rate(clock):
    limiter = ReadLimiter(0.5, lambda: DownloadLimit(request_rate=20))
    assert run_reads(clock, limiter, 101, 1, 0.001) == pytest.approx(10, rel=0.01)


@pytest.mark.parametrize(("allows_lag", "expected_s"), [(False, 10), (True, 0.101)])
def test_prefetch_of_a_late_job_stays_within_the_rate_that_its_cores_allow(clock, allows_lag, expected_s):
    core_limit = mock.Mock(update_rate=lambda: 10 * READ_BYTES)
    limiter = ReadLimiter(1, lambda: DownloadLimit(allows_lag=allows_lag), core_limit)
    assert run_reads(clock, limiter, 101, 1, 0.001) == pytest.approx(expected_s, rel=0.01)


def test_higher_limit_shortens_a_pause_that_has_begun(clock):
    limiter = ReadLimiter(1, lambda: DownloadLimit(0.001 if clock.now_s < 8 else 1))
    run_reads(clock, limiter, 2, 1, 1.0)
    assert clock.now_s == pytest.approx(9, abs=0.1)


@pytest.mark.parametrize("concurrency", [4 / 3000, 1e-9])
def test_first_read_of_a_tiny_share_starts_soon(clock, concurrency):
    with ReadLimiter(0.25, lambda: DownloadLimit(concurrency)).acquire_permit(READ_BYTES):
        assert clock.now_s < 2.1


def test_first_reads_of_many_workers_do_not_start_together(clock):
    waits_s = [run_reads(clock, ReadLimiter(1, lambda: DownloadLimit(1e-9)), 1, 1, 0) for _ in range(200)]
    assert min(waits_s) < 0.5 < 1.5 < max(waits_s) < 2.1


@pytest.mark.parametrize("latency_s", [0.02, 0.5])
def test_window_shrinks_with_the_queue_delay_and_not_with_the_latency(clock, latency_s):
    limiter = ReadLimiter(1, DownloadLimit)
    for read_s, expected in (latency_s, MAX_CONCURRENCY), (latency_s + 1, MIN_WINDOW), (latency_s, MAX_CONCURRENCY):
        run_reads(clock, limiter, 20, 1, read_s)
        with ExitStack() as stack:
            assert count_immediate_permits(limiter, stack) == expected
            clock.sleep(read_s)


def test_overdue_reads_prevent_further_ones(clock):
    limiter = ReadLimiter(1, DownloadLimit)
    run_reads(clock, limiter, 1, 1, 0.05)
    with ExitStack() as stack:
        for _ in range(MIN_WINDOW):
            stack.enter_context(limiter.acquire_permit(READ_BYTES))
        clock.sleep(0.3)
        assert count_immediate_permits(limiter, stack) == 0


def test_every_read_of_a_prefetch_has_a_permit(cluster):
    cluster.run_checkpoint(range(60), payload_bytes=500)
    acquire_permit, get_ranges = ReadLimiter.acquire_permit, cluster.object_store.get_ranges
    permitted_thread_ids, are_permitted = set(), []

    @contextmanager
    def record_permit(*arguments):
        with acquire_permit(*arguments):
            permitted_thread_ids.add(threading.get_ident())
            yield
            permitted_thread_ids.remove(threading.get_ident())

    def record_read(*arguments):
        are_permitted.append(threading.get_ident() in permitted_thread_ids)
        return get_ranges(*arguments)

    with (
        mock.patch.object(ReadLimiter, "acquire_permit", record_permit),
        mock.patch.object(cluster.object_store, "get_ranges", record_read),
    ):
        cluster.wait_for_prefetch(cluster.prefetch(np.zeros(KEY_GROUP_COUNT, np.int64)))
    assert set(are_permitted) == {True}


def test_records_do_not_wait_for_the_limit_of_a_restore(cluster):
    cluster.run_checkpoint(range(600), payload_bytes=5000)
    cluster.replace_all_stores()
    for store in cluster.stores:
        store.limit_downloads(DownloadLimit(1e-12))
    cluster.restore(cluster.owners)
    cluster.poll_until(lambda: not any(store.poll() or store.is_loading for store in cluster.stores))
    assert all(store.is_downloading for store in cluster.stores)
    cluster.run_epoch(range(0, 600, 20))
    for store in cluster.stores:
        store.limit_downloads(DownloadLimit())
    cluster.poll_until(lambda: not any(store.is_downloading for store in cluster.stores))
    cluster.verify_state()


def test_deferred_compaction_writes_only_deltas(cluster):
    for _ in range(40):
        cluster.run_epoch(range(60), rewrite_fraction=1.0)
        for store in cluster.stores:
            segments = list(store.checkpoint(True, cluster.upload_compaction, may_compact=False))
            assert {info.since_epoch for info, _ in segments} == {cluster.epoch - 1}
