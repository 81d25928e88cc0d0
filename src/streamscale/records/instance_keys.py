"""The untyped form of a dictionary key that has a class instance. Its fields are a dictionary, which is no key."""

from typing import Any

import msgspec


class UntypedKey:
    """Hashable by identity."""

    def __init__(self, value: Any) -> None:
        self.value = value


_decode_level = msgspec.msgpack.Decoder(
    dict[UntypedKey, msgspec.Raw] | list[msgspec.Raw], dec_hook=lambda _, value: UntypedKey(value)
).decode


def decode_untyped(content: bytes | msgspec.Raw) -> Any:
    """Decode MessagePack. Unlike msgspec, it accepts a map in a key."""
    try:
        return msgspec.msgpack.decode(content)
    except (msgspec.DecodeError, TypeError):
        container = _decode_level(content)
    if isinstance(container, list):
        return list(map(decode_untyped, container))
    return {
        key if isinstance(key.value, dict | tuple) else key.value: decode_untyped(element)
        for key, element in container.items()
    }
