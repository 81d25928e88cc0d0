import errno
import os
import threading

import numpy as np
import pytest

from streamscale.engine.operators.batch_state import compute_identities
from streamscale.engine.state import arrays, checkpoints, loading, sources, values
from streamscale.engine.state.undo import ChangedRows, UndoLog
from streamscale.engine.state.value_files import LocalFile
from streamscale.errors import InvalidInputError
from streamscale.graph.watermark import Watermark
from streamscale.storage.base import CorruptObjectError, StoreUnavailableError
from streamscale.storage.disk_usage import measure_disk_bytes
from tests.engine.state.cluster import KEY_GROUP_COUNT, WORKER_COUNT

ALL_ON_FIRST_WORKER = np.zeros(KEY_GROUP_COUNT, np.int64)


def record_reads(cluster, monkeypatch):
    lengths, get_ranges = [], cluster.object_store.get_ranges

    def get_and_record_ranges(path, ranges):
        lengths.extend(length for _, length in ranges)
        return get_ranges(path, ranges)

    monkeypatch.setattr(cluster.object_store, "get_ranges", get_and_record_ranges)
    return lengths


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    with open(path, "r+b") as file:
        file.write(content)


def test_untouched_store_writes_no_segment_and_no_file(cluster):
    assert cluster.run_checkpoint([]) == []
    assert not list(cluster.directory.glob("worker-*"))


def test_identities_that_differ_in_one_half_are_distinct_keys(cluster):
    store = cluster.stores[0]
    store.begin_epoch(1)
    hashes, tags = np.array([0, 0, 0, 1 << 40], np.uint64), np.array([0, 7, 8, 7], np.uint64)
    rows, is_new = store.find_rows(hashes, tags)
    assert is_new.all() and len(set(rows.tolist())) == 4
    assert store.find_rows(hashes[::-1], tags[::-1])[0].tolist() == rows[::-1].tolist()


def test_counter_update_does_not_upload_the_payload(cluster):
    cluster.run_checkpoint(range(100), payload_bytes=2000)
    assert sum(segment.location.length for segment in cluster.run_checkpoint(range(100))) < 100 * 20


def test_rollback_of_a_rescale_reads_nothing(cluster, monkeypatch):
    cluster.run_checkpoint(range(200))
    previous_owners = cluster.owners
    cluster.wait_for_prefetch(cluster.prefetch(ALL_ON_FIRST_WORKER))
    cluster.run_epoch(range(100, 300), rewrite_fraction=1, delete_fraction=0.2)
    cluster.checkpoint()
    cluster.switch_owners(ALL_ON_FIRST_WORKER, 1)
    cluster.run_epoch(range(400), rewrite_fraction=1)
    cluster.commit(notify=False)
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore(previous_owners)
    cluster.verify_state()
    assert lengths == []


def test_worker_that_missed_an_attempt_discards_its_copy_of_a_reused_epoch(cluster):
    cluster.run_checkpoint(range(200))
    cluster.run_epoch(range(200))
    cluster.checkpoint()
    partitioned_store, cluster.stores[0] = cluster.stores[0], cluster.create_store(0)
    cluster.restore(cluster.owners)
    cluster.run_checkpoint(range(5))
    cluster.stores[0].close()
    cluster.stores[0] = partitioned_store
    cluster.restore(cluster.owners)
    cluster.verify_state()


def test_lazy_restore_reads_only_rows_and_then_downloads_the_values(cluster, monkeypatch):
    cluster.run_checkpoint(range(100), payload_bytes=2000)
    cluster.replace_all_stores()
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore(cluster.owners)
    assert 0.05 * cluster.get_live_bytes() > sum(lengths)
    cluster.verify_state()
    cluster.wait_for_prefetch(cluster.prefetch(cluster.owners))
    lengths.clear()
    cluster.verify_state()
    assert lengths == []


def test_handover_carries_only_the_changes_after_the_prefetch(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=500)
    moved_bytes = sum(store.get_key_group_bytes().sum() for store in cluster.stores[1:])
    cluster.wait_for_prefetch(cluster.prefetch(ALL_ON_FIRST_WORKER))
    assert cluster.stores[0].prefetched_bytes == moved_bytes
    cluster.run_checkpoint(range(20))
    assert cluster.switch_owners(ALL_ON_FIRST_WORKER, 1) < 0.02 * moved_bytes
    cluster.run_checkpoint(range(20))
    cluster.stores[1].drop_unowned(cluster.owners == 1)
    cluster.poll_until(lambda: cluster.get_disk_bytes("worker-1") < 0.1 * moved_bytes)
    cluster.verify_state()


