"""P5 in virtual time: the coordinator places state by the current sizes of the assigned key groups."""

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.checkpoint.manifest import DefinitionChange, JobDefinition, SubtaskLoad
from streamscale.cluster.records import RestoreRequest
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import MetricsReport
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import CAPACITY, JOB
from tests.cluster.coordinator.simulation.worker import GRAPH

SPREAD_PLACEMENT = parse_placement("a0", "a1 b0 c0 d0")
# Fractions of a disk. Three nodes hold their sum, but not the four key groups.
LARGE_KEY_GROUPS = [0.55, 0.55, 0.55, 0.55, 0, 0]


@pytest.fixture
def cluster():
    yield from run_checked_job(SPREAD_PLACEMENT)


def set_state_sizes(cluster, disk_fractions, elapsed_s=8):
    cluster.data.key_group_bytes = (np.array(disk_fractions) * CAPACITY.disk_bytes).astype("<i8")
    cluster.scheduler.run_for(elapsed_s)


def get_max_disk_fraction(cluster):
    """Return the fill of the fullest disk under the latest committed assignment."""
    cluster.scheduler.run_for(15)
    assignment = [commit.deployment for commit in cluster.commits if commit.deployment][-1].assignment
    node_indexes = np.array([ord(slot.node_id) for slot in assignment.placement["count"]])
    node_bytes = np.bincount(node_indexes[assignment.get_owners("count")], cluster.data.key_group_bytes)
    return node_bytes.max() / CAPACITY.disk_bytes


@pytest.mark.parametrize("mode", ["live", "restart"])
@pytest.mark.parametrize(("disk_fraction", "expected"), [(0.25, "refused"), (0.1, "completed")])
def test_rescale_counts_state_that_grew_since_the_last_report(cluster, mode, disk_fraction, expected):
    set_state_sizes(cluster, [disk_fraction] * 6, elapsed_s=0)
    assert cluster.run_rescale(parse_placement("a0", "b0"), mode=mode).outcome == expected


@pytest.mark.parametrize(("disk_fractions", "expected"), [(LARGE_KEY_GROUPS, "refused"), ([0.37] * 6, "completed")])
def test_rescale_counts_the_sizes_of_the_assigned_key_groups(cluster, disk_fractions, expected):
    set_state_sizes(cluster, disk_fractions)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == expected


def test_recovery_waits_for_a_disk_that_holds_the_lost_key_group(cluster):
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    cluster.agents["c"].crash()
    assert get_max_disk_fraction(cluster) < 1
    assert cluster.summary.lost_nodes == ("c",)
    cluster.restart_agent("c")


def test_recovery_chooses_the_disk_that_holds_the_lost_key_group(cluster):
    set_state_sizes(cluster, [0.6, 0.6, 0.6, 0, 0, 0])
    cluster.agents["c"].crash()
    assert get_max_disk_fraction(cluster) < 1
    assert cluster.summary.state == "running"


def test_idle_job_keeps_its_final_state_size_through_a_cancellation_and_a_takeover(cluster):
    cluster.verify_promises()  # It ends the input.
    set_state_sizes(cluster, [0.25] * 6)
    cluster.change_record(desired_state="cancelled")
    cluster.run_until(lambda: cluster.summary.state == "cancelled")
    cluster.list_coordinators()[0].is_alive = False
    cluster.start_coordinator()
    cluster.scheduler.run_for(10)
    assert cluster.summary.state_bytes == {"count": 1.5 * CAPACITY.disk_bytes}
    cluster.change_record(desired_state="running")
    cluster.run_rescale(SPREAD_PLACEMENT)


def test_state_size_follows_its_operator_into_a_renamed_group():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    set_state_sizes(cluster, [0.25] * 6)
    events, count, publish = GRAPH.operators
    operators = events, OperatorSpec("clean", "map", count.inputs), replace(count, inputs=(Edge("clean", "forward"),))
    cluster.change_record(graph=JobGraph((*operators, publish), GRAPH.key_group_count))
    cluster.run_until(lambda: cluster.summary.state == "pending")
    assert cluster.summary.state_bytes == {"clean": 1.5 * CAPACITY.disk_bytes}


def test_overfull_node_is_asked_for_no_more_disk_unless_it_gains_state(cluster):
    set_state_sizes(cluster, [0, 1.4, 0, 0, 0, 0])
    held_bytes = cluster.agents["b"].reservations[0].disk_bytes
    loads = {"count": SubtaskLoad(0.1, 2 * CAPACITY.disk_bytes)}
    cluster.change_record(rescale=cluster.build_request(parse_placement("a0 b1", "a1 b0 c0 d0"), loads=loads))
    cluster.run_until(lambda: len(cluster.agents["b"].reservations) == 2)
    assert sum(each.disk_bytes for each in cluster.agents["b"].reservations.values()) == held_bytes


