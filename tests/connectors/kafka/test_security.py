"""The source and the sink over SASL and TLS, with the ACLs that the manual lists."""

from contextlib import suppress

import pytest
from confluent_kafka.admin import AclBinding

from streamscale.connectors import KafkaSink, KafkaSource
from streamscale.connectors.kafka import clients
from streamscale.redaction import redact_text
from tests.support.kafka.cluster import TIMEOUT_S, USER_NAME
from tests.support.output_parts import build_part
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


def allow_operations(kafka, resource_type, name, *operations, pattern="literal"):
    bindings = [
        AclBinding(resource_type, name, pattern, f"User:{USER_NAME}", "*", each, "allow") for each in operations
    ]
    for request in kafka.admin.create_acls(bindings).values():
        request.result(TIMEOUT_S)


def wait_for_failure(connect, cause):
    """An ACL takes effect shortly after its creation."""

    def has_failure():
        with pytest.raises(ConnectionError) as raised:
            connect()
        print(raised.value)
        return cause in redact_text(str(raised.value))

    wait_until(has_failure, description=cause)


def wait_for_success(connect):
    def try_connection():
        with suppress(ConnectionError):
            return connect() or True

    return wait_until(try_connection)


def test_source_needs_only_to_read_its_topic(kafka):
    topic = kafka.create_topic()
    kafka.produce_values(topic, [{"index": 0}])

    def read_records():
        job = SourceJob(lambda: KafkaSource(kafka.secure_servers, topic, config=kafka.secure_config))
        return wait_until(job.read_records)

    wait_for_failure(read_records, f"cannot read Kafka topic {topic!r}: TOPIC_AUTHORIZATION_FAILED")
    allow_operations(kafka, "topic", topic, "describe")
    wait_for_failure(read_records, f"cannot fetch from Kafka topic {topic!r}: TOPIC_AUTHORIZATION_FAILED")
    allow_operations(kafka, "topic", topic, "read")
    assert wait_for_success(read_records) == [{"index": 0}]


def test_job_without_an_acl_for_its_consumer_group_only_logs_a_warning(kafka, caplog):
    topic = kafka.create_topic()
    kafka.produce_values(topic, [{"index": 0}])
    allow_operations(kafka, "topic", topic, "read")

    def read_records():
        job = SourceJob(lambda: KafkaSource(kafka.secure_servers, topic, config=kafka.secure_config))
        return wait_until(job.read_records) and job

    job = wait_for_success(read_records)
    job.readers[0].apply_commit(job.epoch)
    wait_until(lambda: job.run_epoch() == [] and "GROUP_AUTHORIZATION_FAILED" in caplog.text, 90)
    kafka.produce_values(topic, [{"index": 1}])
    assert wait_until(job.read_records) == [{"index": 1}]


def test_source_verifies_a_position_without_an_acl_for_its_group(kafka):
    topic = kafka.create_topic()
    kafka.produce_values(topic, [{"index": 0}])
    allow_operations(kafka, "topic", topic, "read")
    fetcher = wait_for_success(lambda: KafkaSource(kafka.secure_servers, topic, config=kafka.secure_config)._fetcher)
    with fetcher._open_probe_consumer() as consumer:
        assert fetcher._load_message(consumer, 0, 0).offset() == 0


def test_sink_names_each_missing_permission(kafka):
    topic = kafka.create_topic()
    cursors, config = f"{topic}-streamscale-cursors", kafka.secure_config | {"transactional.id": "team", "log_level": 0}
    sink = KafkaSink(kafka.secure_servers, topic, config=config)

    def publish_part():
        sink.publish(build_part(1, [1]))

    for cause, name, operation in [
        (f"write to Kafka topic {topic!r}", topic, "describe"),
        (f"describe the configuration of Kafka topic {topic!r}", topic, "describe_configs"),
        (f"create or describe the cursor topic {cursors!r}", cursors, "all"),
    ]:
        wait_for_failure(publish_part, f"{cause}: TOPIC_AUTHORIZATION_FAILED")
        operations = ("create", "read", "write", "describe_configs") if operation == "all" else (operation,)
        allow_operations(kafka, "topic", name, *operations)
    wait_for_failure(publish_part, "TRANSACTIONAL_ID_AUTHORIZATION_FAILED")
    allow_operations(kafka, "transactional_id", "team-", "write", pattern="prefixed")
    wait_for_failure(publish_part, f"write to Kafka topic {topic!r}: TOPIC_AUTHORIZATION_FAILED")
    allow_operations(kafka, "topic", topic, "write")
    wait_for_success(publish_part)
    assert kafka.read_records(topic) == [1]


@pytest.mark.parametrize("connector", [KafkaSource, KafkaSink])
@pytest.mark.parametrize(
    ("change", "cause"),
    [({"sasl.password": "wrong"}, "AUTHENTICATION"), ({"ssl.ca.location": "probe"}, "SSL")],
    ids=["password", "certificate"],
)
def test_refused_connection_names_its_cause(kafka, monkeypatch, connector, change, cause):
    monkeypatch.setattr(clients, "REQUEST_TIMEOUT_S", 1)
    instance = connector(kafka.secure_servers, "events", config=kafka.secure_config | change | {"log_level": 0})
    connect = instance.list_partitions if connector is KafkaSource else lambda: instance.publish(build_part(1, [1]))
    wait_for_failure(connect, f"Kafka topic 'events': {cause}")
