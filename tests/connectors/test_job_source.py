"""JobSource on a manifest log that the test writes."""

import random
import time
from collections import defaultdict

import pytest
import xxhash

from streamscale import Batch, Job, get_context
from streamscale.api.connectors import InputDeletedError
from streamscale.checkpoint import output_readers
from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.garbage import GarbageCollector
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import Checkpoint, EpochCut, JobCommit
from streamscale.checkpoint.reader import read_bundle_ranges
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.checkpoint.versioning import StoredFormatError, encode_versioned
from streamscale.connectors import JobSource, JsonLinesSink, JsonLinesSource
from streamscale.connectors.jobs import output_log, part_shares
from streamscale.connectors.jobs import source as job_source
from streamscale.errors import InvalidInputError
from streamscale.graph.watermark import NO_WATERMARK_MS, Watermark
from streamscale.records import output_blocks
from streamscale.records.output_blocks import OutputPartBuilder
from streamscale.storage.base import StoreUnavailableError
from tests.checkpoint.logs import SHARD, commit_definition, commit_entry
from tests.support.manifest_log import take_over_log
from tests.support.output_parts import build_part
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until
from tests.support.workers import ListSource


def build_graph():
    job = Job("first")
    events, others = job.source("events", ListSource({})), job.source("others", ListSource({}))
    counts = events.window("counts", size_s=1, state=int, add=lambda count, _: count + 1, result=lambda _, n: n)
    others.sink("output")
    counts.sink("windows")
    counts.union(others).sink("mixed")
    return job.build_topology()


class UpstreamJob:
    def __init__(self, store):
        self.log, self.epoch, self.attempt = take_over_log(ShardObjects(store, SHARD)), 0, 0
        self.define_job("first-id")

    def define_job(self, job_id):
        self.epoch, self.attempt = 0, self.attempt + 1
        record = encode_versioned({"graph": build_graph()}, 1)
        commit_definition(self.log, "first", job_id=job_id, record=record, retention_s=100)

    def commit_parts(self, *parts, sink="output", watermarks_ms=(), cut_time_s=None):
        """Each part lists (key, time_ms) pairs, which are also its records."""
        self.epoch, outputs = self.epoch + 1, []
        for index, rows in enumerate(filter(None, parts)):
            builder = OutputPartBuilder(lambda: True)
            builder.add_batch(Batch.from_records(*zip(*rows, strict=True), list(map(list, rows))))
            _, content, block_index = builder.build_part()
            info = OutputInfo(sink, self.epoch, index, len(rows), xxhash.xxh3_64_intdigest(content), block_index)
            bundle_part = BundlePart("first", self.attempt, self.epoch, content)
            outputs.append(OutputRef(info, write_bundle(self.log.objects.store, "output", [bundle_part])[0]))
        watermarks = {name: Watermark(time_ms) for name, time_ms in dict(watermarks_ms).items()}
        cuts = [EpochCut(self.epoch, 0, {"events": {0: self.epoch}}, watermarks)]
        checkpoint = Checkpoint(self.epoch, 1, cut_time_s or time.time(), cuts, outputs=outputs)
        commit_entry(self.log, [JobCommit("first", self.attempt, time.time(), checkpoint)])

    def expire_output(self):
        for _ in range(3 * ShardObjects.snapshot_interval):
            commit_entry(self.log)
        for _ in range(3):
            GarbageCollector(self.log.objects.store, lambda: time.time() + 1000).collect_garbage()
        assert not self.log.objects.store.list_objects("output")


@pytest.fixture
def upstream(object_store, monkeypatch):
    monkeypatch.setattr(output_blocks, "MIN_SPLIT_BYTES", 0)
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 4)
    monkeypatch.setattr(output_log, "POLL_INTERVAL_S", 0)
    monkeypatch.setattr(get_context(), "store_url", object_store.url)
    return UpstreamJob(object_store)


def start_job(sink="output", worker_count=1, **options):
    return SourceJob(lambda: JobSource("first", sink=sink, **options), worker_count=worker_count)


def read_to_end(job, record_limit=1000):
    records, start_s = [], time.time()

    def run_epoch():
        records.extend(job.run_epoch(record_limit))
        logs = [reader._source._log for reader in job.readers]
        return all(log and (log.complete_at_s or 0) > start_s for log in logs) and job.get_unread_since_s() is None

    wait_until(run_epoch, interval_s=0)
    return records


