"""The per-record functions of synthetic map and keyed operators. They compute what the batch functions do.

A record is a dictionary with an ID, a value and padding bytes. A key's state is a dataclass that each record changes.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np

from streamscale.api.job import Bounds, Stream
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import open_state
from streamscale.engine.operators.key_states import KeyContext
from streamscale.engine.operators.value_codec import VALUE_COLUMN, ValueCodec
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.scenario.synthetic.operators import SyntheticOperator

Record = dict[str, Any]

_UINT64_MASK = 2**64 - 1


@dataclass
class KeyState:
    count: int
    digest: int
    payload: bytes


def mix_integer(value: int) -> int:
    """The scalar form of mix_integers."""
    value = (value + 0x9E3779B97F4A7C15) & _UINT64_MASK
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & _UINT64_MASK
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & _UINT64_MASK
    return value ^ value >> 31


@cache
def _get_xor_table(mask: int) -> bytes:
    return bytes(byte ^ mask for byte in range(256))


class RecordFunctions:
    def __init__(self, operator: SyntheticOperator) -> None:
        self._operator, self._logic, self._table = operator, operator.logic, operator.logic.table
        self._id_seed = int(self._logic.id_seed)
        self._count_record = operator.cost.count_record

    def add_map(self, stream: Stream, bounds: Bounds) -> Stream:
        return stream.flat_map(self._table.name, self.map_record, **bounds)

    def add_keyed(self, stream: Stream, bounds: Bounds) -> Stream:
        output = stream.process(self._table.name, self.process_record, state=KeyState, **bounds)
        # `process` has no initial state, and creating it from events would take hours.
        implementation = stream.job.vertices[-1].implementation
        assert isinstance(implementation, StatefulOperator)
        implementation.load_initial_state = lambda owned: self._load_states(implementation, owned)  # type: ignore[method-assign]
        return output

    def map_record(self, record: Record) -> list[Record]:
        return self._select_outputs(record, record["value"])

    def process_record(self, record: Record, context: KeyContext[KeyState]) -> list[Record]:
        state, table = context.state, self._table
        if state is None:
            state = context.state = self._create_states(np.array([context.key]), is_preloaded=False)[0]
        digest = (state.digest + mix_integer(record["value"] + state.count)) & _UINT64_MASK
        if size := table.state_update_bytes:
            rewritten = state.payload[:size].translate(_get_xor_table((digest ^ state.digest) & 0xFF))
            state.payload = rewritten + state.payload[size:]
        state.count, state.digest = state.count + 1, digest
        if size := table.state_bytes_per_key:
            digest = (digest + state.payload[(record["id"] & 0xFFFFFFFF) * size >> 32]) & _UINT64_MASK
        return self._select_outputs(record, digest)

    def _select_outputs(self, record: Record, value: int) -> list[Record]:
        self._count_record()
        first_id, selectivity = mix_integer(record["id"] ^ self._id_seed), self._table.selectivity
        count = 1 if selectivity == 1 else int(selectivity + (first_id >> 11) * 2.0**-53)
        return [
            {"id": (first_id + index) & _UINT64_MASK, "value": value, "padding": record["padding"]}
            for index in range(count)
        ]

    def _create_states(self, keys: Any, is_preloaded: bool) -> list[KeyState]:
        has_payloads = self._table.state_bytes_per_key > 0
        payloads = self._logic.generate_payloads(keys, is_preloaded) if has_payloads else [b""] * len(keys)
        return [KeyState(0, 0, payload) for payload in payloads]

    def _load_states(self, implementation: StatefulOperator, owned: KeyGroupMask) -> Iterator[None]:
        codec = ValueCodec(KeyState, self._table.name)
        for keys in self._operator.list_initial_keys():
            if len(owned_keys := keys[owned[get_key_groups(hash_keys(keys)[0], len(owned))]]):
                with open_state(implementation, owned_keys) as state:
                    state[VALUE_COLUMN] = codec.encode_values(self._create_states(state.keys, is_preloaded=True))
            yield
