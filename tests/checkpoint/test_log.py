"""The manifest log's writer and readers, on real stores. In a first term, epoch N is in entry N + 1."""

import pytest

from streamscale.checkpoint.chain import LogDamagedError, LogDivergedError
from streamscale.checkpoint.layout import ShardObjects, list_candidate_shards, list_shards
from streamscale.checkpoint.legacy_entries import LegacyManifest
from streamscale.checkpoint.log import FencedError, ManifestLog
from streamscale.checkpoint.manifest import FORMAT_VERSION, LEGACY_TERM, LogPosition, Manifest
from streamscale.checkpoint.reader import CommitReader, OutputGapError, read_output
from streamscale.checkpoint.references import OutputRef
from streamscale.checkpoint.repair import repair_log
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned
from streamscale.errors import InvalidInputError
from streamscale.storage.factory import open_store
from tests.checkpoint.logs import (
    SHARD,
    build_commit,
    commit_epochs,
    delete_object,
    flip_bit,
    get_entry_path,
    iterate_epochs,
    read_epochs,
)
from tests.support.manifest_log import take_over_log


@pytest.fixture(params=["directory", "s3"])
def any_objects(request):
    if request.param == "s3":
        return ShardObjects(open_store(request.getfixturevalue("s3_url")), SHARD)
    return request.getfixturevalue("objects")


def create_reader(objects):
    return CommitReader(objects.store, SHARD, "a")


def test_successor_restores_the_state_from_a_bounded_number_of_objects(any_objects):
    first = take_over_log(any_objects)
    commit_epochs(first, range(1, 23))
    assert take_over_log(any_objects).state.jobs == first.state.jobs
    assert any_objects.list_numbers("snapshots") == [16, 20]
    assert any_objects.list_entries(LogPosition()) == [*((0, sequence) for sequence in range(17, 24)), (1, 24)]
    assert list_shards(any_objects.store) == [SHARD]


@pytest.mark.parametrize("epoch_count", [1, 11])
def test_late_write_of_a_fenced_writer_is_neither_acknowledged_nor_read(any_objects, epoch_count):
    paused_writer, paused_reader = take_over_log(any_objects), create_reader(any_objects)
    assert read_epochs(paused_reader) == []
    epochs = list(range(1, epoch_count + 1))
    commit_epochs(take_over_log(any_objects), epochs)
    with pytest.raises(FencedError):
        commit_epochs(paused_writer, [99])
    assert any_objects.read_if_exists(get_entry_path(any_objects, 0, 2))
    assert read_epochs(paused_reader) == read_epochs(create_reader(any_objects)) == epochs


def test_entry_that_an_unfinished_takeover_may_drop_is_not_read(objects):
    first, reader = take_over_log(objects), create_reader(objects)
    second = ManifestLog.claim_term(objects)
    with pytest.raises(FencedError):
        commit_epochs(first, [99])
    assert read_epochs(reader) == []
    assert reader.awaits_takeover
    second.commit_entry(second.create_entry([build_commit("a", 1)]))
    assert read_epochs(reader) == [1]


def test_writer_that_is_paused_after_its_claim_does_not_continue_a_later_term(objects, monkeypatch):
    create = objects.store.create

    def create_and_pause(path, data):
        is_created = create(path, data)
        if path == objects.get_path("terms", 0):
            take_over_log(objects)
        return is_created

    monkeypatch.setattr(objects.store, "create", create_and_pause)
    with pytest.raises(FencedError):
        ManifestLog.claim_term(objects)


def test_repeated_write_recognizes_its_own_entry(any_objects):
    log = take_over_log(any_objects)
    entry = log.create_entry([build_commit("a", 1)])
    log.write_entry(entry)
    log.write_entry(entry)
    assert read_epochs(create_reader(any_objects)) == [1]


