"""Produces the per-worker counters from which the control loop estimates node speeds."""

import numpy as np

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.work import GroupWork
from streamscale.graph.assignment import Slot
from streamscale.scenario.curve import Floats
from streamscale.scenario.simulator.coordinator import RunningJob
from streamscale.scenario.simulator.dataflow import Dataflow


class WorkCounters:
    """Divides the growth of one job's operator counters among its workers, by their shares and speeds."""

    def __init__(self, dataflow: Dataflow) -> None:
        self._dataflow = dataflow
        self._execution = (0, 0)
        self._group_counters: dict[str, Floats] = {}  # (records, busy seconds)
        self._worker_counters: dict[tuple[Slot, str], Floats] = {}  # (records, busy seconds, CPU seconds)

    def list_work(self, job: RunningJob, metrics: JobMetrics) -> list[GroupWork]:
        if (execution := (metrics.attempt, metrics.generation)) != self._execution:
            self._execution, self._group_counters, self._worker_counters = execution, {}, {}
        layout, all_shares, work = self._dataflow.layout, self._dataflow.get_record_shares(), []
        for name, slots in job.assignment.placement.items():
            names = job.spec.graph.groups[name].operators
            members = [metrics.operators[key] for key in names if key in metrics.operators]
            if sum(member.subtask_count for member in members) != len(names) * len(slots):
                continue
            counters = np.array([members[0].records_in, sum(member.busy_s for member in members)])
            record_count, busy_s = counters - self._group_counters.get(name, 0.0)
            self._group_counters[name] = counters
            is_member = layout.subtask_groups == self._dataflow.topology.group_indexes[job.spec.name, name]
            shares, slowdowns = all_shares[is_member], layout.subtask_slowdowns[is_member]
            cpu_s = shares * busy_s / (shares @ slowdowns)
            for slot, growth in zip(slots, np.array([shares * record_count, cpu_s * slowdowns, cpu_s]).T, strict=True):
                self._worker_counters[slot, name] = self._worker_counters.get((slot, name), 0.0) + growth
            hot_slot = slots[int(layout.hot_key_shares[is_member].argmax())] if members[0].hot_key else None
            elapsed_s = members[0].elapsed_s / len(slots)
            for slot, slowdown in dict(zip(slots, slowdowns.tolist(), strict=True)).items():
                count, total_busy_s, total_cpu_s = self._worker_counters[slot, name].tolist()
                wait_s = total_cpu_s * self._dataflow.table.cluster.core_wait_fraction
                # A slowdown is modelled as steal time, which the agent measures.
                times_s, host_speed = (total_busy_s, total_cpu_s, wait_s), min(1.0, 1 / slowdown)
                work.append(GroupWork(slot, name, elapsed_s, int(count), *times_s, slot == hot_slot, host_speed))
        return work
