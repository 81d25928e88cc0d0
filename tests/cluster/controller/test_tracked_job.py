import msgspec
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.controller.tracked_job import SummaryHeader, TrackedJob
from streamscale.cluster.node_protocol import UNKNOWN_ATTEMPT
from streamscale.cluster.records import JobRecord, JobSummary, ProgramRef, RescaleRequest
from streamscale.graph.assignment import Slot
from tests.support.reported_jobs import GRAPH

OLD_PLACEMENT = dict.fromkeys(GRAPH.groups, (Slot("old", 0),))
NEW_PLACEMENT = dict.fromkeys(GRAPH.groups, (Slot("new", 0),))
REQUEST = RescaleRequest("id", 1, {}, NEW_PLACEMENT, {})
RECORD = JobRecord("job", GRAPH, ProgramRef("program"), "shard")
SUMMARY = JobSummary("job", 0, "running", 2, 1, OLD_PLACEMENT, freshness_s=1.0)


def receive_summary(job, now_s, **changes):
    encoded = msgspec.msgpack.encode(replace(SUMMARY, **{"time_s": now_s} | changes))
    return job.set_summary(msgspec.msgpack.decode(encoded, type=SummaryHeader), encoded, now_s)


def create_rescaling_job():
    job = TrackedJob(replace(RECORD, rescale=REQUEST), 1, 0)
    receive_summary(job, 0)
    return job


def test_new_nodes_stay_in_use_when_the_cleared_record_arrives_before_the_summary():
    job = create_rescaling_job()
    job.set_record(RECORD, 2)
    assert job.clear_ended_request(100) is None
    assert job.get_node_ids() == {"old", "new"}
    receive_summary(job, 100, generation=2, placement=NEW_PLACEMENT)
    assert job.clear_ended_request(100) == REQUEST
    assert job.get_node_ids() == {"new"}


def test_aborted_request_ends_with_the_summary_that_reports_it():
    job = create_rescaling_job()
    job.set_record(RECORD, 2)
    receive_summary(job, 1, last_rescale=RescaleRecord("id", "live", "", 2, {}, {}, 0, 0, "aborted"))
    assert job.clear_ended_request(1) == REQUEST


def test_request_stays_in_flight_until_the_record_is_cleared():
    job = create_rescaling_job()
    receive_summary(job, 1, generation=2, placement=NEW_PLACEMENT)
    assert job.clear_ended_request(1) is None
    view = job.build_view(job.summary, None, 1)
    assert (view.pending_placement, view.generation) == (NEW_PLACEMENT, 1)


def test_summaries_of_a_fenced_coordinator_do_not_hide_silence():
    job = create_rescaling_job()
    receive_summary(job, 20, attempt=1)
    status = job.build_status(0, "", 20)
    assert (status.state, status.freshness_s) == ("unknown", 21)
    assert not job.build_view(job.summary, None, 20).is_running


def test_unreadable_log_stalls_the_job_and_keeps_its_nodes():
    job = TrackedJob(RECORD, 1, 0)
    receive_summary(job, 0)
    for time_s in (1, 2):
        receive_summary(
            job, time_s, time_s=time_s, attempt=UNKNOWN_ATTEMPT, placement={}, state="stalled", reason="gap"
        )
    status = job.build_status(0, "", 2)
    assert (status.state, status.reason, status.freshness_s, job.get_node_ids()) == ("stalled", "gap", 3, {"old"})


def test_node_that_a_recovery_left_is_reported_once():
    job = create_rescaling_job()
    receive_summary(job, 1, attempt=3, generation=2, placement=NEW_PLACEMENT)
    assert [job.consume_failed_node_ids() for _ in range(2)] == [{"old"}, set()]


def test_new_leader_does_not_report_an_old_job_as_pending():
    assert TrackedJob(RECORD, 1, 100).build_status(0, "", 100).state == "unknown"
    assert TrackedJob(replace(RECORD, submitted_at_s=99), 1, 100).build_status(0, "", 100).state == "pending"


def test_reported_bounds_are_those_of_the_reported_placement():
    job = create_rescaling_job()
    receive_summary(job, 1, generation=2, placement=NEW_PLACEMENT, bounds={"count": (1, 20)})
    assert job.get_deployed_graph().groups["count"].max_parallelism == 20


def test_cached_status_follows_freshness_and_ends_with_any_other_change():
    job = TrackedJob(RECORD, 1, 0)
    assert receive_summary(job, 0)
    job.build_status(0, "", 0)
    assert not job.has_priority
    assert not receive_summary(job, 10, freshness_s=4.0, committed_epoch=7)
    assert (job.get_cached_status(10).freshness_s, job.has_priority, job.summary.committed_epoch) == (4.0, True, 7)
    assert job.get_cached_status(20) is None
    for change_job in (lambda: job.set_record(RECORD, 2), lambda: receive_summary(job, 10, reason="slow sink")):
        job.build_status(0, "", 10)
        change_job()
        assert job.get_cached_status(10) is None


