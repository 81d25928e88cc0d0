"""Avro values with the header of a schema registry. See journal/kafka-sink.md for why fastavro is called directly."""

import json
from collections.abc import Callable, Mapping
from functools import cache
from io import BytesIO
from typing import Any

from streamscale.connectors.extras import require_extra
from streamscale.connectors.formats.base import MessageFormat
from streamscale.connectors.formats.schema_registry import HEADER_SIZE_BYTES, SchemaRegistry
from streamscale.errors import InvalidInputError


class Avro(MessageFormat):
    """schema is JSON text or a dictionary. A sink requires it. A source with one converts each record to it.

    A sink registers schema under subject, by default TOPIC-value. With auto_register=False it only looks it up.
    """

    def __init__(
        self,
        registry_url: str,
        schema: str | Mapping[str, Any] | None = None,
        *,
        subject: str | None = None,
        auto_register: bool = True,
        registry_config: Mapping[str, Any] | None = None,
    ) -> None:
        require_extra("avro", "fastavro")
        import fastavro

        self._registry = SchemaRegistry(registry_url, registry_config)
        self._subject = subject
        self._registers_schema = auto_register
        self._schema_text = schema.lstrip("\ufeff") if isinstance(schema, str) else json.dumps(schema)
        self._read_value, self._write_value = fastavro.schemaless_reader, fastavro.schemaless_writer
        self._writer_schemas: dict[bytes, Any] = {}  # by header
        try:
            self._schema = None if schema is None else fastavro.parse_schema(json.loads(self._schema_text))
        except Exception as error:
            raise InvalidInputError(f"schema is not a valid Avro schema: {error!r}") from error

    def decode_value(self, content: bytes) -> Any:
        buffer = BytesIO(content)
        if (writer_schema := self._writer_schemas.get(header := buffer.read(HEADER_SIZE_BYTES))) is None:
            writer_schema = self._writer_schemas[header] = self._load_writer_schema(header)
        if _is_bytes_schema(writer_schema):
            return buffer.read()
        return self._read_value(buffer, writer_schema, self._schema)

    def create_encoder(self, topic: str) -> Callable[[Any], bytes]:
        from fastavro.validation import ValidationError, validate

        if (schema := self._schema) is None:
            raise InvalidInputError("Avro has no schema; a sink needs one, as in Avro(registry_url, schema)")
        get_header = cache(lambda: self._load_header(self._subject or f"{topic}-value"))

        def encode_value(value: Any) -> bytes:
            try:
                validate(value, schema)  # The writer alone would store 1.5 as the long 1.
            except ValidationError as error:
                raise ValueError(f"the record does not match the Avro schema: {error.errors[0]}") from None
            if _is_bytes_schema(schema):
                return get_header() + bytes(value)
            self._write_value(buffer := BytesIO(), schema, value)
            return get_header() + buffer.getvalue()

        return encode_value

    def _load_header(self, subject: str) -> bytes:
        from confluent_kafka.schema_registry import Schema

        verb, schema = "register" if self._registers_schema else "look up", Schema(self._schema_text, "AVRO")
        with self._registry.use_client(f"{verb} the schema of subject {subject!r}") as client:
            if self._registers_schema:
                return int(client.register_schema(subject, schema)).to_bytes(HEADER_SIZE_BYTES)
            return int(client.lookup_schema(subject, schema).schema_id).to_bytes(HEADER_SIZE_BYTES)

    def _load_writer_schema(self, header: bytes) -> Any:
        if len(header) < HEADER_SIZE_BYTES or header[0]:
            raise ValueError("the value does not start with a zero byte and a schema ID")
        schema_id = int.from_bytes(header)
        if schema_id >= 2**31 or (schema := self._registry.find_schema(schema_id)) is None:
            raise ValueError(f"the schema registry has no schema with the ID {schema_id}")
        if schema.schema_type not in (None, "AVRO"):
            raise ValueError(f"schema {schema_id} has the type {schema.schema_type}; expected AVRO")
        with self._registry.use_client(f"resolve schema {schema_id}") as client:
            return _parse_registered_schema(client, schema, {}, set())


def _is_bytes_schema(schema: Any) -> bool:
    """Confluent's serializers write such a value without Avro's length prefix."""
    return bool((schema["type"] if isinstance(schema, dict) else schema) == "bytes")


def _parse_registered_schema(client: Any, schema: Any, named_schemas: dict[str, Any], loaded: set[str]) -> Any:
    """Parse the schemas that it refers to first, and each only once."""
    import fastavro

    for reference in schema.references or ():
        if reference.name not in loaded:
            loaded.add(reference.name)
            referenced = client.get_version(reference.subject, reference.version, True).schema
            _parse_registered_schema(client, referenced, named_schemas, loaded)
    return fastavro.parse_schema(json.loads(schema.schema_str), named_schemas)
