"""Applies team quotas and priorities: which jobs may start, and how many slots each may reserve."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.autoscaler.decision import GrantReason, SlotGrant
from streamscale.autoscaler.settings import PRIORITIES, Priority, get_group_bounds
from streamscale.control.cycle import Cycle, isolate_errors
from streamscale.control.job import ManagedJob
from streamscale.control.slot_pools import SlotPool, SlotRequest
from streamscale.control.views import ClusterSettings
from streamscale.graph.fitting import count_subtasks_for_state
from streamscale.scheduler.demand import get_total_slots
from streamscale.team_names import get_team_name

# A grant falls at once, and rises only by this much, so that the noise of other jobs' loads causes no rescales.
MIN_RISE_SLOTS = {"team_quota": 0.5, "priority": 1.25}
# A job counts as short of capacity for this long, which covers the rescales that give it the slots.
SHORTAGE_TIMEOUT_S = 15.0
MAX_NODE_LOAD = 1.2  # above it, as after a recovery on fewer nodes, the node's jobs are short of capacity


def get_priority_index(job: ManagedJob) -> int:
    return PRIORITIES.index(job.view.settings.priority)


def _find_short_jobs(cycle: Cycle) -> set[str]:
    names = set(cycle.underprovisioned_jobs)
    for name in cycle.pending:
        job = cycle.jobs[name]
        is_late = job.autoscaler.is_late() and not (job.decision and job.decision.is_limited)
        if is_late or job.is_urgent or not job.view.placement:
            names.add(name)
    for node in cycle.ledger.nodes.values():
        # A pending move hides what its job still uses there.
        if node.total.final_slots + node.total.waiting_slots > MAX_NODE_LOAD * node.capacity.slot_count:
            names.update(node.footprints)
    return names


class _JobClass(NamedTuple):
    team: str
    priority: Priority
    has_started: bool  # a job that has lost its placement restarts regardless of its team's quota


class _HeldJobs:
    """The jobs of one class that may not start. They are visited again only if one could."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        self.min_fixed_slots = math.inf