@pytest.mark.parametrize(
    ("key_count", "rewrite_fraction", "is_disk_half_full"),
    [(3, 0, True), (60, 0, True), (3, 1, True), (60, 1, True), (60, 1, False)],
)
def test_stored_and_local_bytes_stay_proportional_to_live_state(
    cluster, monkeypatch, key_count, rewrite_fraction, is_disk_half_full
):
    if is_disk_half_full:
        monkeypatch.setattr(values, "_RELAXED_GARBAGE_RATIO", values._MAX_GARBAGE_RATIO)
    cluster.run_checkpoint(range(300), payload_bytes=300)
    for _ in range(120):
        keys = cluster.random.choice(300, key_count, replace=False)
        cluster.run_checkpoint(keys, payload_bytes=300, rewrite_fraction=rewrite_fraction)
        segments = cluster.catalog.list_segments()
        assert len(segments) < 120
        assert sum(segment.location.length for segment in segments) < 4 * cluster.get_live_bytes()
        assert sum(segment.info.row_count for segment in segments) < 5 * 300
    cluster.poll_until(
        lambda: cluster.get_disk_bytes() < (1.4 if is_disk_half_full else 1.9) * cluster.get_live_bytes()
    )
    cluster.verify_state()


def test_peer_copy_reports_the_bytes_of_its_rows_and_values(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=500)
    cluster.wait_for_prefetch(cluster.prefetch_from_owners(ALL_ON_FIRST_WORKER, 0))
    assert cluster.stores[0].prefetched_bytes == sum(store.get_key_group_bytes().sum() for store in cluster.stores[1:])


def test_rows_of_deleted_keys_are_reused(cluster):
    for start in range(0, 6000, 100):
        cluster.run_checkpoint(range(start, start + 100), delete_fraction=1)
    cluster.run_checkpoint(range(100))
    assert max(store.open_due_index("due").find_rows(Watermark(1000)).max() for store in cluster.stores) < 300
    assert sum(segment.info.row_count for segment in cluster.catalog.list_segments()) < 500


def test_every_corrupt_byte_of_a_segment_is_detected(cluster):
    (segment,) = cluster.run_checkpoint([1], payload_bytes=20)
    path = cluster.directory / "objects" / segment.location.path
    for offset in range(segment.location.offset, path.stat().st_size):
        cluster.replace_all_stores()
        flip_byte(path, offset)
        with pytest.raises(CorruptObjectError, match=segment.location.path):
            cluster.restore(cluster.owners, lazy=False)
        flip_byte(path, offset)
    cluster.replace_all_stores()
    cluster.restore(cluster.owners, lazy=False)
    cluster.verify_state()


def test_corrupt_segment_fails_the_prefetch(cluster):
    segments = cluster.run_checkpoint(range(50), payload_bytes=20)
    flip_byte(cluster.directory / "objects" / segments[-1].location.path, -1)
    with pytest.raises(CorruptObjectError):
        cluster.wait_for_prefetch(cluster.prefetch(ALL_ON_FIRST_WORKER))
    assert cluster.stores[0].prefetched_epoch is None


def test_corrupt_local_file_is_detected_and_restored_again(cluster):
    cluster.run_checkpoint(range(50), payload_bytes=20)
    flip_byte(next(cluster.directory.glob("node/worker-0/*/values-0/*")), 0)
    with pytest.raises(CorruptObjectError, match="local state file"):
        cluster.verify_state()
    cluster.replace_store(0)
    cluster.restore(cluster.owners)
    cluster.verify_state()


