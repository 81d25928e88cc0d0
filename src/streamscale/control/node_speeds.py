"""Estimates each node's speed from the observations of all its jobs. See journal/node-speed.md."""

import math
import statistics
from collections.abc import Collection, Iterable, Mapping

import msgspec

from streamscale.autoscaler.samples import MIN_INTERVAL_S
from streamscale.control.speed_estimate import MEMORY_S, SpeedEstimate
from streamscale.control.work_comparison import NodeObservations, get_median_near_one
from streamscale.scheduler.ledger import SLOW_NODE_SPEED


class SavedSpeeds(msgspec.Struct, frozen=True):
    """What a new controller inherits. A group of one subtask has no peers from which it could learn them again."""

    speeds: dict[str, float]
    lowest_speeds: dict[str, tuple[float, float]]


class NodeSpeeds:
    """Speeds are relative to the median node in use, which has speed 1. The dictionaries are by node ID."""

    def __init__(self) -> None:
        self.speeds: dict[str, float] = {}  # unless 1
        self._estimates: dict[str, SpeedEstimate] = {}
        self._observations: dict[str, dict[str, tuple[float, NodeObservations]]] = {}  # then by job, with the time
        self._lowest_speeds: dict[str, tuple[float, float]] = {}  # (speed, when it was last slow)

    def export_speeds(self) -> SavedSpeeds:
        return SavedSpeeds(dict(self.speeds), dict(self._lowest_speeds))

    def restore_speeds(self, saved: SavedSpeeds, now_s: float) -> None:
        self.speeds, self._lowest_speeds = dict(saved.speeds), dict(saved.lowest_speeds)
        self._estimates = {key: SpeedEstimate(now_s, speed) for key, speed in saved.speeds.items()}

    def add_observations(self, job: str, observations: Mapping[str, NodeObservations], now_s: float) -> None:
        for node_id, values in observations.items():
            if (estimate := self._estimates.get(node_id)) is None:
                estimate = self._estimates[node_id] = SpeedEstimate()
            by_job = self._observations.setdefault(node_id, {})
            previous_s, _ = by_job.get(job, (-math.inf, None))
            by_job[job] = (now_s, values)
            if abs(now_s - estimate.sampled_at_s) >= MIN_INTERVAL_S:
                # A sample pools the jobs that have reported since this job's previous observation.
                by_job = self._observations[node_id] = {
                    key: each for key, each in by_job.items() if each[0] >= previous_s
                }
                estimate.add_sample(_pool_observations([each for _, each in by_job.values()], estimate), now_s)
                self._publish_speed(node_id)

    def get_planning_speeds(self) -> dict[str, float]:
        """A slow node often seems normal once it has shed its load, so it keeps its lowest speed for MEMORY_S."""
        return self.speeds | {node_id: speed for node_id, (speed, _) in self._lowest_speeds.items()}

    def get_provisional_speeds(self, node_ids: Iterable[str]) -> dict[str, float]:
        """Return the speeds other than 1, with unconfirmed changes: those must not be learned as costs meanwhile."""
        estimates = self._estimates
        return {key: speed for key in node_ids if key in estimates and (speed := estimates[key].provisional_speed) != 1}

    def update_nodes(self, node_ids: Collection[str], used_node_ids: Iterable[str], now_s: float) -> None:
        """Forget absent and unobserved nodes, and rescale the speeds to the median of used_node_ids."""
        for node_id, estimate in list(self._estimates.items()):
            if node_id not in node_ids or now_s - estimate.sampled_at_s >= MEMORY_S:
                for by_node in (self._estimates, self._observations, self.speeds):
                    by_node.pop(node_id, None)
        if self.speeds and (median := get_median_near_one([self.speeds.get(key, 1.0) for key in used_node_ids])) != 1:
            for node_id, estimate in self._estimates.items():
                # Only its own observations may make a node slow.
                estimate.scale_speed(max(1 / median, min(1.0, SLOW_NODE_SPEED / estimate.speed)))
                self._publish_speed(node_id)
            if median < SLOW_NODE_SPEED:  # what was slow has become normal
                self._lowest_speeds.clear()
        for node_id, speed in self.speeds.items():
            if speed < SLOW_NODE_SPEED:
                self._lowest_speeds[node_id] = min(speed, self._lowest_speeds.get(node_id, (1.0, 0.0))[0]), now_s
        self._lowest_speeds = {
            node_id: (speed, time_s)
            for node_id, (speed, time_s) in self._lowest_speeds.items()
            if node_id in node_ids and now_s - time_s < MEMORY_S
        }

    def _publish_speed(self, node_id: str) -> None:
        if (speed := self._estimates[node_id].speed) != 1:
            self.speeds[node_id] = speed
        else:
            self.speeds.pop(node_id, None)


def _pool_observations(observations: list[NodeObservations], estimate: SpeedEstimate) -> float:
    """Return their median. A disagreement keeps the speed, and a single observation can only move it towards 1."""
    values = [value for each in observations for value in each.computing]
    values = values or [value for each in observations for value in each.waiting]
    if len(values) == 1:
        values += [estimate.speed, 1.0]
    elif math.log(statistics.median_high(values) / statistics.median_low(values)) > estimate.variation:
        values.append(estimate.speed)
    return min(statistics.median(values), 1 / SLOW_NODE_SPEED)
