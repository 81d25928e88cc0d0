"""Typed per-key values of the per-record operators. A value reads back as it was written, or is refused.

A stored value is msgspec's MessagePack if decoding that by the state type reproduces it, and otherwise tagged.
It starts with _HEADER if it is tagged, or if any of the operator's fields had been dropped when it was written.
"""

import struct
from collections.abc import Callable
from typing import Any
from zlib import adler32

import msgspec
from msgspec import inspect

from streamscale.api.context import get_context
from streamscale.engine.operators.batch_state import BYTES_TYPE, BatchState, read_patched_values, write_patched_values
from streamscale.engine.operators.set_order import build_set_sorter
from streamscale.engine.operators.typed_values import ValueBuilder, find_difference
from streamscale.engine.operators.value_identity import are_identical
from streamscale.engine.state.field_paths import FieldPath
from streamscale.engine.state.schema import has_class_fields
from streamscale.protocol.worker import UNDECLARED_FIELDS
from streamscale.records.encoding import encode_value
from streamscale.records.instance_keys import decode_untyped
from streamscale.records.tagged_values import SCALAR_TYPES, decode_tagged, encode_tagged_state

VALUE_COLUMN = "value"
VALUE_SCHEMA = {VALUE_COLUMN: BYTES_TYPE}

# _MARKER, whether the value is tagged, and the length of JobProgram.dropped_state.
_HEADER = struct.Struct("<c?H")
_MARKER = b"\xc1"  # the one byte with which no MessagePack value starts


class ValueCodec:
    def __init__(self, state_type: Any, operator: str = "state") -> None:
        self._decode = msgspec.msgpack.Decoder(state_type).decode
        self._type_info = inspect.type_info(state_type)
        sort_sets = build_set_sorter(self._type_info)
        self._encode: Callable[[Any], bytes] = (
            (lambda value: encode_value(sort_sets(value))) if sort_sets else encode_value
        )
        self._scalar_types = {state_type, type(None)} if state_type in tuple(SCALAR_TYPES) else set()
        self._operator = operator
        self._path = FieldPath(operator, operator)
        self._has_unstable_encodings = False  # until a value is not known to encode to the bytes that it was read from
        self._dropped_paths = get_context().dropped_state
        has_dropped_fields = any(path.startswith((f"{operator}.", f"{operator}[")) for path in self._dropped_paths)
        has_dropped_fields |= UNDECLARED_FIELDS in self._dropped_paths and has_class_fields(state_type)
        self._prefix = _HEADER.pack(_MARKER, False, len(self._dropped_paths)) if has_dropped_fields else b""

    def read_values(self, state: BatchState) -> list[Any]:
        """Return the value of each key; None if it has none."""
        return self.decode_values(read_patched_values(state, VALUE_COLUMN))

    def write_values(self, state: BatchState, values: list[Any]) -> None:
        contents = self.encode_values(values)
        if self._has_unstable_encodings:
            for index, (old, new) in enumerate(zip(read_patched_values(state, VALUE_COLUMN), contents, strict=True)):
                # Decoding a set can permute its elements. The lower half of adler32 is the sum of the bytes.
                may_be_permuted = len(old) == len(new) and old != new and not (adler32(old) ^ adler32(new)) & 0xFFFF
                if may_be_permuted and self.encode_values(self.decode_values([old])) == [new]:
                    contents[index] = old
        write_patched_values(state, VALUE_COLUMN, contents)

    def decode_values(self, contents: list[bytes]) -> list[Any]:
        decode, prefix = self._decode, self._prefix
        bodies = [content.removeprefix(prefix) for content in contents] if prefix else contents
        try:
            values = [decode(body) if body else None for body in bodies]
        except msgspec.DecodeError:
            if len(contents) == 1:
                return [self._decode_checked(contents[0])]
            return [self.decode_values([content])[0] for content in contents]
        if self._scalar_types and float not in self._scalar_types:
            return values
        # msgspec skips unknown fields, so a value is complete only if it encodes to the same bytes.
        return [
            value if not content or prefix + self._encode(value) == content else self._decode_checked(content)
            for value, content in zip(values, contents, strict=True)
        ]

    def encode_values(self, values: list[Any]) -> list[bytes]:
        try:
            contents = [b"" if value is None else self._encode(value) for value in values]
        except OverflowError as error:
            raise TypeError("a key's state has an int of more than 64 bits") from error
        prefixed = [content and self._prefix + content for content in contents] if self._prefix else contents
        if self._scalar_types.issuperset(map(type, values)):
            return prefixed
        # A value of the wrong type must fail now: once committed, it would fail every later read.
        decoded = self._decode_typed(contents)
        if not are_identical(values, decoded):
            for index, value in enumerate(values):
                if not are_identical([value], [decoded[index]]):
                    prefixed[index] = self._encode_checked(value)
        return prefixed

    def _encode_checked(self, value: Any) -> bytes:
        content = _HEADER.pack(_MARKER, True, len(self._dropped_paths)) + encode_tagged_state(value)
        if difference := find_difference(value, self._decode_checked(content), self._operator):
            raise TypeError(f"cannot store a key's state: {difference}")
        return content

    def _decode_checked(self, content: bytes) -> Any:
        self._has_unstable_encodings = True
        is_tagged, applied_drop_count = False, 0
        if content.startswith(_MARKER):
            _, is_tagged, applied_drop_count = _HEADER.unpack_from(content)
            content = content[_HEADER.size :]
        builder = ValueBuilder(self._dropped_paths[applied_drop_count:], builds_classes=is_tagged)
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