@pytest.mark.parametrize("pattern", ["rows", "rows.checksums", "index-?", "index-?.checksums", "values-*/*"])
def test_flipped_bit_in_any_local_file_never_reaches_a_result_or_a_checkpoint(cluster, monkeypatch, pattern):
    monkeypatch.setattr(arrays, "MAX_IN_MEMORY_BYTES", 256)
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.run_checkpoint(range(60), payload_bytes=20)
    detected_count = 0
    for _ in range(20):
        cluster.replace_store(0)
        cluster.restore(ALL_ON_FIRST_WORKER, lazy=False)
        cluster.verify_state()
        path = max(cluster.directory.glob(f"node/worker-0/*/{pattern}"))
        flip_byte(path, cluster.random.choice(np.flatnonzero(np.fromfile(path, np.uint8))))
        try:
            cluster.run_checkpoint(range(60), payload_bytes=20)
        except CorruptObjectError as error:
            assert "local state file" in str(error)
            detected_count += 1
    assert detected_count >= 10  # the others were in unused rows or dead values


def test_corrupt_row_is_not_left_out_of_an_export(cluster):
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.run_checkpoint(range(200))
    with open(next(cluster.directory.glob("node/worker-0/*/rows")), "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), 4096)
    with pytest.raises(CorruptObjectError, match="rows is corrupt"):
        cluster.stores[0].export_changes(ALL_ON_FIRST_WORKER == 0, 0)


def test_checkpoints_commit_while_a_compaction_is_uploading(cluster, monkeypatch):
    monkeypatch.setattr(checkpoints, "_INITIAL_UPLOAD_EPOCH_COUNT", 20)
    cluster.restore(cluster.owners)
    late_segments = []
    for blocked_count in (30, 15):  # the first upload misses its last epoch
        cluster.upload_probability = 0
        for _ in range(blocked_count):
            cluster.run_checkpoint(range(100), payload_bytes=100, rewrite_fraction=1)
        cluster.finish_uploads()
        cluster.collect_garbage()
        late_segments.append([each for each in cluster.run_checkpoint([]) if each.info.epoch < cluster.epoch])
    assert not late_segments[0] and late_segments[1]
    cluster.collect_garbage()
    cluster.replace_all_stores()
    cluster.restore(cluster.owners)
    cluster.verify_state()


def test_batches_during_a_lazy_restore_download_each_value_at_most_twice(cluster, monkeypatch):
    for name in ("MAX_GAP_BYTES", "_MAX_UNSPLIT_BYTES"):
        monkeypatch.setattr(sources, name, 300)  # at most the cost of a request, which the fixture lowers
    segments = cluster.run_checkpoint(range(300), payload_bytes=100)
    cluster.replace_all_stores()
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore(cluster.owners)
    for _ in range(30):
        cluster.run_epoch(cluster.random.choice(300, 50, replace=False))
    assert sum(lengths) < 2 * sum(segment.location.length for segment in segments)


def test_short_values_need_no_file(cluster):
    cluster.run_checkpoint(range(50), payload_bytes=13)
    cluster.replace_all_stores()
    cluster.restore(cluster.owners, lazy=False)
    cluster.run_checkpoint(range(50), payload_bytes=13, rewrite_fraction=0.5)
    cluster.verify_state()
    assert cluster.get_disk_bytes() == 0


def test_full_disk_raises_and_a_restore_recovers(cluster, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    cluster.run_checkpoint(range(100), payload_bytes=50)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", fail_write)
        with pytest.raises(OSError, match="No space left"):
            cluster.run_epoch(range(200), rewrite_fraction=1)
        with pytest.raises(OSError, match="No space left"):
            cluster.restore(ALL_ON_FIRST_WORKER, lazy=False)
    cluster.replace_all_stores()  # as a worker does after any error
    cluster.restore(ALL_ON_FIRST_WORKER, lazy=False)
    cluster.verify_state()


def test_unavailable_store_stalls_the_prefetch_with_a_reason(cluster, monkeypatch):
    cluster.run_checkpoint(range(100))
    available, get_ranges = threading.Event(), cluster.object_store.get_ranges

    def get_ranges_if_available(path, ranges):
        if not available.is_set():
            raise StoreUnavailableError("connection refused")
        return get_ranges(path, ranges)

    monkeypatch.setattr(cluster.object_store, "get_ranges", get_ranges_if_available)
    epoch = cluster.prefetch(ALL_ON_FIRST_WORKER)
    cluster.poll_until(lambda: "connection refused" in cluster.stores[0].stall_reason)
    available.set()
    cluster.wait_for_prefetch(epoch)
    assert cluster.stores[0].stall_reason == ""


def test_segments_of_another_schema_are_refused(cluster):
    cluster.run_checkpoint(range(100))
    cluster.stores[0].close()
    cluster.stores[0] = cluster.create_store(0, {"total": "float64"})
    with pytest.raises(CorruptObjectError, match="another state schema"):
        cluster.restore(cluster.owners, lazy=False)


def test_column_without_a_fixed_size_is_refused(cluster):
    with pytest.raises(InvalidInputError, match="'items' has type 'object'"):
        cluster.create_store(0, {"items": "object"})


def test_handover_without_prefetched_segments_carries_whole_key_groups(cluster):
    for _ in range(6):
        cluster.run_checkpoint(range(200), rewrite_fraction=0.3, delete_fraction=0.2)
    cluster.switch_owners(ALL_ON_FIRST_WORKER, 0)
    for _ in range(12):
        cluster.run_checkpoint(range(50))
    cluster.verify_state()
    cluster.replace_store(0)
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.verify_state()


def test_small_segment_is_restored_with_one_request(cluster, monkeypatch):
    monkeypatch.setattr(loading, "REQUEST_COST_BYTES", 1 << 20)
    for _ in range(3):
        cluster.run_checkpoint(range(100), rewrite_fraction=0.2)
    cluster.replace_all_stores()
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore(cluster.owners)
    cluster.verify_state()
    assert len(lengths) == len(cluster.catalog.list_segments())


def test_restore_keeps_a_bounded_amount_of_whole_segments_in_memory(cluster, monkeypatch):
    monkeypatch.setattr(loading, "REQUEST_COST_BYTES", 1 << 20)
    monkeypatch.setattr(loading, "MAX_WHOLE_READ_BYTES", 20_000)
    cluster.run_checkpoint(range(100), payload_bytes=2000)
    cluster.replace_all_stores()
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore(ALL_ON_FIRST_WORKER)
    assert 0.1 * cluster.get_live_bytes() > sum(lengths) > 20_000


def test_lazy_restore_reads_segments_concurrently_and_reports_the_wait(cluster, monkeypatch):
    cluster.restore(ALL_ON_FIRST_WORKER)
    for key in range(3):
        cluster.run_checkpoint([key], payload_bytes=2000)
    cluster.replace_all_stores()
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.stores[0].begin_epoch(cluster.epoch)  # waits for the rows
    cluster.stores[0].take_download_wait_s()
    paths, all_requested, get_ranges = set(), threading.Event(), cluster.object_store.get_ranges

    def get_ranges_once_all_are_requested(path, ranges):
        paths.add(path)
        if len(paths) == 3:
            all_requested.set()
        assert all_requested.wait(30)
        return get_ranges(path, ranges)

    monkeypatch.setattr(cluster.object_store, "get_ranges", get_ranges_once_all_are_requested)
    cluster.verify_state()
    assert cluster.stores[0].take_download_wait_s() > 0
    assert cluster.stores[0].take_download_wait_s() == 0


def test_deltas_are_merged_during_a_prefetch(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=300)
    since_epoch = cluster.prefetch(ALL_ON_FIRST_WORKER)
    for _ in range(60):
        cluster.run_epoch(range(12), payload_bytes=300, rewrite_fraction=0.1)
        assert all(segment.info.since_epoch for segment in cluster.checkpoint(allow_new_bases=False))
        cluster.commit()
    assert len(cluster.catalog.select_segments("count", cluster.owners == 1, since_epoch)) < 15
    cluster.wait_for_prefetch(since_epoch := cluster.prefetch(ALL_ON_FIRST_WORKER, since_epoch))
    cluster.switch_owners(ALL_ON_FIRST_WORKER, since_epoch)
    cluster.verify_state()


def test_segment_chains_do_not_grow_with_repeated_handovers(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=20)
    segment_counts = []
    for _ in range(15):
        cluster.switch_owners((cluster.owners + 1) % WORKER_COUNT, 0)
        cluster.run_checkpoint(range(12))
        cluster.drop_unowned()
        for _ in range(4):
            cluster.poll_until(lambda: not any(store.poll() for store in cluster.stores))
            cluster.run_checkpoint(range(12))
        segment_counts.append(len(cluster.catalog.list_segments()))
    assert max(segment_counts) < 2 * segment_counts[0]
    cluster.replace_all_stores()
    cluster.restore(cluster.owners)
    cluster.verify_state()


def test_rewrites_stay_within_the_disk_and_a_rollback_reloads_the_deleted_values(cluster, monkeypatch):
    cluster.limit_disk(3_000_000)
    cluster.run_checkpoint(range(60), payload_bytes=16384)
    disk_sizes, write_values = [], LocalFile.write_values

    def write_and_measure(file, location, written_values):
        write_values(file, location, written_values)
        disk_sizes.append(measure_disk_bytes(cluster.directory / "node"))

    with monkeypatch.context() as patch:
        patch.setattr(LocalFile, "write_values", write_and_measure)
        for keys in (range(60), range(0, 60, 2)):
            cluster.run_epoch(keys, payload_bytes=16384, rewrite_fraction=1)
    assert 0.8 * cluster.disk_bytes < max(disk_sizes) <= cluster.disk_bytes
    cluster.verify_state()
    cluster.restore(cluster.owners)
    cluster.verify_state()


def test_writer_on_a_full_disk_downloads_nothing_for_a_cancelled_prefetch(cluster, monkeypatch):
    monkeypatch.setattr("streamscale.engine.state.steps._POLL_DURATION_S", 0)
    cluster.limit_disk(100_000)
    segments = cluster.run_checkpoint(range(60), payload_bytes=2000)
    cluster.prefetch(ALL_ON_FIRST_WORKER)
    cluster.poll_until(cluster.stores[0]._table.count_remote_bytes)
    cluster.stores[0].cancel_prefetch()
    for segment in segments:
        cluster.object_store.delete(segment.location.path)
    cluster.run_epoch(range(60), payload_bytes=2000, rewrite_fraction=1)
    cluster.verify_state()


def test_workers_with_the_same_load_compact_in_different_checkpoints(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=20)
    worker_counts = []
    for _ in range(50):
        infos = [segment.info for segment in cluster.run_checkpoint(range(12))]
        worker_counts.append(sum(info.since_epoch < info.epoch - 1 for info in infos))
    assert worker_counts.count(1) > 3 * worker_counts.count(WORKER_COUNT)


def test_restore_of_one_key_group_reads_little_else(cluster, monkeypatch):
    monkeypatch.setattr("streamscale.engine.state.segments.REQUEST_COST_BYTES", 1200)
    monkeypatch.setattr(loading, "REQUEST_COST_BYTES", 1200)
    cluster.restore(ALL_ON_FIRST_WORKER)
    monkeypatch.setattr("streamscale.engine.state.exports.SEGMENT_BYTES", 1 << 20)
    (segment,) = cluster.run_checkpoint(range(1000), payload_bytes=1)
    lengths = record_reads(cluster, monkeypatch)
    cluster.restore((np.arange(KEY_GROUP_COUNT) == 3).astype(np.int64), lazy=False)
    cluster.verify_state()
    assert 0 < sum(lengths) < 0.2 * segment.location.length


def test_delta_of_release_0_4_with_repeated_rows_is_restored(cluster, monkeypatch):
    close_interval = UndoLog.close_interval

    def repeat_rows(log, epoch):
        return ChangedRows(*(np.tile(column, 50) for column in close_interval(log, epoch)))

    cluster.run_checkpoint(range(400), payload_bytes=2000)
    with monkeypatch.context() as patch:
        patch.setattr(UndoLog, "close_interval", repeat_rows)
        cluster.run_epoch(range(20), payload_bytes=2000, rewrite_fraction=0.5, delete_fraction=0.2)
        cluster.checkpoint(allow_new_bases=False)
    cluster.commit()
    live_bytes = cluster.get_live_bytes()
    cluster.replace_all_stores()
    cluster.restore(cluster.owners)
    cluster.verify_state()
    assert cluster.get_live_bytes() == live_bytes


def test_windows_of_one_key_do_not_share_a_probe_sequence(cluster, monkeypatch):
    take_elements, read_counts = arrays.SpillingArray.take, []

    def count_reads(array, indexes):
        read_counts.append(len(indexes))
        return take_elements(array, indexes)

    monkeypatch.setattr(arrays.SpillingArray, "take", count_reads)
    identities = compute_identities(np.zeros(2000, np.int64), np.arange(2000) * 1000)
    store = cluster.stores[0]
    store.begin_epoch(1)
    assert store.find_rows(*identities)[0].tolist() == store.find_rows(*identities)[0].tolist()
    assert sum(read_counts) < 20 * 2000
