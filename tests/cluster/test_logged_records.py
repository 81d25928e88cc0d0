import pytest
from msgspec.structs import replace

from streamscale.checkpoint.identity import create_cluster_id
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import DefinitionChange
from streamscale.cluster.logged_records import build_definition, is_outdated, record_change, recover_record
from streamscale.cluster.records import JobRecord, ProgramRef
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.storage.factory import open_store
from tests.checkpoint.logs import commit_entry
from tests.support.manifest_log import take_over_log

GRAPH = JobGraph((OperatorSpec("events", "source"), OperatorSpec("output", "sink", (Edge("events", "forward"),))), 16)
NEW_RECORD = JobRecord("job", GRAPH, ProgramRef("programs/job"), "shared-0")


def log_record(store, record):
    log = take_over_log(ShardObjects(store, record.shard))
    commit_entry(log, definitions=[DefinitionChange(0, 0.0, build_definition(record))])


def apply_changes(record, change_count):
    for _ in range(change_count):
        record = record_change(record)
    return record


def test_submission_finds_the_record_in_another_shard_until_the_job_is_deleted(object_store):
    create_cluster_id(object_store)
    first = record_change(recover_record(object_store, replace(NEW_RECORD, shard="shared-7", retention_s=60.0)))
    log_record(object_store, first)
    assert recover_record(object_store, NEW_RECORD) == first

    log_record(object_store, deleted := record_change(replace(first, desired_state="deleted")))
    second = record_change(recover_record(object_store, NEW_RECORD))
    assert (second.shard, second.retention_s) == ("shared-7", None)
    assert second.job_id not in ("", first.job_id)
    assert [is_outdated(record, build_definition(deleted)) for record in (first, deleted, second)] == [
        True,
        True,
        False,
    ]


def test_record_of_format_1_is_outdated_if_it_differs_from_the_logged_one():
    logged = build_definition(NEW_RECORD)
    assert [is_outdated(replace(NEW_RECORD, retention_s=value), logged) for value in (None, 30.0)] == [False, True]


@pytest.mark.parametrize("change_count", [0, 1, 2, 3, 20])
def test_restored_record_is_outdated_even_after_changes_of_its_own(change_count):
    restored = record_change(NEW_RECORD)
    logged = apply_changes(restored, 2)
    assert is_outdated(apply_changes(restored, change_count), build_definition(logged))
    assert not is_outdated(apply_changes(logged, change_count), build_definition(logged))


def test_job_that_a_restored_store_lacks_gets_its_previous_id(object_store, tmp_path):
    other_store = open_store(str(tmp_path / "other"))
    for store in (object_store, other_store):
        create_cluster_id(store)
    first, second, other = (
        recover_record(each, NEW_RECORD).job_id for each in (object_store, object_store, other_store)
    )
    assert first == second != other
