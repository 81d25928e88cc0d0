"""Applies a scenario's events to a local cluster. Workers apply the timed traffic and cost events themselves."""

import asyncio
import math
import random
from collections.abc import Mapping
from contextlib import ExitStack, suppress

from streamscale.cluster.local import LocalCluster
from streamscale.cluster.metadata.local_etcd import MEMBER_COUNT, LocalEtcdCluster
from streamscale.scenario.bench.fault_operations import FaultOperations, get_member_operations, get_process_operations
from streamscale.scenario.bench.observer import ClusterObserver
from streamscale.scenario.bench.provisioning import set_failure_fraction
from streamscale.scenario.bench.steal import suspend_node_speed
from streamscale.scenario.bench.timer import RunTimer
from streamscale.scenario.bench.trace import JobTrace
from streamscale.scenario.events import Event
from streamscale.scenario.format import FAULT_ACTIONS
from streamscale.scenario.measurements import FaultMeasurement
from streamscale.scenario.model import TARGET_KINDS, Scenario
from streamscale.scenario.seeds import derive_seed
from streamscale.scenario.synthetic.clock import publish_event_start

PROVISIONING_UPDATE_INTERVAL_S = 0.1


def needs_local_cluster(event: Event) -> bool:
    return event.table.during_rescale or event.table.action not in TARGET_KINDS


class EventDriver:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        etcd: LocalEtcdCluster | None,
        observer: ClusterObserver,
        traces: Mapping[str, JobTrace],
        timer: RunTimer,
    ) -> None:
        self._scenario = scenario
        self._cluster = cluster
        self._etcd = etcd
        self._observer = observer
        self._traces = traces
        self._timer = timer
        self._failed_names: set[str] = set()
        self._metadata_wipe_lock = asyncio.Lock()

    async def run_events(self) -> list[FaultMeasurement]:
        """Return at duration_s at the latest, when every fault is undone so that the jobs can drain."""
        events = filter(needs_local_cluster, self._scenario.events)
        return [fault for fault in await asyncio.gather(*map(self._run_event, events)) if fault]

    async def _run_event(self, event: Event) -> FaultMeasurement | None:
        table, duration_s = event.table, self._scenario.table.duration_s
        fault = FaultMeasurement(table.action, table.target or "") if table.action in FAULT_ACTIONS else None
        jobs = [job.name for job in self._scenario.get_event_jobs(event)]
        try:
            async with asyncio.timeout(duration_s - self._timer.get_time_s()):
                await self._timer.sleep_until(table.at_s)
                if table.during_rescale:
                    job, _ = await self._observer.wait_for_rescale(jobs, table.rescale_phase)
                    self._start_delayed_event(event, jobs)
                    jobs = [job]
        except TimeoutError:
            return fault
        end_s = min(event.end_s, duration_s)
        if fault:
            await self._run_fault(event, fault, jobs)
        elif table.action == "start_controller":
            controllers = [self._cluster.start_controller() for _ in range(int(table.get_value()))]
            if end_s < duration_s:
                await self._timer.sleep_until(end_s)
                await asyncio.gather(*(asyncio.to_thread(controller.kill) for controller in controllers))
        elif table.action == "fail_provisioning":
            await self._fail_provisioning(end_s)
        return fault

    def _start_delayed_event(self, event: Event, jobs: list[str]) -> None:
        if event.table.action not in TARGET_KINDS:
            event.start_s = self._timer.get_time_s()
            return
        publish_event_start(str(self._cluster.directory.root), event, self._timer.start_time_s)
        for job in jobs:
            self._traces[job].rebuild_logs()

    async def _fail_provisioning(self, end_s: float) -> None:
        time_s = -math.inf
        while time_s < end_s:
            await self._timer.sleep_until(time_s + PROVISIONING_UPDATE_INTERVAL_S)
            time_s = self._timer.get_time_s()
            is_running = time_s < self._scenario.table.duration_s
            share = self._scenario.get_provisioning_failure_share(time_s) if is_running else 0.0
            set_failure_fraction(self._cluster.directory, share, self._scenario.table.seed)

    async def _run_fault(self, event: Event, fault: FaultMeasurement, jobs: list[str]) -> None:
        if (fault.action, fault.target) == ("wipe", "metadata"):
            # Two members without their disks would end the quorum for good, so such faults run one at a time.
            async with self._metadata_wipe_lock:
                event.start_s = self._timer.get_time_s()
                if event.start_s < self._scenario.table.duration_s:
                    await self._apply_fault(event, fault, jobs)
        else:
            await self._apply_fault(event, fault, jobs)

    async def _apply_fault(self, event: Event, fault: FaultMeasurement, jobs: list[str]) -> None:
        candidates = await self._rank_targets(event, jobs)
        names = [name for name in candidates if name not in self._failed_names][: event.table.get_process_count()]
        if not names:
            return
        operations = [candidates[name][fault.action] for name in names]
        self._failed_names.update(names)
        rescale = self._observer.find_rescale(jobs)
        fault.fired_at_s, fault.rescale_phase = self._timer.get_time_s(), rescale[1] if rescale else None
        fault.process_names = names
        with ExitStack() as stack:
            for name in names if fault.target == "node" and fault.action in ("pause", "slow") else ():
                stack.enter_context(suspend_node_speed(self._cluster.directory, name))
            await asyncio.gather(*(asyncio.to_thread(apply) for apply, _ in operations))
            await self._timer.sleep_until(min(event.end_s, self._scenario.table.duration_s))
            if event.table.duration_s is not None:
                fault.ended_s = self._timer.get_time_s()
            await asyncio.gather(*(asyncio.to_thread(undo) for _, undo in operations))
        self._failed_names.difference_update(names)

    async def _rank_targets(self, event: Event, jobs: list[str]) -> dict[str, FaultOperations]:
        """Return the running processes of the event's role, by name. Those that are active for jobs come first."""
        role, observer = event.table.target, self._observer
        if self._etcd and role == "metadata":
            leader = 0
            with suppress(TimeoutError):
                leader = await asyncio.to_thread(self._etcd.get_leader_index)
            indexes = [(leader + offset) % MEMBER_COUNT for offset in range(MEMBER_COUNT)]
            return {f"etcd-{index}": get_member_operations(self._etcd, index) for index in indexes}
        active_names: set[str | None] = set()
        if role == "node":
            node_ids = {node_id for job in jobs for node_id in observer.get_node_ids(job)}
            processes = [agent for node_id, agent in sorted(self._cluster.get_agents().items()) if node_id in node_ids]
        elif role == "coordinator":
            processes, active_names = self._cluster.coordinators[:], set(map(observer.get_coordinator_id, jobs))
        else:
            processes, active_names = self._cluster.controllers[:], {observer.get_controller_id()}
        random.Random(derive_seed(self._scenario.table.seed, "fault", event.index)).shuffle(processes)
        processes.sort(key=lambda process: process.name not in active_names)
        return {
            process.name: get_process_operations(self._cluster, process, event.table.get_value())
            for process in processes
            if process.get_pid()
        }
