"""Writes a job's resource requirements, and follows each write until Flink applies it or its deadline passes.

A rescale is in flight whenever Flink's upper bounds differ from the running parallelism. That is read from Flink
in every cycle, so it also covers a write whose response was lost, and another client's write.
"""

import math
from http import HTTPStatus

from msgspec.structs import replace

from streamscale.autoscaler.decision import Parallelism
from streamscale.cluster.api import HistoryEntry
from streamscale.cluster.decision_history import create_entry
from streamscale.flink.responses import Requirements
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.flink.snapshot import JobSnapshot, fetch_requirements
from streamscale.flink.store import JobStore, PendingRescale
from streamscale.flink.topology import Topology


def get_upper_bounds(requirements: Requirements | None) -> dict[str, int]:
    return {vertex_id: vertex.parallelism.upper_bound for vertex_id, vertex in (requirements or {}).items()}


class Rescaler:
    def __init__(self, client: FlinkClient, job_id: str, store: JobStore, timeout_s: float) -> None:
        self._client = client
        self._job_id = job_id
        self._store = store
        self._timeout_s = timeout_s
        self._path = f"/jobs/{job_id}/resource-requirements"
        self._checkpoint_time_s = -math.inf
        self._unmet_upper_bounds: dict[str, int] = {}  # adopted ones, below which the job stayed until the deadline
        self.retry_time_s = -math.inf  # after a failure, no new rescale is requested before this time

    def track_overrides(self, snapshot: JobSnapshot, operator_generation: str) -> dict[str, int]:
        """Return the upper bounds that another client has changed in this deployment of the job, by vertex ID."""
        saved, upper_bounds = self._store.saved, get_upper_bounds(snapshot.requirements)
        if operator_generation != saved.operator_generation and saved.operator_generation:
            saved.upper_bounds, saved.overrides = {}, {}
        saved.operator_generation = operator_generation
        requested = self.pending.upper_bounds if self.pending else {}
        if upper_bounds == saved.written_upper_bounds:
            requested, saved.written_upper_bounds = upper_bounds, {}
        for key, bound in upper_bounds.items() - saved.upper_bounds.items():
            if bound == requested.get(key):
                saved.overrides.pop(key, None)
            elif key in saved.upper_bounds:
                saved.overrides[key] = bound
        saved.upper_bounds = upper_bounds
        return saved.overrides

    @property
    def pending(self) -> PendingRescale | None:
        return self._store.saved.pending

    async def request_rescale(
        self, snapshot: JobSnapshot, previous: Parallelism, requirements: Requirements, entry: HistoryEntry
    ) -> None:
        self._begin_rescale(
            PendingRescale(entry, previous, get_upper_bounds(requirements), False, snapshot.checkpoints.counts.finished)
        )
        try:
            if not await self.replace_requirements(snapshot, requirements):
                self._abort_rescale(entry, "another client changed the resource requirements first")
        except FlinkRequestError as error:
            if not error.is_rejection:
                raise
            self._abort_rescale(entry, str(error))
            if error.status != HTTPStatus.CONFLICT:  # Flink sends 409 only while it handles another update.
                self.retry_time_s = entry.time_s + self._timeout_s

    async def replace_requirements(self, snapshot: JobSnapshot, requirements: Requirements) -> bool:
        """Write requirements unless Flink's have changed since snapshot. The check and the write are not atomic."""
        self._store.saved.written_upper_bounds = get_upper_bounds(requirements)
        self._store.write_state()
        if await fetch_requirements(self._client, self._job_id) != snapshot.requirements:
            self._store.saved.written_upper_bounds = {}
            return False
        try:
            await self._client.put(self._path, requirements)
        except FlinkRequestError as error:
            if error.is_rejection:
                self._store.saved.written_upper_bounds = {}
            raise
        snapshot.requirements = requirements
        return True

    def adopt_rescale(self, snapshot: JobSnapshot, topology: Topology, now_s: float) -> None:
        """Start to follow requirements that this process did not write, if the job does not run at them."""
        upper_bounds = get_upper_bounds(snapshot.requirements)
        if is_settled(snapshot):
            self._unmet_upper_bounds = {}
        elif self.pending is None and upper_bounds and upper_bounds != self._unmet_upper_bounds:
            reason = "Another client changed the resource requirements, or slots are short of them."
            entry = create_entry(now_s, "rescale", reason)
            for name, vertex in topology.vertices.items():
                if upper_bounds[vertex.id] != vertex.parallelism:
                    entry.changes[topology.graph.group_names[name]] = (vertex.parallelism, upper_bounds[vertex.id])
            self._begin_rescale(PendingRescale(entry, topology.get_parallelism(), upper_bounds, is_adopted=True))

    async def follow_rescale(
        self, snapshot: JobSnapshot, topology: Topology, minimums: Parallelism, pause_s: float | None, now_s: float
    ) -> None:
        """End the pending rescale if its outcome is known. pause_s is None until the latest restart is measured."""
        pending = self.pending
        if pending is None:
            return
        duration_s = now_s - pending.entry.time_s
        if snapshot.has_graph and _get_running_parallelism(snapshot) == pending.upper_bounds:
            # A restore has no deadline: withdrawing the request now would cause a second restart.
            if snapshot.is_running and (pause_s is not None or duration_s > self._timeout_s):
                self._end_rescale(replace(pending.entry, outcome="committed", duration_s=duration_s, pause_s=pause_s))
        elif get_upper_bounds(snapshot.requirements) != pending.upper_bounds:
            self._abort_rescale(pending.entry, "the request did not reach Flink, or another client replaced it")
        elif pending.is_adopted:
            if duration_s > self._timeout_s and snapshot.is_running and _is_optional(pending, topology, minimums):
                self._unmet_upper_bounds = pending.upper_bounds
                self._abort_rescale(pending.entry, f"Flink found no slots for it within {self._timeout_s:g} s")
        elif duration_s <= self._timeout_s or not self._has_passed_checkpoints(snapshot, pending):
            await self._trigger_checkpoint(snapshot, duration_s, now_s)
        else:
            previous_requirements = topology.build_requirements(pending.previous, minimums)
            self._store.saved.upper_bounds = get_upper_bounds(previous_requirements)
            if await self.replace_requirements(snapshot, previous_requirements):
                self._abort_rescale(pending.entry, f"withdrawn: Flink did not apply it within {self._timeout_s:g} s")
                self.retry_time_s = now_s + self._timeout_s

    def _has_passed_checkpoints(self, snapshot: JobSnapshot, pending: PendingRescale) -> bool:
        """Flink 2 rescales after a checkpoint, so a second one shows that it did not. A failover resets the count."""
        return not snapshot.is_running or not 0 <= snapshot.checkpoints.counts.finished - pending.checkpoint_count < 2

    async def _trigger_checkpoint(self, snapshot: JobSnapshot, duration_s: float, now_s: float) -> None:
        """Flink may wait for its next periodic checkpoint. Its cooldown is unknown, so the intervals double."""
        if now_s >= self._checkpoint_time_s and snapshot.is_running and not snapshot.checkpoints.counts.in_progress:
            self._checkpoint_time_s = now_s + duration_s
            await self._client.post(f"/jobs/{self._job_id}/checkpoints")

    def _begin_rescale(self, pending: PendingRescale) -> None:
        entry = replace(pending.entry, outcome="requested")
        self._store.saved.pending, self._checkpoint_time_s = replace(pending, entry=entry), -math.inf
        self._store.write_state()
        self._store.append_history(entry)

    def _abort_rescale(self, entry: HistoryEntry, reason: str) -> None:
        self._end_rescale(replace(entry, outcome="aborted", outcome_reason=reason))

    def _end_rescale(self, entry: HistoryEntry) -> None:
        self._store.append_history(entry)
        self._store.saved.pending = None
        self._store.write_state()


def is_settled(snapshot: JobSnapshot) -> bool:
    """Return whether the job is deployed at the upper bounds of its resource requirements."""
    return snapshot.has_graph and get_upper_bounds(snapshot.requirements) == _get_running_parallelism(snapshot)


def _is_optional(pending: PendingRescale, topology: Topology, minimums: Parallelism) -> bool:
    """Return whether pending only adds subtasks that neither an override nor a lower bound requires."""
    for name, vertex in topology.vertices.items():
        upper_bound, minimum = pending.upper_bounds[vertex.id], minimums[topology.graph.group_names[name]]
        if vertex.parallelism > upper_bound or vertex.parallelism < upper_bound == minimum:
            return False
    return True


def _get_running_parallelism(snapshot: JobSnapshot) -> dict[str, int]:
    return {vertex.id: vertex.parallelism for vertex in snapshot.details.vertices}
