"""The second hop of a wide edge."""

import msgspec

from streamscale.engine.exchange.messages import Records, Relayed


class Relay:
    """Merges the chunks of several senders into one message per receiver. It never decodes records."""

    def __init__(self) -> None:
        self._attempt = 0
        self._received: dict[tuple[int, int, int], list[Relayed]] = {}

    def add(self, message: Relayed) -> list[tuple[str, Records]]:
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
            (address, Records(*header, [chunk for sender_chunks in receiver_chunks for chunk in sender_chunks]))
            for address, receiver_chunks in zip(addresses, chunks_by_receiver, strict=True)
        ]
