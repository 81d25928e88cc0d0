"""Timers and sorted records beside a stalled partition, as a client sees them."""

import time

from tests.known_issues.conftest import cluster  # noqa: F401

SOURCE = """
options = {"key": "id", "time": "t", "time_format": "s", "max_delay_s": 0, "idle_timeout_s": 3600}
events = job.source("events", JsonLinesSource("input", **options))
"""
SESSIONS = """
def add_click(click, context):
    context.state = sorted([*(context.state or []), context.time_ms])
    context.timer_ms = context.state[-1] + 6000
    yield {"click": click["t"]}
def close_session(context):
    yield {"click_count": len(context.state)}
    context.state = None
clicks = events.filter("clicks", lambda event: event["id"] == "a")
clicks.process("sessions", add_click, state=list[int], on_timer=close_session, max_parallelism=2).sink("out")
"""


def append_events(cluster, partition, key, *times_s):  # noqa: F811
    cluster.append_records([{"id": key, "t": time_s} for time_s in times_s], f"input/{partition}.jsonl")


def test_stalled_partition_splits_no_session_through_a_rescale_and_a_restart(cluster):  # noqa: F811
    append_events(cluster, "east", "a", 1)
    append_events(cluster, "west", "other", 1)
    cluster.submit_job(SOURCE + SESSIONS)
    cluster.wait_for_output(1, timeout_s=90)
    append_events(cluster, "east", "other", *range(2, 13))
    append_events(cluster, "east", "a", 13)
    cluster.wait_for_output(2, timeout_s=90)
    cluster.rescale_operators(sessions=2)
    cluster.stop()
    append_events(cluster, "west", "a", 5, 9)
    for partition in ("east", "west"):
        append_events(cluster, partition, "other", *range(14, 25))
    cluster.start()
    cluster.assert_output([*({"click": each} for each in (1, 13, 5, 9)), {"click_count": 4}], timeout_s=90)


def test_freshness_includes_the_records_that_a_sort_holds(cluster):  # noqa: F811
    append_events(cluster, "catalog", "a", time.time())
    cluster.start_producer(lambda _: [{"id": "a", "t": time.time()}], 0.2)
    cluster.submit_job(SOURCE + 'events.sort_by_time("sort").sink("out")')

    def get_freshness_s():
        return cluster.get_status()["freshness_s"] or 0

    cluster.wait_for_output(1, timeout_s=90)
    assert cluster.wait_until(lambda: get_freshness_s() > 10, timeout_s=90)
    held_s = get_freshness_s()
    cluster.start_producer(lambda _: [{"id": "a", "t": time.time()}], 0.2, "input/catalog.jsonl")
    assert cluster.wait_until(lambda: get_freshness_s() < held_s, timeout_s=90)
