"""Typed per-key values of the per-record operators."""

from typing import Any

import msgspec

from streamscale.engine.encoding import encode_value
from streamscale.engine.operators.batch_state import BYTES_TYPE, BatchState

_VALUE_COLUMN = "value"
VALUE_SCHEMA = {_VALUE_COLUMN: BYTES_TYPE}


class ValueCodec:
    def __init__(self, state_type: Any) -> None:
        self._decode = msgspec.msgpack.Decoder(state_type).decode

    def read_values(self, state: BatchState) -> list[Any]:
        """Return the value of each key; None if it has none."""
        return self._decode_all(state[_VALUE_COLUMN])

    def write_values(self, state: BatchState, values: list[Any]) -> None:
        encoded = [b"" if value is None else encode_value(value) for value in values]
        # A value of the wrong type must fail now: once committed, it would fail every later read.
        self._decode_all(encoded)
        state[_VALUE_COLUMN] = encoded

    def _decode_all(self, encoded: list[bytes]) -> list[Any]:
        decode = self._decode
        try:
            return [decode(value) if value else None for value in encoded]
        except msgspec.ValidationError as error:
            raise TypeError(f"a key's state does not match the operator's state type: {error}") from error
