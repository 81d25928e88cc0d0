"""A chain of equal stages under an EpochPacer, in virtual time."""

import heapq
import math
import random

from streamscale.protocol.worker import EpochDone, OriginReport


def build_report(record_count, work_s, is_limited):
    return EpochDone(1, 1, work_s, origins={"events": OriginReport(work_s, record_count, record_count, is_limited)})


class PipelineModel:
    def __init__(self, pacer, depth, arrival_rate, record_cost_s, fixed_cost_s=0.001, backlog=0, noise=0.0):
        """noise is the standard deviation of the logarithm of each epoch's work."""
        self.pacer = pacer
        self.arrival_rate = arrival_rate
        self.record_cost_s = record_cost_s
        self.backlog = backlog
        self.now_s = 1000.0
        self._fixed_cost_s = fixed_cost_s
        self._noise = noise
        self._random = random.Random(1)
        self._stage_free_at_s = [0.0] * depth
        self._running = []  # a heap of (end time, start time, span, record count, work, is_limited)
        self._epoch = 0
        self._started_at_s = self.now_s
        pacer.configure(1.0, depth, {"events": 1}, worker_count=depth)

    def run_for(self, duration_s):
        """Return (latency_s, record_count, is_limited) for each epoch that completed."""
        end_s, completed = self.now_s + duration_s, []
        while self.now_s < end_s:
            running_count = len(self._running)
            start_s = (
                self.pacer.get_next_start_s(running_count) if self.pacer.can_admit_epoch(running_count, 0) else math.inf
            )
            if self._running and self._running[0][0] <= start_s:
                self.now_s, started_at_s, span_s, record_count, work_s, is_limited = heapq.heappop(self._running)
                self.pacer.record_backlog(is_limited, int(self.backlog))
                self.pacer.record_epoch(build_report(record_count, work_s, is_limited), span_s)
                completed.append((self.now_s - started_at_s, record_count, is_limited))
            else:
                self.now_s = max(self.now_s, start_s)
                self._start_epoch()
        return completed

    def _start_epoch(self):
        self._epoch += 1
        span_s, self._started_at_s = self.now_s - self._started_at_s, self.now_s
        self.backlog += self.arrival_rate * span_s
        self.pacer.start_epoch(self.now_s)
        record_count = min(int(self.backlog), self.pacer.get_record_limits(self._epoch)["events"])
        self.backlog -= record_count
        work_s, time_s = self._fixed_cost_s + record_count * self.record_cost_s, self.now_s
        work_s *= self._random.lognormvariate(-(self._noise**2) / 2, self._noise)
        for index, free_at_s in enumerate(self._stage_free_at_s):
            time_s = self._stage_free_at_s[index] = max(time_s, free_at_s) + work_s
        heapq.heappush(self._running, (time_s, self.now_s, span_s, record_count, work_s, self.backlog >= 1))
