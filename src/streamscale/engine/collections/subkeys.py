"""Encodes the keys of a collection so that their bytes sort as they do. Stored state depends on these encodings.

No result contains 0x00 or 0xFF, which a page reserves. 0x01 separates the parts of a tuple.
"""

from collections.abc import Callable
from numbers import Integral
from typing import Any, NamedTuple, get_args, get_origin

# The first byte of a subkey. Each of these ranges of a key's tree ends below the next byte value.
ELEMENT_PREFIX, ELEMENTS_END = b"e", b"f"
EXPIRY_PREFIX, EXPIRIES_END = b"x", b"y"
TIMER_PREFIX, PROCESSING_TIMER_PREFIX = b"t", b"p"
PART_SEPARATOR = b"\1"
_NEGATIVE_CODE = ord("@")  # Any other integer starts with a higher byte, which grows with its number of digits.


class SubkeyCodec(NamedTuple):
    encode_key: Callable[[Any], bytes]
    encode_bound: Callable[[Any], bytes]  # It also accepts the first parts of a tuple.
    decode_key: Callable[[bytes], Any]


def build_subkey_codec(key_type: Any) -> SubkeyCodec:
    """Raise TypeError for a type without an order-preserving encoding."""
    is_tuple = get_origin(key_type) is tuple
    part_types = get_args(key_type) if is_tuple else (key_type,)
    if not part_types or not all(isinstance(each, type) and each in _CODECS for each in part_types):
        raise TypeError(f"its key type is {key_type!r}; expected int, str, bytes, or a tuple such as tuple[int, str]")
    encoders, decoders = zip(*map(_CODECS.__getitem__, part_types), strict=True)
    if not is_tuple:
        return SubkeyCodec(encoders[0], encoders[0], decoders[0])

    def encode_parts(key: Any, min_length: int = len(encoders)) -> bytes:
        if not isinstance(key, tuple) or not min_length <= len(key) <= len(encoders):
            raise TypeError(f"a key of the collection is no {key_type!r}")
        return PART_SEPARATOR.join([encode(part) for encode, part in zip(encoders, key, strict=False)])

    def decode_parts(subkey: bytes) -> tuple[Any, ...]:
        return tuple([decode(part) for decode, part in zip(decoders, subkey.split(PART_SEPARATOR), strict=True)])

    return SubkeyCodec(encode_parts, lambda bound: encode_parts(bound, 1), decode_parts)


def encode_integer(number: int) -> bytes:
    if type(number) is not int:
        if type(number) is bool or not isinstance(number, Integral):
            raise _build_type_error(number, int)
        number = int(number)
    if 0 <= number < 2**64:
        return b"%c%x" % (_NEGATIVE_CODE + 1 + (number.bit_length() + 3 >> 2), number)
    if not -(2**63) <= number < 0:
        raise OverflowError("a key of the collection is an int of more than 64 bits")
    return b"%c%016x" % (_NEGATIVE_CODE, number + 2**64)


def decode_integer(subkey: bytes) -> int:
    return int(subkey[1:], 16) - 2**64 * (subkey[0] == _NEGATIVE_CODE)


def _encode_text(text: str) -> bytes:
    if not isinstance(text, str):
        raise _build_type_error(text, str)
    if not text.isprintable():
        text = text.replace("\2", "\2\5").replace("\1", "\2\4").replace("\0", "\2\3")
    return text.encode()


def _decode_text(subkey: bytes) -> str:
    text = subkey.decode()
    return text.replace("\2\3", "\0").replace("\2\4", "\1").replace("\2\5", "\2") if "\2" in text else text


def _encode_bytes(content: bytes) -> bytes:
    if not isinstance(content, bytes):
        raise _build_type_error(content, bytes)
    return _encode_text(content.decode("latin-1"))


def _build_type_error(key: object, expected_type: type) -> TypeError:
    return TypeError(f"a key of the collection has type {type(key).__name__}; expected {expected_type.__name__}")


_CODECS: dict[type, tuple[Callable[[Any], bytes], Callable[[bytes], Any]]] = {
    int: (encode_integer, decode_integer),
    str: (_encode_text, _decode_text),
    bytes: (_encode_bytes, lambda subkey: _decode_text(subkey).encode("latin-1")),
}
