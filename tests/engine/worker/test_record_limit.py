import numpy as np
import pytest

from streamscale import Job
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.worker import EpochDone
from tests.support.workers import ListSource


def build_backlogged_job():
    job, records = Job("job", key_groups=4), [(0, offset, {}) for offset in range(1000)]
    job.source("events", ListSource({"0": records}, len(records))).sink("output")
    return job


@pytest.mark.parametrize(("max_unread_count", "expected_count"), [(0, 100), (500, 100), (1000, 90), (10**6, 85)])
def test_source_with_a_smaller_backlog_than_the_largest_reads_less(start_workers, max_unread_count, expected_count):
    harness = start_workers(build_backlogged_job, parallelism=1)
    harness.start_epoch(record_limit=100)
    harness.start_epoch(record_limit=100, max_unread_count=max_unread_count)
    harness.checkpoint()
    (report,) = harness.get_events(EpochDone, epoch=2)
    assert (report.total_records_read, report.unread_count) == (expected_count, 900 - expected_count)


def test_source_subtasks_on_one_worker_share_the_record_limit(start_workers):
    harness = start_workers(build_backlogged_job, parallelism=1)
    harness.deploy(harness.build_assignment(parallelism=2, slot_count=1))
    harness.start_epoch(record_limit=100)
    harness.checkpoint()
    assert [report.total_records_read for report in harness.get_events(EpochDone, epoch=1)] == [100]


def test_record_limit_follows_the_larger_of_a_workers_share_and_its_partitions(start_workers):
    def build_job():
        job = Job("job", key_groups=2)
        job.source("events", ListSource({name: [(0, 0, {})] * 1000 for name in "01"})).sink("output")
        return job

    harness = start_workers(build_job, parallelism=1)
    placement = {"events": (Slot("node", 0), Slot("node", 1))}
    harness.deploy(Assignment(2, placement, {"events": np.arange(2, dtype="<u2").tobytes()}, {"events": (0.75, 0.25)}))
    harness.start_epoch(record_limit=100)
    harness.checkpoint()
    origins = [report.origins["events"] for report in harness.get_events(EpochDone, epoch=1)]
    assert sorted((origin.total_count, origin.record_count) for origin in origins) == [(100, 100), (150, 100)]


def test_worker_with_two_partitions_gets_the_mean_limit_for_each(start_workers):
    def build_job():
        job = Job("job", key_groups=4)
        job.source("events", ListSource({name: [(0, 0, {})] * 1000 for name in "0123"})).sink("output")
        return job

    harness = start_workers(build_job, parallelism=1)
    placement = {"events": tuple(Slot("node", index) for index in range(3))}
    harness.deploy(Assignment(2, placement, {"events": np.array([0, 0, 1, 2], "<u2").tobytes()}))
    harness.start_epoch(record_limit=100)
    harness.checkpoint()
    assert sorted(report.total_records_read for report in harness.get_events(EpochDone, epoch=1)) == [100, 100, 150]