def group_by_key(rows):
    groups = defaultdict(list)
    for key, time_ms in rows:
        groups[key].append(time_ms)
    return groups


@pytest.mark.parametrize(("seed", "partition_count"), [(0, 16), (1, 16), (2, 16), (3, 16), (4, 3), (5, 40)])
def test_each_record_once_and_in_key_order_through_restarts_and_rescales(upstream, monkeypatch, seed, partition_count):
    monkeypatch.setattr(output_log, "MAX_CHECKPOINT_COUNT", 6)
    generator, expected, records = random.Random(seed), [], []
    job = start_job(worker_count=3, partition_count=partition_count)
    for _ in range(60):
        for _ in range(generator.choice([0, 1, 1, 9])):
            keys = generator.choices([*range(10), *"abc"], k=generator.choice([0, 1, 40]))
            rows = [(key, len(expected) + index) for index, key in enumerate(keys)]
            part_count, sink = generator.randint(1, 3), generator.choice(["output", "output", "windows"])
            owners = {key: generator.randrange(part_count) for key in keys}
            parts = [[row for row in rows if owners[row[0]] == index] for index in range(part_count)]
            monkeypatch.setattr(output_blocks, "MIN_SPLIT_BYTES", len(expected) % 2 * 10**9)  # with and without blocks
            upstream.commit_parts(*parts, sink=sink)
            expected += rows * (sink == "output")
        records += job.run_epoch(generator.choice([1, 10, 100]))
        generator.choice([job.restart, job.rescale, *[lambda: None] * 4])()
    assert group_by_key(records + read_to_end(job)) == group_by_key(expected)
    assert all(list(map(list, zip(each.keys, each.times_ms, strict=True))) == each.to_records() for each in job.batches)


@pytest.mark.parametrize(("worker_count", "partition_count"), [(1, 16), (6, 16), (4, 4)])
def test_subtasks_together_download_the_output_once(upstream, monkeypatch, worker_count, partition_count):
    def count_and_read(store, path, ranges):
        downloaded_lengths.extend(length for _, length in ranges)
        return read_bundle_ranges(store, path, ranges)

    downloaded_lengths, rows = [], [(index % 500, index) for index in range(6000)]
    monkeypatch.setattr(part_shares, "read_bundle_ranges", count_and_read)
    upstream.commit_parts(rows[:3000])
    upstream.commit_parts(rows[3000:])
    job = start_job(worker_count=worker_count, partition_count=partition_count)
    assert group_by_key(read_to_end(job, record_limit=100)) == group_by_key(rows)
    stored_bytes = sum(each.size_bytes for each in upstream.log.objects.store.list_objects("output"))
    assert sum(downloaded_lengths) == pytest.approx(stored_bytes, rel=0.01)


def test_sink_stores_blocks_only_while_a_job_reads_it(upstream, object_store, monkeypatch):
    def has_blocks(marker):
        builder = OutputPartBuilder(marker.is_current)
        builder.add_batch(Batch.from_records([0], 0, [0]))
        return bool(builder.build_part().block_index)

    monkeypatch.setattr(output_readers, "LOOKUP_INTERVAL_S", 0)
    marker = output_readers.ReaderMarker(object_store, "first", "output")
    assert not has_blocks(marker)
    read_to_end(start_job())
    wait_until(lambda: has_blocks(marker))
    assert [each.path for each in object_store.list_objects("readers")] == ["readers/first+output"]
    monkeypatch.setattr(output_readers, "MAX_AGE_S", -1)
    wait_until(lambda: not has_blocks(marker))


def test_corrupt_block_is_an_error_that_names_the_part(upstream, object_store):
    upstream.commit_parts([(key, 0) for key in range(100)])
    (bundle,) = object_store.list_objects("output")
    content = bytearray(object_store.get(bundle.path))
    content[-1] ^= 1
    object_store.put(bundle.path, content)
    with pytest.raises(StoredFormatError, match=r"part 0 of sink 'output' at epoch 1, in output/.* its checksum"):
        read_to_end(start_job())