def test_repeated_summary_of_a_fenced_coordinator_is_ignored():
    job = TrackedJob(RECORD, 1, 0)
    for attempt in (2, 1, 1):
        receive_summary(job, 0, attempt=attempt)
    assert job.summary.attempt == 2


def test_job_that_waited_long_for_its_start_does_not_lack_metrics():
    job = TrackedJob(replace(RECORD, rescale=REQUEST), 1, 0)
    receive_summary(job, 0, state="pending", placement={})
    assert job.awaits_first_metrics(100)


def test_freshness_includes_the_age_of_a_late_summary():
    job = TrackedJob(RECORD, 1, 0)
    receive_summary(job, 0)
    assert job.build_status(0, "", 0).freshness_s == 1
    assert job.get_cached_status(1.5).freshness_s == 2.5
    assert job.get_cached_status(5) == job.build_status(0, "", 5)
    assert job.get_cached_status(7) is None
    status = job.build_status(0, "", 5)
    assert (status.state, status.freshness_s, status.condition) == ("running", 6, "lagging")


def test_job_that_rejects_most_of_a_partition_is_unhealthy():
    job = TrackedJob(RECORD, 1, 0)
    operators = {"events": OperatorMetrics(source_warning="partition 'a': 98% are malformed")}
    receive_summary(
        job, 0, dead_letter_count=37, metrics=JobMetrics(time_s=0, attempt=2, generation=1, operators=operators)
    )
    status = job.build_status(0, "", 0)
    assert (status.condition, status.dead_letter_count) == ("unhealthy", 37)
    assert status.reason.startswith("Source 'events', partition 'a': 98% are malformed.\nRecords rejected: 37.")


def test_job_that_drops_a_large_share_as_late_is_unhealthy():
    job = TrackedJob(RECORD, 1, 0)
    receive_summary(job, 0, late_shares={"count": 0.02}, watermark_delays=("Source 'catalog' holds it back.",))
    status = job.build_status(0, "", 0)
    assert (status.condition, status.reason) == ("running", "Source 'catalog' holds it back.")
    receive_summary(job, 1, late_shares={"count": 0.3})
    status = job.build_status(0, "", 1)
    assert (status.condition, status.late_record_share) == ("unhealthy", 0.3)
    assert status.reason.startswith("Window 'count' dropped 30% of its recent records as late.")


def test_growing_lag_window_does_not_outdate_a_move_that_is_being_planned():
    job, rescale = TrackedJob(RECORD, 1, 0), RescaleRecord("id", "live", "", 1, {}, {}, 0, 0, "completed")
    assert receive_summary(job, 1, last_rescale=rescale)
    assert not receive_summary(job, 2, last_rescale=replace(rescale, lag_window_s=1.0))
    assert job.summary.last_rescale.lag_window_s == 1.0
    assert receive_summary(job, 3, last_rescale=replace(rescale, rescale_id="next", outcome="refused"))


def test_freshness_includes_the_delay_of_a_summary_but_not_the_offset_of_its_clock():
    job = TrackedJob(RECORD, 1, 100)
    receive_summary(job, 100, time_s=0)
    assert job.build_status(0, "", 100).freshness_s == 1
    receive_summary(job, 104, time_s=1)
    assert job.get_cached_status(104).freshness_s == job.build_status(0, "", 104).freshness_s == 4
    receive_summary(job, 104, time_s=4)
    assert job.build_status(0, "", 104).freshness_s == 1


@pytest.mark.parametrize(("desired_state", "state"), [("cancelled", "cancelling"), ("deleted", "deleting")])
def test_stopping_job_shows_the_current_cause_of_its_stall(desired_state, state):
    job = TrackedJob(replace(RECORD, desired_state=desired_state), 1, 0)
    receive_summary(job, 0)
    receive_summary(job, 1, attempt=UNKNOWN_ATTEMPT, state="stalled", reason="damaged entry")
    status = job.build_status(0, "", 1)
    assert (status.state, status.reason) == (state, "damaged entry")
    assert job.build_status(0, "", 60).reason == ""


def test_pending_job_names_the_disk_space_of_its_largest_key_group():
    job = TrackedJob(RECORD, 1, 0)
    receive_summary(job, 0, state="pending", placement={}, large_key_group_bytes={"events": [22 << 20, 5 << 20]})
    reason = job.build_status(0, "Waiting for nodes.", 0).reason
    assert reason == "Waiting for nodes.\nThe largest key group needs 22 MiB of one node's disk (--node-disk-mb)."
