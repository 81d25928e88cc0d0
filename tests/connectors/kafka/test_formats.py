"""Avro and Protobuf through a real broker and registry. The peers are the serializers of Confluent's library."""

import itertools
import json
import random
from contextlib import closing, suppress
from datetime import UTC, datetime

import pytest
from confluent_kafka.schema_registry import Schema, SchemaReference
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer, ProtobufSerializer
from confluent_kafka.serialization import SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, struct_pb2, text_format, timestamp_pb2

from streamscale.api.connectors import RejectedRecordsError
from streamscale.connectors import Avro, KafkaSink, Protobuf
from streamscale.connectors.formats import schema_registry
from streamscale.connectors.formats.base import is_decode_error
from streamscale.connectors.record_parsing import RECORD_ERRORS
from streamscale.errors import InvalidInputError
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file
from tests.support.kafka.schema_registry import RegistryProxy, start_schema_registry
from tests.support.kafka.topics import Topic, read_indexes
from tests.support.output_parts import build_part
from tests.support.waiting import wait_until

TIME = datetime(2026, 1, 2, tzinfo=UTC)
INDEX_FIELD = {"name": "index", "type": "long"}
TIME_FIELD = {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}
PROTO_FILE = """
name: "heartbeat.proto" syntax: "proto3"
dependency: "google/protobuf/struct.proto" dependency: "google/protobuf/timestamp.proto"
enum_type { name: "State" value { name: "PLAYING" number: 0 } value { name: "PAUSED" number: 1 } }
message_type { name: "Title" field { name: "name" number: 1 type: TYPE_STRING } }
message_type {
  name: "Heartbeat"
  field { name: "index" number: 1 type: TYPE_INT64 }
  field { name: "token" number: 2 type: TYPE_BYTES }
  field { name: "states" number: 3 type: TYPE_ENUM type_name: "State" label: LABEL_REPEATED }
  field { name: "previous" number: 4 type: TYPE_MESSAGE type_name: "Heartbeat" }
  field { name: "titles" number: 5 type: TYPE_MESSAGE type_name: "Heartbeat.TitlesEntry" label: LABEL_REPEATED }
  field { name: "at" number: 6 type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" }
  field { name: "extra" number: 7 type: TYPE_MESSAGE type_name: ".google.protobuf.Struct" }
  field { name: "bitrate" number: 8 type: TYPE_INT32 oneof_index: 0 }
  field { name: "quality" number: 9 type: TYPE_STRING oneof_index: 0 }
  oneof_decl { name: "level" }
  nested_type {
    name: "TitlesEntry" options { map_entry: true }
    field { name: "key" number: 1 type: TYPE_INT32 }
    field { name: "value" number: 2 type: TYPE_MESSAGE type_name: "Title" }
  }
}
"""
EMPTY_HEARTBEAT = {"index": 0, "token": b"", "states": [], "titles": {}} | dict.fromkeys(
    ["previous", "at", "extra", "bitrate", "quality"]
)
FULL_HEARTBEAT = {
    "index": 2**62 + 1,
    "token": b"\xff",
    "states": ["PAUSED", "PLAYING", 7],
    "previous": EMPTY_HEARTBEAT,
    "titles": {3: {"name": "é"}},
    "at": {"seconds": 5, "nanos": 1},
    "extra": {"fields": [1.5, None, {"a": "b"}]},
    "bitrate": 0,
    "quality": None,
}


def build_heartbeat_type():
    pool = descriptor_pool.DescriptorPool()
    for module in (struct_pb2, timestamp_pb2):
        pool.AddSerializedFile(module.DESCRIPTOR.serialized_pb)
    file = pool.Add(text_format.Parse(PROTO_FILE, descriptor_pb2.FileDescriptorProto()))
    return message_factory.GetMessageClass(file.message_types_by_name["Heartbeat"])


Heartbeat = build_heartbeat_type()


@pytest.fixture(scope="module")
def registry_port(tmp_path_factory):
    with start_schema_registry(tmp_path_factory.mktemp("registry")) as port:
        yield port


