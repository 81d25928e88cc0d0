"""What was read from a Kafka partition, and where another log of the partition differs from it. No I/O."""

import zlib
from bisect import bisect_left
from collections.abc import Callable, Sequence
from itertools import groupby
from typing import Any, NamedTuple

_MAX_LEADER_EPOCH_COUNT = 4

MessageLoader = Callable[[int], Any]  # returns the first message at or after an offset, or None


class MessageProof(NamedTuple):
    """Logs that have the same one are equal up to it."""

    offset: int
    leader_epoch: int | None
    checksum: int
    time_ms: int | None = None  # absent before format version 5

    def matches_message(self, message: Any) -> bool:
        proof = compute_proof(message)
        return self[:3] == proof[:3] and self.time_ms in (None, proof.time_ms)


# The first message that was read of each recent leader epoch, and the last message that was read.
ReadHistory = tuple[MessageProof, ...]


def compute_proof(message: Any) -> MessageProof:
    checksum = zlib.crc32(message.value() or b"")
    return MessageProof(message.offset(), message.leader_epoch(), checksum, message.timestamp()[1])


def decode_history(stored: Sequence[Any]) -> ReadHistory:
    """Before format version 5, stored is a single proof."""
    return tuple(MessageProof(*each) for each in ([stored] if isinstance(stored[0], int) else stored))


def extend_history(history: ReadHistory, messages: Sequence[Any]) -> ReadHistory:
    if not messages:
        return history
    last = compute_proof(messages[-1])
    if not history or history[-1].leader_epoch != last.leader_epoch:
        history += tuple(compute_proof(next(group)) for _, group in groupby(messages, lambda each: each.leader_epoch()))
    first_proofs = [next(group) for _, group in groupby(history, lambda proof: proof.leader_epoch)]
    return *(proof for proof in first_proofs[-_MAX_LEADER_EPOCH_COUNT:] if proof.offset < last.offset), last


def find_divergence(history: ReadHistory, offsets: range, load_message: MessageLoader) -> tuple[int, ReadHistory]:
    """Return the first of offsets from which the log has only unread messages, and the history before it."""
    if not history:
        return offsets.stop, ()

    def is_unread(offset: int) -> bool:
        if (message := load_message(offset)) is None or message.offset() > history[-1].offset:
            return True
        if earlier := [proof for proof in history if proof.offset <= message.offset()]:
            return bool(message.leader_epoch() != earlier[-1].leader_epoch)
        return (message.leader_epoch() or 0) > (history[0].leader_epoch or 0)

    offset = bisect_left(range(offsets.stop), True, min(offsets.start, offsets.stop), key=is_unread)
    if offset <= offsets.start:
        return offset, ()
    return offset, extend_history(tuple(each for each in history if each.offset < offset), [load_message(offset - 1)])


def is_other_topic(history: ReadHistory, offsets: range, load_message: MessageLoader) -> bool:
    """Return whether the log with offsets belongs to a re-created topic, for a partition without a topic ID."""
    for proof in history:
        message = load_message(proof.offset) if proof.offset in offsets else None
        # A topic has only one message for an offset and a leader epoch.
        if message is not None and compute_proof(message)[:2] == proof[:2]:
            return not proof.matches_message(message)
    if not history or (time_ms := history[-1].time_ms) is None:
        return False
    # A truncated log still starts with a message that is no newer than the last one that was read.
    first = load_message(offsets.start) if offsets else None
    return first is None or bool(first.timestamp()[1] > time_ms)
