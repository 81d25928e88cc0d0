"""Which workers get which records of an edge."""

import copy
from collections.abc import Iterator, Mapping
from itertools import accumulate, compress
from typing import Literal

import msgspec
import numpy as np

from streamscale.api.job import Job
from streamscale.engine.exchange.messages import (
    Chunk,
    LargeChunk,
    PeerMessage,
    Records,
    Relayed,
    encode_chunks,
    encode_message,
)
from streamscale.engine.exchange.relay import RelayHop
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch

Routing = Literal["local", "key", "even"]

_GOLDEN_RATIO = (1 + 5**0.5) / 2


def plan_routing(job: Job) -> dict[str, list[Routing]]:
    """Return the routing of each operator's inputs.

    State and output order need all records of a key in one worker, so only stateless operators get
    records as their edges declare. For the others an edge is local only if its input is partitioned by that key.
    """
    routing: dict[str, list[Routing]] = {}
    is_partitioned_by_key: dict[str, bool] = {}
    for vertex in job.vertices:
        name, is_stateless = vertex.spec.name, vertex.spec.kind == "map"
        routing[name] = []
        is_partitioned_by_key[name] = bool(vertex.inputs)
        for edge, input_ in zip(vertex.spec.inputs, vertex.inputs, strict=True):
            is_copartitioned = is_partitioned_by_key[edge.upstream] and input_.get_keys is None
            if edge.partitioning == "forward" and (is_stateless or is_copartitioned):
                routing[name].append("local")
                is_partitioned_by_key[name] &= is_copartitioned
            elif edge.partitioning == "rebalance" and is_stateless:
                routing[name].append("even")
                is_partitioned_by_key[name] = False
            else:
                routing[name].append("key")
    return routing


class Shuffle:
    """One worker's sending side of an edge that is not local."""

    def __init__(
        self,
        operator_index: int,
        input_index: int,
        sender_index: int,
        addresses: list[str],
        hops: list[RelayHop],
        receivers_by_key_group: Array,
        is_keyed: bool,
    ) -> None:
        """receivers_by_key_group holds indexes into addresses. Unless is_keyed, it sets only each receiver's share."""
        self.operator_index = operator_index
        self._input_index = input_index
        self._sender_index = sender_index
        self._addresses = addresses
        self._is_keyed = is_keyed
        self._set_receivers(receivers_by_key_group)
        self._relays = [
            (hop, msgspec.Raw(encode_message([addresses[index] for index in hop.receiver_indexes]))) for hop in hops
        ]

    def replace_receivers(self, receivers_by_key_group: Array) -> "Shuffle":
        shuffle = copy.copy(self)
        shuffle._set_receivers(receivers_by_key_group)
        return shuffle

    def has_only_receiver(self, address: str) -> bool:
        """Return whether all records go to address, in one message that no relay combines with others."""
        return self._addresses == [address] and not self._relays

    def get_first_hops(self) -> list[str]:
        return [hop.address for hop, _ in self._relays] or self._addresses

    def build_messages(
        self, attempt: int, epoch: int, records: OrderedBatch | None
    ) -> Iterator[tuple[str, PeerMessage]]:
        """Yield the epoch's (address, message) pairs."""
        header = attempt, epoch, self.operator_index
        chunks: list[list[Chunk | None]] = [[] for _ in self._addresses]
        if records:
            records, counts = self._group_by_receiver(records, epoch)
            ends = list(accumulate(filter(None, counts)))
            encoded = encode_chunks(records, list(zip([0, *ends], ends, strict=False)))
            for receiver, chunk in zip(compress(range(len(counts)), counts), encoded, strict=True):
                if self._relays and chunk.is_large():
                    chunks[receiver].append(None)
                    yield self._addresses[receiver], LargeChunk(*header, chunk)
                else:
                    chunks[receiver].append(chunk)
        yield from self._address_chunks(header, chunks)

    def build_broadcast(
        self, attempt: int, epoch: int, inbox_index: int, content: bytes, replacements: Mapping[str, bytes] = {}
    ) -> Iterator[tuple[str, PeerMessage]]:
        """Yield the messages that deliver content to every receiver, as the layout of an empty chunk.

        replacements has other content for some addresses.
        """
        chunks: list[list[Chunk | None]] = [[Chunk(replacements.get(each, content), ())] for each in self._addresses]
        return self._address_chunks((attempt, epoch, inbox_index), chunks)

    def _set_receivers(self, receivers: Array) -> None:
        self._receivers_by_key_group = receivers
        if not self._is_keyed and len(self._addresses) > 1:
            self._cumulative_key_group_counts = np.bincount(receivers, minlength=len(self._addresses)).cumsum()

    def _address_chunks(
        self, header: tuple[int, int, int], chunks: list[list[Chunk | None]]
    ) -> Iterator[tuple[str, PeerMessage]]:
        for hop, receiver_addresses in self._relays:
            relayed_chunks = [
                [msgspec.Raw(encode_message(each)) for each in chunks[index]] if chunks[index] else []
                for index in hop.receiver_indexes
            ]
            yield hop.address, Relayed(*header, self._input_index, hop.sender_count, receiver_addresses, relayed_chunks)
        if not self._relays:
            for address, receiver_chunks in zip(self._addresses, chunks, strict=True):
                yield address, Records(*header, receiver_chunks)

    def _group_by_receiver(self, records: OrderedBatch, epoch: int) -> tuple[OrderedBatch, list[int]]:
        receiver_count = len(self._addresses)
        if receiver_count == 1:
            return records, [len(records)]
        if not self._is_keyed:
            # The rounding varies with the sender and the epoch, so that small batches also reach every receiver.
            key_group_count = len(self._receivers_by_key_group)
            rounding = int((self._sender_index + epoch) * _GOLDEN_RATIO % 1 * key_group_count)
            ends = (self._cumulative_key_group_counts * len(records) + rounding) // key_group_count
            return records, np.diff(ends, prepend=0).tolist()
        key_groups = get_key_groups(hash_keys(records.batch.keys)[0], len(self._receivers_by_key_group))
        receivers = self._receivers_by_key_group.take(key_groups)
        grouped = records.permute_records(receivers.argsort(kind="stable"))
        return grouped, np.bincount(receivers, minlength=receiver_count).tolist()