@pytest.fixture
def registry(registry_port, monkeypatch):
    monkeypatch.setitem(schema_registry._DEFAULT_CONFIG, "timeout", 60)  # A new JVM's first replies are slow.
    with closing(RegistryProxy(registry_port)) as proxy:
        yield proxy


def build_schema(*fields, name="Heartbeat"):
    return json.dumps({"type": "record", "name": name, "fields": fields})


def serialize_avro(registry, schema, record):
    return AvroSerializer(registry.client, schema)(record, SerializationContext("events", "value"))


def publish_records(topic, records, encode):
    KafkaSink(topic.kafka.servers, topic.name, encode=encode).publish(build_part(1, records))
    return [message.value() for message in topic.kafka.read_messages(topic.name)]


def test_avro_source_reads_each_version_and_dead_letters_malformed_values(kafka, registry):
    topic, extra_field = Topic(kafka), {"name": "cdn", "type": "string", "default": "none"}
    old_schema, new_schema = build_schema(INDEX_FIELD, TIME_FIELD), build_schema(INDEX_FIELD, TIME_FIELD, extra_field)
    first = serialize_avro(registry, old_schema, {"index": 0, "at": TIME})
    other = serialize_avro(registry, build_schema({"name": "index", "type": "string"}), {"index": "x"})
    last = serialize_avro(registry, new_schema, {"index": 1, "at": TIME, "cdn": "a"})
    kafka.produce_values(topic.name, [first, first[:-1], b"{}", b"\0\0\0\1\0\0", b"", other, last])
    job = topic.start_job(decode=Avro(registry.url, new_schema), key="index", time="at", time_format="ms")
    assert read_indexes(job, 2) == [0, 1]
    assert [record["cdn"] for batch in job.batches for record in batch.to_records()] == ["none", "a"]
    assert job.batches[0].times_ms[0] == TIME.timestamp() * 1000
    assert [(each.partition, each.offset) for each in job.dead_letters] == [(f"{topic.name}-0", n) for n in range(1, 6)]
    assert "no schema with the ID 256" in job.dead_letters[2].reason


def test_avro_schema_with_references(registry):
    def register_record(name, fields, references=()):
        references = [SchemaReference(each, each, 1) for each in references]
        registry.client.register_schema(name, schema := Schema(build_schema(*fields, name=name), "AVRO", references))
        return schema

    register_record("Leaf", [INDEX_FIELD])
    register_record("Branch", [{"name": "leaf", "type": "Leaf"}], ["Leaf"])
    fields = [{"name": "branch", "type": "Branch"}, {"name": "leaf", "type": "Leaf"}]
    record = {"branch": {"leaf": {"index": 1}}, "leaf": {"index": 2}}
    content = serialize_avro(registry, register_record("Root", fields, ["Branch", "Leaf"]), record)
    assert Avro(registry.url).decode_value(content) == record


@pytest.mark.parametrize("failure", [(401, {"error_code": 401}), (500, "no JSON object"), (404, {"error_code": 404})])
def test_registry_failure_is_no_dead_letter(kafka, registry, failure):
    topic, schema = Topic(kafka), build_schema(INDEX_FIELD)
    kafka.produce_values(topic.name, [content := serialize_avro(registry, schema, {"index": 0})])
    registry.failures = itertools.repeat(failure)
    job = topic.start_job(decode=Avro(registry.url))
    with pytest.raises(ConnectionError, match=f"cannot look up schema {int.from_bytes(content[:5])} in the schema"):
        read_indexes(job, 1)
    with pytest.raises(ConnectionError, match=f"cannot register the schema of subject '{topic.name}-value'"):
        publish_records(topic, [{"index": 1}], Avro(registry.url, schema))
    registry.failures = iter(())
    job.restart()
    assert (read_indexes(job, 1), job.dead_letters) == ([0], [])


def test_schema_that_a_replica_does_not_have_yet_is_no_dead_letter(registry, monkeypatch):
    monkeypatch.setattr(schema_registry, "_REPLICATION_TIMEOUT_S", 60)
    content = serialize_avro(registry, build_schema(INDEX_FIELD), {"index": 1})
    registry.failures = iter([(404, {"error_code": 40403, "message": "Schema not found"})] * 3)
    assert Avro(registry.url).decode_value(content) == {"index": 1}


