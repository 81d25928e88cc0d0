"""What external sinks publish when a user ends an attempt, in virtual time."""

import pytest
from msgspec.structs import replace

from streamscale.api.sink_repair import DEFERRAL_REASON
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.cluster.records import ProgramRef
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import CheckpointRequest, Commit, OutputLost, PartPublished, StartEpoch
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import JOB
from tests.cluster.coordinator.simulation.worker import GRAPH, ModelWorker

PLACEMENT = parse_placement("a0", "a1 b0")
GRAPH_WITHOUT_CONNECTOR = JobGraph(
    tuple(replace(operator, publishes=False) for operator in GRAPH.operators), GRAPH.key_group_count
)


@pytest.fixture
def cluster():
    yield from run_checked_job(PLACEMENT)


def get_job(cluster):
    return cluster.list_coordinators()[0].core.jobs[JOB]


def submit_version(cluster, graph=GRAPH):
    version = cluster.record.version + 1
    get_job(cluster).context.committed.add_savepoint(
        version - 1, [], cluster.scheduler.now_s
    )  # The model logs no records.
    cluster.change_record(version=version, program=ProgramRef(f"programs/{version}"), graph=graph)


def wait_for_publication(cluster):
    part_count = len(cluster.data.published_parts)
    cluster.run_until(lambda: len(cluster.data.published_parts) > part_count)


def list_missing_parts(cluster, last_epoch):
    checkpoints = [commit.checkpoint for commit in cluster.acknowledged_commits if commit.checkpoint]
    infos = [output.info for checkpoint in checkpoints for output in checkpoint.outputs]
    return [info for info in infos if info.epoch <= last_epoch and info not in cluster.data.published_parts]


@pytest.mark.parametrize("is_stalled", [False, True])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_published_part_is_not_published_again(cluster, is_cancelled, is_stalled):
    for _ in range(3):
        if is_stalled:
            cluster.data.nodes_without_sink.add("b")
            cluster.data.end_offsets[0] += 20
            cluster.run_until(lambda: cluster.summary.state == "stalled")
        else:
            wait_for_publication(cluster)
        if is_cancelled:
            cluster.change_record(desired_state="cancelled")
            cluster.run_until(lambda: cluster.summary.state == "cancelled", timeout_s=7)
            cluster.change_record(desired_state="running")
            cluster.run_until(lambda: cluster.summary.state == "pending")
            cluster.run_rescale(PLACEMENT)
        else:
            submit_version(cluster)
        cluster.scheduler.run_for(10)
        cluster.data.nodes_without_sink.clear()
        cluster.scheduler.run_for(10)
    assert len(cluster.data.published_parts) == len(set(cluster.data.published_parts))


def test_removed_sink_first_publishes_its_committed_output():
    cluster = next(run_checked_job(PLACEMENT))
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.summary.state == "stalled")
    submit_version(cluster, GRAPH_WITHOUT_CONNECTOR)
    cluster.scheduler.run_for(2)
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(20)
    assert list_missing_parts(cluster, get_job(cluster).context.committed.savepoints[0].epoch) == []


def test_sink_that_was_removed_during_an_outage_gets_its_output_when_it_returns():
    cluster = next(run_checked_job(PLACEMENT))
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.summary.state == "stalled")
    submit_version(cluster, GRAPH_WITHOUT_CONNECTOR)
    cluster.run_until(lambda: not get_job(cluster).context.committed.deployment.publishing_sinks)
    last_epoch = get_job(cluster).context.committed.savepoints[0].epoch
    assert list_missing_parts(cluster, last_epoch)
    submit_version(cluster)
    cluster.scheduler.run_for(10)
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(20)
    assert list_missing_parts(cluster, last_epoch) == []
    assert any("'publish' was removed with unpublished output" in message for message in cluster.log_messages)


def test_freshness_counts_lost_output_until_it_is_published_again(cluster):
    cluster.scheduler.run_for(60)
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.summary.state == "stalled")
    now_s = cluster.scheduler.now_s
    get_job(cluster).handle_worker_event(Slot("b", 0), OutputLost(cluster.summary.attempt, now_s - 50), now_s)
    cluster.scheduler.run_for(5)
    assert cluster.summary.freshness_s > 50
    cluster.data.nodes_without_sink.clear()
    cluster.run_until(lambda: cluster.summary.freshness_s < 2, timeout_s=10)


