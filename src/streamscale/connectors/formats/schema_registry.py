"""The connection to a schema registry that has Confluent's API, and the header that names a message's schema."""

import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from typing import Any

from streamscale.error_messages import describe_error

# A magic byte of 0, and the schema's ID.
HEADER_SIZE_BYTES = 5
_SCHEMA_NOT_FOUND_CODE = 40403
# The job retries too, and shows the cause meanwhile.
_DEFAULT_CONFIG = {"timeout": 5, "max.retries": 1}
# A replica of Confluent's registry answers from its own copy, which can lack a schema that was just registered.
_REPLICATION_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.2
# After a wait in vain, so that corrupt messages with ever new IDs take only a tenth of the source's time.
_MIN_WAIT_INTERVAL_S = 20.0


class SchemaRegistry:
    """config has the other properties of confluent_kafka's SchemaRegistryClient, such as basic.auth.user.info."""

    def __init__(self, url: str, config: Mapping[str, Any] | None) -> None:
        self._config = {**_DEFAULT_CONFIG, **(config or {}), "url": url}
        self._next_wait_s = 0.0

    @cached_property
    def _client(self) -> Any:
        from confluent_kafka.schema_registry import SchemaRegistryClient

        return SchemaRegistryClient(self._config)

    @contextmanager
    def use_client(self, action: str) -> Iterator[Any]:
        """Raise every failure as a ConnectionError, so that it makes no record a dead letter."""
        try:
            yield self._client
        except Exception as error:
            raise ConnectionError(f"cannot {action} in the schema registry: {describe_error(error)}") from error

    def find_schema(self, schema_id: int) -> Any:
        """Return None if the registry has no schema with that ID, not even after _REPLICATION_TIMEOUT_S."""
        start_s = time.monotonic()
        while (schema := self._request_schema(schema_id)) is None and start_s >= self._next_wait_s:
            if time.monotonic() >= start_s + _REPLICATION_TIMEOUT_S:
                self._next_wait_s = time.monotonic() + _MIN_WAIT_INTERVAL_S
                break
            time.sleep(_POLL_INTERVAL_S)
        return schema

    def _request_schema(self, schema_id: int) -> Any:
        with self.use_client(f"look up schema {schema_id}") as client:
            try:
                return client.get_schema(schema_id)
            except Exception as error:
                if getattr(error, "error_code", None) != _SCHEMA_NOT_FOUND_CODE:
                    raise
        return None
