"""The connection to a schema registry that has Confluent's API, and the header that names a message's schema."""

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


class SchemaRegistry:
    """config has the other properties of confluent_kafka's SchemaRegistryClient, such as basic.auth.user.info."""

    def __init__(self, url: str, config: Mapping[str, Any] | None) -> None:
        self._config = {**_DEFAULT_CONFIG, **(config or {}), "url": url}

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
        """Return None if the registry has no schema with that ID."""
        with self.use_client(f"look up schema {schema_id}") as client:
            try:
                return client.get_schema(schema_id)
            except Exception as error:
                if getattr(error, "error_code", None) != _SCHEMA_NOT_FOUND_CODE:
                    raise
        return None
