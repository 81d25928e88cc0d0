"""The controller's work follows the jobs that change, not the size of the fleet."""

import asyncio
import threading
from unittest import mock

from msgspec.structs import replace

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.checkpoint.layout import ShardObjects, ShardSearch
from streamscale.checkpoint.log import ManifestLog
from streamscale.cluster.api import HistoryEntry
from streamscale.cluster.controller import request_outcomes
from streamscale.cluster.controller.archive import Archive
from streamscale.cluster.controller.tracked_job import TrackedJob
from tests.cluster.controller.test_tracked_job import RECORD, receive_summary


def test_job_has_priority_until_its_changed_load_is_evaluated():
    job, priorities = TrackedJob(RECORD, 1, 0), []
    for now_s, busy_slots in enumerate([0.01, 0.012, 0.014, 0.03, 0.031]):
        receive_summary(job, now_s, busy_slots=busy_slots, metrics=JobMetrics(now_s, 2, 1, {}))
        priorities.append(job.has_priority)
        if job.has_priority:
            job.consume_metrics()
            assert not job.has_priority
    assert priorities == [True, False, False, True, False]


def test_search_for_a_new_name_reads_each_shard_once(object_store):
    for index in range(3):
        ManifestLog.claim_term(ShardObjects(object_store, f"shared-{index}"))
    search = ShardSearch(object_store)
    with mock.patch.object(
        ShardObjects, "is_superseded", autospec=True, side_effect=ShardObjects.is_superseded
    ) as read:
        assert [search.list_candidate_shards(name) for name in ("first", "second", "third")] == [[], [], []]
    assert read.call_count == 3


async def test_log_is_not_read_for_outcomes_that_summaries_report_meanwhile(object_store):
    archive, may_finish = Archive(object_store, 1), threading.Event()
    entry = HistoryEntry(entry_id="id", time_s=1, action="start", reason="", outcome="requested")
    records = [replace(RECORD, name=f"job-{index}") for index in range(50)]
    for record in records:
        archive.add_entry(record.name, entry)
    with mock.patch.object(request_outcomes, "_read_rescales", side_effect=lambda *_: may_finish.wait() and {}) as read:
        tasks = asyncio.gather(
            *(request_outcomes.resolve_request(archive, object_store, each, entry) for each in records)
        )
        await asyncio.sleep(0)
        for record in records[1:]:
            archive.add_entry(record.name, replace(entry, outcome="committed"))
        may_finish.set()
        await tasks
    assert read.call_count == 1
    assert [archive.get_entry(each.name, "id").outcome for each in records] == ["aborted"] + ["committed"] * 49