def test_overlapped_entry_after_a_gap_is_not_committed(objects):
    log = take_over_log(objects)
    first, _, third = (log.create_entry([build_commit("a", epoch)]) for epoch in (1, 2, 3))
    log.write_entry(third)
    log.write_entry(first)
    assert read_epochs(create_reader(objects)) == [1]
    assert take_over_log(objects).state.jobs["a"].epoch == 1


def test_successor_writes_the_folds_that_its_predecessor_missed(objects):
    first = take_over_log(objects)
    first.write_folds = lambda: None
    commit_epochs(first, range(1, 14))
    assert not ManifestLog.claim_term(objects).has_folds()
    commit_epochs(take_over_log(objects), [14])
    assert objects.read_truncation_sequence() == 12
    assert read_epochs(create_reader(objects)) == list(range(1, 15))


def test_reader_continues_after_a_listed_entry_was_briefly_missing(objects, monkeypatch):
    commit_epochs(take_over_log(objects), [1, 2])
    hidden_paths, read_object = [get_entry_path(objects, 0, 2)] * 2, ShardObjects.read_if_exists

    def read_unless_hidden(self, path):
        return hidden_paths.remove(path) if path in hidden_paths else read_object(self, path)

    monkeypatch.setattr(ShardObjects, "read_if_exists", read_unless_hidden)
    assert (read_epochs(create_reader(objects)), hidden_paths) == ([1, 2], [])


@pytest.mark.parametrize("damage_object", [flip_bit, delete_object])
@pytest.mark.parametrize(("term_number", "sequence", "last_epoch"), [(0, 3, 1), (0, 4, 2), (1, 5, 3), (1, 7, 4)])
def test_damaged_entry_is_named_and_repaired(objects, monkeypatch, damage_object, term_number, sequence, last_epoch):
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 100)
    commit_epochs(take_over_log(objects), [1, 2, 3])
    commit_epochs(second := take_over_log(objects), [4, 5, 6], attempt=2)
    follower, epochs = create_reader(objects), []
    read_epochs(follower)
    damage_object(objects.store, path := get_entry_path(objects, term_number, sequence))

    with pytest.raises(LogDamagedError, match=path):
        epochs += iterate_epochs(create_reader(objects))
    assert epochs == list(range(1, last_epoch + 1))
    with pytest.raises(LogDamagedError, match=path):
        take_over_log(objects)
    assert objects.list_numbers("terms") == [0, 1]

    assert repair_log(objects).epochs == {"a": last_epoch, "b": last_epoch}
    assert repair_log(objects) is None
    log = take_over_log(objects)
    job = log.state.jobs["a"]
    assert job.attempt > 2
    commit_epochs(log, range(last_epoch + 1, 9), job.attempt + 1)
    assert read_epochs(create_reader(objects)) == list(range(1, 9))
    old_lineage = second.state.jobs["a"].lineage
    ancestors = [epoch for epoch in range(1, 7) if job.lineage.get_term_id(epoch) == old_lineage.get_term_id(epoch)]
    assert ancestors == epochs
    with pytest.raises(LogDivergedError):
        read_epochs(follower)


@pytest.mark.parametrize("damage_object", [flip_bit, delete_object])
def test_damage_to_the_only_entry_of_a_term_is_named(objects, monkeypatch, damage_object):
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 100)
    commit_epochs(take_over_log(objects), [1, 2])
    take_over_log(objects)
    commit_epochs(take_over_log(objects), [3])
    damage_object(objects.store, path := get_entry_path(objects, 1, 4))
    with pytest.raises(LogDamagedError, match=path):
        take_over_log(objects)
    assert repair_log(objects).epochs["a"] == 2


def test_replaced_entry_breaks_the_checksum_chain(objects):
    commit_epochs(take_over_log(objects), [1, 2])
    path = get_entry_path(objects, 0, 2)
    entry = decode_versioned(objects.store.get(path), Manifest, FORMAT_VERSION)
    entry.commits.pop()
    objects.store.put(path, encode_versioned(entry, FORMAT_VERSION))
    with pytest.raises(LogDamagedError, match="parent checksum"):
        next(iterate_epochs(create_reader(objects)))


