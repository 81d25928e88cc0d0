"""The job state machine's behaviour in specific situations, in virtual time."""

from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.references import estimate_read_cost
from streamscale.cluster.coordinator.core import INTERNAL_ERROR
from streamscale.cluster.coordinator.rescaling import planning
from streamscale.cluster.coordinator.rescaling.download_pacing import INITIAL_PREFETCH_READ_COUNT
from streamscale.cluster.coordinator.workers import WorkerSet
from streamscale.cluster.records import ProgramRef, apply_bounds, get_bounds
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.protocol.worker import Failed, Prefetch, Prefetched, SourceBacklog
from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import CAPACITY, JOB
from tests.cluster.coordinator.simulation.worker import GRAPH, ModelWorker

INITIAL_PLACEMENT = parse_placement("a0", "a1 b0")
LARGER_PLACEMENT = parse_placement("c0", "a1 b0 c1")


@pytest.fixture
def cluster():
    yield from run_checked_job(INITIAL_PLACEMENT)


def wait_for_state(cluster, state):
    cluster.run_until(lambda: cluster.summary.state == state)


def wait_for_phase(cluster, phase):
    cluster.run_until(lambda: cluster.summary.rescale and cluster.summary.rescale.phases[-1][0] == phase)


def ignore_prefetch_commands(monkeypatch):
    handle_command = ModelWorker.handle_command
    monkeypatch.setattr(
        ModelWorker, "handle_command", lambda self, each: isinstance(each, Prefetch) or handle_command(self, each)
    )


def test_partition_that_appears_during_a_prefetch_is_read_before_the_switch(cluster):
    attempt, handle_command, delayed = cluster.summary.attempt, ModelWorker.handle_command, []

    def delay_prefetch(worker, command):
        if isinstance(command, Prefetch):
            delayed.append((worker, command))
        else:
            handle_command(worker, command)

    with mock.patch.object(ModelWorker, "handle_command", delay_prefetch):
        cluster.change_record(rescale=cluster.build_request(LARGER_PLACEMENT))
        wait_for_phase(cluster, "prefetch")
        cluster.data.end_offsets.append(3)
        cluster.run_until(lambda: max(map(len, cluster.data.cuts.values())) == len(cluster.data.end_offsets))
    for worker, command in delayed:
        handle_command(worker, command)
    cluster.run_until(lambda: cluster.summary.placement == LARGER_PLACEMENT)
    assert cluster.summary.attempt == attempt


def test_start_may_overcommit_cpu_but_a_rescale_may_not():
    cluster = SimulatedCluster(seed=0)
    for placement, expected in ((INITIAL_PLACEMENT, True), (LARGER_PLACEMENT, False)):
        with mock.patch.object(WorkerSet, "start_workers", autospec=True, side_effect=WorkerSet.start_workers) as spy:
            cluster.run_rescale(placement)
            wait_for_state(cluster, "running")
        assert {call.args[5] for call in spy.call_args_list} == {expected}  # is_required


def test_live_rescale_keeps_the_attempt_and_releases_unused_workers(cluster):
    attempt, survivor = cluster.summary.attempt, cluster.get_workers()[Slot("b", 0)]
    record = cluster.run_rescale(LARGER_PLACEMENT)
    assert record.outcome == "completed"
    assert [phase for phase, _ in record.phases] == ["reserve", "prefetch", "switch", "commit"]
    assert (cluster.summary.attempt, cluster.summary.placement) == (attempt, LARGER_PLACEMENT)
    assert cluster.get_workers()[Slot("b", 0)] is survivor


