import time
from collections import Counter
from unittest import mock

import pytest
import xxhash

from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.garbage import GarbageCollector
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import Checkpoint, Deployment, EpochCut, JobCommit, RescaleRecord
from streamscale.checkpoint.output_stream import EncodedPart, OutputStart, OutputStream
from streamscale.checkpoint.reader import CommitReader, OutputExpiredError, OutputGapError
from streamscale.checkpoint.references import OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.checkpoint.shard_state import MAX_SAVEPOINT_COUNT, SAVEPOINT_RETENTION_S
from streamscale.graph.assignment import Assignment, Slot
from streamscale.storage.base import StoreUnavailableError
from tests.checkpoint.logs import SHARD, commit_definition, commit_entry, commit_epochs, flip_bit, read_epochs
from tests.support.manifest_log import take_over_log

CONTENT = b"content"
ASSIGNMENT = Assignment(1, {"count": (Slot("node", 0),)}, {})


@pytest.fixture
def store(object_store):
    return object_store


class JobLog:
    """One job with a shard of its own."""

    def __init__(self, store, job="job"):
        self.job = job
        self.log = take_over_log(ShardObjects(store, job))

    def commit(self, attempt=1, time_s=0.0, **fields):
        commit_entry(self.log, [JobCommit(self.job, attempt, time_s, **fields)])

    def commit_checkpoint(self, epoch, base=None, output=None, **fields):
        segments = [SegmentRef(SegmentInfo("count", 0, epoch, bytes(2)), base)] if base else []
        outputs = (
            [OutputRef(OutputInfo("sink", epoch, 0, 1, xxhash.xxh3_64_intdigest(CONTENT)), output)] if output else []
        )
        cuts = [EpochCut(epoch, epoch, {"events": {0: epoch}})]
        self.commit(checkpoint=Checkpoint(epoch, 1, 0, cuts, segments=segments, outputs=outputs), **fields)

    def commit_rescale(self, outcome, generation=2):
        self.commit(rescale=RescaleRecord("rescale", "live", "test", generation, {}, {}, 0, 0, outcome))

    def define_job(self, **fields):
        commit_definition(self.log, self.job, **fields)

    def truncate_entries(self):
        for _ in range(2 * ShardObjects.snapshot_interval):
            commit_entry(self.log)


def upload_bundle(store, epoch, attempt=1, jobs=("job",), kind="state"):
    return write_bundle(store, kind, [BundlePart(job, attempt, epoch, CONTENT) for job in jobs])[0]


def create_collector(store):
    """Its clock is ahead, so that it lists the bundles that the test has uploaded."""
    return GarbageCollector(store, lambda: time.time() + 1000)


def list_paths(store, kind):
    return {item.path for item in store.list_objects(kind)}


def collect_and_list(store, kind="state"):
    """Each pass is run by a new collector, which has only what its predecessor stored."""
    for _ in range(3):
        create_collector(store).collect_garbage()
    return list_paths(store, kind)


def test_superseded_state_is_deleted_after_a_fold_and_live_or_uncommitted_state_is_kept(store):
    job = JobLog(store)
    superseded, live, uncommitted = upload_bundle(store, 1), upload_bundle(store, 2), upload_bundle(store, 3)
    of_unknown_job = upload_bundle(store, 1, jobs=["unknown"])
    job.commit_checkpoint(1, superseded)
    job.commit_checkpoint(2, live)
    assert superseded.path in collect_and_list(store)
    job.truncate_entries()
    assert collect_and_list(store) == {live.path, uncommitted.path, of_unknown_job.path}


@pytest.mark.parametrize("kind", ["state", "output"])
def test_rollback_makes_only_the_previous_attempts_uploads_garbage(store, kind):
    job = JobLog(store)
    committed, _ = upload_bundle(store, 1, kind=kind), upload_bundle(store, 2, kind=kind)
    current = upload_bundle(store, 4, attempt=2, kind=kind)
    job.commit_checkpoint(1, **{"base" if kind == "state" else "output": committed})
    job.commit_checkpoint(3, attempt=2)
    job.truncate_entries()
    assert collect_and_list(store, kind) == {committed.path, current.path}


