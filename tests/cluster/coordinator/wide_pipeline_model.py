"""A chain of stages of many workers on uneven nodes, under an EpochPacer and the reports' merge, in virtual time."""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.cluster.report_merging import ReportMerger
from streamscale.protocol.worker import EpochDone, OriginReport

CAPACITY = 100_000  # records per second at speed 1, without the fixed cost
FIXED_COST_S = 0.006
HOP_S = 0.006
QUEUE_DRAIN_S = 3.0
WORKERS_PER_NODE = 4


class CompletedEpoch(NamedTuple):
    latency_s: float
    record_count: int
    lag_s: float  # the age of the oldest record that it left unread, at its completion


class WidePipelineModel:
    def __init__(self, utilization, node_count=48, depth=8, seed=1):
        """utilization is the arrival rate over CAPACITY."""
        self.pacer = EpochPacer()
        self.arrival_rate = utilization * CAPACITY
        self.speeds = np.ones((1, node_count))  # by second and node; the rows repeat
        self.mean_stalls_s = np.zeros(node_count)  # by node: added to each task, whatever its size
        self.shift_delay_s = math.inf  # after which a stage's shares follow the speeds
        self.weights = np.ones((depth, node_count * WORKERS_PER_NODE // depth))  # by stage and worker
        self.backlog = self.now_s = 0.0
        self._generator = np.random.default_rng(seed)
        self._node_indexes = self._generator.permutation(self.weights.size).reshape(self.weights.shape) % node_count
        self._free_at_s = np.zeros(self.weights.shape)
        self._waits_s = [deque(maxlen=100) for _ in range(depth)]  # (arrival time, each worker's wait) of epochs
        self._merger = ReportMerger()
        self._running = deque()
        self._epoch, self._started_at_s = 0, 0.0
        self.pacer.configure(1.0, depth, {"events": 1}, self.weights.size, node_count=node_count)

    def run_for(self, duration_s):
        end_s, completed = self.now_s + duration_s, []
        while self.now_s < end_s:
            count = len(self._running)
            start_s = self.pacer.get_next_start_s(count) if self.pacer.can_admit_epoch(count, 0) else math.inf
            if self._running and self._running[0][0] <= start_s:
                self.now_s, span_s, reports, epoch = self._running.popleft()
                self.pacer.record_epoch(self._merger.merge_reports(reports), span_s)
                completed.append(epoch)
            else:
                self.now_s = max(self.now_s, start_s)
                self._start_epoch()
        return completed

    def _get_speeds(self, time_s, node_indexes):
        return self.speeds[np.asarray(time_s, int) % len(self.speeds), node_indexes]

    def _get_shifted_shares(self, stage_index):
        """Shares follow the speeds, and drain the differences between the queues, as of shift_delay_s ago."""
        if (time_s := self.now_s - self.shift_delay_s) < 1:
            return 1.0
        speeds = sum(self._get_speeds(time_s - age_s, self._node_indexes[stage_index]) for age_s in (0, 0.5))
        waits_s = next((each for at_s, each in reversed(self._waits_s[stage_index]) if at_s <= time_s), 0.0)
        return speeds * np.clip(1 - (waits_s - np.median(waits_s)) / QUEUE_DRAIN_S, 0.3, 1.1)

    def _start_epoch(self):
        self._epoch += 1
        span_s, self._started_at_s = self.now_s - self._started_at_s, self.now_s
        self.backlog += self.arrival_rate * span_s
        self.pacer.start_epoch(self.now_s)
        record_count = min(int(self.backlog), self.pacer.get_record_limits(self._epoch)["events"])
        self.backlog -= record_count
        self.pacer.record_backlog(int(self.backlog >= 1), int(self.backlog))
        time_s, node_work_s = self.now_s, np.zeros(len(self.mean_stalls_s))
        for stage_index, (nodes, free_at_s) in enumerate(zip(self._node_indexes, self._free_at_s, strict=True)):
            weights = self.weights[stage_index] * self._get_shifted_shares(stage_index)
            starts_s = np.maximum(time_s, free_at_s)
            work_s = FIXED_COST_S + record_count / CAPACITY * weights / weights.mean()
            work_s = work_s / self._get_speeds(starts_s, nodes) + self._generator.exponential(self.mean_stalls_s[nodes])
            free_at_s[:] = starts_s + work_s
            self._waits_s[stage_index].append((time_s, starts_s - time_s))
            time_s = float(free_at_s.max()) + HOP_S
            np.maximum.at(node_work_s, nodes, work_s)
        reports = {
            index: EpochDone(1, self._epoch, work_s, origins={"events": OriginReport(work_s, record_count)})
            for index, work_s in enumerate(node_work_s.tolist())
        }
        origin = reports[0].origins["events"]
        origin.total_count, origin.backlog_count = record_count, int(self.backlog)
        latency_s = time_s - self.now_s
        epoch = CompletedEpoch(latency_s, record_count, latency_s + self.backlog / self.arrival_rate)
        self._running.append((time_s, span_s, reports, epoch))
