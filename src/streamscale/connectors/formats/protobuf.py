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
            require_extra("protobuf", "cachetools")
        self._message_type: Any = message_type
        self._registry = None if registry_url is None else SchemaRegistry(registry_url, registry_config)
        self._subject = subject
        self._registers_schema = auto_register

    def decode_value(self, content: bytes) -> dict[str, Any]:
        # No plain message starts with a zero byte, since no field has the number 0.
        message = self._message_type.FromString(_remove_header(content) if content[:1] == b"\0" else content)
        _verify_required_fields(message)
        return _convert_message(message)

    def create_encoder(self, topic: str) -> Callable[[Any], bytes]:
        message_type, header = self._message_type, b"" if self._registry is None else None

        def encode_value(value: Any) -> bytes:
            nonlocal header
            message = value if isinstance(value, message_type) else message_type(**value)
            _verify_required_fields(message)
            if header is None:
                header = self._load_header(topic, message)
            return header + bytes(message.SerializeToString(deterministic=True))

        return encode_value

    def _load_header(self, topic: str, message: Any) -> bytes:
        """The library's serializer also registers the files that the type's file imports."""
        from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
        from confluent_kafka.serialization import MessageField, SerializationContext

        assert self._registry is not None
        subject, verb = self._subject or f"{topic}-value", "register" if self._registers_schema else "look up"
        config = {"auto.register.schemas": self._registers_schema, "subject.name.strategy": lambda *_: subject}
        with self._registry.use_client(f"{verb} the schema of subject {subject!r}") as client:
            serialize: Any = ProtobufSerializer(self._message_type, client, config)
            content: bytes = serialize(message, SerializationContext(topic, MessageField.VALUE))
        return content[: len(content) - message.ByteSize()]


def _verify_required_fields(message: Any) -> None:
    if not message.IsInitialized():
        raise ValueError(f"the required fields {message.FindInitializationErrors()} are missing")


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
    record: dict[str, Any] = {}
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

        return lambda struct: MessageToDict(struct)  # The constructor takes a dictionary as its content.
    return _convert_message if field.message_type else None