def test_arrivals_and_backlog_count_records(upstream):
    job = start_job(worker_count=2)
    read_to_end(job)

    def sum_estimates(method):
        for reader in job.readers:
            reader.poll_end_offsets()
        return sum(getattr(reader, method)(each) for reader in job.readers for each in reader.partitions)

    for _ in range(2):  # before and after the first read
        upstream.commit_parts([(key, 0) for key in range(3000)])
        wait_until(lambda: sum_estimates("get_backlog") == pytest.approx(3000, rel=0.02))
        assert sum_estimates("take_arrivals") == pytest.approx(3000, rel=0.02)
        read_to_end(job)


def test_watermark_is_that_of_the_last_checkpoint_that_was_read_whole(upstream):
    rows = [(key, 999) for key in range(100)]
    upstream.commit_parts(rows, sink="windows", watermarks_ms={"counts": 1500, "events": 9000})
    upstream.commit_parts([(0, 1999)], rows[1:], sink="windows", watermarks_ms={"counts": 2999, "events": 9000})
    job, record_count = start_job("windows"), 0
    while record_count < 200:
        assert job.get_watermark_ms() in ((None, NO_WATERMARK_MS) if record_count < 100 else (NO_WATERMARK_MS, 1500))
        record_count += len(job.run_epoch(10))
    read_to_end(job)
    assert job.get_watermark_ms() == 2998  # The result of the open window has the time 2999.
    upstream.commit_parts(watermarks_ms={"counts": 5000, "events": 9000})
    (reader,) = job.readers
    wait_until(lambda: reader.poll_end_offsets() or reader._source.needs_epoch())
    job.restart()
    assert (read_to_end(job), job.get_watermark_ms()) == ([], 5000)


def test_watermark_of_an_unknown_operator_holds_the_sink(upstream):
    upstream.commit_parts(watermarks_ms={"counts": 5000, "added": 3000, "events": 9000})
    read_to_end(job := start_job("windows"))
    assert job.get_watermark_ms() == 2999


@pytest.mark.parametrize("min_split_bytes", [0, 10**9])
@pytest.mark.parametrize(("sink", "expected_ms"), [("output", 899_000), ("mixed", 50_000)])
def test_output_without_a_logged_watermark_follows_its_times_but_no_fast_clock(
    upstream, monkeypatch, sink, expected_ms, min_split_bytes
):
    monkeypatch.setattr(output_blocks, "MIN_SPLIT_BYTES", min_split_bytes)
    monkeypatch.setattr(job_source, "CONFIRMATION_TIMEOUT_S", 1e9)
    upstream.commit_parts([(0, 10_000), (1, 900_000), (2, 11_000)], sink=sink, watermarks_ms={"counts": 50_000})
    read_to_end(job := start_job(sink, max_delay_s=1))
    assert job.get_watermark_ms() == 10_000
    upstream.commit_parts(watermarks_ms={"counts": 50_000})
    read_to_end(job)
    job.restart()
    monkeypatch.setattr(job_source, "CONFIRMATION_TIMEOUT_S", 0)
    read_to_end(job)
    assert job.get_watermark_ms() == expected_ms


@pytest.mark.parametrize("is_restarted", [False, True])
def test_retention_of_read_output_is_no_loss(upstream, is_restarted):
    upstream.commit_parts([(0, 0)])
    upstream.commit_parts()
    read_to_end(job := start_job())
    upstream.expire_output()
    upstream.commit_parts([(0, 1)])
    if is_restarted:
        job.restart()
    assert read_to_end(job) == [[0, 1]]
    assert read_to_end(start_job()) == [[0, 1]]


@pytest.mark.parametrize("state", ["stopped", "running", "listed", "partly read"])
@pytest.mark.parametrize("skip_deleted", [False, True])
def test_retention_of_unread_output_is_an_error_unless_skipped(upstream, state, skip_deleted):
    read_to_end(job := start_job(partition_count=1, skip_deleted=skip_deleted))
    upstream.commit_parts([(0, 0)], [(1, 0)])
    (reader,) = job.readers
    if state in ("listed", "partly read"):
        wait_until(lambda: reader.poll_end_offsets() or reader.partitions[0].get_unread_offsets())
    if state == "partly read":
        assert job.run_epoch(1) == [[0, 0]]
    upstream.expire_output()
    upstream.commit_parts([(0, 1)])
    if state == "stopped":
        job.restart()
    if skip_deleted:
        assert read_to_end(job) == [[0, 1]]
        job.restart()
        assert read_to_end(job) == []
    else:
        with pytest.raises(InputDeletedError, match="lost unread output up to epoch 1 to its output retention"):
            read_to_end(job)


