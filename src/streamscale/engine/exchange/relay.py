"""Wide edges take two hops: which workers relay, and what a relay does. See journal/wide-rescale.md."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import xxhash

from streamscale.engine.exchange.messages import Forwarded, Relayed

# An edge takes two hops if the harmonic mean of its numbers of senders and receivers is at least this. From there on
# even a relay handles fewer messages than on a direct edge, and messages are most of an epoch's fixed cost.
MIN_RELAYED_WORKER_COUNT = 8
# Messages and connections fall with the square root of this, and a relay's work grows in proportion to it.
RECEIVERS_PER_RELAY = 4
# A receiver with less than this fraction of the median share is on a slow node, or has other work. It relays only if
# its whole column is like that.
_MIN_RELAY_SHARE = 0.75


class RelayHop(NamedTuple):
    address: str
    sender_count: int  # the senders that use this relay
    receiver_indexes: list[int]


class RelayGrid:
    """Hashes an edge's senders to rows and its receivers to columns. A receiver of the column relays for each cell.

    Both dimensions are powers of two, so adding or removing workers leaves most connections as they are.
    """

    def __init__(self, senders: list[str], receivers: list[str], shares: Sequence[float] = ()) -> None:
        """shares are the receivers' assigned ones, if they differ."""
        min_share = _MIN_RELAY_SHARE * statistics.median(shares or [0.0])
        self._row_count = _round_to_power_of_two(math.sqrt(len(senders) / RECEIVERS_PER_RELAY))
        self._column_count = _round_to_power_of_two(len(receivers) / RECEIVERS_PER_RELAY / self._row_count)
        self._receivers = receivers
        row_sizes = Counter(map(self._get_row, senders))
        columns: dict[int, list[int]] = {}
        for index, address in sorted(enumerate(receivers), key=lambda item: _hash_address(item[1])):
            columns.setdefault(self._get_column(address), []).append(index)
        self._hops: dict[int, dict[int, RelayHop]] = {}  # by column, then by row
        for column, indexes in columns.items():
            eligible = [index for index in indexes if shares and shares[index] >= min_share] or indexes
            candidates = {self._get_row(receivers[index]): receivers[index] for index in eligible}
            relays = {row: candidates.get(row, receivers[eligible[0]]) for row in row_sizes}
            sender_counts = Counter[str]()
            for row, address in relays.items():
                sender_counts[address] += row_sizes[row]
            self._hops[column] = {row: RelayHop(each, sender_counts[each], indexes) for row, each in relays.items()}

    def list_hops(self, sender: str) -> list[RelayHop]:
        row = self._get_row(sender)
        return [hops[row] for hops in self._hops.values()]

    def count_relays(self, receiver: str) -> int:
        """Return how many Records messages receiver gets in each epoch."""
        return len({hop.address for hop in self._hops[self._get_column(receiver)].values()})

    def list_relayed_receivers(self, receiver: str) -> list[str]:
        """Return the workers to which receiver forwards records: none, unless it is a relay."""
        hops = (hop for hop in self._hops[self._get_column(receiver)].values() if hop.address == receiver)
        return [self._receivers[index] for index in next((hop.receiver_indexes for hop in hops), ())]

    def _get_row(self, address: str) -> int:
        return _hash_address(address) % self._row_count

    def _get_column(self, address: str) -> int:
        return (_hash_address(address) >> 16) % self._column_count


def _hash_address(address: str) -> int:
    return xxhash.xxh3_64_intdigest(address.encode())


def _round_to_power_of_two(value: float) -> int:
    return 1 << max(0, round(math.log2(value)))


def build_relay_grid(senders: list[str], receivers: list[str], shares: Sequence[float] = ()) -> RelayGrid | None:
    """Return None if the edge between these addresses is narrow enough to be direct."""
    mean_count = 2 * len(senders) * len(receivers) / (len(senders) + len(receivers))
    return RelayGrid(senders, receivers, shares) if mean_count >= MIN_RELAYED_WORKER_COUNT else None


class Relay:
    """Merges the chunks of several senders into one message per receiver. It never decodes records."""

    def __init__(self) -> None:
        self._attempt = 0
        self._received: dict[tuple[int, int, int], list[Relayed]] = {}

    def add_message(self, message: Relayed) -> list[tuple[str, Forwarded]]:
        """Return the (address, message) pairs to send, once all senders of the epoch have delivered."""
        if message.attempt < self._attempt:
            return []
        if message.attempt > self._attempt:
            self._attempt = message.attempt
            self._received.clear()
        key = message.epoch, message.operator_index, message.input_index
        self._received.setdefault(key, []).append(message)
        if len(self._received[key]) < message.sender_count:
            return []
        header = message.attempt, message.epoch, message.operator_index
        addresses = msgspec.msgpack.decode(message.addresses, type=list[str])
        chunks_by_receiver = zip(*(received.chunks for received in self._received.pop(key)), strict=True)
        return [
            (address, Forwarded(*header, [chunk for sender_chunks in receiver_chunks for chunk in sender_chunks]))
            for address, receiver_chunks in zip(addresses, chunks_by_receiver, strict=True)
        ]
