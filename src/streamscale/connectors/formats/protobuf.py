"""Protobuf values, plain or with the header of a schema registry. Records are dictionaries."""

from collections.abc import Callable, Mapping
from functools import cache
from typing import Any

from streamscale.connectors.extras import require_extra
from streamscale.connectors.formats.base import MessageFormat
from streamscale.connectors.formats.schema_registry import HEADER_SIZE_BYTES, SchemaRegistry
from streamscale.errors import InvalidInputError

Converter = Callable[[Any], Any]


class Protobuf(MessageFormat):
    """message_type is a generated class. A source needs no registry. A sink with one writes its header.

    The sink registers the type's file under subject, by default TOPIC-value. With auto_register=False it looks it up.
    """

    def __init__(
        self,
        message_type: Any,
        registry_url: str | None = None,
        *,
        subject: str | None = None,
        auto_register: bool = True,
        registry_config: Mapping[str, Any] | None = None,
    ) -> None:
        if not (isinstance(message_type, type) and hasattr(message_type, "DESCRIPTOR")):
            raise InvalidInputError(f"message_type is {message_type!r}; expected a generated Protobuf message class")
        if registry_url is not None:
            require_extra("protobuf", "google.type")
        self._message_type: Any = message_type
        self._registry = None if registry_url is None else SchemaRegistry(registry_url, registry_config)
        self._subject = subject
        self._registers_schema = auto_register

    def decode_value(self, content: bytes) -> dict[str, Any]:
        # No plain message starts with a zero byte, since no field has the number 0.
        message = self._message_type.FromString(_remove_header(content) if content[:1] == b"\0" else content)
        if not message.IsInitialized():
            raise ValueError(f"the required fields {message.FindInitializationErrors()} are missing")
        return _convert_message(message)

    def create_encoder(self, topic: str) -> Callable[[Any], bytes]:
        message_type, get_header = self._message_type, cache(lambda: self._load_header(topic))

        def encode_value(value: Any) -> bytes:
            message = value if isinstance(value, message_type) else message_type(**value)
            if not message.IsInitialized():
                raise ValueError(f"the required fields {message.FindInitializationErrors()} are missing")
            content: bytes = message.SerializeToString(deterministic=True)
            return get_header() + content

        return encode_value

    def _load_header(self, topic: str) -> bytes:
        """The library's serializer also registers the files that the type's file imports."""
        if self._registry is None:
            return b""
        from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
        from confluent_kafka.serialization import MessageField, SerializationContext

        subject = self._subject or f"{topic}-value"
        config = {"auto.register.schemas": self._registers_schema, "subject.name.strategy": lambda *_: subject}
        verb, message = "register" if self._registers_schema else "look up", self._message_type()
        with self._registry.use_client(f"{verb} the schema of subject {subject!r}") as client:
            serialize: Any = ProtobufSerializer(self._message_type, client, config)
            # The serializer refuses a message without its required fields.
            empty = type("EmptyMessage", (), {"DESCRIPTOR": message.DESCRIPTOR})
            return bytes(serialize(message, SerializationContext(topic, MessageField.VALUE)))


def _remove_header(content: bytes) -> bytes:
    """After the schema ID, zigzag varints give the length of the type's path in its file, and then the path."""
    index = HEADER_SIZE_BYTES + 1
    for _ in range(content[HEADER_SIZE_BYTES] >> 1):
        while content[index] & 0x80:
            index += 1
        index += 1
    return content[index:]


def _convert_message(message: Any) -> dict[str, Any]:
    """Unlike json_format.MessageToDict, this keeps 64-bit integers and bytes. The type's constructor inverts it."""
    record = {}
    for name, has_presence, convert in _list_fields(message.DESCRIPTOR):
        if has_presence and not message.HasField(name):
            record[name] = None
        else:
            record[name] = getattr(message, name) if convert is None else convert(getattr(message, name))
    return record


@cache
def _list_fields(descriptor: Any) -> list[tuple[str, bool, Converter | None]]:
    return [(field.name, field.has_presence, _build_field_converter(field)) for field in descriptor.fields]


def _build_field_converter(field: Any) -> Converter | None:
    if field.message_type and field.message_type.GetOptions().map_entry:
        convert_value = _build_element_converter(field.message_type.fields_by_name["value"])
        return (lambda values: {key: convert_value(values[key]) for key in values}) if convert_value else dict
    convert = _build_element_converter(field)
    if field.is_repeated:
        return (lambda values: list(map(convert, values))) if convert else list
    return convert


def _build_element_converter(field: Any) -> Converter | None:
    if field.enum_type:
        names = {value.number: value.name for value in field.enum_type.values}
        return lambda number: names.get(number, number)
    if field.message_type and field.message_type.full_name == "google.protobuf.Struct":
        from google.protobuf.json_format import MessageToDict

        return MessageToDict  # The constructor takes a dictionary for the content of a Struct.
    return _convert_message if field.message_type else None
