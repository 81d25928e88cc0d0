"""Proposes to give workers back to the subtasks that a recovery has put on other workers of their groups."""

from collections.abc import Callable

from streamscale.control.cycle import Cycle, Move, PlacedMove
from streamscale.control.horizons import Horizons
from streamscale.control.job import ManagedJob
from streamscale.control.reconciler import reconcile_moves
from streamscale.graph.assignment import Slot
from streamscale.scheduler.job_model import SMALL_STATE_BYTES

# A job waits this long, since a rescale during the recovery's own catch-up would add lag. A late job does not wait if
# the replacement lets it catch up this many times as fast. See journal/replacement-cost.md.
_MIN_DELAY_S, _MIN_SPEEDUP = 30.0, 1.25


class LostWorkerObserver:
    def __init__(self) -> None:
        self._job_names: set[str] = set()
        self._horizons = Horizons()

    def update_job(self, job: ManagedJob) -> None:
        """Call it when the job's footprints have changed."""
        if _lacks_workers(job):
            self._job_names.add(job.view.name)

    def replace_workers(self, cycle: Cycle) -> None:
        """A late job catches up at the pace of its busiest survivor, so only such a job is worth a node request."""
        self._job_names = {name for name in self._job_names if name in cycle.jobs and _lacks_workers(cycle.jobs[name])}
        for name in sorted(self._job_names):
            job, horizon_s = cycle.jobs[name], self._horizons.observe_condition(name, 1.0, cycle.now_s)
            is_late = job.autoscaler.is_late()
            is_due = horizon_s > 0 if is_late and _speeds_up_catch_up(job) else horizon_s >= _MIN_DELAY_S
            if is_due and cycle.is_movable(job) and not job.lacks_metrics and not cycle.postpone_search():
                move = Move(job, "drain", "A lost node is replaced.", job.demand, max_load=job.overload_limit)
                if not reconcile_moves(cycle, [move], may_wait=is_late):
                    self._horizons.back_off(name)
                elif not (is_late or _is_worth_its_transfer(job, cycle.accepted.get(name) or cycle.pending[name])):
                    cycle.remove_last_move(name)
                    self._horizons.back_off(name)
        self._horizons.remove_ended_conditions(cycle.now_s)


def _speeds_up_catch_up(job: ManagedJob) -> bool:
    """A job catches up with the idle time of its busiest group, which in a wide job hardly grows by a replacement."""

    def compute_surplus(count_workers: Callable[[tuple[Slot, ...]], int]) -> float:
        groups = job.current.placement.items()
        load = max(job.demand[name].reserved_slots / count_workers(slots) for name, slots in groups)
        return 1 / max(load * job.target_utilization, 1e-6) - 1

    surplus = compute_surplus(lambda slots: len(set(slots)))
    return surplus <= 0 or compute_surplus(len) >= _MIN_SPEEDUP * surplus


def _is_worth_its_transfer(job: ManagedJob, placed: PlacedMove) -> bool:
    """Without a free slot, the move only puts the subtasks on the workers of other groups."""
    current, target = (set().union(*each.placement.values()) for each in (job.current, placed.steps[-1]))
    return len(target) > len(current) or sum(each.state_bytes for each in job.demand.values()) <= SMALL_STATE_BYTES


def _lacks_workers(job: ManagedJob) -> bool:
    return job.has_lost_node and not job.view.restarts_to_rescale and job.is_overcommitted
