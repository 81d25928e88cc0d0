"""Selects the jobs to stop, so that one of a higher priority can start, or keep up. See journal/teams.md."""

import math
from collections import defaultdict
from collections.abc import Iterable

from streamscale.control.cycle import Cycle, Move, isolate_errors
from streamscale.control.grants import MAX_NODE_LOAD, SlotGrants, get_priority_index
from streamscale.control.job import ManagedJob
from streamscale.control.reconciler import reconcile_moves
from streamscale.scheduler.demand import Footprint, get_total_slots
from streamscale.scheduler.ledger import LedgerNode
from streamscale.team_names import get_team_name

CHECK_INTERVAL_S = 1.0
# Until then, a scale-down or the first measurement of other jobs can still make room. Also between two attempts.
MIN_WAIT_S = 15.0
# For the stop and the start. Lower priorities start nothing meanwhile.
TIMEOUT_S = 60.0
# Each searches all jobs of lower priorities.
_MAX_FAILURES_PER_CHECK = 1
_MIN_RELIEF = 0.1  # of an overloaded node's slots; jobs that hold less together are not the cause


class Preemptor:
    def __init__(self, grants: SlotGrants) -> None:
        self._grants = grants
        self._next_check_s = -math.inf
        self._due_times_s: dict[str, float] = {}  # by waiting job: when others may be stopped for it
        self._favored_names: set[str] = set()  # the jobs for which others are being stopped, until _deadline_s
        self._deadline_s = -math.inf

    def select_jobs(self, cycle: Cycle) -> dict[str, str]:
        """Call it once the cycle's moves are planned. Return the jobs to stop, each with the job that it is for."""
        favored_jobs = filter(None, map(cycle.jobs.get, self._favored_names))
        if cycle.now_s >= self._deadline_s or all(job.view.placement for job in favored_jobs):
            self._favored_names, self._grants.max_start_index = set(), math.inf
        if not (self._grants.has_several_priorities or self._grants.start_needs):
            self._due_times_s = {}
            return {}
        if cycle.now_s < self._next_check_s:
            return {}
        self._next_check_s = cycle.now_s + CHECK_INTERVAL_S
        return _select_competing_recoveries(cycle) | ({} if self._favored_names else self._select_running_jobs(cycle))

    def _select_running_jobs(self, cycle: Cycle) -> dict[str, str]:
        if not (due_jobs := self._list_due_jobs(cycle)):
            return {}
        selection, failure_count = _Selection(cycle, self._grants), 0
        try:
            for job in due_jobs:
                if failure_count >= _MAX_FAILURES_PER_CHECK or selection.cycle.postpone_search():
                    break
                self._due_times_s[job.view.name] = cycle.now_s + MIN_WAIT_S
                with isolate_errors(job.view.name, cycle.errors):
                    if job.view.placement:
                        selection.relieve_nodes(job)
                    else:
                        failure_count += not selection.make_room(job)
        finally:
            selection.restore_ledger()
        if selection.victims and selection.favored_names:
            self._favored_names, self._deadline_s = selection.favored_names, cycle.now_s + TIMEOUT_S
            self._grants.max_start_index = max(get_priority_index(cycle.jobs[name]) for name in self._favored_names)
        return selection.victims

    def _list_due_jobs(self, cycle: Cycle) -> list[ManagedJob]:
        settings, jobs = cycle.settings, cycle.jobs
        awaiting_nodes = () if settings.are_requests_failing or settings.is_growth_blocked else cycle.pending
        served_names = {*cycle.accepted, *awaiting_nodes, *(job.view.name for job in cycle.deferred_starts)}
        lowest_index = max((get_priority_index(job) for job in jobs.values() if job.view.placement), default=0)
        short_names = [name for name, job in jobs.items() if not job.view.placement and name not in served_names]
        for node in filter(_is_overloaded, cycle.ledger.nodes.values()):
            short_names += [job.view.name for job in cycle.list_jobs(node) if job.autoscaler.is_late()]
        self._due_times_s = {
            name: self._due_times_s.get(name, cycle.now_s + MIN_WAIT_S)
            for name in short_names
            if get_priority_index(jobs[name]) < lowest_index
        }
        if any(jobs[name].view.pending_placement for name in self._grants.grants):
            return []  # A scale-down to a grant is in flight.
        due_jobs = [jobs[name] for name, due_s in self._due_times_s.items() if due_s <= cycle.now_s]
        return sorted(due_jobs, key=lambda job: (get_priority_index(job), self._due_times_s[job.view.name]))


