"""A removed sink's unpublished output outlasts its savepoint and output retention."""

import pytest

from streamscale.checkpoint.manifest import Deployment
from streamscale.checkpoint.shard_state import MAX_SAVEPOINT_COUNT, SAVEPOINT_RETENTION_S, ShardState
from tests.checkpoint.test_garbage import ASSIGNMENT, JobLog, collect_and_list, upload_bundle


def deploy_version(job, version, *sinks):
    job.define_job(version=version, retention_s=1)
    job.commit(deployment=Deployment(ASSIGNMENT, publishing_sinks=sinks))


@pytest.mark.parametrize(("version_count", "time_s"), [(1, SAVEPOINT_RETENTION_S + 1), (MAX_SAVEPOINT_COUNT + 1, 0.0)])
def test_sink_gets_its_output_after_the_savepoint_has_ended(object_store, version_count, time_s):
    job = JobLog(object_store)
    deploy_version(job, 1, "sink")
    unpublished, later = (upload_bundle(object_store, epoch, kind="output") for epoch in (1, 2))
    job.commit_checkpoint(1, output=unpublished)
    for version in range(2, 2 + version_count):
        deploy_version(job, version)
    job.commit_checkpoint(2, output=later, time_s=time_s, published_epoch=2)
    job.truncate_entries()
    assert collect_and_list(object_store, "output") == {unpublished.path}
    deploy_version(job, 9, "sink")
    committed = ShardState(job.log.state.encode_snapshot()).get_job("job")
    assert [output.content for output in committed.unpublished] == [unpublished]
    job.truncate_entries()
    assert collect_and_list(object_store, "output") == {unpublished.path}
    job.commit(published_epoch=2)
    job.truncate_entries()
    assert collect_and_list(object_store, "output") == set()
