"""The simulated controller: feeds the real control loop and applies its plans."""

import math
from collections import Counter

import msgspec
import numpy as np

from streamscale.control.actions import CyclePlan
from streamscale.control.loop import ControlLoop
from streamscale.control.views import ClusterSettings, JobView
from streamscale.errors import InvalidInputError
from streamscale.scenario.simulator.coordinator import Coordinator
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.metrics import MetricsCollector
from streamscale.scenario.simulator.nodes import NodePool
from streamscale.scenario.simulator.work import WorkCounters

# Above this many evaluations in a run, lightly loaded jobs are evaluated less often than every cycle.
EVALUATION_BUDGET = 300_000
BUSY_EVALUATION_BUDGET = 700_000  # the same for busy jobs
WORKERS_PER_EVALUATION = 6  # the counters of this many workers take as long as one small job
MAX_EVALUATION_INTERVAL_S = 240.0  # curve time
BUSY_EVALUATION_INTERVAL_S = 30.0  # curve time
# A job that uses more slots than this may need a second subtask soon.
BUSY_JOB_SLOTS = 0.6


class Controller:
    def __init__(
        self,
        settings: ClusterSettings,
        views: list[JobView],
        dataflow: Dataflow,
        coordinator: Coordinator,
        nodes: NodePool,
        duration_s: float,
        time_scale: float,
    ) -> None:
        self._settings, self._dataflow, self._coordinator, self._nodes = settings, dataflow, coordinator, nodes
        self._views = {view.name: view for view in views}
        self._loop = ControlLoop(settings)
        self._collector = MetricsCollector(dataflow)
        self._work_counters = {view.name: WorkCounters(dataflow) for view in views}
        # Counters by worker cost time, and show nothing on equal nodes whose workers have their cores,
        # unless a key group is large.
        self._measures_work = dataflow.has_uneven_nodes or bool(dataflow.table.cluster.core_wait_fraction)
        self.deferred: Counter[str] = Counter()
        self.refused: Counter[str] = Counter()
        self.suspended_until_s = -math.inf
        self._duration_s = duration_s
        self._time_scale = time_scale
        self._evaluation_phases = np.arange(len(views)) / len(views)
        self._previous_cycle_s = 0.0

    def start_jobs(self) -> None:
        """Place every job, on nodes that are ready at time 0."""
        for view in self._views.values():
            self._loop.update_job(view, 0.0)
        for _ in range(self._plan_cycle(0.0).node_request_count):
            self._nodes.add_node(is_ready=True)
        while unplaced := self._views.keys() - self._coordinator.jobs.keys():
            plan = self._plan_cycle(0.0)
            if not plan.starts and not plan.node_request_count:
                raise InvalidInputError(
                    f"cluster.max_nodes is {self._settings.max_nodes}, and job {min(unplaced)!r} does not fit "
                    "their disk_per_node_mb and memory_per_node_mb"
                )
            for _ in range(plan.node_request_count):
                self._nodes.add_node(is_ready=True)
            for action in plan.starts:
                self._coordinator.start_job(action.job, action.placement, action.shares)

    def fail_over(self, now_s: float, resume_s: float) -> None:
        """Replace the control loop by one that knows only the stored records, and suspend it until resume_s."""
        previous, self._loop = self._loop, ControlLoop(self._settings)
        for name, job in previous.jobs.items():
            self._loop.update_job(self._build_view(name), now_s, job.autoscaler.export_state())
        self.suspended_until_s = resume_s

    def run_cycle(self, now_s: float, is_measured: bool) -> None:
        """is_measured is False during the warmup, whose decisions are not counted."""
        if now_s < self.suspended_until_s:
            return
        self._read_changed_jobs(now_s)
        self._evaluate_jobs(now_s)
        plan = self._plan_cycle(now_s)
        for action in plan.rescales:
            self._coordinator.begin_rescale(action)
        for name in plan.withdrawn_jobs:
            self._coordinator.withdraw_rescale(name)
        for _ in range(plan.node_request_count):
            self._nodes.request_node()
        if is_measured:
            self.deferred.update(decision.deferral for _, decision in plan.decisions if decision.deferral)
            self.refused.update(decision.refusal for _, decision in plan.decisions if decision.refusal)

    def get_target_utilizations(self) -> dict[str, float]:
        return {name: job.target_utilization for name, job in self._loop.jobs.items()}

    def _plan_cycle(self, now_s: float) -> CyclePlan:
        is_failing = self._nodes.are_requests_failing
        self._loop.settings = msgspec.structs.replace(
            self._settings, are_requests_failing=is_failing, can_replace_nodes=not is_failing
        )
        plan = self._loop.plan_cycle(list(self._nodes.views.values()), now_s)
        for name, error in plan.errors.items():
            raise RuntimeError(f"the control loop failed for job {name!r} at {now_s} s:\n{error}")
        for node_id in plan.released_node_ids:
            self._nodes.release_node(node_id)
        return plan

    def _build_view(self, name: str) -> JobView:
        job = self._coordinator.jobs[name]
        return msgspec.structs.replace(
            self._views[name],
            placement=job.assignment.placement,
            generation=job.assignment.generation,
            pending_placement=job.rescale.assignment.placement if job.rescale else None,
            is_running=job.is_running,
            shares=job.assignment.shares,
            pending_shares=job.rescale.assignment.shares if job.rescale else {},
        )

    def _read_changed_jobs(self, now_s: float) -> None:
        for name in sorted(self._coordinator.changed_jobs):
            job = self._coordinator.jobs[name]
            self._loop.update_job(self._build_view(name), now_s)
            if job.last_rescale_cost:
                self._loop.jobs[name].record_rescale(*job.last_rescale_cost)
                job.last_rescale_cost = None
        self._coordinator.changed_jobs.clear()

    def _evaluate_jobs(self, now_s: float) -> None:
        topology = self._dataflow.topology
        is_busy = topology.sum_by_job(self._dataflow.loads) > BUSY_JOB_SLOTS
        busy_count = max(int(is_busy.sum()), 1)
        if self._measures_work:
            busy_count = max(busy_count, len(self._dataflow.layout.worker_nodes) // WORKERS_PER_EVALUATION)
        intervals_s = np.minimum(
            self._duration_s * np.where(is_busy, busy_count / BUSY_EVALUATION_BUDGET, len(is_busy) / EVALUATION_BUDGET),
            np.where(is_busy, BUSY_EVALUATION_INTERVAL_S, MAX_EVALUATION_INTERVAL_S) / self._time_scale,
        )
        previous_counts, counts = (
            np.floor(time_s / intervals_s + self._evaluation_phases) for time_s in (self._previous_cycle_s, now_s)
        )
        self._previous_cycle_s = now_s
        self._collector.take_snapshot()
        has_backlog = topology.sum_by_job(self._dataflow.queued) >= 1  # a controller evaluates these every second
        for index in np.flatnonzero((counts > previous_counts) | has_backlog).tolist():
            job = self._coordinator.jobs[topology.jobs[index].name]
            metrics = None
            if job.is_running:
                metrics = self._collector.get_metrics(index, (job.attempt, job.assignment.generation), now_s)
                if job.rescale and now_s >= job.rescale.interim_s:
                    # The model does not count the added subtasks, so only the arrivals and backlogs are right.
                    metrics.operators = {key: each for key, each in metrics.operators.items() if each.partition_count}
                operators = metrics.operators.values()
                if self._measures_work or any(
                    each.large_key_group_count and each.subtask_count > 1 for each in operators
                ):
                    metrics.work = self._work_counters[job.spec.name].list_work(job, metrics)
            self._loop.evaluate_job(job.spec.name, metrics, now_s)
