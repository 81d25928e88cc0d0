"""Simulates the epoch pacer on the 20 forward groups of the deep scenarios. See journal/catch-up-window.md.

Usage: python experiments/deep_pacing.py
Groups share workers, which run one task at a time, the oldest epoch first, as real ones do.
"""

import heapq
import itertools
import math
import random
import statistics
from collections import Counter, defaultdict

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.cluster.report_merging import ReportMerger
from streamscale.protocol.worker import EpochDone, OriginReport

# Each group's upstream group, and its cost per source event.
GROUPS = [(None, 18), (0, 19), (1, 33), (2, 24)]
GROUPS += [(3 + 4 * branch + stage if stage else 3, 8) for branch in range(4) for stage in range(4)]
HOP_S, TASK_S, CHECKPOINT_S, COMMIT_S, NOISE = 0.006, 0.002, 0.01, 0.25, 0.12
RATE, FAULT_AT_S, DURATION_S = 50_000, 30, 100


class DeepJob:
    def __init__(self, pacer, worker_count, utilization, seed, stall_s=0, slowdown=1):
        """At FAULT_AT_S, admission stops for stall_s, and one worker becomes slowdown times slower."""
        self.pacer, self.stall_s, self.slowdown, self.random = pacer, stall_s, slowdown, random.Random(seed)
        self.costs_s, loads = [], [0.0] * worker_count  # by group and then worker, per event
        for _, cost in GROUPS:
            count = math.ceil(1.3 * worker_count * cost / sum(cost for _, cost in GROUPS))
            self.costs_s.append(dict.fromkeys(sorted(range(worker_count), key=loads.__getitem__)[:count], cost / count))
            for worker in self.costs_s[-1]:
                loads[worker] += cost / count
        for costs_s in self.costs_s:
            for worker in costs_s:
                costs_s[worker] *= utilization / loads[worker] / RATE
        pacer.configure(1.0, 8, {"events": 1}, worker_count, sum(map(len, self.costs_s)) / worker_count)
        self.now_s = self.read_until_s = self.committed_until_s = self.started_at_s = 0.0
        self.started_epoch = self.processed_epoch = 0
        self.events, self.sequence, self.merger = [], itertools.count(), ReportMerger()
        self.epochs, self.ready, self.busy_workers = {}, defaultdict(list), set()
        self.commits, self.latencies = [], []  # (time, freshness before, freshness after) and (time, latency)

    def run(self):
        while self.now_s < DURATION_S:
            running_count, start_s = self.started_epoch - self.processed_epoch, math.inf
            if self.pacer.can_admit_epoch(running_count, 0):
                start_s = max(self.now_s, self.pacer.get_next_start_s(running_count))
            if FAULT_AT_S < start_s < FAULT_AT_S + self.stall_s:
                start_s = FAULT_AT_S + self.stall_s
            if self.events and self.events[0][0] <= start_s:
                self.now_s, _, handle_event, arguments = heapq.heappop(self.events)
                handle_event(*arguments)
            else:
                self.now_s = start_s
                self.start_epoch()
        return self

    def schedule_event(self, delay_s, handle_event, *arguments):
        heapq.heappush(self.events, (self.now_s + delay_s, next(self.sequence), handle_event, arguments))

    def start_epoch(self):
        epoch = self.started_epoch = self.started_epoch + 1
        backlog = int((self.now_s - self.read_until_s) * RATE)
        count = min(backlog, self.pacer.get_record_limits(epoch)["events"])
        self.read_until_s += count / RATE
        self.epochs[epoch] = {
            "count": count,
            "unread": backlog - count,
            "checkpoint_until_s": self.pacer.start_epoch(self.now_s) and self.read_until_s,
            "start_s": self.now_s,
            "span_s": self.now_s - self.started_at_s,
            "work_s": Counter(),
            "unfinished": list(map(len, self.costs_s)),
        }
        self.started_at_s = self.now_s
        self.schedule_event(HOP_S, self.deliver_input, epoch, 0)

    def deliver_input(self, epoch, group):
        for worker in self.costs_s[group]:
            heapq.heappush(self.ready[worker], (epoch, group))
            self.start_task(worker)

    def start_task(self, worker):
        if worker not in self.busy_workers and self.ready[worker]:
            epoch, group = heapq.heappop(self.ready[worker])
            state = self.epochs[epoch]
            work_s = (
                TASK_S + state["count"] * self.costs_s[group][worker] + CHECKPOINT_S * bool(state["checkpoint_until_s"])
            )
            work_s *= self.random.lognormvariate(0, NOISE) * (
                self.slowdown if worker == 5 and self.now_s > FAULT_AT_S else 1
            )
            state["work_s"][worker] += work_s
            self.busy_workers.add(worker)
            self.schedule_event(work_s, self.finish_task, worker, epoch, group)

    def finish_task(self, worker, epoch, group):
        self.busy_workers.remove(worker)
        self.start_task(worker)
        state = self.epochs[epoch]
        state["unfinished"][group] -= 1
        if state["unfinished"][group]:
            return
        for downstream in (index for index, (upstream, _) in enumerate(GROUPS) if upstream == group):
            self.schedule_event(HOP_S, self.deliver_input, epoch, downstream)
        if not any(state["unfinished"]):
            self.finish_epoch(epoch, self.epochs.pop(epoch))

    def finish_epoch(self, epoch, state):
        counts = state["count"], state["count"], state["unread"]
        reports = {
            worker: EpochDone(1, epoch, work_s, origins={"events": OriginReport(work_s, *counts)})
            for worker, work_s in state["work_s"].items()
        }
        self.processed_epoch = epoch
        self.pacer.record_backlog(state["unread"] > 0, 0)
        self.pacer.record_epoch(self.merger.merge_reports(reports), state["span_s"])
        self.latencies.append((self.now_s, self.now_s - state["start_s"]))
        if until_s := state["checkpoint_until_s"]:
            time_s = self.now_s + COMMIT_S
            self.commits.append((time_s, time_s - self.committed_until_s, time_s - until_s))
            self.committed_until_s = until_s

    def get_over_target_s(self):
        pairs = itertools.pairwise(commit for commit in self.commits if commit[0] > FAULT_AT_S - 2)
        return sum(max(0, later[1] - max(5, earlier[2])) for earlier, later in pairs)


def print_figures(create_pacer):
    for worker_count, utilization in itertools.product((22, 26, 100), (0.68, 0.8)):
        stalled = [DeepJob(create_pacer(), worker_count, utilization, seed, stall_s=5).run() for seed in range(2)]
        slowed = DeepJob(create_pacer(), worker_count, utilization, 0, slowdown=2).run()
        steady_s = max(before_s for time_s, before_s, _ in slowed.commits if FAULT_AT_S - 10 < time_s < FAULT_AT_S)
        over_target_s = statistics.mean(job.get_over_target_s() for job in stalled)
        latency_s = statistics.mean(each for time_s, each in slowed.latencies if 4 < time_s - FAULT_AT_S < 8)
        print(f"{worker_count=} {utilization=}: {steady_s=:.2f} {over_target_s=:.1f} slowed {latency_s=:.2f}")


if __name__ == "__main__":
    print_figures(EpochPacer)
