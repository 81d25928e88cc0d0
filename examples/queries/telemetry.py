"""Typical queries on the telemetry of a video service. Each has a sink of its name.

python examples/queries/generate.py telemetry telemetry 500000
streamscale submit examples/queries/telemetry.py -p input=telemetry -p queries=sessions,ad_join --wait
streamscale read telemetry --sink sessions
"""

import operator
from functools import cache

from streamscale import Job, MapState, get_context
from streamscale.connectors import JsonLinesSource

SESSION_GAP_S = 30
SUM = {"state": int, "merge": operator.add}

job = Job("telemetry")
parameters = get_context().parameters


def create_source(topic, **options):
    return JsonLinesSource(f"{parameters['input']}/{topic}", time="ts", time_format="ms", max_delay_s=2.5, **options)


@cache
def read_topic(topic):
    return job.source(topic, create_source(topic, key="viewer", bounded=parameters.get("bounded") != "no"))


def build_sessions():
    """Playback sessions, and their rebuffer ratio."""

    def add_times(first, second):
        return first[0] + second[0], first[1] + second[1]

    def build_session(window, times_ms):
        last_ms = window.end_ms - SESSION_GAP_S * 1000
        return {
            "viewer": window.key,
            "start_ms": window.start_ms,
            "end_ms": last_ms,
            "ratio": times_ms[1] / sum(times_ms),
        }

    return read_topic("heartbeats").window(
        "session-windows",
        gap_s=SESSION_GAP_S,
        state=tuple[int, int],
        add=lambda times_ms, heartbeat: add_times(
            times_ms or (0, 0), (heartbeat["playing_ms"], heartbeat["buffering_ms"])
        ),
        merge=add_times,
        result=build_session,
    )


def build_concurrent_viewers():
    """The distinct viewers of each title over 60 s, every 10 s."""

    def add_viewer(viewers, heartbeat):
        viewers.add(heartbeat["viewer"])
        return viewers

    return (
        read_topic("heartbeats")
        .key_by("title")
        .window(
            "viewer-windows",
            size_s=60,
            slide_s=10,
            state=set[int],
            add=add_viewer,
            merge=operator.ior,
            result=lambda window, viewers: {"title": window.key, "end_ms": window.end_ms, "viewer_count": len(viewers)},
        )
    )


def join_clicks(name, how):
    return read_topic("impressions").join(
        name,
        read_topic("clicks"),
        within_s=(0, 60),
        how=how,
        result=lambda impression, click: {"impression": impression["id"], "click": click and click["id"]},
    )


def build_ad_join():
    """Each impression, with each click of the same viewer in the next 60 s."""
    return join_clicks("matches", "inner")


def build_ad_outcomes():
    """The same, and the impressions without a click."""
    return join_clicks("outcomes", "left")


def build_enrich():
    """The tier that each heartbeat's title had at its time."""
    catalog = job.table("catalog", create_source("catalog"), key="title")
    return read_topic("heartbeats").lookup(
        "tiers",
        catalog,
        key="title",
        result=lambda heartbeat, row: {"id": heartbeat["id"], "tier": row and row["tier"]},
    )


def build_deduplicate():
    """The first heartbeat with each ID in 10 minutes."""

    def emit_first(heartbeat, context):
        if context.state is None:
            context.state = True
            yield {"id": heartbeat["id"]}

    return read_topic("heartbeats").key_by("id").process("first", emit_first, state=bool, ttl_s=600)


def build_unique_viewers():
    """The running number of each title's viewers."""

    def count_viewers(heartbeat, context):
        context.state[heartbeat["viewer"]] = True
        yield {"title": context.key, "viewer_count": len(context.state)}

    return read_topic("heartbeats").key_by("title").process("unique", count_viewers, state=MapState[int, bool])


def build_top_titles():
    """The 10 titles with the most heartbeats in each minute."""
    heartbeats = read_topic("heartbeats").key_by("title")
    counts = heartbeats.window(
        "title-counts",
        size_s=60,
        **SUM,
        add=lambda count, _: count + 1,
        result=lambda window, count: (-count, window.key),
    )
    top = counts.key_by(lambda _: 0).window(
        "top",
        size_s=60,
        state=list[tuple[int, int]],
        add=lambda top, entry: sorted([*top, entry])[:10],
        result=lambda window, top: [
            {"start_ms": window.start_ms, "title": title, "count": -count} for count, title in top
        ],
    )
    return top.flat_map("top-rows", lambda rows: rows)


def build_hot_key():
    """The buffering time per title and 10 s. One title has 30% of the records."""
    heartbeats = read_topic("heartbeats").key_by("title")
    return heartbeats.window(
        "buffering",
        size_s=10,
        **SUM,
        add=lambda total, heartbeat: total + heartbeat["buffering_ms"],
        combine=True,
        result=lambda window, total: {"title": window.key, "start_ms": window.start_ms, "total": total},
    )


for query in parameters["queries"].split(","):
    globals()[f"build_{query}"]().sink(query)
