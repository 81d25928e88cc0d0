"""Parts of which a custom sink wrote only the first calls under release 0.5."""

import json

import pytest
import xxhash

from streamscale import Batch
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.records.encoding import encode_batch
from tests.connectors.test_custom_sink_calls import LINEAGE, FunctionSink
from tests.connectors.test_postgres_table_cursors import select_key
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql

# As release 0.5 stored them after the calls for the keys 1 and 2.
STORED_ROWS = """
CREATE TABLE events (id int);
CREATE TABLE streamscale_cursors (
    cluster_id text, job text, sink text, key_group integer, epoch bigint NOT NULL,
    PRIMARY KEY (cluster_id, job, sink, key_group)
);
INSERT INTO events VALUES (1), (2);
INSERT INTO streamscale_cursors VALUES
    ('id/a1/public.events', 'job', 'output', 0, 1),
    ('transaction:chunks/id/a1/public.events', 'job', '0/0/output', 0, 16777217),
    ('id/a1/public.events/1', 'job', 'output', 0, 1),
    ('transaction:chunks/id/a1/public.events', 'job', '0/1/output', 0, 16777218);
"""


def divide_by_key(sink):
    return FunctionSink(lambda part: [sink.publish(select_key(part, key)) for key in part.batch.keys])


def publish_inherited_part(sink):
    content = encode_batch(Batch.from_records([1, 2, 3, 4], 0, [{"id": each} for each in (1, 2, 3, 4)]))
    publisher = create_publisher(sink, LINEAGE)
    publisher.add_inherited_part(OutputRef(OutputInfo("output", 1, 0, 4, xxhash.xxh3_64_intdigest(content)), content))
    publisher.committed_epoch = publisher.publish_epoch = 1
    assert publisher.publish_next() == 1, publisher.stall_reason
    return publisher


def read_ids(directory):
    return [json.loads(line)["id"] for path in sorted(directory.glob("*.jsonl")) for line in path.read_text().split()]


@pytest.mark.parametrize("wrap_sink", [divide_by_key, lambda sink: sink], ids=["custom", "replaced"])
def test_table_gets_the_remaining_calls_once(postgres_dsn, wrap_sink):
    run_sql(postgres_dsn, STORED_ROWS)
    for _ in range(2):
        publisher = publish_inherited_part(wrap_sink(PostgresSink(postgres_dsn, "events")))
    assert publish_ids(publisher, 2, 5, 6) == 2
    assert run_sql(postgres_dsn, "TABLE events") == [(each,) for each in range(1, 7)]


@pytest.mark.parametrize(
    "files", [{"000000": [1], "000000000001": [2]}, {"000000": [1, 2, 3, 4]}], ids=["release 0.5", "without cursors"]
)
def test_directory_gets_the_remaining_calls_once(tmp_path, files):
    for indexes, ids in files.items():
        lines = [f'{{"id":{each}}}\n' for each in ids]
        (tmp_path / f"job+output+id+000000000001+{indexes}+a1.jsonl").write_text("".join(lines))
    for _ in range(2):
        publish_inherited_part(divide_by_key(JsonLinesSink(tmp_path)))
    assert read_ids(tmp_path) == [1, 2, 3, 4]
