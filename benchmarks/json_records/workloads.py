"""The user functions and the input that every engine runs: filter, project, key by user, and one keyed function."""

import zlib
from dataclasses import dataclass
from operator import itemgetter
from typing import Any, NamedTuple

import msgspec

START_MS = 1_700_000_000_000
SESSION_GAP_MS = 5_000
WINDOW_MS = 2_000
EVENTS_PER_MS = 20
TITLE_COUNT = 100
HISTORY_LENGTH = 345


def is_success(event):
    return event["status"] == 200


def project_event(event):
    return {"user": event["user"], "bytes": event["bytes"], "ts": event["ts"], "title": event["title"]}


@dataclass
class View:
    user: str
    size: int
    ts: int
    title: str


def project_view(event):
    return View(event["user"], event["bytes"], event["ts"], event["title"])


def add_bytes(record, context):
    context.state = (context.state or 0) + record["bytes"]
    yield {"user": record["user"], "total": context.state}


class SessionStruct(msgspec.Struct):
    first_ms: int
    last_ms: int = 0
    event_count: int = 0
    total_bytes: int = 0
    last_title: str = ""
    mean_bytes: float = 0.0


@dataclass
class SessionDataclass:
    first_ms: int
    last_ms: int = 0
    event_count: int = 0
    total_bytes: int = 0
    last_title: str = ""
    mean_bytes: float = 0.0


def update_session(session, time_ms, size, title):
    session.last_ms, session.last_title = time_ms, title
    session.event_count += 1
    session.total_bytes += size
    session.mean_bytes = session.total_bytes / session.event_count


def update_struct(record, context):
    session = context.state = context.state or SessionStruct(record["ts"])
    update_session(session, record["ts"], record["bytes"], record["title"])
    yield {"user": record["user"], "total": session.total_bytes}


def update_dataclass(view, context):
    session = context.state = context.state or SessionDataclass(view.ts)
    update_session(session, view.ts, view.size, view.title)
    yield {"user": view.user, "total": session.total_bytes}


INITIAL_TITLE_BYTES = {f"title-{index:03}": 100_000 + index for index in range(TITLE_COUNT)}


def update_titles(record, context):
    titles = context.state = context.state or dict(INITIAL_TITLE_BYTES)
    titles[record["title"]] += record["bytes"]
    yield {"user": record["user"], "total": titles[record["title"]]}


class Segment(msgspec.Struct):
    time_ms: int
    size: int
    title: str


def update_history(record, context):
    history = context.state = context.state or [
        Segment(START_MS - each, 70_000 + each, "title-000") for each in range(HISTORY_LENGTH)
    ]
    history.append(Segment(record["ts"], record["bytes"], record["title"]))
    del history[0]
    yield {"user": record["user"], "total": history[-1].size + history[-2].size}


def extend_session(record, context):
    """The output does not depend on whether the timer fires before a later record of its key."""
    if context.state and record["ts"] >= context.state.last_ms + SESSION_GAP_MS:
        yield from close_session(context)
    session = context.state = context.state or SessionStruct(record["ts"])
    update_session(session, record["ts"], record["bytes"], record["title"])
    context.timer_ms = record["ts"] + SESSION_GAP_MS


def close_session(context):
    session, context.state = context.state, None
    yield {"user": context.key, "total": session.total_bytes}


def add_to_window(total, record):
    return total + record["bytes"]


def build_window_result(window, total):
    return {"user": window[0], "total": total}


class Workload(NamedTuple):
    function: Any
    state_type: Any
    key_count: int
    event_count: int
    zipf_exponent: float = 0.6
    project: Any = project_event
    get_key: Any = itemgetter("user")
    is_timed: bool = False  # Otherwise each key first gets one event, which is not measured.


WORKLOADS = {
    "int-few-keys": Workload(add_bytes, int, 1_000, 400_000, zipf_exponent=1.0),
    "int": Workload(add_bytes, int, 100_000, 300_000),
    "struct": Workload(update_struct, SessionStruct, 100_000, 300_000),
    "dataclass": Workload(update_dataclass, SessionDataclass, 100_000, 300_000, 0.6, project_view, lambda v: v.user),
    "dict-few-keys": Workload(update_titles, dict[str, int], 1_000, 60_000, zipf_exponent=1.0),
    "dict": Workload(update_titles, dict[str, int], 20_000, 80_000),
    "list": Workload(update_history, list[Segment], 10_000, 16_000),
    "timer": Workload(extend_session, SessionStruct, 100_000, 400_000, is_timed=True),
    "window": Workload(add_to_window, int, 100_000, 400_000, is_timed=True),
}


def compute_output_digest(records):
    """It depends on the order of each key's records, but not on the order of the keys."""
    digests = {}
    for record in records:
        digests[record["user"]] = (digests.get(record["user"], 1) * 1_000_003 + record["total"]) % (2**61 - 1)
    return sum(digest ^ zlib.crc32(user.encode()) for user, digest in digests.items()) % 2**61


def format_event(key, time_ms, size, status, is_padded=True):
    """A padded event has 320 bytes."""
    fields = f'{{"shard":{key % 4},"ts":{time_ms},"user":"user-{key}","status":{status},"bytes":{size}'
    fields += f',"title":"title-{size % TITLE_COUNT:03}"'
    if not is_padded:
        return fields + "}\n"
    fields += f',"path":"/videos/{size % 9973}/segments/{time_ms % 1000}.ts"'
    fields += f',"device":{{"type":"tv","version":"7.{key % 20}"}},"tags":["hd","cached"],"agent":"'
    return fields.ljust(317, "x") + '"}\n'