@pytest.mark.parametrize(
    ("limits", "expected_origins"),
    [
        ({}, set()),
        ({"MAX_NODE_HANDOVER_BYTES": 0}, {"store"}),
        ({"MAX_HANDOVER_BYTES": 0}, {"store"}),
        ({"MAX_HANDOVER_BYTES": 0, "DEFAULT_LINK_BYTES_PER_S": 1e6}, {"peers"}),
        ({"MAX_HANDOVER_BYTES": 0, "MAX_LAST_COPY_DURATION_S": 60}, {"peers"}),
        ({"MAX_HANDOVER_BYTES": 0, "REQUEST_COST_BYTES": 1 << 40}, {"peers"}),
        ({"MAX_HANDOVER_BYTES": 0, "REQUEST_COST_BYTES": 1 << 40, "MAX_PEER_COPY_BYTES": 0}, {"store"}),
    ],
)
def test_size_of_the_remainder_decides_where_it_is_prefetched_from(cluster, monkeypatch, limits, expected_origins):
    unlimited = dict.fromkeys(["MAX_HANDOVER_BYTES", "MAX_NODE_HANDOVER_BYTES", "MAX_PEER_COPY_BYTES"], 1 << 40)
    for name, limit in (
        unlimited | {"REQUEST_COST_BYTES": 0, "DEFAULT_LINK_BYTES_PER_S": 1e12, "MAX_LAST_COPY_DURATION_S": 0} | limits
    ).items():
        monkeypatch.setattr(f"streamscale.cluster.coordinator.rescaling.prefetch.{name}", limit)
    with mock.patch.object(WorkerSet, "send_segments", autospec=True, side_effect=WorkerSet.send_segments) as send:
        assert cluster.run_rescale(LARGER_PLACEMENT).outcome == "completed"
    rounds = [call.args[1:] for call in send.call_args_list if isinstance(call.args[1], Prefetch)]
    origins = {"store" for _, segments in rounds if any(segments.values())}
    assert origins | {"peers" for command, _ in rounds if command.peer_copy} == expected_origins
    for command, segments in rounds:
        if total_cost := sum(map(estimate_read_cost, segments.values())):
            read_count = total_cost / command.mean_read_cost * command.download_limit.concurrency
            assert read_count == pytest.approx(INITIAL_PREFETCH_READ_COUNT)


def test_restart_rescale_replaces_every_worker(cluster):
    workers = set(cluster.get_workers().values())
    record = cluster.run_rescale(LARGER_PLACEMENT, mode="restart")
    assert [phase for phase, _ in record.phases] == ["reserve", "stop", "restore"]
    assert not workers & set(cluster.get_workers().values())


@pytest.mark.parametrize(
    ("placement", "fields", "expected_failure"),
    [
        (LARGER_PLACEMENT, {"expected_generation": 7}, "expects generation 7"),
        (LARGER_PLACEMENT, {"bounds": {}}, "bounds changed"),
        (parse_placement("a0 a1 b0", "b1"), {}, "outside its bounds of 1 to 2"),
        (INITIAL_PLACEMENT | {"publish": (Slot("c", 0),)}, {}, "has forward groups"),
        (INITIAL_PLACEMENT, {"new_bounds": {"count": (3, 4), "publish": (1, 2)}}, "no parallelism"),
        (parse_placement("a0", "z0"), {}, "node z is not connected"),
        (parse_placement("a0", "b5"), {}, "node b has no slot 5"),
        (INITIAL_PLACEMENT, {}, "no other assignment"),
    ],
)
def test_invalid_request_is_refused(cluster, placement, fields, expected_failure):
    attempt = cluster.summary.attempt
    record = cluster.run_rescale(placement, **fields)
    assert record.outcome == "refused" and expected_failure in record.failure
    assert (cluster.summary.attempt, cluster.summary.placement) == (attempt, INITIAL_PLACEMENT)


def test_rescale_is_refused_if_the_state_would_not_fit(cluster):
    measurements = cluster.list_coordinators()[0].core.jobs[JOB].context.measurements
    measurements.state_bytes = {"count": CAPACITY.disk_bytes + 1}
    assert "would not fit on the disk of node c" in cluster.run_rescale(parse_placement("a0", "c0")).failure


def test_refusal_by_an_agent_changes_nothing(cluster):
    cluster.agents["c"].refusal = "out of memory"
    record = cluster.run_rescale(parse_placement("d0", "a1 b0 c1"))
    assert (record.outcome, record.failure) == ("refused", "out of memory")
    assert cluster.summary.placement == INITIAL_PLACEMENT


def test_bounds_change_without_movement_keeps_the_generation(cluster):
    generation = cluster.summary.generation
    assert cluster.run_rescale(INITIAL_PLACEMENT, new_bounds={"count": (2, 2)}).outcome == "completed"
    assert get_bounds(cluster.record.graph)["count"] == (2, 2)
    assert cluster.summary.generation == generation


