"""Counters that a job's functions add to the controller's /metrics."""

import math

from streamscale.errors import InvalidInputError
from streamscale.graph.spec import validate_name

MAX_COUNTER_COUNT = 50  # of one job

# By name. The job's threads write only the first, and the worker's reports only the second.
_totals: dict[str, float] = {}
_reported_totals: dict[str, float] = {}


class Counter:
    """A total over all of the job's workers. Records that are processed again after a failure count again."""

    def __init__(self, name: str) -> None:
        if name not in _totals:
            validate_name("counter name", name)
            if len(_totals) >= MAX_COUNTER_COUNT:
                raise InvalidInputError(f"counter {name!r} exceeds the limit of {MAX_COUNTER_COUNT} counters in a job")
            _totals[name] = 0.0
        self.name = name

    def increment(self, amount: float = 1.0) -> None:
        if not 0 <= amount < math.inf:
            raise ValueError(f"amount of counter {self.name!r} is {amount!r}; expected a finite number >= 0")
        amount = float(amount)
        _totals[self.name] += amount


def take_increments() -> dict[str, float]:
    """Return the changes since the previous call. A new counter is included even at 0, so that its series exists."""
    totals = _totals.copy()
    increments = {
        name: total - _reported_totals.get(name, 0.0)
        for name, total in totals.items()
        if total != _reported_totals.get(name)
    }
    _reported_totals.update(totals)
    return increments


def add_increments(totals: dict[str, float], increments: dict[str, float]) -> dict[str, float]:
    """totals is not modified. Beyond the limit, as when workers or versions have different names, the oldest go."""
    if not increments:
        return totals
    added = totals | {name: totals.get(name, 0.0) + amount for name, amount in increments.items()}
    return added if len(added) <= MAX_COUNTER_COUNT else dict(list(added.items())[-MAX_COUNTER_COUNT:])