@pytest.mark.parametrize("damage_object", [flip_bit, delete_object])
def test_damage_to_an_object_that_others_cover_loses_nothing(objects, damage_object):
    commit_epochs(take_over_log(objects), range(1, 13))
    for path in (objects.get_path("snapshots", 12), objects.list_history(8, 1)[0].path, get_entry_path(objects, 0, 10)):
        content = objects.store.get(path)
        damage_object(objects.store, path)
        assert read_epochs(create_reader(objects)) == list(range(1, 13))
        assert take_over_log(objects).state.jobs["a"].epoch == 12
        objects.store.put(path, content)


def test_repair_refuses_to_discard_a_log_whose_snapshots_are_missing(objects):
    commit_epochs(take_over_log(objects), range(1, 13))
    objects.store.delete([objects.get_path("snapshots", sequence) for sequence in (8, 12)])
    with pytest.raises(InvalidInputError, match="snapshots"):
        repair_log(objects)


@pytest.mark.parametrize("damage_object", [flip_bit, delete_object])
@pytest.mark.parametrize("last_sequence", [4, 8, 12])
def test_unreadable_history_object_is_reported_and_skipped(objects, damage_object, last_sequence):
    commit_epochs(take_over_log(objects), range(1, 17))
    damage_object(objects.store, objects.list_history(last_sequence - 1, 1)[0].path)
    reader, epochs = create_reader(objects), []
    with pytest.raises(OutputGapError, match=objects.get_path("history", last_sequence)):
        epochs += iterate_epochs(reader)
    epochs += iterate_epochs(reader)
    assert epochs == [epoch for epoch in range(1, 17) if not last_sequence - 4 <= epoch < last_sequence]


def test_entry_of_a_later_format_is_an_error_that_repair_does_not_discard(objects):
    take_over_log(objects)
    objects.store.put(get_entry_path(objects, 0, 2), encode_versioned({}, FORMAT_VERSION + 1))
    for function in (take_over_log, repair_log):
        with pytest.raises(StoredFormatError, match=f"format version {FORMAT_VERSION + 1}"):
            function(objects)


def test_log_of_format_1_continues_without_its_void_entry_and_is_sealed(objects):
    entries = [
        LegacyManifest("first", []),
        LegacyManifest("first", [build_commit("a", 1)]),
        LegacyManifest("first", [build_commit("a", 99)]),  # It replaced the first fence of the second writer.
        LegacyManifest("second", [], preceding_fence_count=1),
        LegacyManifest("second", [build_commit("a", 2)]),
    ]
    for sequence, entry in enumerate(entries, start=1):
        objects.store.put(get_entry_path(objects, LEGACY_TERM.number, sequence), encode_versioned(entry, 1))
    objects.store.put(f"shards/{SHARD}", b"")
    assert read_epochs(create_reader(objects)) == [1, 2]
    assert list_candidate_shards(objects.store, "a") == [SHARD]
    log = take_over_log(objects)
    with pytest.raises(StoredFormatError, match="format version 2"):
        decode_versioned(objects.store.get(get_entry_path(objects, LEGACY_TERM.number, 6)), LegacyManifest, 1)
    commit_epochs(log, range(3, 12), attempt=2)
    assert read_epochs(create_reader(objects)) == list(range(1, 12))
    assert [log.state.jobs["a"].lineage.get_term_id(epoch) == LEGACY_TERM.term_id for epoch in (2, 3)] == [True, False]
    assert [list_candidate_shards(objects.store, job) for job in ("a", "unknown")] == [[SHARD], []]


def test_corrupt_output_is_an_error(object_store):
    (output,) = build_commit("a", 1).checkpoint.outputs
    assert read_output(object_store, output) == b"a-1"
    with pytest.raises(StoredFormatError, match="checksum"):
        read_output(object_store, OutputRef(output.info, b"a-2"))
