"""Typed per-key values of the per-record operators. A value reads back as it was written, or is refused.

A stored value is msgspec's MessagePack if decoding that by the state type reproduces it, and otherwise tagged.
It starts with _HEADER if it is tagged, or if its type is one that another version could misread. See
docs/stored-formats.md#state-values.
"""

import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from zlib import adler32, crc32

import msgspec
from msgspec import inspect

from streamscale.api.context import get_context
from streamscale.engine.operators.batch_state import BYTES_TYPE
from streamscale.engine.operators.set_order import build_set_sorter
from streamscale.engine.operators.type_checks import build_flat_check, build_type_check
from streamscale.engine.operators.typed_values import ValueBuilder, find_difference
from streamscale.engine.operators.value_identity import are_identical
from streamscale.engine.state.field_paths import FieldPath
from streamscale.engine.state.schema import encode_schema, list_schema_kinds
from streamscale.protocol.worker import UNDECLARED_FIELDS
from streamscale.records.encoding import encode_value
from streamscale.records.instance_keys import decode_untyped
from streamscale.records.tagged_values import SCALAR_TYPES, decode_tagged, encode_tagged_state

VALUE_COLUMN = "value"
VALUE_SCHEMA = {VALUE_COLUMN: BYTES_TYPE}

# _MARKER, the format, and the length of JobProgram.dropped_state.
_HEADER = struct.Struct("<cBH")
_MARKER = b"\xc1"  # the one byte with which no MessagePack value starts
# In _CHECKSUMMED_FORMAT, the CRC-32 of the writer's state schema follows. A reader with that schema needs no check.
_TAGGED_FORMAT, _CHECKSUMMED_FORMAT = 1, 2
_CHECKSUM_BYTES = 4
KEY_HEADER_PREFIX = _MARKER + b"\3"  # the format of a KeyHeader, which may contain a value
_FLOAT_CODE = 0xCB  # the first byte of a MessagePack float
# msgspec decodes a value of these kinds of schema nodes unchanged, or raises an error, whichever type has written it.
_LOSSLESS_KINDS = {"any", "none", "bool", "int", "str", "bytes", "list", "dict"}
# Values of about this encoded size stay in the CPU cache between the passes of the encoder and the TypeCheck.
_CHUNK_BYTES = 32 << 10


