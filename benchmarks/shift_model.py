"""Simulates a scenario's job at a fixed size on its node speeds, under the real pacer and the real shift planner.

Each subtask has a worker of its own, and each stage waits for all workers of the previous one. It predicts how the
planner's rules compare, not a job's absolute freshness. Usage: python -m benchmarks.shift_model [SCENARIO.toml]
"""

import argparse
import heapq
import itertools
import math
import tomllib
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.cluster.coordinator.rescaling.download_pacing import DownloadPacer
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from streamscale.cluster.report_merging import ReportMerger
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.balancing import KeyGroupStats
from streamscale.graph.shifts import get_owning_workers
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.work_samples import WorkSample, encode_sample
from streamscale.protocol.worker import EpochDone, OriginReport

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "noisy" / "noisy-peak.toml"
KEY_GROUP_COUNT = 4096
SLOTS_PER_NODE = 4
TASK_S, HOP_S, REPORT_S, COMMIT_S = 0.003, 0.01, 0.06, 0.15
KEY_GROUP_TRANSFER_S = 0.0003
WARM_UP_S, TICK_S = 15.0, 0.025


def read_stages(path):
    """Return each forward group's input group and its work in slots, and the node speeds by second and node."""
    scenario = tomllib.loads(path.read_text())
    (source,) = scenario["jobs"][0]["sources"]
    rates, groups, stages = {source["name"]: source["peak_rate"]}, {source["name"]: 0}, [[None, 0.0]]
    for operator in scenario["jobs"][0]["operators"]:
        (edge,) = operator["inputs"]
        if edge["partitioning"] != "forward":
            stages.append([groups[edge["from"]], 0.0])
        groups[operator["name"]] = groups[edge["from"]] if edge["partitioning"] == "forward" else len(stages) - 1
        stages[groups[operator["name"]]][1] += rates[edge["from"]] * operator["cost_us"] / 1e6
        rates[operator["name"]] = rates[edge["from"]] * operator.get("selectivity", 1.0)
    return stages, np.loadtxt(path.parent / scenario["cluster"]["node_speeds"], delimiter=",", skiprows=1)[:, 1:]


def build_graph(stages):
    operators = [
        OperatorSpec(str(index), "keyed", (Edge(str(input_index), "hash"),)) if index else OperatorSpec("0", "source")
        for index, (input_index, _) in enumerate(stages)
    ]
    return JobGraph(tuple(operators), KEY_GROUP_COUNT)


class UnlimitedNodes:
    def __contains__(self, node_id):
        return True

    def get_free_resources(self, node_id):
        return SimpleNamespace(free_disk_bytes=1e12, slot_count=SLOTS_PER_NODE)


@dataclass
class ModelEpoch:
    number: int
    span_s: float
    record_count: int
    unread_count: int
    covered_until_s: float | None  # of a checkpoint
    shift: dict
    deferred_groups: set
    ends_s: np.ndarray  # by group; infinite until known
    node_work_s: np.ndarray

    def get_end_s(self):
        return self.ends_s.max()


