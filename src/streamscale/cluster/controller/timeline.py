"""A time series of bounded size, whose resolution falls as it grows."""

import itertools
import statistics
from collections import Counter

import msgspec

from streamscale.autoscaler.settings import DAY_S
from streamscale.cluster.api import TimelinePoint

MAX_POINT_COUNT = 240
# Longer than the time between two evaluations of a job, or two reports of an external one.
MIN_OUTAGE_S = 20.0
_PEAK_FIELDS = ("source_rate", "backlog", "freshness_s", "node_count", "reserved_slots")
_MEAN_FIELDS = ("mean_node_count", "load_slots")


class Timeline(msgspec.Struct):
    """Keeps the maxima of each interval. The interval doubles until a day fits."""

    interval_s: float = 1.0
    points: list[TimelinePoint] = []

    def __post_init__(self) -> None:
        # Decoding gives each point its own copy, which is larger than the rest of the point.
        for previous, point in itertools.pairwise(self.points):
            if point.parallelism == previous.parallelism:
                point.parallelism = previous.parallelism

    def add_point(self, point: TimelinePoint) -> None:
        self._merge_point(point)
        while len(self.points) > MAX_POINT_COUNT:
            if self.interval_s * MAX_POINT_COUNT >= DAY_S:
                del self.points[0]
                continue
            self.interval_s *= 2
            previous_points, self.points = self.points, []
            for previous in previous_points:
                self._merge_point(previous)

    def get_points_with_gaps(self) -> list[TimelinePoint]:
        """Return the points, with an empty one wherever no controller took samples."""
        spacings_s = [point.t_s - previous.t_s for previous, point in itertools.pairwise(self.points)]
        max_spacing_s = max(MIN_OUTAGE_S, 2 * self.interval_s, 2 * statistics.median_low(spacings_s or [0]))
        points = self.points[:1]
        for spacing_s, point in zip(spacings_s, self.points[1:], strict=True):
            if spacing_s > max_spacing_s:
                points.append(TimelinePoint(t_s=point.t_s - spacing_s / 2, sample_count=0))
            points.append(point)
        return points

    def _merge_point(self, point: TimelinePoint) -> None:
        if self.points and self.points[-1].t_s // self.interval_s >= point.t_s // self.interval_s:
            earlier = self.points.pop()
            for name in _PEAK_FIELDS:
                if (value := getattr(earlier, name)) is not None:
                    setattr(point, name, max(value, getattr(point, name) or 0))
            if point.parallelism != earlier.parallelism:
                point.parallelism = dict(Counter(point.parallelism) | Counter(earlier.parallelism))
            point.sample_count += earlier.sample_count
            for name in _MEAN_FIELDS:
                if (value := getattr(earlier, name)) is not None:
                    latest = value if getattr(point, name) is None else getattr(point, name)
                    setattr(point, name, latest + (value - latest) * earlier.sample_count / point.sample_count)
        self.points.append(point)
