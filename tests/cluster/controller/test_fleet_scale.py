"""The controller's work follows the jobs that change, not the size of the fleet."""

from unittest import mock

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.checkpoint.layout import ShardObjects, ShardSearch
from streamscale.checkpoint.log import ManifestLog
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
