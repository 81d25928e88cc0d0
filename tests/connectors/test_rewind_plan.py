"""A rewind withdraws only output that the job computes again."""

import json
import os
import re
from datetime import UTC, datetime
from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale import Source, get_context
from streamscale.api.sink_repair import get_rewind_variable
from streamscale.checkpoint.lineage import Lineage, generate_term_id
from streamscale.checkpoint.manifest import Checkpoint, EpochCut
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.shard_state import ShardState
from streamscale.connectors import JsonLinesSink, JsonLinesSource, KafkaSource, PostgresSink
from streamscale.engine.publishing.rewind_plan import find_unrepeated_terms
from tests.checkpoint.test_garbage import JobLog
from tests.checkpoint.test_removed_sink_output import deploy_version
from tests.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.support.services import run_sql

FIRST, BACKED_UP, LOST, RESTORED, LATEST = map(generate_term_id, range(1000, 6000, 1000))


@pytest.fixture(params=["files", "postgres"])
def destination(request, tmp_path):
    """Return a sink, and a function that returns its sorted IDs."""
    if request.param == "files":
        return JsonLinesSink(tmp_path), lambda: sorted(
            json.loads(path.read_text())["id"] for path in tmp_path.glob("*.jsonl")
        )
    dsn = request.getfixturevalue("postgres_dsn")
    run_sql(dsn, "CREATE TABLE events (id int)")
    return PostgresSink(dsn, "events"), lambda: sorted(row[0] for row in run_sql(dsn, "TABLE events"))


def build_restored_lineage(previous_version_epoch):
    """The backup has epoch 2, and the coordinator has restarted since the restore."""
    lineage = Lineage("id").enter_term(FIRST, 0).enter_term(BACKED_UP, 1).enter_term(RESTORED, 2).enter_term(LATEST, 3)
    return lineage.record_previous_version_epochs({"output": previous_version_epoch})


def request_rewind(argument):
    get_context().variables[get_rewind_variable("output")] = argument


@pytest.mark.parametrize(("command_index", "expected"), [(0, [1, 2, 3]), (1, [2, 3])])
def test_rewind_keeps_output_whose_input_was_read_without_the_sink(destination, command_index, expected):
    sink, read_ids = destination
    publish_ids(create_publisher(sink, Lineage("id").enter_term(LOST, 2)), 9, 1)
    request_rewind(LOST)
    publisher = create_publisher(sink, build_restored_lineage(3))
    assert (publish_ids(publisher, 4, 2), read_ids()) == (None, [1])
    assert "withdrawing is exact if none did" in publisher.stall_reason
    request_rewind(re.findall(r"--rewind (\S+)`", publisher.stall_reason)[command_index])
    assert publisher.publish_next() == 4
    assert publish_ids(create_publisher(sink, build_restored_lineage(3)), 5, 3) == 5
    assert read_ids() == expected


@pytest.mark.parametrize("term_id", [BACKED_UP, LOST], ids=["backed_up", "lost"])
@pytest.mark.parametrize("epoch", [0, 2, 3])
def test_only_epochs_after_the_backup_prevent_a_withdrawal(term_id, epoch):
    assert bool(find_unrepeated_terms([term_id], "output", build_restored_lineage(epoch), {})) == (epoch > 2)


def test_log_records_what_previous_versions_omitted_or_published(object_store):
    job = JobLog(object_store)
    deploy_version(job, 1, "moved", "stalled")
    job.commit_checkpoint(1)
    job.commit_checkpoint(2, receipts={"moved": SinkReceipt(1, (0,))})
    deploy_version(job, 2, "moved", "stalled", "added")
    lineage = ShardState(job.log.state.encode_snapshot()).get_job("job").lineage
    assert lineage.previous_version_epochs == {"moved": 1, "stalled": 0, "added": 2}
    assert lineage.sink_handovers == {"moved": (1, 2)}


def list_kept_terms(monkeypatch, source, submitted_at_s):
    monkeypatch.setattr(get_context(), "submitted_at_s", submitted_at_s)
    return list(find_unrepeated_terms([LOST], "output", Lineage("id").enter_term(RESTORED, 0), {"events": source}))


