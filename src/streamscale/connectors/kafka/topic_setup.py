"""Queries the limits of a sink's topic, and creates its cursor topic."""

import time
from collections.abc import Mapping
from typing import Any

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import ConfigResource, NewTopic  # type: ignore[attr-defined]

from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S, ClientErrors, create_admin_client, query_topic
from streamscale.connectors.kafka.cursor_topic import CURSOR_TOPIC_CONFIG
from streamscale.connectors.kafka.messages import TopicLimits

_RETRY_DELAY_S = 0.05


def prepare_topics(topic: str, cursor_topic: str, config: Mapping[str, Any]) -> TopicLimits:
    """Return the limits of topic, which must exist. A new cursor topic is replicated as topic is."""
    errors = ClientErrors(config)
    client = create_admin_client(errors.config)
    with errors.explain_failure(client, f"write to Kafka topic {topic!r}"):
        replica_count = len(query_topic(client, topic).topics[topic].partitions[0].replicas)
    with errors.explain_failure(client, f"describe the configuration of Kafka topic {topic!r}"):
        settings = _query_settings(client, topic)
    with errors.explain_failure(client, f"create or describe the cursor topic {cursor_topic!r}"):
        if not _has_topic(client, cursor_topic):
            cursor_config = CURSOR_TOPIC_CONFIG | {"min.insync.replicas": settings["min.insync.replicas"]}
            _create_topic(client, NewTopic(cursor_topic, 1, replica_count, config=cursor_config))
        policy = _query_settings(client, cursor_topic)["cleanup.policy"]
    if policy != "compact":
        raise ValueError(f"the cursor topic {cursor_topic!r} has cleanup.policy={policy}; expected compact")
    time_settings = settings if settings.get("message.timestamp.type") == "CreateTime" else {}
    return TopicLimits(
        int(settings["max.message.bytes"]),
        "compact" in settings["cleanup.policy"],
        float(time_settings.get("message.timestamp.after.max.ms", "inf")),
        float(time_settings.get("message.timestamp.before.max.ms", "inf")),
    )


def _query_settings(client: Any, topic: str) -> dict[str, str]:
    (request,) = client.describe_configs([ConfigResource("topic", topic)], request_timeout=REQUEST_TIMEOUT_S).values()
    return {name: entry.value for name, entry in request.result().items()}


def _has_topic(client: Any, topic: str) -> bool:
    try:
        query_topic(client, topic)
    except KafkaException as exception:
        if exception.args[0].code() != KafkaError.UNKNOWN_TOPIC_OR_PART:
            raise
        return False
    return True


def _create_topic(client: Any, topic: Any) -> None:
    (request,) = client.create_topics([topic], request_timeout=REQUEST_TIMEOUT_S).values()
    # Every worker of the sink tries.
    if (exception := request.exception()) and exception.args[0].code() != KafkaError.TOPIC_ALREADY_EXISTS:
        raise exception
    deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
    while not _has_topic(client, topic.topic) and time.monotonic() < deadline_s:
        time.sleep(_RETRY_DELAY_S)