class ShiftModel:
    """Work is counted in seconds of input. utilization is that of machines at the mean speed."""

    def __init__(self, stages, speeds, utilization, seed=0, has_shifts=True, backlog_s=0.0):
        self._generator = generator = np.random.default_rng(seed)
        self._stages, self._has_shifts = stages, has_shifts
        self._routed_groups = [
            {str(index) for index, (input_group, _) in enumerate(stages) if group in (index, input_group)}
            for group in range(len(stages))
        ]
        widths = [math.ceil(work / speeds.mean() / utilization) for _, work in stages]
        self.node_count = math.ceil(sum(widths) / SLOTS_PER_NODE)
        self._speeds = speeds[:, (generator.integers(speeds.shape[1]) + np.arange(self.node_count)) % speeds.shape[1]]
        # Each node has subtasks of different groups.
        indexes = np.split(np.arange(sum(widths)), np.cumsum(widths)[:-1])
        self._nodes = [each % self.node_count for each in indexes]
        placement = {
            str(group): tuple(Slot(str(index % self.node_count), index // self.node_count) for index in each.tolist())
            for group, each in enumerate(indexes)
        }
        owners = {
            group: (np.arange(KEY_GROUP_COUNT) * len(slots) // KEY_GROUP_COUNT).astype("<u2").tobytes()
            for group, slots in placement.items()
        }
        assignment = Assignment(1, placement, owners)
        self._holders = [get_owning_workers(assignment, group) for group in placement]
        self._shares = [np.bincount(each) / KEY_GROUP_COUNT for each in self._holders]
        self._free_at_s = [np.zeros(width) for width in widths]
        stats = dict.fromkeys(placement, KeyGroupStats(np.ones(KEY_GROUP_COUNT), np.full(KEY_GROUP_COUNT, 10**5)))
        self._pacer, graph = EpochPacer(), build_graph(stages)
        self._pacer.configure(1.0, graph.depth, {"events": 1}, sum(widths), node_count=self.node_count)
        context = SimpleNamespace(
            record=SimpleNamespace(graph=graph),
            attempt=1,
            measurements=SimpleNamespace(get_key_group_stats=lambda *_: stats),
            committed=SimpleNamespace(partitions={}),
            nodes=UnlimitedNodes(),
            pacer=self._pacer,
            download_pacer=DownloadPacer(None),
            log_message=lambda _: None,
        )
        self.planner = ShiftPlanner(context, assignment, 0.0)
        self.moved_count = self.checkpoint_count = 0
        self.commits = [(0.0, 0.0)]  # the time of each, and the time up to which it covers the input
        self._samples, self._running, self._merger = [], deque(), ReportMerger()
        self._uncomputed = []  # the epochs with a stage whose times are not known yet
        self._epoch, self._checkpoint_epoch, self._read_until_s = 0, -1, -backlog_s
        self._now_s = self._started_at_s = self._checkpoint_s = 0.0

    def run_for(self, duration_s):
        """Return the freshness at each tenth of a second after the warm-up."""
        for tick in range(round(duration_s / TICK_S)):
            self._now_s = now_s = tick * TICK_S
            while self._has_shifts and self._samples and self._samples[0][0] <= now_s:
                self.planner.add_samples(heapq.heappop(self._samples)[1])
            while self._running and self._running[0].get_end_s() <= now_s:
                self._complete_epoch(self._running.popleft())
            for _, decision in self.planner.decide_deferred_shifts(self._epoch - len(self._running), True, now_s):
                epoch = self._running[decision.epoch - self._running[0].number]
                epoch.shift |= decision.shift
                epoch.deferred_groups.difference_update(decision.groups)
            count = len(self._running)
            if self._pacer.can_admit_epoch(count, 0) and self._pacer.get_next_start_s(count) <= now_s + 1e-6:
                self._start_epoch()
            self._run_decided_stages()
        times_s, (commit_times_s, covered_s) = np.arange(WARM_UP_S, duration_s, 0.1), np.array(self.commits).T
        return times_s - covered_s[commit_times_s.searchsorted(times_s) - 1]

    def compute_work_s(self, group, starts_s, record_counts):
        work_s = TASK_S + record_counts / 1e5 * self._stages[group][1] * self._generator.normal(1, 0.05, len(starts_s))
        return work_s / self._speeds[starts_s.astype(int) % len(self._speeds), self._nodes[group]]

    def _start_epoch(self):
        now_s, self._epoch = self._now_s, self._epoch + 1
        shift, deferred_groups = {}, []
        if self._checkpoint_epoch == self._epoch - 1:
            shift, deferred_groups = self.planner.plan_shift(
                self._epoch, self._epoch - 1 - len(self._running), True, now_s
            )
        is_checkpoint = self._pacer.start_epoch(now_s) or self.planner.needs_checkpoint(self._checkpoint_s, now_s)
        backlog = int(1e5 * (now_s - self._read_until_s))
        record_count = min(backlog, self._pacer.get_record_limits(self._epoch)["events"])
        self._read_until_s += record_count / 1e5
        self._pacer.record_backlog(int(backlog > record_count), backlog - record_count)
        epoch = ModelEpoch(
            self._epoch,
            now_s - self._started_at_s,
            record_count,
            backlog - record_count,
            self._read_until_s if is_checkpoint else None,
            shift,
            set(deferred_groups),
            np.full(len(self._stages), np.inf),
            np.zeros(self.node_count),
        )
        self._running.append(epoch)
        self._uncomputed.append(epoch)
        self._started_at_s = now_s
        if is_checkpoint:
            self._checkpoint_epoch, self._checkpoint_s = self._epoch, now_s
            self.checkpoint_count += 1

    def _run_decided_stages(self):
        """A stage runs after its previous epoch and its input, once its own shift and its receivers' are known."""
        is_blocked = np.zeros(len(self._stages), bool)
        for epoch in self._uncomputed:
            for group in np.flatnonzero(np.isinf(epoch.ends_s) & ~is_blocked).tolist():
                input_group = self._stages[group][0]
                ready_s = max(self._now_s, 0 if input_group is None else epoch.ends_s[input_group] + HOP_S)
                if ready_s == np.inf or not epoch.deferred_groups.isdisjoint(self._routed_groups[group]):
                    is_blocked[group] = True
                    continue
                np.maximum.at(epoch.node_work_s, self._nodes[group], self._run_stage(group, epoch, ready_s))
                epoch.ends_s[group] = self._free_at_s[group].max()
        self._uncomputed = [epoch for epoch in self._uncomputed if epoch.get_end_s() == np.inf]

    def _complete_epoch(self, epoch):
        reports = {
            index: EpochDone(1, epoch.number, work_s, origins={"events": OriginReport(work_s, epoch.record_count)})
            for index, work_s in enumerate(epoch.node_work_s.tolist())
        }
        origin = reports[0].origins["events"]
        origin.total_count, origin.backlog_count = epoch.record_count, epoch.unread_count
        self._pacer.record_epoch(self._merger.merge_reports(reports), epoch.span_s)
        if epoch.covered_until_s is not None:
            self.commits.append((self._now_s + COMMIT_S, epoch.covered_until_s))

    def _run_stage(self, group, epoch, ready_s):
        moves, record_count = epoch.shift.get(str(group)), epoch.record_count
        free_at_s, nodes = self._free_at_s[group], self._nodes[group]
        sent_counts = np.zeros(len(nodes))
        if moves:
            previous, holders = self._holders[group], moves.apply_to(self._holders[group])
            senders, receivers = previous[previous != holders], holders[previous != holders]
            sent_counts = np.bincount(senders, minlength=len(nodes))
            free_at_s += sent_counts * KEY_GROUP_TRANSFER_S / 3
            np.maximum.at(free_at_s, receivers, free_at_s[senders])
            free_at_s += np.bincount(receivers, minlength=len(nodes)) * KEY_GROUP_TRANSFER_S * 2 / 3
            self._holders[group], self.moved_count = holders, self.moved_count + len(senders)
            self._shares[group] = np.bincount(holders, minlength=len(nodes)) / KEY_GROUP_COUNT
        starts_s, record_counts = np.maximum(free_at_s, ready_s), record_count * self._shares[group]
        work_s = self.compute_work_s(group, starts_s, record_counts)
        free_at_s[:] = starts_s + work_s
        for index, (busy_s, count, sent) in enumerate(zip(work_s, record_counts, sent_counts, strict=True)):
            transfers = [sent * KEY_GROUP_TRANSFER_S / 2, sent / 2] * 2
            sample = WorkSample(1, group, index, epoch.number, busy_s, count, 0, *transfers)
            heapq.heappush(self._samples, (free_at_s[index] + REPORT_S, encode_sample(sample)))
        return work_s


def simulate_case(path, utilization, has_shifts, seed):
    model = ShiftModel(*read_stages(path), utilization, seed, has_shifts)
    freshness_s = model.run_for(200.0)
    moved_fraction = model.moved_count / KEY_GROUP_COUNT / len(model._stages) / 200
    quantiles = np.quantile(freshness_s, [0.5, 0.99, 1])
    return model.node_count, *quantiles, (freshness_s > 5).mean(), moved_fraction, model.checkpoint_count / 200


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default=SCENARIO_PATH)
    parser.add_argument("--utilizations", type=float, nargs="+", default=[0.7, 0.75, 0.8, 0.9])
    parser.add_argument("--seeds", type=int, default=3, help="each starts at another column of the speeds")
    parser.add_argument("--without-shifts", action="store_true")
    arguments = parser.parse_args()
    cases = itertools.product(
        [arguments.scenario], arguments.utilizations, [not arguments.without_shifts], range(arguments.seeds)
    )
    with ProcessPoolExecutor() as executor:
        results = np.array(list(executor.map(simulate_case, *zip(*cases, strict=True))))
    print(
        "utilization nodes | freshness: median, p99, maximum | over 5 s | moved per s | checkpoints per s (simulated)"
    )
    for utilization, rows in zip(arguments.utilizations, results.reshape(-1, arguments.seeds, 7), strict=True):
        print(
            "{:.2f} {:3.0f} | {:5.2f} {:5.2f} {:5.2f} s | {:6.1%} | {:5.2%} | {:.2f}".format(
                utilization, *rows.mean(axis=0)
            )
        )


if __name__ == "__main__":
    main()
