"""The events that a coordinator repeats in a job's summaries. Controllers discard the repetitions."""

from collections import deque

from streamscale.cluster.records import JobEvent
from streamscale.graph.assignment import Slot
from streamscale.redaction import mark_private

# Long enough for a controller failover. Output is repeated only briefly, because there can be much of it.
EVENT_RETENTION_S = 20.0
OUTPUT_RETENTION_S = 2.5
MAX_EVENT_COUNT = 10
MAX_OUTPUT_LINE_COUNT = 300


class RecentEvents:
    def __init__(self) -> None:
        self._events: deque[JobEvent] = deque(maxlen=MAX_EVENT_COUNT)
        # With the time of arrival, because a worker's clock can differ from the coordinator's.
        self._output: deque[tuple[float, JobEvent]] = deque(maxlen=MAX_OUTPUT_LINE_COUNT)

    def add_event(self, event: JobEvent) -> None:
        self._events.append(event)

    def add_output(self, slot: Slot, lines: list[tuple[float, str]], now_s: float) -> None:
        origin = f"{slot.node_id}/{slot.index}"
        self._output.extend((now_s, JobEvent(time_s, "output", mark_private(text), origin)) for time_s, text in lines)

    def get_events(self, now_s: float) -> tuple[JobEvent, ...]:
        while self._events and self._events[0].time_s < now_s - EVENT_RETENTION_S:
            self._events.popleft()
        while self._output and self._output[0][0] < now_s - OUTPUT_RETENTION_S:
            self._output.popleft()
        return (*self._events, *(event for _, event in self._output))
