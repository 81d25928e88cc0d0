"""How timed events change a value over the run. Times are wall-clock seconds from the start of the run."""

import math
from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from streamscale.scenario.curve import Floats
from streamscale.scenario.format import EventTable


class Event(msgspec.Struct):
    """An entry of [[events]]. All jobs that it applies to share the instance."""

    index: int
    table: EventTable
    # at_s. For a during_rescale event it is None until the runner sets it to the time at which the event fires.
    start_s: float | None

    @property
    def end_s(self) -> float:
        if self.start_s is None or self.table.duration_s is None:
            return math.inf
        return self.start_s + self.table.duration_s


def select_events(events: Iterable[Event], action: str, target: str | None = None) -> list[Event]:
    return [event for event in events if event.table.action == action and event.table.target == target]


def get_factors(events: Iterable[Event], times_s: ArrayLike) -> Floats:
    """Return the product of the scale_traffic events that are active at each time."""
    times = np.asarray(times_s, np.float64)
    factors = np.ones(times.shape)
    for start_s, event in _sort_started(events):
        factors = factors * _apply_event(event, start_s, 1.0, np.ones(times.shape), times)
    return factors


def get_set_values(initial_value: float, events: Iterable[Event], times_s: ArrayLike) -> Floats:
    """Return a value that events overwrite: the latest active event applies, ramping from the value at its start."""
    times = np.asarray(times_s, np.float64)
    started = _sort_started(events)
    if not started:
        return np.full(times.shape, initial_value, np.float64)
    # The events' start times are evaluated with the requested times, since each ramp starts from the value there.
    all_times = np.append(times, [start_s for start_s, _ in started])
    values = np.full(all_times.shape, initial_value, np.float64)
    for index, (start_s, event) in enumerate(started):
        values = _apply_event(event, start_s, float(values[times.size + index]), values, all_times)
    return values[: times.size].reshape(times.shape)


def get_breakpoints(events: Iterable[Event]) -> list[float]:
    """Return the times at which an event starts, ends or finishes its ramp."""
    return [
        time_s
        for start_s, event in _sort_started(events)
        for time_s in (start_s, start_s + event.table.ramp_s, event.end_s)
        if math.isfinite(time_s)
    ]


def _sort_started(events: Iterable[Event]) -> list[tuple[float, Event]]:
    started = [(event.start_s, event) for event in events if event.start_s is not None]
    return sorted(started, key=lambda pair: (pair[0], pair[1].index))


def _apply_event(event: Event, start_s: float, start_value: float, inactive_values: Floats, times: Floats) -> Floats:
    active_values: Floats | float = event.table.get_value()
    # A ramp from an unlimited max_rate has no linear form, so the value applies at once.
    if event.table.ramp_s and math.isfinite(start_value):
        progress = np.clip((times - start_s) / event.table.ramp_s, 0, 1)
        active_values = start_value + (active_values - start_value) * progress
    return np.where((times >= start_s) & (times < event.end_s), active_values, inactive_values)
