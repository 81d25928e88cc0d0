"""Estimates each node's speed from the observations of all its jobs. See journal/lasting-speeds.md."""

import math
import statistics
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.holds import RunningMean
from streamscale.autoscaler.samples import MIN_INTERVAL_S
from streamscale.control.speed_estimate import MEMORY_S, SpeedEstimate, compute_shortfall
from streamscale.control.work_comparison import NodeObservation
from streamscale.scheduler.ledger import MIN_USABLE_SPEED, SLOW_NODE_SPEED

# The deepest common slow periods are this many times the variation: they are rare, and it is a root mean square.
_SLOW_PERIOD_DEPTH = 6.0
_VARIATION_SAMPLE_COUNT = 600
# Shifts follow a speed that lasts this many samples at almost no loss, so only departures from its mean are variation.
_RECENT_SAMPLE_COUNT = 30
_INITIAL_RECENT_SPEED = RunningMean(1.0, 3)  # the first samples count as departures from the median node
_MIN_VARIATION = 0.005
_MIN_COMMON_RATIO = 0.45  # shifts and headroom cannot bridge a deeper one


class SavedSpeeds(msgspec.Struct, frozen=True):
    """What a new controller inherits, since a lasting speed takes a minute to learn."""

    speeds: dict[str, float]
    lowest_speeds: dict[str, tuple[float, float]]


class _Fluctuation(NamedTuple):
    """Means over one node's samples."""

    recent_speed: RunningMean = _INITIAL_RECENT_SPEED
    variance: RunningMean = RunningMean()  # of its shortfalls from recent_speed
    lasting_variance: RunningMean = RunningMean()

    def add_sample(self, sample: float, lasting_speed: float) -> "_Fluctuation":
        recent, lasting = (
            compute_shortfall(sample, speed) for speed in (min(self.recent_speed.value, lasting_speed), lasting_speed)
        )
        return _Fluctuation(
            self.recent_speed.add_value(sample, 1, _RECENT_SAMPLE_COUNT),
            self.variance.add_value(recent**2, 1, _VARIATION_SAMPLE_COUNT),
            self.lasting_variance.add_value(lasting**2, 1, _VARIATION_SAMPLE_COUNT),
        )


