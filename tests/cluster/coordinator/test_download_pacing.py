"""A DownloadPacer in a closed loop with a store whose slowest host queues the job's reads."""

import random
from unittest import mock

import numpy as np
import pytest

from streamscale.cluster.coordinator.rescaling import download_pacing
from streamscale.cluster.coordinator.rescaling.download_pacing import MAX_ADDED_DELAY_S, DownloadPacer
from streamscale.graph.assignment import Slot
from streamscale.protocol.download_limit import MAX_CONCURRENCY

SLOTS = [Slot(f"node-{index // 4}", index % 4) for index in range(100)]
CHECKPOINT_INTERVAL_S = 0.5


class Loop:
    def __init__(self):
        self.workers = mock.Mock()
        self.pacer = DownloadPacer(self.workers)
        self.limit, self.now_s, self._uploads = None, 0.0, []

    def run_checkpoints(self, duration_s, get_upload_s):
        """Return the job's concurrent reads, and the duration of the slowest upload, at each checkpoint's start."""
        samples = []
        for _ in range(round(duration_s / CHECKPOINT_INTERVAL_S)):
            read_count = len(SLOTS) * self.limit.concurrency if self.limit else 0
            samples.append((read_count, get_upload_s(read_count)))
            self._uploads.append((self.now_s, samples[-1][1]))
            self.now_s += CHECKPOINT_INTERVAL_S
            while self._uploads and sum(self._uploads[0]) <= self.now_s:
                started_at_s, upload_s = self._uploads.pop(0)
                self.pacer.record_upload(upload_s, started_at_s + upload_s)
                self.pacer.record_checkpoint(started_at_s + upload_s)
            self.pacer.announce_limit(1)
            if call := self.workers.broadcast_command.call_args:
                self.limit = call.args[1].limit
        return np.array(samples).T


@pytest.mark.parametrize("latency_s", [0.01, 0.6])
@pytest.mark.parametrize("delay_per_read_s", [0.001, 0.01, 0.1])
def test_prefetch_uses_the_allowed_delay_and_little_more(latency_s, delay_per_read_s):
    loop = Loop()

    def get_upload_s(read_count):
        return latency_s + read_count * delay_per_read_s

    loop.run_checkpoints(10, get_upload_s)
    loop.limit = loop.pacer.start_prefetch(SLOTS)
    delays_s = loop.run_checkpoints(120, get_upload_s)[1] - latency_s
    assert delays_s.max() < 2 * MAX_ADDED_DELAY_S
    assert delays_s[40:].mean() > MAX_ADDED_DELAY_S / 2


def test_prefetching_workers_learn_when_the_job_is_late():
    loop = Loop()
    loop.limit = loop.pacer.start_prefetch(SLOTS)
    loop.run_checkpoints(20, lambda _: 0.02)
    for is_late in (True, False):
        loop.pacer.is_job_late = is_late
        loop.run_checkpoints(CHECKPOINT_INTERVAL_S, lambda _: 0.02)
        assert loop.limit.allows_lag != is_late


def test_limit_falls_within_seconds_when_a_host_becomes_slow():
    loop = Loop()
    loop.limit = loop.pacer.start_prefetch(SLOTS)
    assert loop.run_checkpoints(20, lambda _: 0.02)[0][-1] > len(SLOTS) * MAX_CONCURRENCY / 1.15
    uploads_s = loop.run_checkpoints(30, lambda read_count: 0.02 + 0.001 * read_count)[1]
    assert uploads_s[10:].max() < 2 * MAX_ADDED_DELAY_S


@pytest.mark.parametrize("seed", range(3))
def test_prefetch_resumes_on_a_store_that_is_slow_for_another_reason(seed):
    loop, generator = Loop(), random.Random(seed)
    loop.limit = loop.pacer.start_prefetch(SLOTS)
    read_counts = loop.run_checkpoints(90, lambda _: generator.lognormvariate(0.5, 0.3))[0]
    assert read_counts[30] == pytest.approx(download_pacing.MIN_READ_COUNT, rel=0.15)
    assert np.median(read_counts[-40:]) > len(SLOTS)


def test_limit_does_not_rise_while_an_upload_hangs():
    loop = Loop()
    first_limit = loop.limit = loop.pacer.start_prefetch(SLOTS)
    loop.run_checkpoints(20, lambda _: 100)
    assert loop.limit == first_limit


def test_restore_stops_hedging_and_compaction_waits_once_uploads_are_delayed():
    loop = Loop()
    loop.limit = loop.pacer.start_restore(len(SLOTS))
    assert loop.limit.allows_hedging
    assert loop.limit.request_rate * len(SLOTS) == download_pacing.MAX_REQUEST_RATE
    for slot in SLOTS:
        loop.pacer.record_restore_progress(slot, is_complete=slot.node_id != "node-3")
    loop.run_checkpoints(2, lambda _: 1.0)
    assert loop.pacer.is_congested
    assert not loop.limit.allows_hedging
    assert loop.workers.broadcast_command.call_args.args[0] == {"node-3": [0, 1, 2, 3]}
    loop.run_checkpoints(2, lambda _: 0.1)
    assert not loop.pacer.is_congested