@pytest.mark.parametrize(
    ("name", "submitted_at_s", "expected"),
    [("a.jsonl", 4500, []), ("a.jsonl.1", 4500, [LOST]), ("a.jsonl.1.gz", 4500, [LOST]), ("a.jsonl.1", 2500, [])],
)
def test_rewind_keeps_output_of_a_file_that_a_submission_omits(tmp_path, monkeypatch, name, submitted_at_s, expected):
    (tmp_path / name).write_text("{}\n")
    os.utime(tmp_path / name, (2000, 2000))
    monkeypatch.setattr(get_context(), "submitted_files", {str(tmp_path): []})
    assert list_kept_terms(monkeypatch, JsonLinesSource(tmp_path), submitted_at_s) == expected


@pytest.mark.parametrize(("start", "expected"), [("earliest", []), ("latest", [LOST])])
def test_rewind_keeps_output_of_messages_that_a_new_submission_omits(monkeypatch, start, expected):
    assert list_kept_terms(monkeypatch, KafkaSource("unused", "events", start=start), 4500) == expected


def test_log_records_a_publication_that_ends_after_the_version_change(object_store):
    job = JobLog(object_store)
    deploy_version(job, 1, "moved")
    job.commit_checkpoint(3)
    job.define_job(version=2)
    job.commit(receipts={"moved": SinkReceipt(3, (0,))})
    assert job.log.state.get_job("job").lineage.previous_version_epochs == {"moved": 3}


def find_job_terms(job, sources):
    """Return the kept terms of job, which was restored from a backup of epoch 2."""
    lineage = ShardState(job.log.state.encode_snapshot()).get_job("job").lineage
    lineage = replace(lineage, terms=build_restored_lineage(0).terms)
    return list(find_unrepeated_terms([LOST], "output", lineage, sources))


def test_rewind_keeps_output_of_an_added_kafka_source(object_store):
    job = JobLog(object_store)
    deploy_version(job, 1, "output")
    job.commit_checkpoint(2)
    deploy_version(job, 2, "output")
    assert find_job_terms(job, {"added": KafkaSource("unused", "events", start="latest")}) == [LOST]


@pytest.mark.parametrize(
    ("first_epochs", "is_reset", "expected"),
    [([1, 2], False, []), ([2], False, []), ([], False, [LOST]), ([1, 2], True, [LOST])],
)
@pytest.mark.parametrize("later_epochs", [[], [3, 4]])
def test_kafka_source_at_latest_is_repeated_only_from_offsets_in_the_backup(
    object_store, first_epochs, is_reset, later_epochs, expected
):
    job = JobLog(object_store)
    deploy_version(job, 1, "output")
    for epoch in first_epochs:
        job.commit_checkpoint(epoch)
    if not first_epochs:
        job.commit(checkpoint=Checkpoint(2, 1, 0))
    job.define_job(version=2, reset_versions={"events": 2} if is_reset else {})
    job.commit(attempt=2)
    for epoch in later_epochs:
        job.commit_checkpoint(epoch, attempt=2)
    assert find_job_terms(job, {"events": KafkaSource("unused", "events", start="latest")}) == expected


def test_source_of_an_earlier_release_counts_as_one_in_the_backup(object_store):
    job = JobLog(object_store)
    deploy_version(job, 1, "output")
    job.commit_checkpoint(2)
    committed = job.log.state.get_job("job")
    committed.lineage = replace(committed.lineage, source_starts={})
    job.commit(attempt=2)
    assert find_job_terms(job, {"events": KafkaSource("unused", "events", start="latest")}) == []


@pytest.mark.parametrize(("attempt_count", "expected_epoch"), [(1, 3), (2, 0)])
def test_log_records_a_publication_of_an_attempt_without_a_checkpoint(object_store, attempt_count, expected_epoch):
    job = JobLog(object_store)
    deploy_version(job, 1, "moved")
    job.commit_checkpoint(3)
    job.commit(attempt=2)
    job.define_job(version=2)
    if attempt_count == 2:  # The new version publishes the part.
        job.commit(attempt=3)
    job.commit(attempt=3, receipts={"moved": SinkReceipt(3, (0,))})
    assert job.log.state.get_job("job").lineage.previous_version_epochs == {"moved": expected_epoch}


