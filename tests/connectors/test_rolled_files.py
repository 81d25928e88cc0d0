"""File sinks that roll their output, on MinIO and in a directory. Each sink object stands for a worker."""

import json
import random
import time
from contextlib import suppress
from datetime import date
from functools import partial
from unittest import mock

import duckdb
import pandas
import pyarrow
import pyarrow.parquet
import pytest

from streamscale import get_context
from streamscale.api.connectors import RejectedRecordsError
from streamscale.api.sink_repair import RepairRequiredError
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink, ParquetSink
from streamscale.connectors.rolling import roller
from streamscale.engine.publishing import flusher
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectNotFoundError, StoreUnavailableError
from streamscale.storage.factory import open_store
from tests.support.cluster import rescale_and_wait, start_cluster, submit_file, wait_for_state
from tests.support.output_parts import build_part
from tests.support.sink_repairs import run_printed_command
from tests.support.waiting import wait_until

EMPTY_PART = build_part(0, [])
JOB_SOURCE = """
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSink, JsonLinesSource, ParquetSink

parameters = get_context().parameters
job = Job("archive")
events = job.source("events", JsonLinesSource(parameters["input"], key="id")).key_by()
events.sink("table", ParquetSink(parameters["url"] + "/table", {"id": int}, partition_by="day", roll_s=2))
events.sink("lines", JsonLinesSink(parameters["url"] + parameters["lines"], roll_s=10**9))
"""


@pytest.fixture(params=["s3", "directory"])
def url(request, tmp_path):
    return request.getfixturevalue("s3_url") if request.param == "s3" else str(tmp_path / "output")


def download_objects(url, directory):
    """DuckDB reads S3 only with an extension that it would download."""
    store = open_store(url)
    for info in store.list_objects(""):
        (directory / info.path).parent.mkdir(parents=True, exist_ok=True)
        with suppress(ObjectNotFoundError):  # A running job deletes staged parts.
            (directory / info.path).write_bytes(store.get(info.path))
    return directory


def read_files(url):
    """Return the records of each JSON Lines file, in name order."""
    store = open_store(url)
    paths = [info.path for info in store.list_objects("") if info.path.endswith(".jsonl")]
    return [list(map(json.loads, store.get(path).splitlines())) for path in paths]