def test_unknown_schema_ids_cost_only_one_wait(registry, monkeypatch):
    monkeypatch.setattr(schema_registry, "_REPLICATION_TIMEOUT_S", 0.5)
    monkeypatch.setattr(schema_registry, "_MIN_WAIT_INTERVAL_S", 3600)
    decode, request_counts = Avro(registry.url).decode_value, []
    for schema_id in range(1000, 1010):
        with pytest.raises(ValueError, match=f"no schema with the ID {schema_id}"):
            decode(schema_id.to_bytes(5))
        request_counts.append(registry.request_count)
    assert request_counts[-1] == request_counts[0] + 9


@pytest.mark.parametrize("schema", ['"bytes"', '{"type": "bytes"}'])
def test_bytes_schema_has_no_length_prefix(registry, schema):
    content, message_format = serialize_avro(registry, schema, b"\2ab"), Avro(registry.url, schema)
    assert message_format.decode_value(content) == b"\2ab"
    assert AvroDeserializer(registry.client)(message_format.create_encoder("bytes")(b"\2ab")) == b"\2ab"


def test_avro_sink_registers_its_schema_and_rejects_records_that_do_not_match(kafka, registry):
    topic, encode = Topic(kafka), Avro(registry.url, "\ufeff" + build_schema(INDEX_FIELD, TIME_FIELD))
    records = [{"index": 1, "at": TIME}, {"index": 1.5, "at": TIME}, {"at": TIME}, {"index": 2**63, "at": TIME}, 5]
    with pytest.raises(RejectedRecordsError, match=r"Heartbeat\.index") as raised:
        publish_records(topic, records, encode)
    assert list(raised.value.reasons) == [1, 2, 3, 4]
    content, tombstone = publish_records(topic, [records[0], None], encode)
    assert (AvroDeserializer(registry.client)(content), tombstone) == (records[0], None)
    assert registry.client.get_latest_version(f"{topic.name}-value").schema_id == int.from_bytes(content[:5])


def test_sink_without_auto_register_waits_for_its_schema(kafka, registry):
    topic, schema = Topic(kafka), build_schema(INDEX_FIELD)
    encode = Avro(registry.url, schema, subject="shared", auto_register=False)
    with pytest.raises(ConnectionError, match="cannot look up the schema of subject 'shared'"):
        publish_records(topic, [{"index": 1}], encode)
    schema_id = registry.client.register_schema("shared", Schema(schema, "AVRO"))
    assert publish_records(topic, [{"index": 1}], encode) == [schema_id.to_bytes(5) + b"\2"]


def test_protobuf_source_reads_plain_and_framed_values_and_dead_letters_truncated_ones(kafka, registry):
    topic, message = Topic(kafka), Heartbeat(**FULL_HEARTBEAT)
    framed = ProtobufSerializer(Heartbeat, registry.client)(message, SerializationContext("events", "value"))
    kafka.produce_values(topic.name, [framed, framed[:-1], b"\0\0", message.SerializeToString(), b""])
    job = topic.start_job(decode=Protobuf(Heartbeat))
    read_indexes(job, 3)
    records = [record for batch in job.batches for record in batch.to_records()]
    assert records == [FULL_HEARTBEAT, FULL_HEARTBEAT, EMPTY_HEARTBEAT]
    assert [(each.partition, each.offset) for each in job.dead_letters] == [(f"{topic.name}-0", n) for n in (1, 2)]


def test_decode_error_of_a_custom_function_is_a_dead_letter(kafka):
    kafka.produce_values((topic := Topic(kafka)).name, [b"\x08", b"\x08\x01"])
    job = topic.start_job(decode=lambda content: {"index": Heartbeat.FromString(content).index})
    assert (read_indexes(job, 1), [letter.offset for letter in job.dead_letters]) == ([1], [0])