@pytest.mark.parametrize("kind", ["state", "output"])
@pytest.mark.parametrize(("upload_delay_s", "wait_s"), [(600, 2 * 86_400), (3 * 86_400, 32 * 86_400)])
def test_bundle_that_appears_after_the_listing_of_its_name_is_deleted(store, kind, upload_delay_s, wait_s):
    job = JobLog(store)
    GarbageCollector(store).collect_garbage()
    with mock.patch("time.time", return_value=time.time() - upload_delay_s):
        committed, _ = upload_bundle(store, 1, kind=kind), upload_bundle(store, 2, kind=kind)
    job.commit_checkpoint(1, **{"base" if kind == "state" else "output": committed})
    job.commit_checkpoint(3, attempt=2)
    job.truncate_entries()
    GarbageCollector(store, lambda: time.time() + wait_s).collect_garbage()
    assert list_paths(store, kind) == {committed.path}


def test_shared_bundle_is_kept_until_the_jobs_of_every_shard_are_past_it(store):
    first, second = JobLog(store, "first"), JobLog(store, "second")
    shared = upload_bundle(store, 1, jobs=["first", "second"])
    first.commit_checkpoint(2, upload_bundle(store, 2, jobs=["first"]))
    assert shared.path in collect_and_list(store)
    second.commit_checkpoint(1, shared)
    second.truncate_entries()
    assert shared.path in collect_and_list(store)
    second.commit_checkpoint(2, upload_bundle(store, 2, jobs=["second"]))
    second.truncate_entries()
    assert shared.path not in collect_and_list(store)


@pytest.mark.parametrize("expires_first", [False, True])
def test_bundle_with_state_and_output_is_kept_until_both_are_unused(store, expires_first):
    stateful, emitting = JobLog(store, "stateful"), JobLog(store, "emitting")
    parts = [BundlePart("stateful", 1, 1, CONTENT), BundlePart("emitting", 1, 1, CONTENT, is_output=True)]
    base, output = write_bundle(store, "output", parts)
    stateful.commit_checkpoint(1, base)
    emitting.commit_checkpoint(1, output=output)
    steps = [
        lambda: stateful.commit_checkpoint(2, upload_bundle(store, 2, jobs=["stateful"])),
        lambda: emitting.define_job(retention_s=1),
    ]
    for run_step in reversed(steps) if expires_first else steps:
        assert collect_and_list(store, "output") == {base.path}
        run_step()
        stateful.truncate_entries()
        emitting.truncate_entries()
    assert collect_and_list(store, "output") == set()


def test_segment_is_kept_only_for_the_prefetch_of_the_rescale_during_which_it_was_superseded(store):
    job, collector = JobLog(store), create_collector(store)
    bundles = [upload_bundle(store, epoch) for epoch in (1, 2, 3)]
    job.commit_checkpoint(1, bundles[0])
    for generation in (2, 3):
        job.commit_rescale("in_flight", generation)
        job.commit_checkpoint(generation, bundles[generation - 1])
        job.truncate_entries()
        collector.collect_garbage()
        assert list_paths(store, "state") == {bundle.path for bundle in bundles[generation - 2 :]}
        job.commit_rescale("completed", generation)
    assert collect_and_list(store) == {bundles[2].path}


def test_savepoint_keeps_its_state_and_a_rollback_restores_it_under_later_epochs(store):
    job, saved, later = JobLog(store), upload_bundle(store, 1), upload_bundle(store, 2)
    job.define_job(version=1)
    job.commit(deployment=Deployment(ASSIGNMENT))
    job.commit_checkpoint(1, saved)
    job.define_job(version=2)
    job.commit_checkpoint(2, later)
    job.truncate_entries()
    assert collect_and_list(store) == {saved.path, later.path}

    job.define_job(version=3, restore_request_id="request", restore_version=1)
    job = JobLog(store)
    committed = job.log.state.jobs["job"]
    assert (committed.epoch, committed.offsets, committed.watermark_ms) == (2, {"events": {0: 1}}, 1)
    assert committed.cold_slots == ASSIGNMENT.get_slots()
    assert job.log.state.catalogs["job"].get_paths() == {saved.path}

    job.commit_checkpoint(3, time_s=SAVEPOINT_RETENTION_S - 1)
    job.define_job(version=3, restore_request_id="request", restore_version=1, change_count=1)
    assert committed.offsets == {"events": {0: 3}}
    job.commit_checkpoint(4, time_s=SAVEPOINT_RETENTION_S + 1)
    job.truncate_entries()
    assert collect_and_list(store) == {saved.path}


