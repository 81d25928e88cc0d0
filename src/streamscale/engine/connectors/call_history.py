"""Numbers the calls in which a custom sink passes one part to one destination. See journal/divided-part.md."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xxhash

from streamscale.engine.batch import Array, Batch

_AMBIGUOUS_CALL_MESSAGE = (
    "two publish calls for one part and destination have the same keys but other values; only the first was written. "
    "If the second is a retry, the engine's retry completes the part. If it has new records, do not merge the calls, "
    "but select each batch with part.batch.take, or give it other keys"
)


class CallHistory:
    """The successful calls during one call of the custom sink's publish method."""

    def __init__(self) -> None:
        # The index and the digest of the content, by destination ID and digest of the selected records.
        self._calls: dict[tuple[str, bytes], tuple[int, bytes]] = {}
        self._next_indexes: dict[tuple[str, int], int] = {}  # by destination ID and key group
        self._locks: dict[str, threading.Lock] = {}  # by destination ID; an index depends on earlier calls' results

    @contextmanager
    def record_call(self, destination_id: str, batch: Batch, key_groups: Array) -> Iterator[int]:
        """Yield an index that no earlier call with one of key_groups had, unless it had the same batch.

        Raise ValueError if only values differ from an earlier call, because that can be a retry or new records.
        """
        input_indexes = None if batch.input_indexes is None else sorted(batch.input_indexes.tolist())
        call = destination_id, _compute_digest(input_indexes, sorted(map(repr, batch.keys.tolist())))
        with self._locks.setdefault(destination_id, threading.Lock()):
            if call in self._calls:
                index, content_digest = self._calls[call]
                if content_digest != _compute_content_digest(batch):
                    raise ValueError(_AMBIGUOUS_CALL_MESSAGE)
                yield index
                return
            groups = [(destination_id, group) for group in np.unique(key_groups).tolist()]
            index = max((self._next_indexes.get(group, 0) for group in groups), default=0)
            yield index
            self._calls[call] = index, _compute_content_digest(batch)
            self._next_indexes.update(dict.fromkeys(groups, index + 1))


def _compute_content_digest(batch: Batch) -> bytes:
    return _compute_digest(batch.keys.tolist(), batch.times_ms.tolist(), batch.to_records())


def _compute_digest(*values: object) -> bytes:
    return xxhash.xxh3_128_digest(repr(values).encode(errors="backslashreplace"))
