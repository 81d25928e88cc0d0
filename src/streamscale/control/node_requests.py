"""Requests the nodes for an unforecast scale-up in steps, since most bursts end before any node has started."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from streamscale.autoscaler.holds import compute_budget_s
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings

# A job gets the nodes for this multiple of its size at once. It covers MAX_DRAIN_RATIO: a backlog is certain.
INITIAL_GROWTH_RATIO = 3.0
_MAX_EXPONENT = 20.0  # no cluster is that much larger than a job


class _Growth(NamedTuple):
    start_time_s: float
    base_slots: float


class RequestLimiter:
    """A node that turns out to be unnecessary costs its start-up, and one that is requested late costs lateness.

    Each second for which a scale-up lasts pays for as many start-ups as one second of lateness is worth. The job's
    nodes therefore grow exponentially: they double every 7 s if nodes start in 90 s.
    """

    def __init__(self) -> None:
        self._growths: dict[str, _Growth] = {}  # by job name

    def count_postponed_nodes(
        self, jobs: Mapping[str, ManagedJob], drain_limits: Mapping[str, float], settings: ClusterSettings, now_s: float
    ) -> int:
        """Return how many of the nodes that urgent scale-ups need are not requested yet. Call it in every cycle.

        drain_limits has the slots beyond which a job's backlog gets no nodes.
        """
        slots_per_node = settings.node_capacity.slot_count
        growths, postponed_slots = {}, 0.0
        for name, job in jobs.items():
            if job.is_urgent and job.decision:
                growths[name] = self._get_growth(job, settings, now_s)
                needed_slots = sum(job.decision.get_parallelism().values())
                steady_slots = sum([group.steady_parallelism for group in job.decision.groups.values()])
                limit = max(steady_slots, drain_limits.get(name, math.inf))
                postponed_slots += max(0.0, needed_slots - min(limit, self.get_slot_limit(job, settings, now_s)))
            elif name in self._growths and job.view.pending_placement:
                growths[name] = self._growths[name]
        self._growths = growths
        return int(postponed_slots / slots_per_node)

    def get_slot_limit(self, job: ManagedJob, settings: ClusterSettings, now_s: float) -> float:
        """Return the most slots for which job may have requested nodes by now."""
        growth, cost_s = self._get_growth(job, settings, now_s), max(settings.node_startup_s, settings.min_billing_s)
        exponent = compute_budget_s(now_s - growth.start_time_s) / cost_s if cost_s else _MAX_EXPONENT
        return INITIAL_GROWTH_RATIO * growth.base_slots * math.exp(min(exponent, _MAX_EXPONENT))

    def list_growing_jobs(self) -> list[str]:
        """Return the jobs whose urgent scale-ups wait for nodes or are in flight."""
        return list(self._growths)

    def _get_growth(self, job: ManagedJob, settings: ClusterSettings, now_s: float) -> _Growth:
        base_slots = max(sum(job.parallelism.values()), settings.node_capacity.slot_count)
        return self._growths.get(job.view.name) or _Growth(now_s, base_slots)
