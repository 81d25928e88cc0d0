"""Fires a scenario's faults and its during_rescale events."""

import math
import random
from functools import partial

from streamscale.scenario.events import Event
from streamscale.scenario.format import FAULT_ACTIONS
from streamscale.scenario.measurements import FaultMeasurement
from streamscale.scenario.model import Scenario
from streamscale.scenario.seeds import derive_seed
from streamscale.scenario.simulator import constants
from streamscale.scenario.simulator.clock import VirtualClock
from streamscale.scenario.simulator.controller import Controller
from streamscale.scenario.simulator.coordinator import Coordinator, RunningJob
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.nodes import NodePool


class FaultInjector:
    def __init__(
        self,
        scenario: Scenario,
        clock: VirtualClock,
        dataflow: Dataflow,
        nodes: NodePool,
        coordinator: Coordinator,
        controller: Controller,
    ) -> None:
        self._scenario, self._clock, self._dataflow = scenario, clock, dataflow
        self._nodes, self._coordinator, self._controller = nodes, coordinator, controller
        self._random = random.Random(derive_seed(scenario.table.seed, "faults"))
        self.measurements = {
            event.index: FaultMeasurement(event.table.action, event.table.target or "")
            for event in scenario.events
            if event.table.action in FAULT_ACTIONS
        }
        self._stalls: list[tuple[FaultMeasurement, float, list[int]]] = []  # (fault, its time, job indexes)
        self._controller_return_times_s = [0.0]  # when each controller process is next available
        self._waiting_events = [event for event in scenario.events if event.table.during_rescale]
        for event in scenario.events:
            if event.table.during_rescale:
                event.start_s = None
            else:
                clock.call_at(event.table.at_s, partial(self._fire_event, event))

    def poll_events(self) -> None:
        """Fire the due during_rescale events if a rescale is in flight, and measure the stalls of earlier faults."""
        now_s, in_flight = self._clock.now_s, self._coordinator.rescales_in_flight
        due = [event for event in self._waiting_events if in_flight and event.table.at_s <= now_s]
        for event in [event for event in due if any(job.spec.name in in_flight for job in self._get_jobs(event))]:
            self._waiting_events.remove(event)
            event.start_s = now_s
            self._dataflow.workload.invalidate_caches()
            self._fire_event(event)
        for stall in list(self._stalls):
            fault, fired_at_s, job_indexes = stall
            resumed_s = float(self._dataflow.paused_until_s[job_indexes].max(initial=fired_at_s))
            fault.output_gap_s = resumed_s - fired_at_s + self._scenario.table.checkpoint_interval_s
            if resumed_s <= now_s:
                self._stalls.remove(stall)

    def _get_jobs(self, event: Event) -> list[RunningJob]:
        return [self._coordinator.jobs[job.name] for job in self._scenario.get_event_jobs(event)]

    def _fire_event(self, event: Event) -> None:
        table, now_s = event.table, self._clock.now_s
        count = table.get_process_count()
        if table.action == "start_controller":
            self._controller_return_times_s += [now_s] * count
            self._controller.suspended_until_s = min(self._controller.suspended_until_s, now_s + constants.FAILOVER_S)
        if table.action not in FAULT_ACTIONS:
            return
        duration_s = math.inf if table.duration_s is None else table.duration_s
        is_silent = table.action in ("pause", "partition")
        stalled: list[RunningJob] = []
        if table.action == "slow":
            stalled = self._slow_node(event, duration_s)
        elif table.target == "node":
            stalled = self._fail_nodes(event, count, is_silent, duration_s)
        elif table.target == "coordinator":
            stalled = self._get_jobs(event)
            self._interrupt_jobs(stalled, duration_s if is_silent else math.inf, constants.FAILOVER_S)
        elif table.target == "controller":
            self._fail_controllers(count, duration_s)
        else:
            resume_s = now_s + min(duration_s, constants.METADATA_ELECTION_S)
            self._controller.suspended_until_s = max(self._controller.suspended_until_s, resume_s)
        fault = self.measurements[event.index]
        fault.fired_at_s, fault.jobs = now_s, [job.spec.name for job in stalled]
        fault.ended_s = None if table.duration_s is None else now_s + duration_s
        self._stalls.append((fault, now_s, [job.index for job in stalled]))

    def _choose_nodes(self, event: Event, count: int) -> tuple[list[str], list[RunningJob]]:
        """Return the IDs of count nodes that the event's jobs use, and all jobs on those nodes."""
        used_ids = {node_id for job in self._get_jobs(event) for node_id in job.get_node_ids()}
        candidates = sorted(used_ids & self._nodes.views.keys())
        node_ids = self._random.sample(candidates, min(count, len(candidates)))
        return node_ids, [job for job in self._coordinator.jobs.values() if job.get_node_ids().intersection(node_ids)]

    def _slow_node(self, event: Event, duration_s: float) -> list[RunningJob]:
        node_ids, jobs = self._choose_nodes(event, 1)
        for node_id in node_ids:
            set_speed = partial(self._dataflow.layout.set_node_speed, self._nodes.indexes[node_id])
            set_speed(event.table.get_value())
            self._clock.call_at(self._clock.now_s + duration_s, partial(set_speed, 1.0))
        return jobs

    def _fail_nodes(self, event: Event, count: int, is_silent: bool, duration_s: float) -> list[RunningJob]:
        node_ids, jobs = self._choose_nodes(event, count)
        silence_s = duration_s if is_silent else math.inf
        detection_s = constants.SILENCE_DETECTION_S if is_silent else constants.CRASH_DETECTION_S
        if silence_s >= detection_s:
            for node_id in node_ids:
                self._nodes.lose_node(node_id, duration_s)
        self._interrupt_jobs(jobs, silence_s, detection_s)
        return jobs

    def _interrupt_jobs(self, jobs: list[RunningJob], silence_s: float, detection_s: float) -> None:
        """A silence that ends before it is detected only delays jobs; a longer one makes them recover."""
        for job in jobs:
            if silence_s < detection_s:
                self._dataflow.pause_job(job.index, self._clock.now_s + silence_s)
            else:
                self._coordinator.recover_job(job, detection_s)

    def _fail_controllers(self, count: int, duration_s: float) -> None:
        now_s, return_times_s = self._clock.now_s, sorted(self._controller_return_times_s)
        return_times_s[:count] = [max(time_s, now_s + duration_s) for time_s in return_times_s[:count]]
        self._controller_return_times_s = return_times_s
        self._controller.fail_over(now_s, max(min(return_times_s), now_s + constants.FAILOVER_S))
