"""Sizing below timers that records postpone."""

import time

from tests.known_issues.conftest import cluster  # noqa: F401

RECORDS_PER_S = 2000
CODE = """
def postpone_timer(event, context):
    context.timer_ms = context.time_ms + 5000
    return ()
def expire_session(context):
    yield {"id": context.key}
def enrich_record(record):
    time.sleep(0.005)
    return record
(job.source("events", JsonLinesSource("input", key="id", time="t", time_format="ms", max_delay_s=1))
    .process("sessions", postpone_timer, state=int, on_timer=expire_session)
    .key_by("id").map("enrich", enrich_record).sink("out"))
"""


def test_stage_below_postponed_timers_keeps_its_size_after_a_stall(cluster):  # noqa: F811
    """Only 10 of 8,000 sessions end per second, so `enrich` is 5% busy. The producer buffers 15 s of records."""
    cluster.submit_job(CODE)
    assert cluster.wait_until(lambda: cluster.get_status()["state"] == "running")
    start_s, record_count = time.time(), 0

    def build_records(step):
        nonlocal record_count
        if 75 < step < 150:
            return []
        first_index, record_count = record_count, int((time.time() - start_s) * RECORDS_PER_S)
        return [
            {"id": index % 8000 if index % 200 else 10**6 + index, "t": int((start_s + index / RECORDS_PER_S) * 1000)}
            for index in range(first_index, record_count)
        ]

    cluster.start_producer(build_records, 0.2)
    assert not cluster.wait_until(lambda: cluster.get_job()["parallelism"]["enrich"] > 1, timeout_s=50, interval_s=1)