def test_prefetch_is_sent_to_one_batch_of_nodes_at_a_time(cluster, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.coordinator.rescaling.prefetch.SEND_BATCH_BYTES", 1)
    send_segments, node_ids_by_time = WorkerSet.send_segments, {}

    def record_batch(workers, command, segments):
        if isinstance(command, Prefetch) and command.change:
            node_ids_by_time[cluster.scheduler.now_s] = sorted({slot.node_id for slot in segments})
        send_segments(workers, command, segments)

    monkeypatch.setattr(WorkerSet, "send_segments", record_batch)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == "completed"
    assert sorted(node_ids_by_time.values()) == [["a"], ["b"], ["c"]]


def test_loss_of_a_new_node_during_prefetch_aborts_without_a_rollback(cluster, monkeypatch):
    ignore_prefetch_commands(monkeypatch)
    attempt = cluster.summary.attempt
    cluster.change_record(rescale=cluster.build_request(LARGER_PLACEMENT))
    wait_for_phase(cluster, "prefetch")
    cluster.agents["c"].crash()
    cluster.run_until(lambda: cluster.record.rescale is None)
    assert (cluster.summary.last_rescale.failure, cluster.summary.attempt) == ("node c was lost", attempt)


def test_lost_peer_copy_aborts_the_rescale_without_a_rollback(cluster, monkeypatch):
    def report_loss(worker, command):
        worker._emit(Prefetched(command.attempt, command.generation, 0, 0, "a copy was lost"))

    monkeypatch.setattr("streamscale.cluster.coordinator.rescaling.prefetch.MAX_HANDOVER_BYTES", 0)
    for name in ("REQUEST_COST_BYTES", "MAX_PEER_COPY_BYTES"):
        monkeypatch.setattr(f"streamscale.cluster.coordinator.rescaling.prefetch.{name}", 1 << 40)
    monkeypatch.setattr(ModelWorker, "_copy_from_peers", report_loss)
    attempt, record = cluster.summary.attempt, cluster.run_rescale(LARGER_PLACEMENT)
    assert (record.outcome, record.failure, cluster.summary.attempt) == ("aborted", "a copy was lost", attempt)


def test_prefetch_that_never_ends_is_aborted(cluster, monkeypatch):
    ignore_prefetch_commands(monkeypatch)
    record = cluster.run_rescale(LARGER_PLACEMENT)
    assert (record.outcome, record.failure) == ("aborted", "a prefetch round missed its deadline")


def test_switch_that_never_ends_rolls_back(cluster):
    cluster.change_record(rescale=cluster.build_request(LARGER_PLACEMENT))
    wait_for_phase(cluster, "prefetch")
    cluster.get_workers()[Slot("c", 1)].make_progress = lambda: None
    cluster.run_until(lambda: cluster.record.rescale is None)
    assert "the switch phase took over" in cluster.summary.last_rescale.failure
    assert cluster.summary.placement == INITIAL_PLACEMENT


@pytest.mark.parametrize("fault", [lambda agent: agent.crash(), lambda agent: agent.pause(6)])
def test_lost_subtasks_move_and_survivors_keep_their_workers(cluster, fault):
    survivor = cluster.get_workers()[Slot("a", 1)]
    fault(cluster.agents["b"])
    cluster.run_until(lambda: cluster.summary.placement != INITIAL_PLACEMENT and cluster.summary.state == "running")
    assert [len(slots) for slots in cluster.summary.placement.values()] == [1, 2]
    assert cluster.get_workers()[Slot("a", 1)] is survivor


def test_job_without_nodes_reports_them_and_recovers_when_one_joins(cluster):
    for node_id in "dcba":
        cluster.agents[node_id].crash()
    wait_for_state(cluster, "stalled")
    assert cluster.summary.lost_nodes and "no node has capacity" in cluster.summary.reason
    cluster.restart_agent("d")
    wait_for_state(cluster, "running")
    assert {slot.node_id for slot in cluster.get_workers()} == {"d"}


def test_paused_coordinator_does_not_declare_nodes_lost(cluster):
    attempt = cluster.summary.attempt
    cluster.list_coordinators()[0].pause(8)
    cluster.scheduler.run_for(15)
    assert cluster.summary.attempt == attempt


def test_new_coordinator_fences_the_old_one_and_keeps_the_workers(cluster):
    workers, (previous,) = cluster.get_workers(), cluster.list_coordinators()
    previous.pause(3)
    cluster.start_coordinator()
    cluster.scheduler.run_for(5)
    cluster.run_rescale(INITIAL_PLACEMENT)
    cluster.run_until(lambda: not previous.is_alive)
    assert cluster.get_workers() == workers


def test_failing_code_backs_off_and_shows_its_traceback(cluster):
    attempt, cluster.data.error = cluster.summary.attempt, "Traceback: ZeroDivisionError"
    cluster.scheduler.run_for(60)
    assert (cluster.summary.state, cluster.summary.reason) == ("failing", "Traceback: ZeroDivisionError")
    assert 4 <= cluster.summary.attempt - attempt <= 8
    cluster.data.error = ""


def test_backlog_is_known_before_later_stages_complete_the_epoch(cluster):
    job = cluster.list_coordinators()[0].core.jobs[JOB]
    for is_limited in (True, False):
        report = SourceBacklog(cluster.summary.attempt, worker_count=int(is_limited))
        job.handle_worker_event(Slot("a", 0), report, cluster.scheduler.now_s)
        assert job.context.pacer.is_backlogged == is_limited


def test_new_program_replaces_the_workers(cluster):
    cluster.change_record(program=ProgramRef("programs/2"))
    cluster.scheduler.run_for(3)
    assert {worker.program.path for worker in cluster.get_workers().values()} == {"programs/2"}


def test_graph_that_the_placement_does_not_fit_waits_for_a_new_placement():
    cluster = SimulatedCluster(seed=0)
    cluster.run_rescale(INITIAL_PLACEMENT)
    cluster.change_record(graph=apply_bounds(GRAPH, {"count": (3, 4)}))
    cluster.scheduler.run_for(3)
    assert (cluster.summary.state, cluster.get_workers()) == ("pending", {})
    assert cluster.run_rescale(LARGER_PLACEMENT).outcome == "completed"


def test_variables_reach_workers_without_a_rollback(cluster):
    attempt = cluster.summary.attempt
    cluster.change_record(variables={"threshold": "3"})
    cluster.scheduler.run_for(1)
    assert [worker.variables for worker in cluster.get_workers().values()] == [{"threshold": "3"}] * 3
    assert cluster.summary.attempt == attempt


def test_cancelled_job_publishes_its_output_and_resumes_with_its_state(cluster):
    cluster.change_record(desired_state="cancelled")
    cluster.scheduler.run_for(15)
    assert (cluster.summary.state, cluster.get_workers()) == ("cancelled", {})
    outputs = [output for commit in cluster.commits if commit.checkpoint for output in commit.checkpoint.outputs]
    assert sum(map(len, cluster.data.published.values())) == sum(output.info.record_count for output in outputs)
    cluster.change_record(desired_state="running")
    wait_for_state(cluster, "pending")
    cluster.run_rescale(LARGER_PLACEMENT)


def test_unavailable_sink_stops_new_epochs(cluster):
    cluster.data.nodes_without_sink.add("b")
    wait_for_state(cluster, "stalled")
    epoch = cluster.summary.committed_epoch
    cluster.scheduler.run_for(20)
    assert cluster.summary.committed_epoch == epoch and "sink" in cluster.summary.reason
    cluster.data.nodes_without_sink.clear()


def test_shard_has_a_lagging_job_only_while_its_output_is_late(cluster):
    def has_lagging_job():
        return cluster.list_coordinators()[0].core.has_lagging_job(cluster.record.shard, cluster.scheduler.now_s)

    cluster.data.nodes_without_sink.update(cluster.agents)
    wait_for_state(cluster, "stalled")
    assert has_lagging_job()
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(30)
    assert not has_lagging_job()


def test_idle_job_writes_no_manifests(cluster):
    cluster.verify_promises()
    commit_count = len(cluster.acknowledged_commits)
    cluster.scheduler.run_for(30)
    assert len(cluster.acknowledged_commits) == commit_count
    assert cluster.summary.freshness_s < 2


def test_internal_error_fails_the_request_and_not_the_coordinator(cluster, monkeypatch):
    monkeypatch.setattr(planning, "build_assignment", None)
    assert cluster.run_rescale(LARGER_PLACEMENT).failure.startswith(INTERNAL_ERROR)


def test_older_record_revision_is_ignored(cluster):
    (coordinator,) = cluster.list_coordinators()
    coordinator.core.update_record(replace(cluster.record, desired_state="cancelled"), 1, cluster.scheduler.now_s)
    cluster.scheduler.run_for(10)
    assert cluster.summary.state == "running"


def test_recovery_leaves_a_node_that_keeps_refusing_its_surviving_workers(cluster):
    cluster.agents["a"].refusal = "the disk is full"
    cluster.agents["b"].crash()
    cluster.run_until(lambda: cluster.summary.placement != INITIAL_PLACEMENT and cluster.summary.state == "running")
    assert {slot.node_id for slots in cluster.summary.placement.values() for slot in slots} <= {"c", "d"}


def test_recovery_leaves_one_of_two_nodes_that_cannot_reach_each_other(cluster, monkeypatch):
    make_progress, attempt = ModelWorker.make_progress, cluster.summary.attempt
    address = cluster.get_workers()[Slot("b", 0)].address

    def fail_across_partition(worker):
        if not worker._assignment or not {"a", "b"} <= get_node_ids(worker._assignment.placement):
            make_progress(worker)
        elif worker._slot.node_id == "a":
            worker._emit(Failed(worker.attempt, "the connection timed out", unreachable_address=address))

    monkeypatch.setattr(ModelWorker, "make_progress", fail_across_partition)
    cluster.run_until(lambda: cluster.summary.attempt > attempt and cluster.summary.state == "running")
    assert "b" not in get_node_ids(cluster.summary.placement)
    assert cluster.summary.attempt == attempt + 2


def test_planning_in_steps_starts_over_if_a_recovery_changes_the_assignment(cluster, monkeypatch):
    monkeypatch.setattr(planning, "STEP_DURATION_S", 1e-9)
    context, request = cluster.list_coordinators()[0].core.jobs[JOB].context, cluster.build_request(LARGER_PLACEMENT)
    planner = planning.AssignmentPlanner(context, request, {})
    assert planner.run_step() is None and planner.is_valid_for(request)
    cluster.agents["b"].crash()
    cluster.run_until(lambda: cluster.summary.placement != INITIAL_PLACEMENT)
    assert not planner.is_valid_for(request)
    assert cluster.run_rescale(parse_placement("c0", "a1 c1")).outcome == "completed"


def test_job_that_every_node_refuses_asks_the_controller_for_nodes(cluster):
    for agent in cluster.agents.values():
        agent.refusal = "the disk is full"
    cluster.agents["b"].crash()
    wait_for_state(cluster, "stalled")
    cluster.scheduler.run_for(5)
    assert cluster.summary.lost_nodes
    for agent in cluster.agents.values():
        agent.refusal = ""


def test_reservations_cover_the_measured_state_when_the_request_underestimates_it(cluster):
    cluster.list_coordinators()[0].core.jobs[JOB].context.measurements.state_bytes = {"count": 3000}
    cluster.change_record(rescale=cluster.build_request(LARGER_PLACEMENT))
    cluster.run_until(lambda: cluster.agents["c"].reservations)
    assert cluster.agents["c"].reservations[1].disk_bytes == 1000


def test_state_skew_is_limited_on_small_disks(cluster):
    context = cluster.list_coordinators()[0].core.jobs[JOB].context
    context.measurements.state_bytes = {"count": 120 << 20}
    context.nodes.get_min_disk_bytes = lambda: 100 << 20
    assert planning.get_balancing_stats(context, LARGER_PLACEMENT)["count"].max_subtask_bytes < 50 << 20


def test_aborted_rescale_reports_the_pause_until_output_resumes(cluster):
    cluster.change_record(rescale=cluster.build_request(LARGER_PLACEMENT))
    wait_for_phase(cluster, "prefetch")
    cluster.get_workers()[Slot("c", 1)].make_progress = lambda: None
    cluster.scheduler.run_for(6)
    cluster.data.error = "the next attempts fail too"
    cluster.agents["c"].crash()
    cluster.scheduler.run_for(3)
    cluster.data.error, stopped_at_s = "", cluster.summary.last_commit_time_s
    cluster.run_until(lambda: cluster.summary.last_commit_time_s > stopped_at_s)
    record, gap_s = cluster.summary.last_rescale, cluster.summary.last_commit_time_s - stopped_at_s
    assert record.outcome == "aborted" and record.pause_s == pytest.approx(gap_s - 1) and gap_s > 9
    assert record.lag_window_s == pytest.approx(gap_s - 5, abs=0.5)


def test_withdrawn_request_is_aborted_without_a_rollback(cluster, monkeypatch):
    ignore_prefetch_commands(monkeypatch)
    attempt, request = cluster.summary.attempt, cluster.build_request(LARGER_PLACEMENT)
    cluster.change_record(rescale=request)
    wait_for_phase(cluster, "prefetch")
    cluster.change_record(rescale=replace(request, is_withdrawn=True))
    cluster.run_until(lambda: cluster.record.rescale is None, timeout_s=0.5)
    assert (cluster.summary.last_rescale.outcome, cluster.summary.attempt) == ("aborted", attempt)


def test_live_rescale_reserves_only_on_the_nodes_that_it_changes(cluster):
    cluster.run_rescale(parse_placement("a0", "b0"))
    cluster.agents["a"].refusal = "node a was asked"
    assert cluster.run_rescale(parse_placement("a0", "b0 c0")).outcome == "completed"


def test_freshness_counts_unpublished_output_across_attempts_and_coordinators(cluster):
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.list_coordinators()[0].core.jobs[JOB].context.committed.unpublished)
    stalled_at_s = cluster.scheduler.now_s
    for inject_fault in (lambda: None, cluster.agents["b"].crash, cluster.start_coordinator):
        inject_fault()
        cluster.scheduler.run_for(20)
        assert 0 <= cluster.summary.freshness_s - (cluster.summary.time_s - stalled_at_s) < 5
    cluster.data.nodes_without_sink.clear()
    cluster.run_until(lambda: cluster.summary.freshness_s < 2)


