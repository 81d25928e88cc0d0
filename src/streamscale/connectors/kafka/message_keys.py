"""Converts between the keys of Kafka messages, which are bytes, and the keys of records."""

import re

# A backslash that would be mistaken for the escape of a byte.
_AMBIGUOUS_BACKSLASH = re.compile(rb"\\(?=x(?:[89a-f][0-9a-f]|5c))")
_ESCAPE = re.compile(rb"\\x([89a-f][0-9a-f]|5c)")


def decode_key(key: bytes) -> str:
    """Return UTF-8 text unchanged, and other bytes as escapes. Distinct keys give distinct results."""
    return (_AMBIGUOUS_BACKSLASH.sub(rb"\\x5c", key) if b"\\" in key else key).decode(errors="backslashreplace")


def encode_key(key: str | int) -> bytes:
    """Invert decode_key, so that a job passes binary keys on unchanged. Any other key becomes its text in UTF-8."""
    content = str(key).encode()
    if b"\\" in content:
        unescaped = _ESCAPE.sub(lambda match: bytes([int(match[1], 16)]), content)
        return unescaped if decode_key(unescaped) == key else content
    return content