def test_restart_rescale_publishes_no_part_again(cluster):
    for placement in [parse_placement("a0", "b0"), PLACEMENT] * 15:
        cluster.change_record(rescale=cluster.build_request(placement, mode="restart"))
        while cluster.record.rescale:
            cluster.data.end_offsets[0] += 1
            cluster.scheduler.run_for(0.01)
        cluster.scheduler.run_for(cluster.scheduler.random.uniform(1, 2))
    assert len(cluster.data.published_parts) == len(set(cluster.data.published_parts))


def test_checkpoint_for_dead_letters_reads_no_input_while_sinks_are_behind(cluster, monkeypatch):
    def record_command(worker, command):
        if isinstance(command, StartEpoch):
            starts[command.epoch] = command.is_checkpoint, command.record_limits
        handle_command(worker, command)

    starts, handle_command = {}, ModelWorker.handle_command
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.summary.state == "stalled")
    monkeypatch.setattr(ModelWorker, "handle_command", record_command)
    for _ in range(3):
        cluster.get_workers()[Slot("b", 0)]._emit(CheckpointRequest(cluster.summary.attempt))
        cluster.scheduler.run_for(3)
    assert list(starts.values()) == [(True, {"events": 0})] * 3
    cluster.data.nodes_without_sink.clear()


def test_new_attempt_announces_the_periods_of_a_file_sink_before_its_first_checkpoint(cluster, monkeypatch):
    def record_command(worker, command):
        if isinstance(command, Commit) and command.attempt > attempt:
            commits.append(command)
        elif isinstance(command, StartEpoch) and command.attempt > attempt:
            started_epochs.append(command.epoch)
        handle_command(worker, command)

    context, commits, started_epochs = get_job(cluster).context, [], []
    attempt, handle_command = context.attempt, ModelWorker.handle_command
    monkeypatch.setattr(ModelWorker, "handle_command", record_command)
    context.committed.receipts["moved"] = SinkReceipt(1, (0,), "database", 1).merge_receipt(SinkReceipt(2, (0,)))
    submit_version(cluster)
    cluster.run_until(lambda: commits and started_epochs)
    assert commits[0].epoch < started_epochs[0]
    assert [period.first_epoch for period in commits[0].receipts["moved"].periods] == [1, 2]


def test_stalled_job_announces_the_receipt_of_a_sink_that_completes_the_epoch(cluster, monkeypatch):
    def record_command(worker, command):
        if isinstance(command, Commit):
            commits.append(command)
        handle_command(worker, command)

    commits, handle_command = [], ModelWorker.handle_command
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.run_until(lambda: cluster.summary.state == "stalled")
    cluster.scheduler.run_for(10)
    attempt = get_job(cluster).state.attempt
    epoch = attempt.get_oldest_unpublished_epoch()
    attempt._publications.add_parts([(Slot("b", 0), OutputRef(OutputInfo("parent", epoch, 0, 1, 0), b""))])
    attempt.handle_stall(Slot("b", 0), "a sink rejects a record")
    monkeypatch.setattr(ModelWorker, "handle_command", record_command)
    attempt.handle_part_published(PartPublished(cluster.summary.attempt, "parent", SinkReceipt(epoch, (0,), "id")))
    cluster.scheduler.run_for(1)
    assert commits[-1].receipts["parent"].epoch == epoch
    assert (commits[0].unpublished_parts["parent"], list(commits[-1].unpublished_parts)) == (0, ["publish"])
    attempt.handle_stall(Slot("b", 0), "")
    cluster.data.nodes_without_sink.clear()


def test_status_names_the_sink_for_which_another_one_waits(cluster):
    cluster.scheduler.run_for(5)
    attempt = get_job(cluster).state.attempt
    reasons = {Slot("a", 1): f"sink 'items' {DEFERRAL_REASON}", Slot("b", 0): "sink 'orders' rejects a record"}
    for slot, reason in reasons.items():
        attempt.handle_stall(slot, reason)
    assert "sink 'orders'" in attempt.describe_stall(cluster.scheduler.now_s)
    for slot in reasons:
        attempt.handle_stall(slot, "")
