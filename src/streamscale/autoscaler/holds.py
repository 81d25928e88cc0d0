"""The price of capacity that is held for a risk. See journal/priced-holds.md.

An incident earns a budget: the price of the lateness that its return would cause. Capacity for it is held until that
budget is spent, so the cost of an incident does not depend on its size.
"""

from collections.abc import Sequence
from typing import Generic, Self, TypeVar

import msgspec
from msgspec.structs import replace

# One second of lateness from an incident that has not recurred is worth this many seconds of the mean capacity.
LATENESS_PRICE = 9.0
# Each recurrence doubles the price. At this count, being late for 0.1% of the time is worth half the capacity.
MAX_RECURRENCE_COUNT = 6
# An earlier incident counts as a recurrence if it reached this fraction of the level.
RECURRENCE_LEVEL_FRACTION = 0.8
# Random incidents are this many mean intervals apart less than once in 1,000 times, so a longer gap ends a series.
MAX_GAP_INTERVALS = 7.0
MAX_INCIDENT_COUNT = 64

Cause = TypeVar("Cause")


def compute_budget_s(lateness_s: float, recurrence_count: int = 0) -> float:
    """Return the seconds of the mean capacity that may be spent to avoid lateness_s over the freshness target."""
    return LATENESS_PRICE * lateness_s * (1 << min(recurrence_count, MAX_RECURRENCE_COUNT))


class Incident(msgspec.Struct, Generic[Cause], frozen=True, array_like=True):
    cause: Cause
    start_time_s: float
    time_s: float  # at which level was last needed
    level: float  # the additional capacity that absorbs it
    expiry_time_s: float = 0.0  # of its hold


class IncidentHistory(msgspec.Struct, Generic[Cause], frozen=True):
    """Levels can have any unit of capacity, such as slots or records/s."""

    incidents: tuple[Incident[Cause], ...] = ()  # oldest first

    def add_incident(
        self, incident: Incident[Cause], mean_level: float, lateness_s: float, *, must_recur: bool
    ) -> Self:
        """Record incident, whether or not capacity absorbed it, and set the end of its hold.

        It replaces the last incident if their start_time_s is equal. With must_recur, a single incident is not held.
        """
        if self.incidents and self.incidents[-1].start_time_s == incident.start_time_s:
            earlier = self.incidents[:-1]
        else:
            earlier = _drop_superseded(self.incidents)
        hold_s = _compute_recurring_hold_s(earlier, incident, mean_level, lateness_s)
        if not must_recur:
            single_hold_s = mean_level * compute_budget_s(lateness_s) / incident.level
            # Nodes that are held for less would spend most of that time starting.
            hold_s = max(hold_s, single_hold_s if single_hold_s >= 2 * lateness_s else 0.0)
        return replace(self, incidents=(*earlier, replace(incident, expiry_time_s=incident.time_s + hold_s)))

    def list_held(self, time_s: float) -> list[Incident[Cause]]:
        return [incident for incident in self.incidents if time_s < incident.expiry_time_s]


def _compute_recurring_hold_s(
    earlier: Sequence[Incident[Cause]], incident: Incident[Cause], mean_level: float, lateness_s: float
) -> float:
    """Return the hold for the longest series of similar incidents whose budget lasts for its mean interval, or 0."""
    similar = [each for each in earlier if each.level >= RECURRENCE_LEVEL_FRACTION * incident.level]
    for count in range(min(len(similar), MAX_RECURRENCE_COUNT), 0, -1):
        series_s = incident.start_time_s - similar[-count].start_time_s
        # Incidents within the budget of a single one probably have one cause, so they double the price once.
        recurrence_count = min(count, 1 + int(abs(series_s) / max(compute_budget_s(lateness_s), 1.0)))
        hold_s = _spend_budget(earlier, incident, mean_level * compute_budget_s(lateness_s, recurrence_count))
        if incident.time_s + hold_s >= incident.start_time_s + series_s / count:
            return min(hold_s, MAX_GAP_INTERVALS * series_s / count)
    return 0.0


def _spend_budget(earlier: Sequence[Incident[Cause]], incident: Incident[Cause], budget: float) -> float:
    """Return for how long budget pays for the part of incident.level that the holds of earlier do not cover."""
    held = sorted([(each.level, each.expiry_time_s - incident.time_s) for each in earlier], reverse=True)
    hold_s = 0.0
    for level, remaining_s in held:
        if remaining_s > hold_s:
            uncovered_level = max(incident.level - level, 0.0)
            if (cost := uncovered_level * (remaining_s - hold_s)) > budget:
                return hold_s + budget / uncovered_level
            hold_s, budget = remaining_s, budget - cost
    return hold_s + budget / incident.level


def _drop_superseded(incidents: Sequence[Incident[Cause]]) -> tuple[Incident[Cause], ...]:
    """Drop the incidents that enough later ones have exceeded, and leave room for one more."""
    kept = [
        incident
        for index, incident in enumerate(incidents, 1)
        if sum([later.level >= incident.level for later in incidents[index:]]) < MAX_RECURRENCE_COUNT
    ]
    return tuple(kept[1 - MAX_INCIDENT_COUNT :])


class RunningMean(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The mean of all values so far, and of about the last memory_s once there are more."""

    value: float = 0.0
    duration_s: float = 0.0

    def add_value(self, value: float, duration_s: float, memory_s: float) -> "RunningMean":
        total_s = min(self.duration_s, memory_s) + duration_s
        return RunningMean(self.value + (value - self.value) * (duration_s / total_s if total_s else 1.0), total_s)