def find_terms_after_adding_a_source(object_store, monkeypatch, sources, operator_names):
    """The restored version reads "events" without the sink. The next version adds the sink and the source "added"."""
    monkeypatch.setattr(get_context(), "parallelism", dict.fromkeys(operator_names, 1))
    job = JobLog(object_store)
    deploy_version(job, 1)
    job.commit_checkpoint(3)
    deploy_version(job, 2, "output")
    job.commit(checkpoint=Checkpoint(4, 1, 0, [EpochCut(4, 4, {"added": {0: 1}})]))
    return find_job_terms(job, sources)


@pytest.mark.parametrize(
    ("upstream_names", "operator_names"),
    [(["added"], ["events", "added"]), (["events", "added"], ["events", "added"]), (["added"], ["added"])],
    ids=["changed_source", "union", "replaced_source"],
)
def test_rewind_keeps_output_that_a_lost_version_may_have_computed_from_another_source(
    object_store, tmp_path, monkeypatch, upstream_names, operator_names
):
    sources = dict.fromkeys(upstream_names, JsonLinesSource(tmp_path))
    assert find_terms_after_adding_a_source(object_store, monkeypatch, sources, operator_names) == [LOST]


def test_later_term_of_a_submission_has_its_start_positions(monkeypatch):
    monkeypatch.setattr(get_context(), "submitted_at_s", 4500)
    source = mock.Mock(describe_omitted_input=lambda time_s: "a file rotated at 2500" if time_s <= 2500 else "")
    reasons = find_unrepeated_terms([BACKED_UP, LOST], "output", Lineage("id").enter_term(RESTORED, 0), {"a": source})
    assert list(reasons) == [BACKED_UP, LOST]


class SourceAtEnd(Source):
    list_partitions = get_end_offsets = read = None

    def get_start_offset(self, partition):
        return 10


class SourceAtZero(Source):
    list_partitions = get_end_offsets = read = None


@pytest.mark.parametrize(
    ("source_kind", "may_omit_input"),
    [("custom_end", True), ("custom_zero", False), ("kafka_time", True), ("file", True)],
)
@pytest.mark.parametrize("name", ["events", "added"], ids=["in_backup", "added"])
def test_rewind_keeps_output_of_an_added_source_whose_start_can_change(
    object_store, tmp_path, monkeypatch, source_kind, may_omit_input, name
):
    monkeypatch.setattr(get_context(), "submitted_at_s", 2500)
    (tmp_path / "a.jsonl.1.gz").touch()
    os.utime(tmp_path / "a.jsonl.1.gz", (2000, 2000))
    source = {
        "custom_end": SourceAtEnd(),
        "custom_zero": SourceAtZero(),
        "kafka_time": KafkaSource("unused", "events", start=datetime(2020, 1, 1, tzinfo=UTC)),
        "file": JsonLinesSource(tmp_path),
    }[source_kind]
    job = JobLog(object_store)
    deploy_version(job, 1, "output")
    job.commit_checkpoint(2)
    deploy_version(job, 2, "output")
    assert find_job_terms(job, {name: source}) == ([LOST] if may_omit_input and name == "added" else [])


@pytest.mark.parametrize(("is_submitted", "modified_at_s"), [(True, 2000), (False, 3000)], ids=["submitted", "newer"])
def test_rewind_withdraws_output_of_a_rotated_file_that_each_start_reads(
    object_store, tmp_path, monkeypatch, is_submitted, modified_at_s
):
    source = JsonLinesSource(tmp_path)
    (tmp_path / "a.jsonl").write_text("{}\n")
    monkeypatch.setattr(get_context(), "submitted_at_s", 2500)
    monkeypatch.setattr(get_context(), "submitted_files", dict([source.list_submitted_files(9)] * is_submitted))
    os.utime((tmp_path / "a.jsonl").rename(tmp_path / "a.jsonl.1"), (modified_at_s, modified_at_s))
    job = JobLog(object_store)
    deploy_version(job, 1, "output")
    assert find_job_terms(job, {"events": source}) == []