class ValueCodec:
    def __init__(self, state_type: Any, operator: str = "state", path: FieldPath | None = None) -> None:
        """path is that of the values within the operator's state, if they are elements of a collection."""
        schema = encode_schema(state_type)
        self._decode = msgspec.msgpack.Decoder(state_type).decode
        self._type_info = inspect.type_info(state_type)
        self._check_types = build_type_check(self._type_info)
        self._check_flat = build_flat_check(self._type_info)
        sort_sets = build_set_sorter(self._type_info)
        self._encode: Callable[[Any], bytes] = (
            (lambda value: encode_value(sort_sets(value))) if sort_sets else encode_value
        )
        self._path = path or FieldPath(operator, operator)
        kinds = list_schema_kinds(schema)
        self._has_unstable_encodings = "set" in kinds  # A value may encode to other bytes than it was read from.
        self._dropped_paths = get_context().dropped_state
        has_dropped_fields = any(path.startswith((f"{operator}.", f"{operator}[")) for path in self._dropped_paths)
        has_dropped_fields |= UNDECLARED_FIELDS in self._dropped_paths and not kinds.isdisjoint({"object", "array"})
        self._has_dropped_fields, self._prefix = has_dropped_fields, b""
        if has_dropped_fields or not (kinds <= _LOSSLESS_KINDS or state_type is float):
            self._prefix = _HEADER.pack(_MARKER, _CHECKSUMMED_FORMAT, len(self._dropped_paths) * has_dropped_fields)
            self._prefix += crc32(schema.encode()).to_bytes(_CHECKSUM_BYTES, "little")
        # A type whose every instance is stored as encode_value returns it, and read without a check.
        self.scalar_type = state_type if state_type in tuple(SCALAR_TYPES) and not self._prefix else None
        self._chunk_length = 1

    def restore_permuted_contents(self, old_contents: list[bytes], contents: list[bytes]) -> None:
        """Replace each of contents by its old one if they differ only in the order of a set's elements."""
        if not self._has_unstable_encodings:
            return
        for index, (old, new) in enumerate(zip(old_contents, contents, strict=True)):
            # The lower half of adler32 is the sum of the bytes.
            may_be_permuted = len(old) == len(new) and old != new and not (adler32(old) ^ adler32(new)) & 0xFFFF
            if may_be_permuted and not old.startswith(KEY_HEADER_PREFIX):
                contents[index] = old if self.encode_values([self.decode_value(old)]) == [new] else new

    def decode_values(self, contents: list[bytes]) -> list[Any]:
        prefix, decode, decode_value = self._prefix, self._decode, self.decode_value
        with suppress(msgspec.DecodeError):
            if prefix:
                return [
                    decode(body) if (body := each.removeprefix(prefix)) != each else decode_value(each)
                    for each in contents
                ]
            if self.scalar_type is not float:
                return [decode(each) if each else None for each in contents]
        return list(map(self.decode_value, contents))

    def decode_value(self, content: bytes) -> Any:
        if not content:
            return None
        try:
            if prefix := self._prefix:
                if content.startswith(prefix):
                    return self._decode(content[len(prefix) :])
            elif self.scalar_type is not float or content[0] == _FLOAT_CODE:
                return self._decode(content)
        except msgspec.DecodeError:
            pass
        return self._decode_checked(content)

    def encode_values(self, values: list[Any]) -> list[bytes]:
        """A value of the wrong type must fail now: once committed, it would fail every later read."""
        present = [value for value in values if value is not None]
        contents: list[bytes] = []
        while chunk := present[len(contents) : len(contents) + self._chunk_length]:
            contents += (chunk_contents := self._encode_chunk(chunk))
            self._chunk_length = 1 + _CHUNK_BYTES * len(chunk) // sum(map(len, chunk_contents))
        if len(present) == len(values):
            return contents
        remaining = iter(contents)
        return [b"" if value is None else next(remaining) for value in values]

    def encode_elements(self, values: list[Any]) -> list[bytes]:
        """Return what encode_values does. For the few flat elements of one call, that has a higher fixed cost."""
        contents = []
        try:
            for value in values:
                if value is None or not self._check_flat(value):
                    return self.encode_values(values)
                contents.append(self._prefix + self._encode(value))
        except OverflowError:
            return self.encode_values(values)  # It explains the error.
        return contents

    def _encode_chunk(self, values: list[Any]) -> list[bytes]:
        try:
            bodies = list(map(self._encode, values))
        except OverflowError as error:
            raise TypeError("a key's state has an int of more than 64 bits") from error
        contents = [prefix + body for body in bodies] if (prefix := self._prefix) else bodies
        if self._check_types(values) or are_identical(values, decoded := self._decode_typed(bodies)):
            return contents
        return [
            content if are_identical([value], [restored]) else self._encode_checked(value)
            for value, restored, content in zip(values, decoded, contents, strict=True)
        ]

    def _encode_checked(self, value: Any) -> bytes:
        content = _HEADER.pack(_MARKER, _TAGGED_FORMAT, len(self._dropped_paths)) + encode_tagged_state(value)
        if difference := find_difference(value, self._decode_checked(content), self._path.short):
            raise TypeError(f"cannot store a key's state: {difference}")
        return content

    def _decode_checked(self, content: bytes) -> Any:
        value_format, applied_drop_count = 0, 0
        if content.startswith(_MARKER):
            _, value_format, applied_drop_count = _HEADER.unpack_from(content)
            content = content[_HEADER.size + _CHECKSUM_BYTES * (value_format == _CHECKSUMMED_FORMAT) :]
        is_tagged, pending_drops = value_format == _TAGGED_FORMAT, self._dropped_paths[applied_drop_count:]
        if not (is_tagged or (self._has_dropped_fields and pending_drops)):
            # msgspec skips unknown fields, so a value is complete only if it encodes to the same bytes.
            with suppress(msgspec.DecodeError):
                if self._encode(value := self._decode(content)) == content:
                    return value
        self._has_unstable_encodings = True
        builder = ValueBuilder(pending_drops, builds_classes=is_tagged)
        if is_tagged:
            value = builder.build_value(decode_tagged(content), self._type_info, self._path)
            self._decode_typed([encode_value(value)])
            return value
        untyped = builder.build_value(decode_untyped(content), self._type_info, self._path)
        return self._decode_typed([encode_value(untyped)])[0]

    def _decode_typed(self, contents: list[bytes]) -> list[Any]:
        decode = self._decode
        try:
            return [decode(content) if content else None for content in contents]
        except msgspec.DecodeError as error:
            raise TypeError(f"a key's state does not match the operator's state type: {error}") from error
