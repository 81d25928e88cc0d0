import pytest

from streamscale import get_context
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.engine.sink_repair import get_rewind_variable
from tests.engine.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


@pytest.mark.xfail(reason="A rewind repeats rows of a plain table", strict=True, raises=AssertionError)
def test_rewind_repeats_no_row(postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "a1"})
    run_sql(postgres_dsn, "CREATE TABLE output (id int)")
    sink, lineage = PostgresSink(postgres_dsn, "output"), Lineage("id").enter_term("a1", 0)
    for epoch in (1, 2):
        publish_ids(create_publisher(sink, lineage), epoch, epoch)
    publish_ids(create_publisher(sink, lineage.enter_term("b2", 1)), 2, 2)
    assert run_sql(postgres_dsn, "TABLE output") == [(1,), (2,)]


@pytest.mark.xfail(reason="A moved output file can return after a crash", strict=True, raises=AssertionError)
def test_file_that_a_consumer_has_taken_is_not_written_again(tmp_path):
    publish_ids(create_publisher(JsonLinesSink(tmp_path), Lineage("id")), 1, 1)
    next(tmp_path.glob("*.jsonl")).unlink()
    # The attempt crashes before the part's receipt is logged.
    publish_ids(create_publisher(JsonLinesSink(tmp_path), Lineage("id")), 1, 1)
    assert list(tmp_path.glob("*.jsonl")) == []
