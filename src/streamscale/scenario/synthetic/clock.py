"""The time of the run as a worker sees it, and the start times of during_rescale events.

Such an event changes which records exist, so no worker may read past its start without knowing of it.
bench creates the event's file and only then reads the clock to choose the start; a worker reads the clock
and only then looks for the file. A worker that finds no file has therefore read an earlier time.
"""

import math
import time
from pathlib import Path

from streamscale.api.context import get_context
from streamscale.scenario.events import Event
from streamscale.scenario.synthetic.definition import RunParameters
from streamscale.scenario.traffic import RATE_INTERVAL_S

# The job variable that holds the Unix time at which the run starts. It is set once all state is preloaded.
START_TIME_VARIABLE = "start_time_s"


def _get_event_path(shared_directory: str, event: Event) -> Path:
    return Path(shared_directory, f"event-{event.index}")


def publish_event_start(shared_directory: str, event: Event, start_time_s: float) -> None:
    """Start event at the next boundary of a rate interval, which leaves all earlier records unchanged."""
    with _get_event_path(shared_directory, event).open("w") as file:
        event.start_s = math.ceil((time.time() - start_time_s) / RATE_INTERVAL_S) * RATE_INTERVAL_S
        file.write(f"{event.start_s}\n")


class RunClock:
    def __init__(self, parameters: RunParameters, events: list[Event]) -> None:
        self.parameters = parameters
        self.pending_events = [event for event in events if event.start_s is None]

    def get_time_s(self) -> float:
        """Return the seconds since the start of the run, negative before it. Every earlier event has start_s set."""
        time_s = time.time() - float(get_context().variables.get(START_TIME_VARIABLE, "inf"))
        if self.pending_events:
            self.pending_events = [event for event in self.pending_events if not self._load_start(event)]
        return max(time_s, -1.0)

    def _load_start(self, event: Event) -> bool:
        directory = self.parameters.shared_directory
        if directory is None or not (path := _get_event_path(directory, event)).exists():
            return False
        while not (text := path.read_text()).endswith("\n"):
            time.sleep(0.001)
        event.start_s = float(text)
        return True
