"""Decides whether a part of a scale-up is worth a move of its own."""

import math

from streamscale.control.job import ManagedJob
from streamscale.scheduler.demand import JobDemand, get_total_slots

# A part that raises the job's capacity by this fraction is applied at once.
SUFFICIENT_GAIN = 0.1
_MAX_CHEAP_MOVE_S = 5.0
# A group that cannot use more subtasks does not limit the gain: the others may serve other sources.
_LIMITED_CONSTRAINTS = ("hot_key", "partition_backlog", "external_limit", "max_parallelism", "partition_count")


def has_costly_moves(job: ManagedJob) -> bool:
    return job.autoscaler.get_rescale_duration_s() > _MAX_CHEAP_MOVE_S


def is_worth_moving(job: ManagedJob, demand: JobDemand, now_s: float, horizon_s: float = math.inf) -> bool:
    """Return whether demand raises the job's capacity enough. It will be used for at most horizon_s.

    A move loads the busy workers, ends their loans and delays the next one. So a small gain waits until the time
    without it has cost as much as the job's capacity for the duration of a move.
    """
    groups, current = job.decision.groups if job.decision else {}, job.parallelism
    loads = {name: group.load_slots for name, group in groups.items() if group.load_slots}
    grown = [name for name in loads if demand[name].parallelism > current[name]]
    if job.violates_bounds or any(groups[name].constraint == "state_fit" for name in grown):
        return True
    if not grown:  # the reductions that joined a scale-up add no capacity without it
        return not (job.is_urgent and has_costly_moves(job))
    names = [name for name in loads if name in grown or groups[name].constraint not in _LIMITED_CONSTRAINTS]
    before = max(loads[name] / current[name] for name in names)
    gain = before / max(loads[name] / demand[name].parallelism for name in names) - 1
    waited_s = min(now_s - max(job.moved_at_s, job.autoscaler.scale_up_since_s), horizon_s)
    duration_s = job.autoscaler.get_rescale_duration_s()
    # Without more slots, the gain rests on the groups' relative costs, which a cold start distorts for a while.
    adds_slots = get_total_slots(demand) >= (1 + SUFFICIENT_GAIN) * get_total_slots(job.demand)
    is_sufficient = gain >= SUFFICIENT_GAIN and (adds_slots or not has_costly_moves(job))
    return is_sufficient or (gain > 0 and gain * waited_s >= duration_s)
