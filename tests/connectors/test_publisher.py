"""Sinks that are ahead of a restored store, or that reject committed records."""

import json
from unittest import mock

import pytest
import xxhash

from streamscale import Batch, Sink, get_context
from streamscale.api.sink_repair import get_dead_letter_variable, get_rewind_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.engine.publishing.publisher import Publisher
from streamscale.records.encoding import encode_batch, encode_json_lines
from tests.support.services import run_sql
from tests.support.unreadable_parts import encode_unreadable_part


@pytest.fixture(autouse=True)
def variables(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {})
    return get_context().variables


@pytest.fixture(params=["files", "postgres"])
def destination(request, tmp_path):
    """Return a sink, and a function that returns its sorted IDs."""
    if request.param == "files":
        paths = lambda: sorted(tmp_path.glob("*.jsonl"))  # noqa: E731
        return JsonLinesSink(tmp_path), lambda: [json.loads(path.read_text())["id"] for path in paths()]
    dsn = request.getfixturevalue("postgres_dsn")
    run_sql(dsn, "CREATE TABLE events (id int PRIMARY KEY)")
    return PostgresSink(dsn, "events", upsert_on="id"), lambda: sorted(row[0] for row in run_sql(dsn, "TABLE events"))


def create_publisher(sink, lineage, request_checkpoint=None):
    return Publisher("job", 1, {"output": sink}, None, lineage, request_checkpoint, {})


def publish_ids(publisher, epoch, *ids):
    content = encode_batch(Batch.from_records(ids, 0, [{"id": value} for value in ids]))
    publisher.add_part(OutputRef(OutputInfo("output", epoch, 0, len(ids), xxhash.xxh3_64_intdigest(content)), content))
    publisher.committed_epoch = epoch
    return publisher.publish_next()


@pytest.mark.parametrize(("term_id", "term_name"), [("", "initial"), ("a1", "a1")])
def test_sink_ahead_of_a_restored_store_stalls_until_it_is_rewound(destination, variables, term_id, term_name):
    sink, read_ids = destination
    lineage = Lineage("id").enter_term(term_id, 0)
    for epoch in (1, 2):
        assert publish_ids(create_publisher(sink, lineage), epoch, epoch) == epoch
    assert publish_ids(create_publisher(sink, lineage.enter_term("x2", 2)), 3, 3) == 3

    restored = create_publisher(sink, lineage.enter_term("c3", 1))
    assert publish_ids(restored, 7, 2) is None
    assert "is ahead" in restored.stall_reason
    assert f"repair-sink job output --rewind {term_name},x2`" in restored.stall_reason
    variables[get_rewind_variable("output")] = "x2"
    assert restored.publish_next() is None
    variables[get_rewind_variable("output")] = f"{term_name},x2"
    assert [restored.publish_next(), publish_ids(restored, 8, 3)] == [7, 8]
    variables.clear()
    assert publish_ids(create_publisher(sink, lineage.enter_term("c3", 1).enter_term("d4", 8)), 9, 4) == 9
    assert read_ids() == [1, 2, 3, 4]


def test_rejected_records_are_committed_as_dead_letters_before_the_rest_is_published(postgres_dsn, variables):
    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY)")
    publisher = create_publisher(PostgresSink(postgres_dsn, "events"), Lineage("id"), request_checkpoint := mock.Mock())
    assert publish_ids(publisher, 1, 1, 2**40, 2, 1) is None
    assert f"key {2**40} in epoch 1" in publisher.stall_reason
    assert publisher.take_dead_letters(2) == []

    variables[get_dead_letter_variable("output")] = "1"
    assert publisher.publish_next() is None
    request_checkpoint.assert_called_once()
    assert [(each.offset, each.record) for each in publisher.take_dead_letters(2)] == [
        (1, {"id": 2**40}),
        (3, {"id": 1}),
    ]
    assert (publisher.publish_next(), run_sql(postgres_dsn, "TABLE events")) == (None, [])
    publisher.committed_epoch = 2
    assert (publisher.publish_next(), run_sql(postgres_dsn, "TABLE events")) == (1, [(1,), (2,)])
    assert publish_ids(publisher, 3, 2) is None
    assert "--dead-letter 3" in publisher.stall_reason


def test_rewind_deletes_exactly_the_rows_of_lost_commits(postgres_dsn, variables):
    run_sql(postgres_dsn, "CREATE TABLE output (id int, streamscale_commit text); INSERT INTO output VALUES (0)")
    sink, lineage = PostgresSink(postgres_dsn, "output"), Lineage("id").enter_term("a1", 0)
    for epoch in (9, 10):
        publish_ids(create_publisher(sink, lineage), epoch, epoch)
    variables[get_rewind_variable("output")] = "a1"
    restored = create_publisher(sink, lineage.enter_term("b2", 9))
    # Epoch 9 was committed before the backup and published after it, so it is sent again.
    assert [publish_ids(restored, 9, 9), publish_ids(restored, 10, 10)] == [9, 10]
    assert run_sql(postgres_dsn, "SELECT id FROM output ORDER BY id") == [(0,), (9,), (10,)]


def test_newer_backup_restores_the_files_that_an_older_one_withdrew(tmp_path, variables):
    sink, lineage = JsonLinesSink(tmp_path), Lineage("id").enter_term("a1", 0)
    for epoch in (1, 2, 3):
        publish_ids(create_publisher(sink, lineage), epoch, epoch)
    variables[get_rewind_variable("output")] = "a1"
    assert publish_ids(create_publisher(sink, lineage.enter_term("b2", 1)), 2, 2) == 2
    variables[get_rewind_variable("output")] = "b2"
    assert publish_ids(create_publisher(sink, lineage.enter_term("c3", 2)), 3, 3) == 3
    assert [json.loads(path.read_text())["id"] for path in sorted(tmp_path.glob("*.jsonl"))] == [1, 2, 3]


async def publish_asynchronously(_sink, _part):
    pass


def publish_lazily(_sink, part):
    yield part


@pytest.mark.parametrize("method", [publish_asynchronously, publish_lazily])
def test_part_is_not_published_by_a_method_whose_body_has_not_run(method):
    publisher = create_publisher(type("CustomSink", (Sink,), {"publish": method})(), Lineage("id"))
    assert publish_ids(publisher, 1, 1) is None
    assert "without async and yield" in publisher.stall_reason


@pytest.mark.parametrize("dtype", ["numbers", "<c8"])
def test_unreadable_part_of_an_earlier_release_becomes_a_dead_letter(destination, variables, dtype):
    sink, read_ids = destination
    publisher, content = create_publisher(sink, Lineage("id"), mock.Mock()), encode_unreadable_part(dtype)
    publisher.add_part(OutputRef(OutputInfo("output", 1, 0, 1, xxhash.xxh3_64_intdigest(content)), content))
    publisher.committed_epoch = 1
    assert publisher.publish_next() is None
    assert "repair-sink job output --dead-letter 1`" in publisher.stall_reason
    variables[get_dead_letter_variable("output")] = "1"
    assert publisher.publish_next() is None
    assert json.loads(encode_json_lines(publisher.take_dead_letters(1)))["partition"] == "epoch 1 part 0"
    assert (publisher.publish_next(), publish_ids(publisher, 2, 2), read_ids()) == (1, 2, [2])
