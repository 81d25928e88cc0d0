"""Video playback telemetry: viewing sessions, and the rebuffering ratio per title and CDN for each minute.

Parameters: `input`, a directory of JSON Lines files; `dsn`, a PostgreSQL database with the tables of schema.sql.
"""

from dataclasses import asdict, dataclass
from datetime import UTC, datetime
from typing import Literal, TypedDict

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource, PostgresSink

SESSION_TIMEOUT_MS = 60_000


class Heartbeat(TypedDict):
    """A player sends one every few seconds, and whenever its state changes."""

    viewer: str
    time_ms: int
    title: str
    url: str
    state: Literal["playing", "buffering", "paused"]


@dataclass
class Session:
    start_ms: int
    # From the latest heartbeat.
    time_ms: int
    title: str
    cdn: str
    state: str
    playing_ms: int = 0
    buffering_ms: int = 0


@dataclass
class Totals:
    title: str = ""
    cdn: str = ""
    playing_ms: int = 0
    buffering_ms: int = 0


def convert_time(time_ms):
    return datetime.fromtimestamp(time_ms / 1000, UTC)


def parse_heartbeat(heartbeat):
    cdn = heartbeat["url"].partition("://")[2].partition("/")[0].lower()
    return {"time_ms": heartbeat["time_ms"], "title": heartbeat["title"], "cdn": cdn, "state": heartbeat["state"]}


def update_session(heartbeat, context):
    """Emit the interval since the viewer's previous heartbeat, which was spent in that heartbeat's state."""
    if context.state and heartbeat["time_ms"] - context.state.time_ms > SESSION_TIMEOUT_MS:
        yield from close_session(context)
    previous = context.state or Session(start_ms=heartbeat["time_ms"], **heartbeat)
    duration_ms = heartbeat["time_ms"] - previous.time_ms
    if duration_ms < 0:
        return  # A later heartbeat has already covered this time.
    playing_ms = duration_ms if previous.state == "playing" else 0
    buffering_ms = duration_ms if previous.state == "buffering" else 0
    if playing_ms or buffering_ms:
        yield {"interval": asdict(Totals(previous.title, previous.cdn, playing_ms, buffering_ms))}
    context.state = Session(
        start_ms=previous.start_ms,
        playing_ms=previous.playing_ms + playing_ms,
        buffering_ms=previous.buffering_ms + buffering_ms,
        **heartbeat,
    )
    context.timer_ms = heartbeat["time_ms"] + SESSION_TIMEOUT_MS + 1


def close_session(context):
    """Emit the session and remove the viewer's state."""
    session, context.state = context.state, None
    yield {
        "session": {
            "viewer": context.key,
            "started_at": convert_time(session.start_ms),
            "ended_at": convert_time(session.time_ms),
            "playing_ms": session.playing_ms,
            "buffering_ms": session.buffering_ms,
        }
    }


def select_records(kind):
    return lambda record: [record[kind]] if kind in record else []


def add_interval(totals, interval):
    totals.title, totals.cdn = interval["title"], interval["cdn"]
    totals.playing_ms += interval["playing_ms"]
    totals.buffering_ms += interval["buffering_ms"]
    return totals


def compute_ratio(window, totals):
    ratio = totals.buffering_ms / (totals.playing_ms + totals.buffering_ms)
    return {"minute": convert_time(window.start_ms), "ratio": ratio, **asdict(totals)}


parameters = get_context().parameters
source = JsonLinesSource(parameters["input"], key="viewer", time="time_ms", time_format="ms", schema=Heartbeat)

job = Job("playback")
activity = (
    job.source("heartbeats", source)
    .map("parse", parse_heartbeat)
    .process("sessionize", update_session, state=Session, on_timer=close_session)
)
# key_by() before a sink gives it a parallelism of its own, so a slow database sizes only the sink.
(
    activity.flat_map("closed-sessions", select_records("session"))
    .key_by()
    .sink("sessions", PostgresSink(parameters["dsn"], "sessions"))
)
(
    activity.flat_map("intervals", select_records("interval"))
    .key_by(lambda interval: f"{interval['cdn']}/{interval['title']}")
    .window("aggregate", size_s=60, state=Totals, add=add_interval, result=compute_ratio)
    .key_by()
    .sink("rebuffering", PostgresSink(parameters["dsn"], "rebuffering"))
)
