"""Estimates each node's speed from the observations of all its jobs. See journal/node-speed.md."""

import math
import statistics
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

import msgspec

from streamscale.control.work_comparison import MIN_INTERVAL_S, NodeObservations, get_median_near_one
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

SPEED_RANGE = (0.05, 1.5)
# A CUSUM test on the logarithm of the speed confirms a change. Its allowance is the measured noise of a sample, but
# at least SPEED_RESOLUTION, and its threshold is a multiple of the allowance.
SPEED_RESOLUTION = 0.05
THRESHOLD_PER_ALLOWANCE = 8.0
# A sample adds at most this fraction of the threshold, since a single stall can span two samples.
MAX_SAMPLE_WEIGHT = 0.45
INITIAL_NOISE = 0.1
NOISE_SAMPLE_COUNT = 100  # of all nodes, over which the noise is smoothed
OBSERVATION_LIFETIME_S = 10.0  # longer than the controller takes to evaluate every job
ESTIMATE_LIFETIME_S = 300.0  # without observations
# A slow node often seems normal once it has shed its load, so it is planned at its lowest speed for this much longer.
SLOW_SPEED_RETENTION_S = 120.0


@dataclass(slots=True)
class _NodeEvidence:
    observations: dict[str, tuple[float, NodeObservations]] = field(default_factory=dict)  # by job, with the time
    sampled_at_s: float = -math.inf
    samples: tuple[float, ...] = (1.0,)  # the last three
    cumulative_deviation: float = 0.0  # negative for a slowdown


class SavedSpeeds(msgspec.Struct, frozen=True):
    """What a new controller inherits. A group of one subtask has no peers from which it could learn them again."""

    speeds: dict[str, float]
    lowest_speeds: dict[str, tuple[float, float]]


class NodeSpeeds:
    """Speeds are relative to the median node in use, which has speed 1."""

    def __init__(self) -> None:
        self.speeds: dict[str, float] = {}  # by node ID, unless 1
        self._evidence: dict[str, _NodeEvidence] = {}
        self._lowest_speeds: dict[str, tuple[float, float]] = {}  # by node ID: (speed, when it was last slow)
        self._noise = INITIAL_NOISE  # the mean logarithmic difference of a node's consecutive samples

    @property
    def _allowance(self) -> float:
        return max(SPEED_RESOLUTION, self._noise)

    def export_speeds(self) -> SavedSpeeds:
        return SavedSpeeds(dict(self.speeds), dict(self._lowest_speeds))

    def restore_speeds(self, saved: SavedSpeeds, now_s: float) -> None:
        self.speeds, self._lowest_speeds = dict(saved.speeds), dict(saved.lowest_speeds)
        self._evidence = {key: _NodeEvidence({}, now_s, (speed,)) for key, speed in saved.speeds.items()}

    def add_observations(self, job: str, observations: Mapping[str, NodeObservations], now_s: float) -> None:
        for node_id, values in observations.items():
            evidence = self._evidence.get(node_id) or self._evidence.setdefault(node_id, _NodeEvidence())
            evidence.observations[job] = (now_s, values)
            if abs(now_s - evidence.sampled_at_s) >= MIN_INTERVAL_S:
                self._add_sample(node_id, evidence, now_s)

    def get_planning_speeds(self) -> dict[str, float]:
        return self.speeds | {node_id: speed for node_id, (speed, _) in self._lowest_speeds.items()}

    def get_provisional_speeds(self, node_ids: Iterable[str]) -> dict[str, float]:
        """Return the speeds other than 1, with unconfirmed changes: those must not be learned as costs meanwhile."""
        speeds = {}
        for node_id in node_ids:
            speed, evidence = self.speeds.get(node_id, 1.0), self._evidence.get(node_id)
            if evidence and abs(evidence.cumulative_deviation) > self._allowance:
                speed = evidence.samples[-1]
            if speed != 1:
                speeds[node_id] = speed
        return speeds

    def update_nodes(self, node_ids: Collection[str], used_node_ids: Iterable[str], now_s: float) -> None:
        """Forget absent and unobserved nodes, and rescale the speeds to the median of used_node_ids."""
        self._evidence = {
            node_id: evidence
            for node_id, evidence in self._evidence.items()
            if node_id in node_ids and now_s - evidence.sampled_at_s < ESTIMATE_LIFETIME_S
        }
        self.speeds = {node_id: speed for node_id, speed in self.speeds.items() if node_id in self._evidence}
        if self.speeds and (median := get_median_near_one([self.speeds.get(key, 1.0) for key in used_node_ids])) != 1:
            for node_id in self._evidence:
                # Only its own observations may make a node slow.
                speed = self.speeds.get(node_id, 1.0)
                self._set_speed(node_id, max(speed / median, min(speed, SLOW_NODE_SPEED)))
            if median < SLOW_NODE_SPEED:  # what was slow has become normal
                self._lowest_speeds.clear()
        for node_id, speed in self.speeds.items():
            if speed < SLOW_NODE_SPEED:
                self._lowest_speeds[node_id] = min(speed, self._lowest_speeds.get(node_id, (1.0, 0.0))[0]), now_s
        self._lowest_speeds = {
            node_id: (speed, time_s)
            for node_id, (speed, time_s) in self._lowest_speeds.items()
            if node_id in node_ids and now_s - time_s < SLOW_SPEED_RETENTION_S
        }

    def _add_sample(self, node_id: str, evidence: _NodeEvidence, now_s: float) -> None:
        evidence.sampled_at_s = now_s
        evidence.observations = {
            job: entry for job, entry in evidence.observations.items() if now_s - entry[0] < OBSERVATION_LIFETIME_S
        }
        values = NodeObservations(
            [value for _, each in evidence.observations.values() for value in each.computing],
            [value for _, each in evidence.observations.values() for value in each.waiting],
        ).select_values()
        speed = self.speeds.get(node_id, 1.0)
        # A tie keeps the current speed. A single observation can only move it towards 1.
        padding = [speed, 1.0] if len(values) == 1 else [speed] * (1 - len(values) % 2)
        sample = statistics.median(values + padding)
        sample = min(max(sample, SPEED_RANGE[0]), SPEED_RANGE[1])
        self._noise += (abs(math.log(sample / evidence.samples[-1])) - self._noise) / NOISE_SAMPLE_COUNT
        evidence.samples = (*evidence.samples[-2:], sample)
        allowance, threshold = self._allowance, THRESHOLD_PER_ALLOWANCE * self._allowance
        max_deviation = allowance + MAX_SAMPLE_WEIGHT * threshold
        deviation = min(max(math.log(sample / speed), -max_deviation), max_deviation)
        total = evidence.cumulative_deviation + deviation
        evidence.cumulative_deviation = math.copysign(max(0.0, abs(total) - allowance), total)
        if abs(evidence.cumulative_deviation) > threshold:
            self._set_speed(node_id, statistics.median(evidence.samples))

    def _set_speed(self, node_id: str, speed: float) -> None:
        self._evidence[node_id].cumulative_deviation = 0.0
        deviation, previous_deviation = abs(math.log(speed)), abs(math.log(self.speeds.get(node_id, 1.0)))
        if deviation > SPEED_RESOLUTION * (2 if deviation < previous_deviation else 1):
            self.speeds[node_id] = round(speed, 3)
        else:
            self.speeds.pop(node_id, None)