class SlotGrants:
    """A job's request passes through its team's pool, and what that grants through the cluster's.

    The cluster's pool limits a job only for jobs of a higher priority. Among equals, the longest wait decides.
    """

    def __init__(self, settings: ClusterSettings) -> None:
        self.team_quotas: Mapping[str, float] = {}  # in slots, by team; the caller replaces it
        self.grants: dict[str, SlotGrant] = {}  # of the jobs that get less than they ask for
        self.start_needs: dict[str, SlotGrant] = {}  # of the jobs that may not start: the slots that each needs
        self.max_start_index = math.inf  # of the priorities that may start; lower while jobs are being preempted
        self._settings = settings
        self._cluster_pool = SlotPool()
        self._team_pools = defaultdict[str, SlotPool](SlotPool)
        self._priority_counts = Counter[Priority]()  # of the cluster pool's jobs
        self._held_jobs = defaultdict[_JobClass, _HeldJobs](_HeldJobs)
        self._started_names: set[str] = set()
        self._shortages: dict[str, tuple[float, int]] = {}  # by job: the last time, and its priority's index
        self._min_shortage_index = len(PRIORITIES)
        self._ready_slots = 0.0

    @property
    def has_several_priorities(self) -> bool:
        return len(+self._priority_counts) > 1

    @property
    def is_lending_slots(self) -> bool:
        """Whether jobs ask for less only until a shortage ends. The nodes that they will need must be kept."""
        return bool(self._shortages) and any(grant.reason == "priority" for grant in self.grants.values())

    def get_fixed_slots(self, name: str) -> float:
        """Return the slots that only a stop of the job would free."""
        return request.fixed_slots if (request := self._cluster_pool.requests.get(name)) else 0.0

    def count_free_slots(self, priority: Priority, team: str | None) -> float:
        """Return the most that a new job can have in its team's pool, or with None in the cluster's.

        A team's only job starts even if its minimum exceeds the quota.
        """
        if team is None:
            is_limited = self._has_higher_priority(priority)
            return self._cluster_pool.count_free_slots(priority, self._count_max_slots()) if is_limited else math.inf
        quota, pool = self.team_quotas.get(team), self._team_pools.get(team)
        return pool.count_free_slots(priority, quota) if quota and pool else math.inf

    def list_team_jobs(self, team: str) -> Iterable[str]:
        """Return those that count towards its quota."""
        return self._team_pools[team].requests if team in self._team_pools else ()

    def update_capacity(self, settings: ClusterSettings, ready_slots: float) -> bool:
        """Return whether slots have become ready that jobs of different priorities may be waiting for."""
        has_grown = ready_slots > self._ready_slots
        self._settings, self._ready_slots = settings, ready_slots
        return has_grown and self.has_several_priorities

    def remove_job(self, name: str) -> None:
        self._remove_request(name)
        self._started_names.discard(name)
        for values in (self.grants, self.start_needs, self._shortages):
            values.pop(name, None)

    def record_job(self, job: ManagedJob) -> bool:
        """Call it after a placed job's decision, or a change of its view. Return whether its slots have changed."""
        name = job.view.name
        self._started_names.add(name)
        self.start_needs.pop(name, None)
        if name in self._cluster_pool.requests and job.is_automatic and job.is_measured:
            decision = job.decision
            if not (decision and decision.is_measured and job.is_decision_current) or job.view.pending_placement:
                return False  # Only a complete decision says what the job needs.
        is_changed = self._set_request(name, request := self._build_request(job))
        if quota := self.team_quotas.get(team := get_team_name(name)):
            unused_slots = max(get_total_slots(job.demand) - request.total_slots, 0.0)
            is_changed |= self._team_pools[team].total_slots + unused_slots > quota and job.release_unused_slots()
        return is_changed

    def admit_jobs(self, jobs: Iterable[ManagedJob], cycle: Cycle) -> list[ManagedJob]:
        """Return jobs by priority, with the held ones that may start now, and without those that may not."""
        selected = {job.view.name: job for job in jobs}
        for job_class, held in list(self._held_jobs.items()):
            if not self._find_hold_reason(job_class, held.min_fixed_slots):
                del self._held_jobs[job_class]
                selected |= {name: cycle.jobs[name] for name in sorted(held.names) if name in self.start_needs}
        ordered = sorted(selected.values(), key=get_priority_index)
        unplaced_jobs, starting_jobs = [job for job in ordered if not job.view.placement], []
        priorities = {job.view.settings.priority for job in unplaced_jobs}.union(+self._priority_counts)
        if len(priorities) <= 1 and not (self.team_quotas or self.grants) and self.max_start_index == math.inf:
            # Nothing limits a start, so the thousands of jobs that can be waiting for their turn stay admitted.
            requests = self._cluster_pool.requests
            unplaced_jobs = [job for job in unplaced_jobs if job.view.name not in requests or job.view.is_preempted]
        for job in unplaced_jobs:
            self._remove_request(job.view.name)
        for job in unplaced_jobs:
            with isolate_errors(job.view.name, cycle.errors):
                starting_jobs += [job] if self._admit_job(job) else []
        for job in starting_jobs:
            with isolate_errors(job.view.name, cycle.errors):
                self._reduce_start(job, cycle.now_s)
        return [job for job in ordered if job.view.placement or job.view.name not in self.start_needs]

    def record_cycle(self, cycle: Cycle) -> None:
        """Find the jobs that lack capacity now. Lower priorities give them ready slots, and wait for new nodes."""
        for name in _find_short_jobs(cycle) if self.has_several_priorities else ():
            self._shortages[name] = cycle.now_s, get_priority_index(cycle.jobs[name])
        start_s = cycle.now_s - SHORTAGE_TIMEOUT_S
        self._shortages = {name: shortage for name, shortage in self._shortages.items() if shortage[0] > start_s}
        self._min_shortage_index = min((index for _, index in self._shortages.values()), default=len(PRIORITIES))

    def _admit_job(self, job: ManagedJob) -> bool:
        name, request = job.view.name, self._build_request(job)
        if job.view.is_preempted:
            self._started_names.discard(name)
        job_class = _JobClass(get_team_name(name), request.priority, name in self._started_names)
        if reason := self._find_hold_reason(job_class, request.fixed_slots):
            self.grants.pop(name, None)
            self.start_needs[name], held = SlotGrant(request.fixed_slots, reason), self._held_jobs[job_class]
            held.names.add(name)
            held.min_fixed_slots = min(held.min_fixed_slots, request.fixed_slots)
            return False
        self.start_needs.pop(name, None)
        self._set_request(name, request)
        return True

    def _find_hold_reason(self, job_class: _JobClass, fixed_slots: float) -> GrantReason | None:
        team, priority, has_started = job_class
        if not has_started and fixed_slots > self.count_free_slots(priority, team):
            return "team_quota"
        is_held = PRIORITIES.index(priority) > self.max_start_index
        return "priority" if is_held or fixed_slots > self.count_free_slots(priority, None) else None

    def _reduce_start(self, job: ManagedJob, now_s: float) -> None:
        """Start within the grant. The job's estimate restores the subtasks that its bounds and its state need."""
        name = job.view.name
        self._set_request(name, self._team_pools[get_team_name(name)].requests[name])
        if (grant := self.grants.get(name)) and (fraction := grant.slots / get_total_slots(job.demand)) < 1:
            demand = {
                key: replace(group, parallelism=count, reserved_slots=count * group.subtask_slots)
                for key, group in job.demand.items()
                for count in [max(int(group.parallelism * fraction), self._count_fixed_subtasks(job, key))]
            }
            job.update_view(replace(job.view, initial_demand=demand), now_s)

    def _build_request(self, job: ManagedJob) -> SlotRequest:
        priority, decision = job.view.settings.priority, job.decision
        if job.view.placement and not (job.is_automatic and job.is_measured and decision and decision.is_measured):
            return SlotRequest(priority, get_total_slots(job.demand))
        fixed_slots = steady_slots = total_slots = 0.0
        groups = decision.requested_groups or decision.groups if decision and job.view.placement else {}
        for name, demand in job.demand.items():
            group = groups.get(name)
            slots = group.reserved_slots if group else min(demand.reserved_slots, demand.parallelism)
            minimum = slots if slots <= 1 else min(slots, self._count_fixed_subtasks(job, name))
            fixed_slots += minimum
            steady_slots += max(slots - (group.drain_slots if group else 0.0), minimum)
            total_slots += slots
            if group and job.view.name in self._shortages:  # Its subtasks may not fit beside others on their slots.
                whole_slots = max(group.steady_parallelism - slots + group.drain_slots, 0.0) * (slots > 1)
                steady_slots, total_slots = steady_slots + whole_slots, total_slots + whole_slots
        return SlotRequest(priority, fixed_slots, steady_slots - fixed_slots, max(total_slots - steady_slots, 0.0))

    def _count_fixed_subtasks(self, job: ManagedJob, group: str) -> int:
        state_count = count_subtasks_for_state(job.demand[group].state_bytes, self._settings.node_capacity.disk_bytes)
        return max(get_group_bounds(job.view.graph, job.view.settings)[group][0], state_count)

    def _set_request(self, name: str, request: SlotRequest) -> bool:
        team, grant = get_team_name(name), None
        self._remove_request(name)
        self._team_pools[team].set_request(name, request)
        quota = self.team_quotas.get(team)
        if quota and (slots := self._team_pools[team].compute_grant(name, quota)) < math.inf:
            grant, request = SlotGrant(slots, "team_quota"), request.reduce_to(slots)
        self._cluster_pool.set_request(name, request)
        self._priority_counts[request.priority] += 1
        if self._has_higher_priority(request.priority):
            has_shortage = self._min_shortage_index < PRIORITIES.index(request.priority)
            capacity_slots = self._ready_slots if has_shortage else self._count_max_slots()
            if (slots := self._cluster_pool.compute_grant(name, capacity_slots)) < math.inf:
                grant = SlotGrant(slots, "priority")
        return self._set_grant(name, grant, request.fixed_slots)

    def _set_grant(self, name: str, grant: SlotGrant | None, fixed_slots: float) -> bool:
        previous = self.grants.get(name)
        if grant is None:
            return self.grants.pop(name, None) is not None
        is_same_limit = previous is not None and previous.reason == grant.reason
        if previous and is_same_limit and 0 <= grant.slots - previous.slots < MIN_RISE_SLOTS[grant.reason]:
            return False
        if grant.reason == "priority":  # A busy subtask uses a whole slot, whatever it reserves.
            grant = SlotGrant(fixed_slots + math.floor(grant.slots - fixed_slots), "priority")
        self.grants[name] = grant
        return grant != previous

    def _remove_request(self, name: str) -> None:
        if request := self._cluster_pool.requests.get(name):
            self._priority_counts[request.priority] -= 1
            self._cluster_pool.remove_request(name)
            (pool := self._team_pools[get_team_name(name)]).remove_request(name)
            if not pool.requests:
                del self._team_pools[get_team_name(name)]

    def _has_higher_priority(self, priority: Priority) -> bool:
        return any(self._priority_counts[other] for other in PRIORITIES[: PRIORITIES.index(priority)])

    def _count_max_slots(self) -> float:
        settings = self._settings
        if settings.are_requests_failing or settings.is_growth_blocked:
            return self._ready_slots
        return settings.max_slot_count or settings.max_nodes * settings.node_capacity.slot_count
