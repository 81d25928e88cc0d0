"""Divides the cluster's node time, and that of its static size, among teams."""

from collections import defaultdict

from streamscale.autoscaler.settings import DAY_S
from streamscale.cluster.api import SavingBasis
from streamscale.cluster.controller.saving import StaticAllocation
from streamscale.cluster.controller.timeline import Timeline
from streamscale.cluster.team_api import TeamUsage


class UsageMeter:
    """A team's share of the nodes is its share of the reserved slots, so it includes spare and unused ones."""

    def __init__(self) -> None:
        # By team, in slot seconds of the last day. "" has the jobs of no team.
        self._reserved_s = defaultdict[str, float](float)
        self._static_s = defaultdict[str, float](float)

    def add_job(self, team: str, timeline: Timeline, allocation: StaticAllocation, now_s: float) -> None:
        points, start_s = timeline.points, now_s - DAY_S
        reserved = [point.reserved_slots for point in points if point.reserved_slots and point.t_s > start_s]
        durations_s = [max(min(end_s, now_s) - max(begin_s, start_s), 0.0) for begin_s, end_s in allocation.spans_s]
        self._reserved_s[team] += sum(reserved) / max(len(reserved), 1) * sum(durations_s)
        self._static_s[team] += allocation.slots * sum(durations_s)

    def divide_usage(self, basis: SavingBasis) -> dict[str, TeamUsage]:
        reserved_s, static_s = sum(self._reserved_s.values()) or 1.0, sum(self._static_s.values()) or 1.0
        usage = {}
        for team, team_reserved_s in self._reserved_s.items():
            node_time_s = basis.period_s * basis.mean_node_count * team_reserved_s / reserved_s
            static_time_s = basis.period_s * basis.mean_static_node_count * self._static_s[team] / static_s
            usage[team] = TeamUsage(
                node_time_s, static_time_s, 1 - node_time_s / static_time_s if static_time_s else None
            )
        return usage
