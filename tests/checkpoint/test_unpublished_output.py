from streamscale.checkpoint.manifest import DefinitionChange, Deployment, JobCommit, JobDefinition, Manifest
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.shard_state import MAX_SAVEPOINT_COUNT, ShardState
from streamscale.graph.assignment import Assignment, Slot
from tests.checkpoint.logs import build_commit


def deploy_version(state, version, sinks, **fields):
    deployment = Deployment(Assignment(version, {"events": (Slot("a", 0),)}, {}), publishing_sinks=sinks)
    change = DefinitionChange(0, 0.0, JobDefinition("job", version=version, **fields))
    state.apply_entry(Manifest(state.sequence + 1, [JobCommit("job", version, 0.0, deployment=deployment)], [change]))


def test_oldest_savepoint_returns_the_unpublished_output_of_a_removed_sink():
    state = ShardState()
    deploy_version(state, 1, ("sink",))
    commits = [build_commit("job", epoch) for epoch in (1, 2, 3)]
    state.apply_entry(Manifest(2, [*commits, JobCommit("job", 1, 0.0, receipts={"sink": SinkReceipt(1, (0,))})]))
    for version in range(2, 2 + MAX_SAVEPOINT_COUNT):
        deploy_version(state, version, ())
    state = ShardState(state.encode_snapshot())
    job = state.get_job("job")
    assert (job.unpublished, job.get_published_epoch()) == ([], 1)
    deploy_version(state, 9, ("sink",), restore_request_id="request", restore_version=1)
    assert [output.info.epoch for output in job.unpublished] == [2, 3]