def test_only_the_latest_savepoints_are_kept(store):
    job, bundles = JobLog(store), [upload_bundle(store, epoch) for epoch in range(1, 8)]
    for epoch, bundle in enumerate(bundles, start=1):
        job.define_job(version=epoch)
        job.commit_checkpoint(epoch, bundle)
    job.truncate_entries()
    assert collect_and_list(store) == {bundle.path for bundle in bundles[-1 - MAX_SAVEPOINT_COUNT :]}


def test_deletion_frees_all_data_of_a_job_but_none_of_its_successor(store):
    job = JobLog(store)
    for epoch in range(1, 6):
        job.define_job(job_id="old", version=epoch)
        job.commit_checkpoint(epoch, upload_bundle(store, epoch), upload_bundle(store, epoch, kind="output"))
    job.define_job(job_id="old", is_deleted=True)
    job.define_job(job_id="new")
    base, output = upload_bundle(store, 1, attempt=2), upload_bundle(store, 1, attempt=2, kind="output")
    job.commit_checkpoint(1, base, output, attempt=2)
    assert read_epochs(CommitReader(store, "job", "job")) == [1]
    job.truncate_entries()
    assert collect_and_list(store) == {base.path}
    assert list_paths(store, "output") == {output.path}
    assert read_epochs(CommitReader(store, "job")) == [1]
    assert list(OutputStream(CommitReader(store, "job", "job"), "sink", False)) == [EncodedPart(1, CONTENT)]


def test_retention_removes_only_old_published_output_of_its_job(store, objects):
    def expire_and_read(now_s):
        for _ in range(2):
            GarbageCollector(store, lambda: now_s).collect_garbage()
        return read_epochs(CommitReader(store, SHARD, "a"))

    log = take_over_log(objects)
    commit_definition(log, "a", retention_s=100)
    commit_entry(log, [JobCommit("a", 1, 0.0, deployment=Deployment(ASSIGNMENT, publishing_sinks=("sink",)))])
    commit_epochs(log, [1, 2])
    follower, other_follower = CommitReader(store, SHARD, "a"), CommitReader(store, SHARD, "b")
    assert read_epochs(follower) == read_epochs(other_follower) == [1, 2]
    commit_epochs(log, range(3, 24))  # History objects end at epochs 1, 5, 9 and so on.
    commit_entry(log, [JobCommit("a", 1, 0.0, published_epoch=8)])
    assert expire_and_read(112) == list(range(6, 24))
    commit_entry(log, [JobCommit("a", 1, 0.0, published_epoch=23)])
    assert expire_and_read(112) == list(range(10, 24))
    assert expire_and_read(999) == list(range(22, 24))

    with pytest.raises(OutputExpiredError, match="up to epoch 21"):
        read_epochs(follower)
    assert read_epochs(follower) == [22, 23]
    assert read_epochs(other_follower) == list(range(3, 24))
    expected_items = [OutputStart(21), EncodedPart(22, b"a-22"), EncodedPart(23, b"a-23")]
    assert list(OutputStream(CommitReader(store, SHARD, "a"), "sink", False)) == expected_items
    deployment, first_checkpoint, *_ = CommitReader(store, SHARD, "a").read_commits()
    assert deployment.deployment.assignment == ASSIGNMENT
    assert first_checkpoint.checkpoint.new_partitions == {"events": ["first"]}