class NodeSpeeds:
    """Speeds are relative to the median node in use, which has speed 1. The dictionaries are by node ID."""

    def __init__(self) -> None:
        self.speeds: dict[str, float] = {}  # the lasting ones, unless 1
        # The root mean squares by which nodes fall short of their recent and lasting speeds; 0 on steady machines.
        self.variation = self._lasting_variation = 0.0
        self._fluctuations: dict[str, _Fluctuation] = {}  # each outlasts an estimate that is not observed
        self._estimates: dict[str, SpeedEstimate] = {}
        self._observations: dict[str, dict[str, tuple[float, NodeObservation]]] = {}  # then by job, with the time
        self._lowest_speeds: dict[str, tuple[float, float]] = {}  # (speed, when it was last slow)
        self._core_shares: dict[str, float] = {}  # see NodeObservation
        self._median_core_share = 1.0

    @property
    def common_ratio(self) -> float:
        """The fraction of their lasting speeds to which nodes commonly fall for a while."""
        return max(_MIN_COMMON_RATIO, 1 - _SLOW_PERIOD_DEPTH * self._lasting_variation)

    def export_speeds(self) -> SavedSpeeds:
        return SavedSpeeds(dict(self.speeds), dict(self._lowest_speeds))

    def restore_speeds(self, saved: SavedSpeeds, now_s: float) -> None:
        self.speeds, self._lowest_speeds = dict(saved.speeds), dict(saved.lowest_speeds)
        self._estimates = {key: SpeedEstimate(speed, now_s) for key, speed in saved.speeds.items()}

    def add_observations(self, job: str, observations: Mapping[str, NodeObservation], now_s: float) -> None:
        for node_id, observation in observations.items():
            if (estimate := self._estimates.get(node_id)) is None:
                estimate = self._estimates[node_id] = SpeedEstimate()
            by_job = self._observations.setdefault(node_id, {})
            previous_s, _ = by_job.get(job, (-math.inf, None))
            by_job[job] = (now_s, observation)
            # The job that took the previous sample takes the next, unless it has fallen silent.
            if abs(now_s - estimate.sampled_at_s) >= MIN_INTERVAL_S * (1 if previous_s == estimate.sampled_at_s else 2):
                # A sample pools the jobs that have reported since this job's previous observation.
                by_job = {key: each for key, each in by_job.items() if each[0] >= previous_s}
                self._observations[node_id] = by_job
                self._add_sample(node_id, [each for _, each in by_job.values()], now_s)

    def get_planning_speeds(self) -> dict[str, float]:
        """A slow node often seems normal once it has shed its load, so it keeps its lowest speed for MEMORY_S."""
        return self.speeds | {node_id: speed for node_id, (speed, _) in self._lowest_speeds.items()}

    def list_fluctuating_nodes(self) -> set[str]:
        """Return the nodes whose planning speed will probably change before a move for it has paid.

        On steady machines there is none. Nor is it one that is unusable, or has held a job back despite its shifts.
        """
        speeds = self.get_planning_speeds() if self._lasting_variation else {}
        step_ids = {key for key in self.speeds if self._estimates[key].has_step}
        return {key for key, speed in speeds.items() if speed >= MIN_USABLE_SPEED} - step_ids

    def get_current_speeds(self, node_ids: Iterable[str]) -> dict[str, float]:
        """Return the speeds other than 1, with their fluctuations: those must not be learned as costs."""
        estimates = ((key, self._estimates.get(key)) for key in node_ids)
        return {key: speed for key, each in estimates if each and (speed := each.current_speed) != 1}

    def update_nodes(self, node_ids: Collection[str], used_node_ids: Iterable[str], now_s: float) -> None:
        """Forget absent and unobserved nodes. What most of used_node_ids lose to their hosts is a cost of the jobs."""
        for node_id, estimate in list(self._estimates.items()):
            if node_id not in node_ids or now_s - estimate.sampled_at_s >= MEMORY_S:
                for by_node in (self._estimates, self._observations, self.speeds, self._core_shares):
                    by_node.pop(node_id, None)
        self._median_core_share = statistics.median_high(
            [self._core_shares.get(key, 1.0) for key in used_node_ids] or [1]
        )
        self._update_variation(node_ids)
        for node_id, speed in self.speeds.items():
            if speed < SLOW_NODE_SPEED:
                self._lowest_speeds[node_id] = min(speed, self._lowest_speeds.get(node_id, (1.0, 0.0))[0]), now_s
        self._lowest_speeds = {
            node_id: (speed, time_s)
            for node_id, (speed, time_s) in self._lowest_speeds.items()
            if node_id in node_ids and now_s - time_s < MEMORY_S
        }

    def _update_variation(self, node_ids: Collection[str]) -> None:
        self._fluctuations = {key: each for key, each in self._fluctuations.items() if key in node_ids}
        self.variation = _pool_variances([each.variance.value for each in self._fluctuations.values()])
        self._lasting_variation = _pool_variances([each.lasting_variance.value for each in self._fluctuations.values()])

    def _add_sample(self, node_id: str, observations: list[NodeObservation], now_s: float) -> None:
        core_share = self._core_shares[node_id] = min([each.core_share for each in observations])
        sample = min(_pool_observations(observations, core_share / self._median_core_share), 1 / SLOW_NODE_SPEED)
        estimate = self._estimates[node_id]
        estimate.add_sample(sample, any(each.holds_job_back for each in observations), now_s, self.common_ratio)
        if not any(each.is_transferring for each in observations):
            fluctuation = self._fluctuations.get(node_id) or _Fluctuation()
            self._fluctuations[node_id] = fluctuation.add_sample(sample, estimate.speed)
        if estimate.speed != 1:
            self.speeds[node_id] = estimate.speed
        else:
            self.speeds.pop(node_id, None)


def _pool_variances(variances: list[float]) -> float:
    """Each node counts once, however many samples it has. The worst is left out: one that fails says nothing."""
    variation = math.sqrt(sum(sorted(variances)[:-1]) / max(len(variances) - 1, 1))
    return round(variation, 3) if variation >= _MIN_VARIATION else 0.0


def _pool_observations(observations: list[NodeObservation], direct_speed: float) -> float:
    """Return the median of direct_speed and the comparisons. A single comparison may only show costly keys."""
    computing = [value for each in observations for value in each.computing]
    values = computing or [value for each in observations for value in each.waiting]
    if len(values) != 1:
        return statistics.median([*values, direct_speed])
    # Healthy processors differ by less than this. A smaller share relieves costly keys too, but a replacement does not.
    is_processor = computing and values[0] >= SLOW_NODE_SPEED**2 * direct_speed
    return max(values[0], SLOW_NODE_SPEED * direct_speed if is_processor else direct_speed)
