"""What the Kafka clients share: the causes of their failures, and an admin client that creates no topic by accident."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AdminClient

from streamscale.redaction import mark_private

REQUEST_TIMEOUT_S = 10.0
# The codes of a request that got no reply. They do not say why.
_UNANSWERED_CODES = (KafkaError._TRANSPORT, KafkaError._TIMED_OUT, KafkaError._TIMED_OUT_QUEUE)


class ClientErrors:
    """librdkafka reports a refused login or certificate only to a callback, and lets the request time out."""

    def __init__(self, config: Mapping[str, Any]) -> None:
        self.config = {**config, "error_cb": self._record_error}  # for the client
        self.latest_error: KafkaError | None = None
        self._user_callback = config.get("error_cb")

    @contextmanager
    def explain_failure(self, client: Any, action: str) -> Iterator[None]:
        """Convert a KafkaException of client to a ConnectionError with the cause. client needs self.config."""
        try:
            yield
        except KafkaException as exception:
            error = exception.args[0]
            with suppress(KafkaException):  # A fatal error is raised again.
                client.poll(0)
            drop_traceback(exception)
            cause = self.latest_error if self.latest_error and error.code() in _UNANSWERED_CODES else error
            raise ConnectionError(f"cannot {action}: {describe_kafka_error(cause)}") from exception

    def _record_error(self, error: KafkaError) -> None:
        if error.code() != KafkaError._ALL_BROKERS_DOWN:  # It follows the error that has the cause.
            self.latest_error = error
        if self._user_callback:
            self._user_callback(error)


def drop_traceback(exception: KafkaException) -> None:
    """confluent_kafka leaks an exception during whose handling it raises. Its frames would keep a client's threads."""
    exception.__traceback__ = None


def describe_kafka_error(error: KafkaError) -> str:
    """The error's name is public. Its text can quote the configuration."""
    return f"{error.name().lstrip('_')}: {mark_private(error.str())}"


def create_admin_client(config: Mapping[str, Any]) -> Any:
    # Unlike a consumer, an admin client by default lets list_topics create a missing topic.
    client = AdminClient({"allow.auto.create.topics": False, **config})
    client.poll(0)  # Runs the callback for an OAuth token.
    return client


def query_topic(client: Any, topic: str) -> Any:
    """Return the ClusterMetadata with topic. Raise KafkaException also if the topic is missing or forbidden."""
    cluster = client.list_topics(topic, timeout=REQUEST_TIMEOUT_S)
    if error := cluster.topics[topic].error:
        raise KafkaException(error)
    return cluster
