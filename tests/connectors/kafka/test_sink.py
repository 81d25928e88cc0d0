"""The Kafka sink against a real broker. Each KafkaSink object stands for a worker."""

import gc
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock

import pytest
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from streamscale.api.connectors import RejectedRecordsError
from streamscale.api.sink_repair import RepairRequiredError
from streamscale.connectors import KafkaSink
from streamscale.connectors.kafka import cursor_topic
from streamscale.connectors.kafka.message_keys import decode_key, encode_key
from streamscale.connectors.kafka.messages import Messages
from streamscale.connectors.kafka.writer import TransactionalWriter
from streamscale.errors import InvalidInputError
from tests.support.output_parts import build_part
from tests.support.sink_repairs import run_printed_command
from tests.support.waiting import wait_until

# The methods of TransactionalWriter after which a worker is paused or killed, and the number of the call.
INTERRUPTION_POINTS = [
    ("__init__", 1),
    ("write_barrier", 1),
    ("_produce_messages", 1),
    ("_flush_messages", 2),  # the part's messages
    ("_flush_messages", 3),  # its cursor
    ("_commit_transaction", 2),
]


def create_sink(kafka, topic, config=(), **options):
    return KafkaSink(kafka.servers, topic, config=dict(config, log_level=0), **options)


def run_after_call(monkeypatch, method_name, call_number, action):
    """Call action(writer) once, when that call of the writer's method returns."""
    method, calls = getattr(TransactionalWriter, method_name), []

    def call_method(*arguments):
        result = method(*arguments)
        calls.append(None)
        if len(calls) == call_number:
            action(arguments[0])
        return result

    monkeypatch.setattr(TransactionalWriter, method_name, call_method)


def list_transactional_ids(kafka, topic):
    messages = kafka.read_messages(f"{topic}-streamscale-cursors")
    return {message.key() for message in messages if message.value() is None}


def find_rejections(sink, part):
    with pytest.raises(RejectedRecordsError) as raised:
        sink.publish(part)
    return raised.value.reasons


def test_repeated_parts_are_written_once(kafka):
    topic = kafka.create_topic()
    first, second = create_sink(kafka, topic), create_sink(kafka, topic)
    parts = [build_part(1, [0, 1]), build_part(2, [2]), build_part(2, [3], part_index=1), build_part(3, [4])]
    for sink, index in [(first, 0), (first, 0), (second, 0), (second, 1), (first, 1), (first, 2), (second, 3)]:
        sink.publish(parts[index])
    for part in parts:
        first.publish(part)
    assert kafka.read_records(topic) == [0, 1, 2, 3, 4]


@pytest.mark.parametrize(("method_name", "call_number"), INTERRUPTION_POINTS)
def test_paused_worker_resumes_after_its_successor(kafka, monkeypatch, method_name, call_number):
    topic = kafka.create_topic()
    successor, parts = create_sink(kafka, topic), [build_part(epoch, [epoch, -epoch]) for epoch in (1, 2, 3)]
    run_after_call(monkeypatch, method_name, call_number, lambda _: list(map(successor.publish, parts[:2])))
    create_sink(kafka, topic).publish(parts[0])
    successor.publish(parts[2])
    assert kafka.read_records(topic) == [1, -1, 2, -2, 3, -3]


@pytest.mark.parametrize(("method_name", "call_number"), INTERRUPTION_POINTS)
def test_part_of_a_killed_worker_is_written_once(kafka, monkeypatch, method_name, call_number):
    def kill_worker(writer):
        writer._producer = mock.Mock()  # It sends no abort request.
        raise SystemExit

    topic, part = kafka.create_topic(), build_part(1, [1, 2])
    run_after_call(monkeypatch, method_name, call_number, kill_worker)
    with pytest.raises(SystemExit):
        create_sink(kafka, topic).publish(part)
    successor = create_sink(kafka, topic)
    successor.list_cursors(part)
    successor.publish(part)
    successor.publish(build_part(2, [3]))
    assert kafka.read_records(topic) == [1, 2, 3]


def test_open_transaction_of_another_part_does_not_hide_a_cursor(kafka, monkeypatch):
    topic, part = kafka.create_topic(), build_part(2, [2])
    (first := create_sink(kafka, topic)).publish(build_part(1, [1]))
    (other := kafka.create_producer("other")).begin_transaction()
    kafka.produce_values(f"{topic}-streamscale-cursors", [b"1"], other, key=b"other")
    first.publish(part)
    successor = create_sink(kafka, topic)
    assert successor.list_cursors(part) == {"first": 1}
    with monkeypatch.context() as patch, pytest.raises(TimeoutError, match="open transaction blocks the cursors"):
        patch.setattr(cursor_topic, "REQUEST_TIMEOUT_S", 3)
        successor.publish(part)
    other.abort_transaction(30)
    successor.publish(part)
    assert kafka.read_records(topic) == [1, 2]


