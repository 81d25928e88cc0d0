"""The offsets at which the partitions of a bounded Kafka source end."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

import msgspec

_PROOF_PREFIX = b"\xc1"  # No MessagePack value starts with it, and so no other proof.


class _StoredEnd(msgspec.Struct, array_like=True):
    position: str | int  # the offset applies only while the source has this end
    offset: int
    proof: bytes


@dataclass(slots=True)
class _PartitionEnd:
    proof: bytes  # without the end
    fetched_offset: int
    final_offset: int | None = None  # a message of the end time can still lower it
    # The broker's result for the end time. It can be a transaction marker, so only a read shows the end.
    expected_offset: int | None = None
    is_final: bool = False  # whether limit_offset last returned final_offset
    is_unsaved: bool = False


def convert_time_ms(time: datetime) -> int:
    """A datetime without a zone is in UTC."""
    return round(time.replace(tzinfo=time.tzinfo or UTC).timestamp() * 1000)


class TopicEnd:
    """A partition's final offset is stored around its proof, so that no rescale or restore moves it."""

    def __init__(self, end: Literal["latest"] | datetime | None, max_delay_s: float) -> None:
        self.time_ms = convert_time_ms(end) if isinstance(end, datetime) else None
        self._position = "latest" if self.time_ms is None else self.time_ms
        self._is_bounded = end is not None
        self._max_delay_ms = round(max_delay_s * 1000)
        self._partitions: dict[str, _PartitionEnd] = {}  # empty unless the source is bounded

    def get_final_offsets(self) -> dict[str, int]:
        return {name: each.final_offset for name, each in self._partitions.items() if each.final_offset is not None}

    def are_final(self, partitions: Iterable[str]) -> bool:
        return self._is_bounded and all(self._partitions[name].is_final for name in partitions)

    def acquire_partition(self, partition: str, offset: int, proof: bytes) -> bytes:
        """Return the proof without the end."""
        end = _PartitionEnd(proof, offset)
        if proof.startswith(_PROOF_PREFIX):
            stored = msgspec.msgpack.decode(proof[len(_PROOF_PREFIX) :], type=_StoredEnd)
            end.proof, end.final_offset = stored.proof, stored.offset if stored.position == self._position else None
        if self._is_bounded:
            self._partitions[partition] = end
        return end.proof

    def release_partition(self, partition: str) -> None:
        self._partitions.pop(partition, None)

    def wrap_proofs(self, proofs: dict[str, bytes]) -> Mapping[str, bytes]:
        """Return the changed proofs with their final offsets, and those of the partitions that have a new one."""
        wrapped = {}
        for name, end in self._partitions.items():
            end.proof = proofs.get(name, end.proof)
            if end.final_offset is not None and (end.is_unsaved or name in proofs):
                stored, end.is_unsaved = _StoredEnd(self._position, end.final_offset, end.proof), False
                wrapped[name] = _PROOF_PREFIX + msgspec.msgpack.encode(stored)
        return proofs | wrapped

    def record_poll(
        self, partition: str, end_offset: int, stable_ms: int | None, query_offset: Callable[[int], int]
    ) -> None:
        """The messages that arrived before stable_ms precede end_offset. It is None while a transaction is open."""
        end = self._partitions[partition]
        is_complete = self.time_ms is None or (stable_ms or 0) >= self.time_ms + self._max_delay_ms
        if self.time_ms is not None and end.expected_offset is None:
            end.expected_offset = query_offset(self.time_ms)
        if is_complete and end.final_offset is None:
            end.final_offset, end.is_unsaved = max(end.fetched_offset, end_offset), True

    def record_read(self, partition: str, next_offset: int, is_at_end_time: bool) -> None:
        if end := self._partitions.get(partition):
            end.fetched_offset = next_offset
            if is_at_end_time and end.final_offset != next_offset:
                end.final_offset, end.is_unsaved = next_offset, True

    def limit_offset(self, partition: str, end_offset: int) -> int:
        """Return the end offset to report. The backlog then excludes the messages after the end."""
        if (end := self._partitions.get(partition)) is None:
            return end_offset
        if end.final_offset is not None:
            end_offset = min(end_offset, end.final_offset)
        if end.expected_offset is not None and end.fetched_offset <= end.expected_offset:
            end_offset = min(end_offset, end.expected_offset + 1)
        end.is_final = end_offset == end.final_offset
        return end_offset