def test_job_that_is_deleted_and_submitted_again_is_an_error_unless_skipped(upstream):
    for time_ms in range(3):
        upstream.commit_parts([(0, time_ms)])
    jobs = [start_job(), start_job(skip_deleted=True)]
    assert [len(read_to_end(job)) for job in jobs] == [3, 3]
    commit_definition(upstream.log, "first", job_id="first-id", is_deleted=True)
    with pytest.raises(LookupError, match="the cluster has no job 'first'"):
        read_to_end(jobs[0])
    upstream.define_job("second-id")
    upstream.commit_parts([(0, 3)])
    jobs[0].restart()
    with pytest.raises(InputDeletedError, match="job 'first' was deleted and submitted again"):
        read_to_end(jobs[0])
    assert read_to_end(jobs[1]) == [[0, 3]]


@pytest.mark.parametrize("epoch_count", [1, 5])
def test_restored_log_that_lacks_read_output_is_an_error(upstream, object_store, epoch_count):
    for _ in range(3):
        upstream.commit_parts([(0, 0)])
    read_to_end(job := start_job())
    object_store.delete([each.path for each in object_store.list_objects("manifests")])
    restored = UpstreamJob(object_store)
    for _ in range(epoch_count):
        restored.commit_parts([(0, 1)])
    job.restart()
    with pytest.raises(InputDeletedError, match="no longer has the checkpoint of epoch 3"):
        read_to_end(job)


def test_store_outage_counts_in_freshness_and_loses_nothing(upstream, monkeypatch):
    def fail_listing(*_):
        raise StoreUnavailableError("outage")

    read_to_end(job := start_job())
    source = job.readers[0]._source
    with monkeypatch.context() as patch:
        patch.setattr(source._store, "list_objects", fail_listing)
        wait_until(lambda: not job.run_epoch() and "outage" in str(source.get_blocked_partitions()))
        upstream.commit_parts([(0, 0)], cut_time_s=(time_s := time.time()))
        assert not job.run_epoch() and job.get_unread_since_s() < time_s
    assert read_to_end(job) == [[0, 0]]


def test_backlog_has_the_age_of_the_checkpoint_that_is_being_read(upstream):
    cut_times_s = [int(time.time()) - age_s for age_s in (300, 200, 100)]
    for cut_time_s in cut_times_s:
        upstream.commit_parts([(0, 0)] * 100, cut_time_s=cut_time_s)
    job, records = start_job(partition_count=1), []
    wait_until(lambda: records.extend(job.run_epoch(10)) or len(records) > 100, interval_s=0)
    assert job.get_unread_since_s() == cut_times_s[1]


def test_wrong_options_are_named(upstream):
    with pytest.raises(LookupError, match="has no sink 'other'; its sinks are: output, windows, mixed"):
        read_to_end(start_job("other"))
    with pytest.raises(ValueError, match="its job, sink or partition_count has changed"):
        read_to_end(job := start_job())
        job.restart(lambda: JobSource("first", sink="output", partition_count=4))
    with pytest.raises(InvalidInputError, match="partition_count is 0"):
        JobSource("first", sink="output", partition_count=0)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_files_of_another_job_count_as_arrivals_except_for_the_first_backlog(tmp_path, worker_count):
    def publish_and_read(epoch, record_count):
        for part_index in range(2):
            JsonLinesSink(tmp_path).publish(build_part(epoch, [{"id": 1}] * record_count, part_index))
        assert len(wait_until(job.read_records)) == 2 * record_count
        return sum(reader.take_arrivals(each) for reader in job.readers for each in reader.partitions)

    job = SourceJob(lambda: JsonLinesSource(tmp_path), worker_count=worker_count)
    assert [publish_and_read(*each) for each in enumerate([5000, 100, 300], 1)] == pytest.approx(
        [0, 200, 600], rel=0.01
    )