@pytest.mark.parametrize("seed", range(2))
def test_keys_that_change_workers_in_every_epoch_stay_in_order(kafka, seed):
    """Beside the owner of each part, a resumed worker repeats a random part of this or an earlier epoch."""
    topic, generator = kafka.create_topic(partition_count=3), random.Random(seed)
    workers, committed = [create_sink(kafka, topic) for _ in range(4)], []

    def publish_part(worker, part):
        def try_publication():
            with suppress(ConnectionError):
                return worker.publish(part) is None

        wait_until(try_publication)

    with ThreadPoolExecutor(len(workers)) as executor:
        for epoch in range(1, 11):
            owners = {key: generator.randrange(3) for key in range(20)}
            keys = [[key for key in owners if owners[key] == index] * 3 for index in range(3)]
            parts = [build_part(epoch, [epoch] * len(each), index, each) for index, each in enumerate(keys)]
            committed += parts
            list(executor.map(publish_part, workers, [*parts, generator.choice(committed[-6:])]))
    messages = kafka.read_messages(topic)
    for key in range(20):
        epochs = [int(message.value()) for message in messages if message.key() == str(key).encode()]
        assert epochs == sorted([*range(1, 11)] * 3)
    assert len(list_transactional_ids(kafka, topic)) == 3


def test_fenced_and_replaced_producers_are_released(kafka):
    def count_writers():
        gc.collect()
        return sum(type(each) is TransactionalWriter for each in gc.get_objects())

    topic, earlier_count = kafka.create_topic(), count_writers()
    workers = [create_sink(kafka, topic) for _ in range(2)]
    for epoch in range(1, 7):
        workers[epoch % 2].publish(build_part(epoch, [epoch], part_index=epoch // 5))
    assert count_writers() <= earlier_count + 2


def test_cursors_of_another_job_or_term_hide_nothing(kafka):
    topic = kafka.create_topic()
    sink = create_sink(kafka, topic)
    sink.publish(build_part(100, [1]))
    sink.publish(build_part(1, [2], cluster_id="other"))
    sink.publish(part := build_part(50, [3], term_id="second"))
    assert kafka.read_records(topic) == [1, 2, 3]
    assert create_sink(kafka, topic).list_cursors(part) == {"first": 100, "second": 50}


def test_rewind_lowers_the_listed_cursor_but_repeats_no_part(kafka):
    topic, parts = kafka.create_topic(), [build_part(epoch, [epoch], part_index=epoch % 2) for epoch in (1, 2, 3)]
    sink = create_sink(kafka, topic)
    for part in parts:
        sink.publish(part)
    with pytest.raises(RepairRequiredError, match="repeat_first") as raised:
        create_sink(kafka, topic).rewind_cursors(parts[0], {"first": 1})
    run_printed_command(str(raised.value))
    (restored := create_sink(kafka, topic)).rewind_cursors(parts[0], {"first": 1})
    restored.publish(parts[0])
    wait_until(lambda: create_sink(kafka, topic).list_cursors(parts[0]) == {"first": 1})
    assert kafka.read_records(topic) == [1, 2, 3]


def test_cursor_survives_compaction(kafka):
    topic = kafka.create_topic()
    cursors = kafka.create_topic(config={"cleanup.policy": "compact", "segment.ms": "50"})
    sink, epochs = create_sink(kafka, topic, cursor_topic=cursors), []
    sink.publish(idle_part := build_part(1, [0], part_index=1))

    def publish_until_compacted():
        epochs.append(len(epochs) + 1)
        sink.publish(build_part(epochs[-1], epochs[-1:]))
        return len(kafka.read_messages(cursors)) < len(epochs)

    wait_until(publish_until_compacted)
    for part in (idle_part, build_part(1, [1])):
        create_sink(kafka, topic, cursor_topic=cursors).publish(part)
    assert kafka.read_records(topic) == [0, *epochs]


def test_keys_headers_tombstones_and_times(kafka):
    topic = kafka.create_topic()
    records = [
        {"id": 7, "row": {"text": "é\n"}, "headers": {"trace": "a", "raw": b"\xff", "empty": None}},
        {"id": b"\xff", "row": None, "headers": None},
        {"id": None, "row": float("nan"), "headers": [("same", "1"), ("same", "2")]},
    ]
    sink = create_sink(kafka, topic, key="id", value="row", headers=lambda each: each["headers"], use_event_time=True)
    now_ms = round(time.time() * 1000)
    sink.publish(build_part(1, records, times_ms=[now_ms - 3, now_ms - 2, now_ms - 1]))
    assert [(each.key(), each.value(), each.headers(), each.timestamp()[1]) for each in kafka.read_messages(topic)] == [
        (b"7", '{"text":"é\\n"}'.encode(), [("trace", b"a"), ("raw", b"\xff"), ("empty", None)], now_ms - 3),
        (b"\xff", None, None, now_ms - 2),
        (None, b'"NaN"', [("same", b"1"), ("same", b"2")], now_ms - 1),
    ]


def test_default_key_and_partition_are_those_of_the_java_client(kafka):
    topic, start_ms = kafka.create_topic(partition_count=7), time.time() * 1000 - 1
    create_sink(kafka, topic).publish(build_part(1, [1, None, 3], keys=[21, "foobar", r"\xff"]))
    messages = {message.key(): message for message in kafka.read_messages(topic)}
    assert {key: message.value() for key, message in messages.items()} == {b"21": b"1", b"foobar": None, b"\xff": b"3"}
    # The hashes are those of org.apache.kafka.common.utils.Utils.murmur2.
    assert [messages[key].partition() for key in (b"21", b"foobar")] == [
        (value & 0x7FFFFFFF) % 7 for value in (-973932308, -790332482)
    ]
    assert all(message.timestamp()[1] >= start_ms for message in messages.values())


def test_message_keys_pass_through_a_job_unchanged():
    generator, pieces = random.Random(0), [b"\\", b"x", b"5c", b"ff", b"\xff", b"\xc3", b"\xa9", b"c3", b"a9", b"\0"]
    for _ in range(5000):
        key = b"".join(generator.choices(pieces, k=generator.randrange(8)))
        assert encode_key(decode_key(key)) == key
    assert encode_key(r"\xc3\xa9") == rb"\xc3\xa9"  # No message key is decoded to it.


def test_records_that_cannot_be_encoded_are_rejected(kafka):
    topic = kafka.create_topic()
    records = [{"id": 1}, {}, {"id": 1.5}, {"id": 2, "value": object()}, {"id": 3, "headers": {"a": 1}}, {"id": 4}]
    sink = create_sink(kafka, topic, key="id", headers=lambda record: record.get("headers"))
    reasons = find_rejections(sink, build_part(1, records))
    assert list(reasons) == [1, 2, 3, 4]
    assert "field 'id' is missing" in reasons[1] and "type float" in reasons[2] and "header 'a'" in reasons[4]
    reasons = find_rejections(create_sink(kafka, topic, encode=json.dumps), build_part(1, [1]))
    assert reasons == {0: "encode returned a value of type str; expected bytes"}
    assert kafka.query_offset(topic) == 0


def test_oversized_record_is_rejected_until_the_topic_allows_it(kafka):
    topic = kafka.create_topic(config={"max.message.bytes": "5000"})
    sink, records = create_sink(kafka, topic), ["x" * 4890, *["y" * 1000] * 100]
    sink.publish(build_part(1, records))
    part = build_part(2, ["small", "x" * 3_000_000])
    assert find_rejections(sink, part) == {
        1: f"the message needs 3000102 bytes, but max.message.bytes of Kafka topic {topic!r} is 5000"
    }
    entry = ConfigEntry("max.message.bytes", "4000000", incremental_operation=AlterConfigOpType.SET)
    kafka.admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])])

    def try_publication():
        with suppress(RejectedRecordsError):
            return sink.publish(part) is None

    wait_until(try_publication)
    assert kafka.read_records(topic) == records + part.batch.to_records()


