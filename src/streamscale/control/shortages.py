"""Remembers the jobs that recently lacked capacity to stay fresh, since other jobs' backlogs must leave it to them."""

import math
from collections.abc import Sequence

from streamscale.control.cycle import Cycle
from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.control.job import ManagedJob

_MIN_HOLD_S = 10.0  # for the moves that the freed slots allow


def get_steady_fraction(job: ManagedJob) -> float:
    """Return the part of the job's reservations that is not for a backlog. Only that part can be short."""
    groups = job.decision.groups.values() if job.decision else ()
    return 1 - sum([group.drain_slots for group in groups]) / (sum([group.reserved_slots for group in groups]) or 1.0)


class Shortages:
    """Shortages are expected to recur for as long as they have. So a backlog does not follow each growth of a job."""

    def __init__(self) -> None:
        self._times_s: dict[str, float] = {}  # by job: when it was last underprovisioned
        self._recent_times_s: dict[str, float] = {}  # the same, for a whole reversal window
        # Of the series of shortages that are less than a reversal window apart.
        self._first_time_s = self._last_time_s = -math.inf

    def get_job_names(self, for_backfill: bool = False) -> set[str]:
        """A backfill loses little by waiting for a reversal window, and would otherwise follow each shortage."""
        return set(self._recent_times_s if for_backfill else self._times_s)

    def remove_job(self, name: str) -> None:
        self._times_s.pop(name, None)
        self._recent_times_s.pop(name, None)

    def add_cycle(self, cycle: Cycle, resizing_jobs: Sequence[ManagedJob]) -> None:
        """Call it after all moves of cycle have been planned."""
        now_s, window_s = cycle.now_s, cycle.settings.policy_timing.reversal_window_s
        if cycle.underprovisioned_jobs:
            self._first_time_s = self._first_time_s if 0 <= now_s - self._last_time_s < window_s else now_s
            self._last_time_s = now_s
        recent_times_s = self._recent_times_s | dict.fromkeys(cycle.underprovisioned_jobs, now_s)
        self._recent_times_s = {name: time_s for name, time_s in recent_times_s.items() if now_s - time_s < window_s}
        times_s = self._times_s | dict.fromkeys(cycle.underprovisioned_jobs, now_s)
        max_age_s = min(max(self._last_time_s - self._first_time_s, _MIN_HOLD_S), window_s) if times_s else 0.0
        if times_s and _has_unused_capacity(cycle, resizing_jobs):
            max_age_s = min(max_age_s, MAX_RETRY_INTERVAL_S)  # a lasting shortage is found again within this time
        self._times_s = {name: time_s for name, time_s in times_s.items() if now_s - time_s < max_age_s}


def _has_unused_capacity(cycle: Cycle, resizing_jobs: Sequence[ManagedJob]) -> bool:
    """Return whether the empty and unrequested nodes hold all subtasks that jobs ask for, or are half the cluster."""
    requested_count = sum(
        max(group.parallelism - job.demand[name].parallelism, 0)
        for job in resizing_jobs
        if job.decision
        for name, group in job.decision.groups.items()
    )
    nodes, settings = cycle.ledger.nodes.values(), cycle.settings
    unused_count = max(settings.max_nodes - len(nodes), 0) * settings.node_capacity.slot_count
    unused_count += sum(node.spare_slots for node in nodes if not node.footprints)
    return 0 < min(requested_count, sum(node.capacity.slot_count for node in nodes if node.footprints)) <= unused_count