def test_parquet_partitions_are_read_by_duckdb_and_pandas(url, tmp_path):
    titles = ["plain", "../a b/é=%2F+?#", "", None]
    partition_by = {"day": lambda record: date(2026, 1, 1 + record["id"] % 2), "title": lambda record: record["title"]}
    sink = ParquetSink(url, {"id": int, "title": str}, partition_by=partition_by)
    records = [{"id": index, "title": titles[index // 2 % 4]} for index in range(400)]
    for epoch in range(10):
        sink.publish(build_part(epoch + 1, records[40 * epoch : 40 * epoch + 40]))
    assert not list(download_objects(url, tmp_path / "staged").rglob("*.parquet"))
    sink.flush_output(EMPTY_PART, is_final=True)
    paths = list((directory := download_objects(url, tmp_path / "copy")).rglob("*.parquet"))
    assert [pyarrow.parquet.read_metadata(path).num_row_groups for path in paths] == [1] * 8
    rows = duckdb.sql(f"SELECT id, title, day FROM '{directory}/**/*.parquet' ORDER BY id").fetchall()
    assert rows == [(each["id"], each["title"], date(2026, 1, 1 + each["id"] % 2)) for each in records]
    assert sorted(pandas.read_parquet(directory, columns=["id"])["id"]) == [*range(400)]


def test_dictionary_column_keeps_its_type(tmp_path):
    sink = ParquetSink(tmp_path, {"name": pyarrow.dictionary(pyarrow.int8(), pyarrow.string())}, roll_s=1)
    names = [str(index) for index in range(600)]
    for epoch in range(2):
        sink.publish(build_part(epoch + 1, [{"name": name} for name in names[300 * epoch : 300 * epoch + 300]]))
    sink.flush_output(EMPTY_PART, is_final=True)
    assert duckdb.sql(f"FROM '{tmp_path}/*.parquet'").fetchall() == [(name,) for name in names]


def test_files_roll_once_in_each_period_also_across_workers(url, monkeypatch):
    first, second = (JsonLinesSink(url, roll_s=60) for _ in range(2))
    steps = [(10, first, []), (50, first, []), (70, first, [[1, 2, 3]]), (110, second, []), (125, second, [[4, 5]])]
    steps += [(300, JsonLinesSink(url, roll_s=60), [[6]])]
    expected = []
    for epoch, (time_s, sink, added) in enumerate(steps, 1):
        monkeypatch.setattr(roller, "time", type("Clock", (), {"time": lambda time_s=time_s: time_s}))
        sink.publish(build_part(epoch, [epoch]))
        sink.flush_output(EMPTY_PART, is_final=False)
        assert read_files(url) == (expected := expected + added)


def test_large_output_is_divided_and_removed_files_are_not_written_again(url, monkeypatch):
    monkeypatch.setattr(roller, "MAX_ROLL_BYTES", 2500)
    sink, parts = JsonLinesSink(url, roll_s=1), [build_part(epoch, [str(epoch) * 1000]) for epoch in range(1, 6)]
    for part in parts:
        sink.publish(part)
    sink.flush_output(EMPTY_PART, is_final=True)
    assert [[record[0] for record in file] for file in read_files(url)] == [["1", "2"], ["3", "4"], ["5"]]
    store = open_store(url)
    store.delete([info.path for info in store.list_objects("") if info.path.endswith(".jsonl")])
    for part in parts:
        sink.publish(part)
    sink.flush_output(EMPTY_PART, is_final=True)
    assert (read_files(url), [each for each in store.list_objects("") if "/parts/" in each.path]) == ([], [])


@pytest.mark.parametrize("seed", range(20))
def test_each_record_once_and_in_order_with_pauses_and_failures_at_any_request(tmp_path, monkeypatch, seed):
    """Before or after a request, a worker can fail, or pause while others publish, repeat parts and roll."""
    monkeypatch.setattr(roller, "MAX_ROLL_BYTES", 150)
    generator, parts, depth = random.Random(seed), [], 0

    def create_worker():
        sink = JsonLinesSink(tmp_path, roll_s=1)
        store = sink._rolled._store
        for name in ("create", "get", "delete", "list_objects"):
            setattr(store, name, partial(send_request, getattr(store, name)))
        return sink

    def send_request(request, *arguments, **options):
        interrupt_worker()
        result = request(*arguments, **options)
        if request.__name__ == "list_objects" and "/parts" in arguments[0] and result:
            # A listing has the objects that exist throughout, and any of those that are added meanwhile.
            interrupt_worker()
            paths = {info.path for info in result}
            result = [each for each in request(*arguments) if each.path in paths or generator.random() < 0.5]
        interrupt_worker()
        return result

    def interrupt_worker():
        nonlocal depth
        if depth < 2 and len(parts) < 60 and generator.random() < 0.08:
            depth += 1
            for _ in range(generator.randint(1, 5)):
                run_step()
            depth -= 1
        if len(parts) < 60 and generator.random() < 0.03:
            raise StoreUnavailableError("injected")

    def run_step():
        try:
            if (choice := generator.random()) < 0.6:
                epoch, part_index = divmod(len(parts), 2)
                parts.append(build_part(epoch + 1, [len(parts)], part_index, term_id=f"term{epoch // 10}"))
                JsonLinesSink(tmp_path, roll_s=1).publish(parts[-1])
            elif choice < 0.8 and parts:
                create_worker().publish(generator.choice(parts[-6:]))
            else:
                create_worker().flush_output(EMPTY_PART, is_final=True)
        except ConnectionError:
            pass

    while len(parts) < 60:
        run_step()
    create_worker().flush_output(EMPTY_PART, is_final=True)
    records = [record for file in read_files(str(tmp_path)) for record in file]
    assert sorted(records) == [*range(len(parts))]
    assert [record // 2 for record in records] == sorted(record // 2 for record in records)


def test_cursors_include_rolled_and_staged_parts_and_can_be_rewound(url):
    sink = JsonLinesSink(url, roll_s=1)
    assert sink.list_cursors(EMPTY_PART) == {}
    sink.publish(build_part(5, [1]))
    sink.flush_output(EMPTY_PART, is_final=True)
    sink.publish(build_part(3, [2], term_id="second"))
    assert sink.list_cursors(EMPTY_PART) == {"first": 5, "second": 3}
    with pytest.raises(RepairRequiredError, match="repeat_first") as raised:
        sink.rewind_cursors(EMPTY_PART, {"first": 2})
    run_printed_command(str(raised.value))
    sink.rewind_cursors(EMPTY_PART, {"first": 2})
    assert sink.list_cursors(EMPTY_PART) == {"first": 2, "second": 3}
    sink.flush_output(EMPTY_PART, is_final=True)
    assert read_files(url) == [[1], [2]]


def test_records_without_a_valid_partition_or_value_are_rejected(tmp_path):
    records = [{"id": 1, "day": "a"}, {"id": 1.5}, {"day": 1.5}, {"day": "é" * 100}, {"day": "\ud800"}, 7, {"id": 2}]
    with pytest.raises(RejectedRecordsError) as raised:
        ParquetSink(tmp_path, {"id": int}, partition_by=["day"]).publish(build_part(1, records))
    assert list(raised.value.reasons) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize(("columns", "partition_by"), [({"id": str}, "day"), ({"id": int}, "hour")])
def test_changed_schema_is_refused(tmp_path, columns, partition_by):
    ParquetSink(tmp_path, {"id": int}, partition_by="day").publish(build_part(1, [{"id": 1}]))
    with pytest.raises(ValueError, match=r"the schema changed.*partition_by \[day\], columns \[id: int64\]"):
        ParquetSink(tmp_path, columns, partition_by=partition_by).publish(build_part(2, [{}]))


def test_missing_bucket_is_named(s3_url):
    with pytest.raises(ConnectionError, match=r"cannot write to s3://missing/events: .*(does not exist|NoSuchBucket)"):
        JsonLinesSink("s3://missing/events").publish(build_part(1, [1]))


@pytest.mark.parametrize(
    ("location", "options"),
    [("s3://", {}), ("gs://bucket", {"roll_s": 1}), ("output", {"roll_s": 0}), ("output", {"partition_by": "a/b"})],
)
def test_invalid_option_is_refused(location, options):
    with pytest.raises(InvalidInputError, match="expected"):
        JsonLinesSink(location, **options)


def test_job_archives_each_record_once_through_a_rescale_a_crash_an_upgrade_and_a_cancellation(s3_url, tmp_path):
    def append_and_wait(ids):
        with open(tmp_path / "input" / "events.jsonl", "a") as file:
            file.writelines(json.dumps({"id": each, "day": each % 3}) + "\n" for each in ids)
        wait_until(lambda: len(read_table()) >= ids.stop, interval_s=0.3)

    def read_table():
        directory = download_objects(f"{s3_url}/table", tmp_path / str(time.monotonic_ns()))
        query = f"SELECT id, day FROM '{directory}/**/*.parquet' ORDER BY id"
        return duckdb.sql(query).fetchall() if any(directory.rglob("*.parquet")) else []

    def submit_job(lines_path):
        parameters = {"input": str(tmp_path / "input"), "url": s3_url, "lines": lines_path}
        submit_file(client, tmp_path / "job.py", parameters, settings_patch={"paused": True})

    def read_ids(lines_path):
        return [sorted(record["id"] for record in file) for file in read_files(s3_url + lines_path)]

    (tmp_path / "input").mkdir()
    (tmp_path / "job.py").write_text(JOB_SOURCE)
    with start_cluster(tmp_path, min_nodes=2) as cluster:
        client = cluster.create_client()
        submit_job("/old")
        append_and_wait(range(1000))
        rescale_and_wait(client, "archive", {"table": 3, "lines": 2})
        append_and_wait(range(1000, 2000))
        cluster.get_agents()[next(node.node_id for node in client.list_nodes() if node.jobs)].kill()
        append_and_wait(range(2000, 3000))
        assert read_ids("/old") == []
        submit_job("/new")
        assert wait_until(lambda: read_ids("/old")) == [[*range(3000)]]
        append_and_wait(range(3000, 4000))
        client.cancel_job("archive")
        wait_for_state(client, "archive", "cancelled")
        assert read_ids("/new") == [[*range(3000, 4000)]]
    assert read_table() == [(each, each % 3) for each in range(4000)]


def test_custom_sink_cannot_pass_parts_to_a_sink_that_nothing_flushes(tmp_path):
    publication = mock.Mock(sink=object())
    with pytest.raises(ValueError, match="subclass that sink instead"):
        JsonLinesSink(tmp_path, roll_s=1).write_part(build_part(1, [1], custom_publication=publication))


def test_failed_flush_is_a_stall_and_the_final_flush_is_retried(object_store, monkeypatch):
    def poll_until(condition):
        wait_until(lambda: sink_flusher.poll_flushes() and condition())

    monkeypatch.setattr(get_context(), "subtask_indexes", {"sink": [0]})
    monkeypatch.setattr(flusher, "_RETRY_DELAY_S", 0)
    sink, reports = mock.Mock(buffers_output=True), []
    sink.flush_output.side_effect = ConnectionError("refused")
    sink_flusher = flusher.SinkFlusher("job", {"sink": sink}, object_store, Lineage("id"), reports.append)
    poll_until(lambda: "sink 'sink' cannot flush its output" in sink_flusher.stall_reason)
    sink_flusher.start_final_flush()
    poll_until(lambda: sum(call.args[1] for call in sink.flush_output.call_args_list) >= 2)
    assert reports == [True]
    sink.flush_output.side_effect = None
    poll_until(lambda: reports == [True, False])
    assert sink_flusher.stall_reason == ""
