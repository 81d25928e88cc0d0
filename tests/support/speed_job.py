"""Scripted workers, whose noisy counters feed the estimate of node speeds."""

import random
from collections import defaultdict

import numpy as np

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.work import GroupWork
from streamscale.control.node_speeds import NodeSpeeds
from streamscale.control.work_comparison import WorkComparison
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.scheduler.demand import WeightedPlacement

WIDE = {"wide": "a0 a1 b0 b1 c0 c1"}
DEEP = {f"group-{slot}": slot for slot in WIDE["wide"].split()}
ONE_WORKER_PER_NODE = {"wide": "a0 b0 c0"}
TWO_NODES = {"wide": "a0 a1 b0 b1"}


class ScriptedJob:
    """Each subtask handles 600 records/s at 1 ms each. The dictionaries are by slot, such as "a0"."""

    def __init__(self, groups, estimator=None, name="job"):
        self.groups, self.estimator, self.name = groups, estimator or NodeSpeeds(), name
        self.placement = {
            key: tuple(Slot(slot[0], int(slot[1])) for slot in text.split()) for key, text in groups.items()
        }
        self._busy_s, self.normal_busy_s = defaultdict(float), defaultdict(float)
        self.comparison = WorkComparison(JobGraph(tuple(OperatorSpec(key, "source") for key in groups), 64))
        self.speeds, self.rate_factors, self.cost_factors = (defaultdict(lambda: 1.0) for _ in range(3))
        self.host_speeds = defaultdict(lambda: 1.0)  # by node ID
        self.other_cpu_fraction = 0.0
        self.core_wait_ratios, self.hot_slots = defaultdict(float), set()
        self.cpu_fraction, self.workers_per_slot, self.now_s = 1.0, 1.0, 0
        self._counters, self._random = defaultdict(lambda: np.zeros(4)), random.Random(1)

    def set_node_speed(self, node_id, speed, is_steal_time=True):
        self.host_speeds[node_id] = min(1.0, speed) if is_steal_time else 1.0
        self.speeds[f"{node_id}0"] = self.speeds[f"{node_id}1"] = speed

    def run_for(self, duration_s):
        """Return the estimated speeds."""
        node_ids = get_node_ids(self.placement)
        for _ in range(duration_s):
            self.now_s += 1
            work = [self._advance_worker(key, slot) for key, slots in self.placement.items() for slot in slots]
            operators = {
                key: OperatorMetrics(busy_s=sum(each.busy_s for each in work if each.group == key))
                for key in self.groups
            }
            metrics = JobMetrics(self.now_s, 1, 1, operators, work=work)
            current = WeightedPlacement(self.placement)
            observations = self.comparison.add_sample(metrics, current, lambda _: self.workers_per_slot)
            self.estimator.add_observations(self.name, observations, self.now_s)
            speeds = self.estimator.get_current_speeds(node_ids), self.estimator.speeds
            factors = self.comparison.normalize_metrics(metrics, current, *speeds).load_factors
            for key, operator in operators.items():
                self.normal_busy_s[key] += (operator.busy_s - self._busy_s[key]) * factors.get(key, 1.0)
                self._busy_s[key] = operator.busy_s
            self.estimator.update_nodes("abc", "abc", self.now_s)
        return self.estimator.speeds

    def _advance_worker(self, group, slot):
        key = f"{slot.node_id}{slot.index}"
        record_count = round(600 * self.rate_factors[key])
        work_s = (0.03 + record_count * 1e-3 * self.cost_factors[key]) * self._random.lognormvariate(0, 0.05)
        busy_s = work_s / self.speeds[key]
        self._counters[group, key] += (
            record_count,
            busy_s,
            work_s * self.cpu_fraction,
            busy_s * self.core_wait_ratios[key],
        )
        counters = self._counters[group, key].tolist()
        host_values = self.host_speeds[slot.node_id], self.other_cpu_fraction * self.now_s
        return GroupWork(slot, group, self.now_s, *counters, key in self.hot_slots, *host_values)


def start_job(groups):
    job = ScriptedJob(groups)
    assert job.run_for(30) == {}
    return job
