"""The effect of logged job records on a job's state and on its readers."""

import pytest

from streamscale.checkpoint.reader import CommitReader, JobDeletedError
from tests.checkpoint.logs import SHARD, commit_definition, commit_epochs, read_epochs
from tests.support.manifest_log import take_over_log


@pytest.mark.parametrize("later_epoch_count", [1, 20])
def test_follower_stops_at_the_deletion_of_its_job(object_store, objects, later_epoch_count):
    log = take_over_log(objects)
    commit_epochs(log, [1])
    deleted, other = (CommitReader(object_store, SHARD, job) for job in "ab")
    assert read_epochs(deleted) == read_epochs(other) == [1]
    commit_definition(log, "a", is_deleted=True)
    commit_definition(log, "a", job_id="new")
    commit_epochs(log, epochs := range(2, 2 + later_epoch_count), attempt=2)
    with pytest.raises(JobDeletedError):
        next(deleted.read_commits())
    assert read_epochs(other) == read_epochs(CommitReader(object_store, SHARD, "a")) == list(epochs)


def test_reset_of_a_skipped_version_applies_once(objects):
    log = take_over_log(objects)
    commit_definition(log, "a", version=1)
    commit_epochs(log, [1])
    commit_definition(log, "a", version=3, reset_versions={"events": 2})
    job = log.state.jobs["a"]
    assert (job.partitions, job.offsets, job.savepoints[0].offsets) == ({}, {}, {"events": {0: 1}})
    commit_epochs(log, [2])
    commit_definition(log, "a", version=4, reset_versions={"events": 2})
    assert job.offsets == {"events": {0: 2}}