def test_crash_and_recovery_are_reported(cluster):
    cluster.agents["b"].crash()
    cluster.scheduler.run_for(5)
    crash, recovery = (event for event in cluster.summary.events if event.kind != "info")
    assert (crash.kind, recovery.kind) == ("crash", "recovery") and "node b was lost" in crash.text


@pytest.mark.parametrize(("speed", "expected_origin"), [(1.0, "the old owners"), (0.5, "the checkpoint store")])
def test_slow_node_does_not_copy_its_state(cluster, monkeypatch, speed, expected_origin):
    for name, limit in {"MAX_HANDOVER_BYTES": 0, "REQUEST_COST_BYTES": 1 << 40, "MAX_PEER_COPY_BYTES": 1 << 40}.items():
        monkeypatch.setattr(f"streamscale.cluster.coordinator.rescaling.prefetch.{name}", limit)
    cluster.run_rescale(parse_placement("a0", "a1 c0"), node_speeds={"b": speed})
    assert f"prefetch round 1 loads from {expected_origin}" in cluster.log_messages


def test_slow_node_copies_state_that_a_handover_could_move(cluster, monkeypatch):
    large_limits = dict.fromkeys(["MAX_HANDOVER_BYTES", "REQUEST_COST_BYTES", "MAX_PEER_COPY_BYTES"], 1 << 40)
    for name, limit in {"MAX_NODE_HANDOVER_BYTES": 0, **large_limits}.items():
        monkeypatch.setattr(f"streamscale.cluster.coordinator.rescaling.prefetch.{name}", limit)
    cluster.run_rescale(parse_placement("a0", "a1 c0"), node_speeds={"b": 0.5})
    assert "prefetch round 1 loads from the old owners" in cluster.log_messages
