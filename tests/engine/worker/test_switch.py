"""What workers do around the switch of a live rescale."""

from concurrent.futures import Future

import numpy as np

from streamscale import Job
from streamscale.protocol import worker as protocol
from tests.support.workers import ListSource

PARTITION_COUNT = 2
EPOCH_RECORD_COUNT = 20  # per partition


def count_record(_record, context):
    context.state = (context.state or 0) + 1
    yield context.state


def build_source():
    records = [(offset % 7, offset, {}) for offset in range(1000)]
    return ListSource({str(index): records for index in range(PARTITION_COUNT)}, EPOCH_RECORD_COUNT)


def build_counting_job():
    job = Job("job", key_groups=16)
    job.source("events", build_source()).key_by().process("count", count_record, state=int).sink("output")
    return job


def test_loads_cover_the_same_epochs_however_many_are_queued(start_workers):
    harness = start_workers(build_counting_job, parallelism=3)
    harness.checkpoint()
    for epoch in range(2, 9):
        harness.start_epoch(reports_loads=epoch in (3, 5))
    harness.checkpoint()
    for epoch, epoch_count in [(3, 3), (5, 2)]:
        loads = [done.loads["count"] for done in harness.get_events(protocol.EpochDone, epoch=epoch)]
        record_count = sum(np.frombuffer(load.record_counts, "<f4").sum() for load in loads)
        assert record_count == epoch_count * PARTITION_COUNT * EPOCH_RECORD_COUNT


def test_source_hands_over_only_key_groups_with_a_partition(start_workers):
    def build_job():
        job = Job("job", key_groups=512)
        job.source("events", build_source()).key_by().sink("output")
        return job

    harness = start_workers(build_job, parallelism=6)
    harness.checkpoint()
    epoch_message_count, target = harness.message_count, harness.build_assignment(6)
    harness.prefetch(target)
    harness.assignment = target
    harness.start_epoch(handover_since_epoch=harness.committed_epoch)
    harness.checkpoint()
    assert harness.message_count <= 3 * epoch_message_count + PARTITION_COUNT
    assert harness.offsets["events"] == dict.fromkeys(range(PARTITION_COUNT), 3 * EPOCH_RECORD_COUNT)


def test_partitions_that_are_added_during_a_prefetch_are_handed_over(start_workers):
    source, added = build_source(), list("abcdef")

    def build_job():
        job = Job("job", key_groups=16)
        job.source("events", source).key_by().sink("output")
        return job

    harness = start_workers(build_job, parallelism=2)
    harness.checkpoint()
    harness.prefetch(target := harness.build_assignment(4))
    source.partitions |= dict.fromkeys(added, source.partitions["0"])
    harness.start_epoch(is_checkpoint=True, new_partitions={"events": added})
    harness.assignment = target
    harness.start_epoch(handover_since_epoch=harness.committed_epoch, new_partitions={"events": added})
    harness.checkpoint()
    epoch_counts = [offset / EPOCH_RECORD_COUNT for _, offset in sorted(harness.offsets["events"].items())]
    assert epoch_counts == [4] * PARTITION_COUNT + [3] * len(added)


def test_prefetch_is_answered_only_once_the_new_connections_are_open(start_workers, monkeypatch):
    harness = start_workers(build_counting_job)
    harness.checkpoint()
    harness.links_opened = Future()
    monkeypatch.setattr(harness, "run_until", lambda _: harness.run_steps(300))
    harness.prefetch(harness.build_assignment(3), is_peer_copy=True)
    assert not harness.get_events(protocol.Prefetched)
    harness.links_opened.set_result(None)
    monkeypatch.undo()
    harness.run_until(lambda: len(harness.get_events(protocol.Prefetched)) == 3)
