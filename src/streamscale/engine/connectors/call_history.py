"""Numbers the calls in which a custom sink passes one part to one destination. See journal/divided-part.md."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xxhash

from streamscale.engine.batch import Array, Batch


class CallHistory:
    """The successful calls during one call of the custom sink's publish method."""

    def __init__(self) -> None:
        self._indexes: dict[tuple[str, bytes], int] = {}  # by destination ID and digest of the batch
        self._next_indexes: dict[tuple[str, int], int] = {}  # by destination ID and key group

    @contextmanager
    def record_call(self, destination_id: str, batch: Batch, key_groups: Array) -> Iterator[int]:
        """Yield an index that no earlier call with one of key_groups had, unless it had the same batch."""
        input_indexes = None if batch.input_indexes is None else batch.input_indexes.tolist()
        content = repr([input_indexes, batch.keys.tolist(), batch.times_ms.tolist(), batch.to_records()])
        call = destination_id, xxhash.xxh3_128_digest(content.encode(errors="backslashreplace"))
        groups = [(destination_id, group) for group in np.unique(key_groups).tolist()]
        index = self._indexes.get(call, max((self._next_indexes.get(group, 0) for group in groups), default=0))
        yield index
        if call not in self._indexes:
            self._indexes[call] = index
            self._next_indexes.update(dict.fromkeys(groups, index + 1))