class _Selection:
    """Takes victims out of the ledger and enters the jobs that they make room for, until restore_ledger."""

    def __init__(self, cycle: Cycle, grants: SlotGrants) -> None:
        self.cycle = Cycle(cycle.settings, cycle.ledger, cycle.jobs, cycle.errors, cycle.now_s, math.inf)
        self.victims: dict[str, str] = {}
        self.favored_names: set[str] = set()  # the jobs that will start
        self._grants = grants
        self._moving_names = {name for name, job in cycle.jobs.items() if job.view.pending_placement}
        self._moving_names.update(cycle.accepted)
        self._footprints: dict[str, dict[str, Footprint]] = {}  # by job: the original ones
        self._freed_slots = defaultdict[str | None, float](float)  # by team; None is the cluster
        self._unready_ids = {key for key, node in cycle.ledger.nodes.items() if not node.is_ready}
        self._may_wait = not (cycle.is_full or cycle.settings.are_requests_failing or cycle.settings.is_growth_blocked)
        node_ids = {name: min(cycle.ledger.get_footprints(name), default="") for name in cycle.jobs}
        # Jobs that do not run cost nothing to stop. Among the others, those of one node free the most together.
        self._candidates = sorted(
            (job for name, job in cycle.jobs.items() if name not in self._moving_names),
            key=lambda job: (
                bool(job.view.placement),
                -get_priority_index(job),
                node_ids[job.view.name],
                -get_total_slots(job.demand),
            ),
        )

    def make_room(self, job: ManagedJob) -> bool:
        """Add the victims with which job gets its slots and a placement, or return False and add none."""
        name, index, previous_slots = job.view.name, get_priority_index(job), self._freed_slots.copy()
        candidates = {
            each.view.name: each
            for each in self._candidates
            if get_priority_index(each) > index and each.view.name not in self.victims
        }
        team, selected = get_team_name(name), []
        needed_slots = need.slots if (need := self._grants.start_needs.get(name)) else 0.0  # unless it is admitted
        for pool in (team, None) if need else ():
            missing_slots = needed_slots - self._grants.count_free_slots(job.view.settings.priority, pool)
            for key in [key for key in candidates if pool in (None, get_team_name(key))]:
                if self._freed_slots[pool] < missing_slots and (slots := self._grants.get_fixed_slots(key)):
                    self._add_freed_slots(key, slots)
                    selected.append(candidates.pop(key).view.name)
            is_alone = pool == team and not {*self._grants.list_team_jobs(team)}.difference(selected, self.victims)
            is_alone &= team not in map(get_team_name, self.favored_names)
            if self._freed_slots[pool] < missing_slots and not is_alone:
                self._freed_slots = previous_slots
                return False
        self._remove_footprints([name, *selected])
        placed_names = [key for key, each in candidates.items() if each.view.placement]
        if (displaced := [] if self._may_wait else self._place_job(job, placed_names)) is None:
            self._restore_footprints([name, *selected])
            self._freed_slots = previous_slots
            return False
        if displaced:  # A coordinator would restart a job that has lost its nodes in the room that they leave.
            displaced += [key for key, each in candidates.items() if not each.view.placement]
        for key in displaced:
            self._add_freed_slots(key, self._grants.get_fixed_slots(key))
        self._add_freed_slots(name, -needed_slots)
        self.victims |= dict.fromkeys(selected + displaced, name)
        self.favored_names.add(name)
        return True

    def relieve_nodes(self, job: ManagedJob) -> None:
        """Add the victims without which the overloaded nodes of job have the slots that their other jobs reserve."""
        name, ledger = job.view.name, self.cycle.ledger
        nodes = [ledger.nodes[key] for key in ledger.get_footprints(name).keys() & ledger.nodes.keys()]
        for node in sorted(nodes, key=lambda node: node.node_id) if name not in self._moving_names else ():
            tenants = sorted(
                (index, footprint.final_slots + footprint.waiting_slots, key)
                for key, footprint in node.footprints.items()
                if (index := get_priority_index(self.cycle.jobs[key])) > get_priority_index(job)
                and self.cycle.jobs[key].view.placement
                and key not in self._moving_names
            )
            if _is_overloaded(node) and sum(each[1] for each in tenants) >= _MIN_RELIEF * node.capacity.slot_count:
                while tenants and node.available_slots < 0:
                    *_, key = tenants.pop()
                    self._remove_footprints([key])
                    self.victims[key] = name

    def restore_ledger(self) -> None:
        self._restore_footprints(self._footprints)

    def _place_job(self, job: ManagedJob, names: list[str]) -> list[str] | None:
        """Return the few of names without which job has a placement, or None if it has none without all of them."""
        move, count = Move(job, "start", "", job.demand, excluded_node_ids=self._unready_ids), 0
        while not reconcile_moves(self.cycle, [move], may_wait=False):
            if count >= len(names):
                self._restore_footprints(names)
                return None
            self._remove_footprints(names[count : 2 * count + 1])
            count = 2 * count + 1
        ledger, displaced = self.cycle.ledger, []
        node_ids = ledger.get_footprints(job.view.name).keys()
        for name in reversed(names[:count]):
            self._restore_footprints([name])
            if any(_lacks_space(ledger.nodes[key]) for key in node_ids & self._footprints[name].keys()):
                self._remove_footprints([name])
                displaced.append(name)
        return displaced

    def _add_freed_slots(self, name: str, slots: float) -> None:
        for pool in (get_team_name(name), None):
            self._freed_slots[pool] += slots

    def _remove_footprints(self, names: Iterable[str]) -> None:
        for name in names:
            self._footprints.setdefault(name, self.cycle.ledger.get_footprints(name))
            self.cycle.ledger.set_footprints(name, {})

    def _restore_footprints(self, names: Iterable[str]) -> None:
        for name in names:
            self.cycle.ledger.set_footprints(name, self._footprints[name])


def _select_competing_recoveries(cycle: Cycle) -> dict[str, str]:
    """Coordinators would restart these jobs in any order. None of them runs, so stopping one costs nothing."""
    indexes = {name: get_priority_index(job) for name, job in cycle.jobs.items() if job.view.has_lost_nodes}
    first_name = min(indexes, key=indexes.__getitem__, default="")
    return {name: first_name for name, index in indexes.items() if index > indexes[first_name]}


def _is_overloaded(node: LedgerNode) -> bool:
    return node.is_ready and node.occupied_slots > MAX_NODE_LOAD * node.capacity.slot_count


def _lacks_space(node: LedgerNode) -> bool:
    """A lack of slots prevents no start."""
    return node.free_bytes < 0 or node.total.memory_bytes > node.capacity.memory_bytes
