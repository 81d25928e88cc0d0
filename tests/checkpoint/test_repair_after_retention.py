from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.repair import repair_log
from tests.checkpoint.logs import commit_entry, flip_bit
from tests.checkpoint.test_garbage import JobLog, collect_and_list, upload_bundle
from tests.checkpoint.test_removed_sink_output import deploy_version


def test_retention_keeps_output_that_a_repair_makes_unpublished_again(object_store):
    job, output = JobLog(object_store), upload_bundle(object_store, 1, kind="output")
    deploy_version(job, 1, "sink")
    job.commit_checkpoint(1, output=output)
    job.truncate_entries()
    job.commit(published_epoch=1)
    publication_path = object_store.list_objects("manifests/job/entries/")[-1].path
    commit_entry(job.log)
    retained_paths = collect_and_list(object_store, "output")
    flip_bit(object_store, publication_path)
    assert repair_log(ShardObjects(object_store, "job"))
    repaired = JobLog(object_store).log.state.get_job("job")
    assert {each.content.path for each in repaired.unpublished} == retained_paths == {output.path}