def test_retained_output_is_kept_and_costs_a_later_pass_no_request(store, monkeypatch):
    job, outputs = JobLog(store), [upload_bundle(store, epoch, kind="output") for epoch in range(1, 13)]
    for epoch, location in enumerate(outputs, start=1):
        job.commit_checkpoint(epoch, output=location)
    assert collect_and_list(store, "output") == {location.path for location in outputs}
    requests, guard_request = Counter(), store._guard_request
    monkeypatch.setattr(store, "_guard_request", lambda path: requests.update([path]) or guard_request(path))
    GarbageCollector(store, lambda: time.time() + 2000).collect_garbage()
    assert requests["output"]
    assert not [path for path in requests if path.startswith("output/") or "/history/" in path]


def test_collector_starts_over_if_its_progress_is_corrupt(store):
    job, superseded, live = JobLog(store), upload_bundle(store, 1), upload_bundle(store, 2)
    job.commit_checkpoint(1, superseded)
    collect_and_list(store)
    flip_bit(store, *list_paths(store, "collector"))
    job.commit_checkpoint(2, live)
    job.truncate_entries()
    assert collect_and_list(store) == {live.path}
    assert len(list_paths(store, "collector")) == 1


def test_missing_output_bundle_is_a_gap_that_names_it(store):
    job, outputs = JobLog(store), [upload_bundle(store, epoch, kind="output") for epoch in (1, 2, 3)]
    for epoch, location in enumerate(outputs, start=1):
        job.commit_checkpoint(epoch, output=location)
    store.delete(outputs[1].path)
    store.read_thread_count = 4
    first, gap, last = OutputStream(CommitReader(store, "job", "job"), "sink", False)
    assert (first.epoch, last.epoch) == (1, 3)
    assert isinstance(gap, OutputGapError)
    assert outputs[1].path in str(gap)


def test_uncommitted_bundle_of_a_name_that_is_in_two_shards_is_kept(store):
    current, stale = JobLog(store, "first"), JobLog(store, "second")
    current.job = stale.job = "job"
    stale.commit_checkpoint(100, upload_bundle(store, 100))
    current.commit()
    assert upload_bundle(store, 1).path in collect_and_list(store)


def test_object_that_is_not_a_bundle_is_kept(store):
    JobLog(store).commit()
    store.put("state/notes.txt", b"not a bundle")
    assert collect_and_list(store) == {"state/notes.txt"}


def test_follower_does_not_wait_for_each_download_that_failed_in_a_past_outage(store, monkeypatch):
    job, failed_epochs = JobLog(store), set()
    for epoch in (1, 2, 3):
        job.commit_checkpoint(epoch, output=upload_bundle(store, epoch, kind="output"))

    def fail_once(_store, output):
        if output.info.epoch in failed_epochs:
            return CONTENT
        failed_epochs.add(output.info.epoch)
        raise StoreUnavailableError("connection refused")

    monkeypatch.setattr("streamscale.checkpoint.output_stream.read_output", fail_once)
    monkeypatch.setattr(store, "read_thread_count", 2)
    stream = iter(OutputStream(CommitReader(store, "job", "job"), "sink", follow=True))
    assert [next(stream) for _ in range(3)] == [EncodedPart(epoch, CONTENT) for epoch in (1, 2, 3)]


@pytest.mark.parametrize("damage_object", [flip_bit, lambda store, path: store.delete([path])])
@pytest.mark.parametrize(("now_s", "first_epoch"), [(50, 1), (999, 22)])
def test_damaged_history_object_expires_only_with_its_successor(store, objects, damage_object, now_s, first_epoch):
    log = take_over_log(objects)
    commit_definition(log, "a", retention_s=100)
    commit_entry(log)
    commit_epochs(log, range(1, 26))
    path = objects.list_history(0, 1)[0].path
    content = store.get(path)
    damage_object(store, path)
    for _ in range(2):
        GarbageCollector(store, lambda: now_s).collect_garbage()
    store.put(path, content)
    parts = [item for item in OutputStream(CommitReader(store, SHARD, "a"), "sink", False) if type(item) is EncodedPart]
    assert [part.epoch for part in parts] == list(range(first_epoch, 26))