def test_records_that_the_topic_refuses_are_rejected(kafka, monkeypatch):
    topic, now_ms = kafka.create_topic(config={"cleanup.policy": "compact"}), round(time.time() * 1000)
    sink = create_sink(kafka, topic, key=lambda record: record or None, use_event_time=True)
    assert "has no key" in find_rejections(sink, build_part(1, [1, 0], times_ms=now_ms))[1]
    part = build_part(1, [1, 1, 1], times_ms=[now_ms, now_ms + 10**7, now_ms])
    assert find_rejections(sink, part) == {
        1: f"the event time violates message.timestamp.after.max.ms of Kafka topic {topic!r}"
    }
    # As for a rule that only the broker knows.
    monkeypatch.setattr(Messages, "find_violations", lambda *_: ())
    assert find_rejections(sink, part) == {1: f"Kafka topic {topic!r} refuses the message: INVALID_TIMESTAMP"}
    sink.publish(build_part(1, [1, 1], times_ms=now_ms))
    assert kafka.read_records(topic) == [1, 1]


def test_missing_topic_is_named_and_not_created(kafka):
    sink, part = create_sink(kafka, "missing"), build_part(1, [1])
    with pytest.raises(ConnectionError, match="cannot write to Kafka topic 'missing': UNKNOWN_TOPIC_OR_PART"):
        sink.publish(part)
    assert not [name for name in kafka.admin.list_topics(timeout=30).topics if name.startswith("missing")]
    kafka.create_topic(name="missing")
    sink.publish(part)
    assert kafka.read_records("missing") == [1]


def test_cursor_topic_with_a_retention_time_is_refused(kafka):
    sink = create_sink(kafka, kafka.create_topic(), cursor_topic=kafka.create_topic())
    with pytest.raises(ValueError, match=r"has cleanup\.policy=delete; expected compact"):
        sink.publish(build_part(1, [1]))


@pytest.mark.parametrize("options", [{"cursor_topic": "events"}, {"headers": {"trace": "1"}}])
def test_invalid_option_is_refused(options):
    with pytest.raises(InvalidInputError, match="expected"):
        KafkaSink("127.0.0.1:1", "events", **options)
