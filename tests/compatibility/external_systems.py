"""The input files, Kafka topic, sink directories and PostgreSQL table of connector_job.py."""

import json
import re
import struct
from contextlib import ExitStack, closing, contextmanager, suppress

import pyarrow.parquet
import pytest
from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient

from streamscale.transport.proxy import TcpProxy
from tests.connectors.test_kafka import MockBroker
from tests.support.services import run_sql

KEY_COUNT = 20
PARTITION_COUNT = 4
STORED_TOPIC_ID = b"stored-topic-id."
STORED_TIME_MS = 1_700_000_000_000  # A stored position has the timestamp of its last message.


class TopicIdProxy(TcpProxy):
    """The mock broker draws a new topic ID in each run. This proxy presents it as STORED_TOPIC_ID."""

    def __init__(self, target_port, topic_id):
        self._replacements = {topic_id: STORED_TOPIC_ID, STORED_TOPIC_ID: topic_id}
        super().__init__(target_port, lambda: None)

    def _copy_bytes(self, source, destination, _must_hold):
        pattern = re.compile(b"|".join(map(re.escape, self._replacements)))
        with suppress(OSError):
            while chunk := source.recv(1 << 20):
                destination.sendall(pattern.sub(lambda match: self._replacements[match[0]], chunk))


class ExternalSystems:
    def __init__(self, directory, dsn, broker):
        self._directory, self._dsn, self._broker = directory, dsn, broker

    def append_files(self, numbers):
        (self._directory / "input").mkdir(exist_ok=True)
        for partition in range(PARTITION_COUNT):
            with open(self._directory / "input" / f"events-{partition}.jsonl", "ab") as file:
                file.write(b"".join(value + b"\n" for value in encode_events(numbers, partition)))

    def produce_messages(self, numbers):
        for partition in range(PARTITION_COUNT):
            self._broker.produce_values(partition, encode_events(numbers, partition), timestamp_ms=STORED_TIME_MS)

    def read_lines(self):
        lines = (line for path in self._directory.glob("lines/*.jsonl") for line in path.read_text().splitlines())
        return sorted(tuple(json.loads(line).values()) for line in lines)

    def read_rows(self):
        return sorted(run_sql(self._dsn, "SELECT number, balance, count FROM balances"))

    def read_parquet_numbers(self):
        tables = map(pyarrow.parquet.read_table, self._directory.glob("parquet/*.parquet"))
        return sorted(number for table in tables for number in table["number"].to_pylist())


def encode_events(numbers, partition):
    selected = (number for number in numbers if number % PARTITION_COUNT == partition)
    return [json.dumps({"key": number % KEY_COUNT, "number": number}).encode() for number in selected]


@contextmanager
def start_external_systems(directory, dsn):
    """Start the broker, and set the environment variables that the processes of a later cluster inherit."""
    with ExitStack() as stack, pytest.MonkeyPatch.context() as monkeypatch:
        broker = stack.enter_context(closing(MockBroker()))
        client = AdminClient({"bootstrap.servers": broker.servers})
        uuid = client.describe_topics(TopicCollection(["events"]))["events"].result(60).topic_id
        topic_id = struct.pack(">qq", uuid.get_most_significant_bits(), uuid.get_least_significant_bits())
        for node in client.list_topics(timeout=60).brokers.values():
            proxy = stack.enter_context(closing(TopicIdProxy(node.port, topic_id)))
            broker.call_mock("broker_set_host_port", node.id, b"127.0.0.1", proxy.port)
        del client
        monkeypatch.setenv("STORED_JOB_DIRECTORY", str(directory))
        monkeypatch.setenv("STORED_JOB_SERVERS", f"127.0.0.1:{proxy.port}")
        monkeypatch.setenv("STORED_JOB_DSN", dsn)
        yield ExternalSystems(directory, dsn, broker)