@pytest.mark.parametrize(("disk_fractions", "expected"), [(LARGE_KEY_GROUPS, 4), ([0.37] * 6, 3)])
def test_metrics_have_the_parallelism_that_large_key_groups_need(cluster, disk_fractions, expected):
    set_state_sizes(cluster, disk_fractions)
    context, now_s = cluster.list_coordinators()[0].core.jobs[JOB].context, cluster.scheduler.now_s
    report = MetricsReport(attempt=context.attempt, generation=1, operators={"count": OperatorMetrics(1)})
    context.measurements.add_metrics(SPREAD_PLACEMENT["count"][0], report, now_s)
    assert (
        context.measurements.merge_metrics(context.attempt, 1, now_s).operators["count"].state_parallelism == expected
    )


def replace_coordinator(cluster):
    cluster.list_coordinators()[0].is_alive = False
    cluster.start_coordinator()
    cluster.scheduler.run_for(10)


def restart_job(cluster, has_takeover):
    """Leave the job pending."""
    cluster.change_record(desired_state="cancelled")
    cluster.scheduler.run_for(10)
    if has_takeover:
        replace_coordinator(cluster)
    cluster.change_record(desired_state="running")


def submit_version(cluster, version, restore=None):
    """Change the record, and log its definition ahead of the next commit, as an EntryBuilder does."""
    coordinator = cluster.list_coordinators()[0]
    request_id, restore_version = (restore.request_id, restore.savepoint_version) if restore else ("", 0)
    definition = JobDefinition(JOB, version=version, restore_request_id=request_id, restore_version=restore_version)

    def create_entry(commits):
        del coordinator._log.create_entry
        return coordinator._log.create_entry(commits, [DefinitionChange(0, cluster.scheduler.now_s, definition)])

    cluster.run_until(lambda: not coordinator._is_writing)
    coordinator._log.create_entry = create_entry
    cluster.change_record(version=version, restore=restore)
    coordinator.run_step(coordinator.update_record, cluster.revision)
    cluster.scheduler.run_for(10)


def test_pending_job_reports_its_large_key_groups_after_the_last_node_has_left():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    restart_job(cluster, has_takeover=False)
    for agent in cluster.agents.values():
        agent.crash()
    cluster.scheduler.run_for(30)
    assert cluster.summary.large_key_group_bytes == {"count": pytest.approx([0.55 * CAPACITY.disk_bytes] * 4)}


@pytest.mark.parametrize("has_takeover", [False, True])
def test_resumed_job_is_placed_by_the_sizes_of_its_key_groups(cluster, has_takeover):
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    restart_job(cluster, has_takeover)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == "refused"
    assert "would not fit" in cluster.summary.reason
    assert cluster.summary.large_key_group_bytes == {"count": pytest.approx([0.55 * CAPACITY.disk_bytes] * 4)}
    assert cluster.run_rescale(SPREAD_PLACEMENT).outcome == "completed"
    assert get_max_disk_fraction(cluster) <= 1


@pytest.mark.parametrize("slots", ["a1 b0", "b0 c0 b1 c1"])
def test_start_separates_large_key_groups_that_round_robin_puts_on_one_node(cluster, slots):
    set_state_sizes(cluster, [0.6, 0.05, 0.6, 0.05, 0.05, 0.05])
    restart_job(cluster, has_takeover=True)
    assert cluster.run_rescale(parse_placement("a0", slots)).outcome == "completed"
    assert get_max_disk_fraction(cluster) <= 0.85


def test_recovery_at_a_takeover_counts_the_logged_key_groups(cluster):
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    cluster.agents["c"].crash()
    replace_coordinator(cluster)
    assert get_max_disk_fraction(cluster) < 1
    assert cluster.summary.lost_nodes == ("c",)
    cluster.restart_agent("c")


@pytest.mark.parametrize(("disk_fraction", "expected"), [(0.25, "pending"), (0.1, "running")])
def test_savepoint_is_not_restored_onto_a_disk_that_cannot_hold_it(disk_fraction, expected):
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    cluster.verify_promises()  # It ends the input.
    set_state_sizes(cluster, [disk_fraction] * 6)
    submit_version(cluster, 1)
    set_state_sizes(cluster, [0.01] * 6)
    cluster.run_rescale(parse_placement("a0", "b0"))
    set_state_sizes(cluster, [disk_fraction] * 6, elapsed_s=0)
    submit_version(cluster, 2, RestoreRequest("rollback", 0))
    assert cluster.summary.state == expected
    assert cluster.summary.state_bytes == {"count": pytest.approx(6 * disk_fraction * CAPACITY.disk_bytes)}
    assert cluster.run_rescale(SPREAD_PLACEMENT).outcome == "completed"
    cluster.run_until(lambda: cluster.summary.state == "running")


def test_resumed_job_counts_state_that_grew_after_the_last_report():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    attempt = cluster.list_coordinators()[0].core.jobs[JOB].state.attempt
    report_epoch = attempt.load_report_epoch
    cluster.run_until(lambda: attempt.load_report_epoch > report_epoch)
    set_state_sizes(cluster, LARGE_KEY_GROUPS, elapsed_s=1)
    restart_job(cluster, has_takeover=False)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == "refused"