def test_protobuf_sink_writes_what_the_source_has_read(kafka, registry):
    message = Heartbeat(**FULL_HEARTBEAT)
    records = [Protobuf(Heartbeat).decode_value(message.SerializeToString()), {}]
    assert [*map(Heartbeat.FromString, publish_records(Topic(kafka), records, Protobuf(Heartbeat)))] == [
        message,
        Heartbeat(),
    ]
    contents = publish_records(topic := Topic(kafka), records, Protobuf(Heartbeat, registry.url))
    serialize, context = ProtobufSerializer(Heartbeat, registry.client), SerializationContext(topic.name, "value")
    assert (ProtobufDeserializer(Heartbeat)(contents[0]), contents[1]) == (message, serialize(Heartbeat(), context))
    with pytest.raises(RejectedRecordsError) as raised:
        publish_records(Topic(kafka), [{"other": 1}, {"index": "1"}, {"bitrate": 2**40}, 5, {}], Protobuf(Heartbeat))
    assert list(raised.value.reasons) == [0, 1, 2, 3]


def test_corrupt_values_raise_only_errors_that_make_dead_letters(registry):
    choice = {"name": "choice", "type": ["null", "string", {"type": "array", "items": "double"}]}
    avro_content = serialize_avro(registry, build_schema(TIME_FIELD, choice), {"at": TIME, "choice": [1.0, 2.0]})
    protobuf_content = b"\0\0\0\0\1\2\2" + Heartbeat(**FULL_HEARTBEAT).SerializeToString()
    generator, error_count = random.Random(0), 0
    for message_format, content in [(Avro(registry.url), avro_content), (Protobuf(Heartbeat), protobuf_content)]:
        for _ in range(5000):
            start = generator.randrange(5, len(content))
            corrupt = content[:start] + generator.randbytes(generator.randrange(12)) + content[start + 2 :]
            try:
                with suppress(RECORD_ERRORS):
                    message_format.decode_value(corrupt)
            except Exception as error:
                assert is_decode_error(error), corrupt
                error_count += 1
    assert error_count


def test_invalid_format_is_refused(registry):
    for create in (
        lambda: Avro(registry.url, "{"),
        lambda: Avro(registry.url, {"type": "integer"}),
        lambda: Protobuf(Heartbeat()),
        lambda: KafkaSink("127.0.0.1:1", "events", encode=Avro(registry.url)),
    ):
        with pytest.raises(InvalidInputError):
            create()


def test_job_converts_avro_to_protobuf_through_a_rescale_and_a_crash(kafka, registry, tmp_path):
    (tmp_path / "job.py").write_text(
        "from google.protobuf.wrappers_pb2 import Int64Value\n"
        "from streamscale import Job\n"
        "from streamscale.connectors import Avro, KafkaSink, KafkaSource, Protobuf\n"
        f"servers, url = {kafka.servers!r}, {registry.url!r}\n"
        "job = Job('convert')\n"
        f"events = job.source('events', KafkaSource(servers, {(source := kafka.create_topic(2))!r}, key='value', "
        "decode=Avro(url)))\n"
        f"events.sink('output', KafkaSink(servers, {(sink := kafka.create_topic())!r}, "
        "encode=Protobuf(Int64Value, url)))\n"
    )
    schema, decode = build_schema({"name": "value", "type": "long"}), Protobuf(Heartbeat).decode_value

    def produce_and_wait(indexes):
        values = [serialize_avro(registry, schema, {"value": index}) for index in indexes]
        kafka.produce_values(source, [*values, values[0][:5]], partition=indexes.start % 2)
        wait_until(lambda: len(kafka.read_messages(sink)) >= indexes.stop, interval_s=0.2)

    with start_cluster(tmp_path, min_nodes=2) as cluster:
        client = cluster.create_client()
        submit_file(client, tmp_path / "job.py", settings_patch={"paused": True})
        produce_and_wait(range(5))
        rescale_and_wait(client, "convert", {"events": 2})
        produce_and_wait(range(5, 10))
        cluster.get_agents()[next(node.node_id for node in client.list_nodes() if node.jobs)].kill()
        produce_and_wait(range(10, 15))
        letters = OutputReader(client, "convert", "dead-letters")
        wait_until(lambda: len(letters.read_records()) == 3)
    assert sorted(decode(message.value())["index"] for message in kafka.read_messages(sink)) == [*range(15)]
