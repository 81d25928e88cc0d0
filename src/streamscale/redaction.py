"""Keeps text that streamscale did not write out of logs and out of the viewer token's responses.

Any such text may hold a secret: a library's exception message, a line of a job's code, or what a job prints. It is
marked where it enters a message, so that nothing depends on recognizing a password. See journal/secrets.md.
"""

import re

_OPENING_MARKER, _CLOSING_MARKER = "⟦private:", "⟧"
PLACEHOLDER = "[redacted]"
# A span whose closing marker was truncated extends to the end of the text, or of the JSON string.
_SPAN = re.compile(rf"{_OPENING_MARKER}([^{_CLOSING_MARKER}]*){_CLOSING_MARKER}?")
_JSON_SPAN = re.compile(rf'{_OPENING_MARKER}((?:[^"\\{_CLOSING_MARKER}]++|\\.)*+){_CLOSING_MARKER}?')


def escape_surrogates(text: str) -> str:
    """Return text that UTF-8, and so every protocol, can encode."""
    return text.encode(errors="backslashreplace").decode()


def mark_private(text: str) -> str:
    """Return text as a private span. A message that contains one may be truncated at its end, but not at its start."""
    text = escape_surrogates(text)
    return f"{_OPENING_MARKER}{reveal_text(text).replace(_CLOSING_MARKER, ']')}{_CLOSING_MARKER}" if text else ""


def redact_text(text: str) -> str:
    return _SPAN.sub(PLACEHOLDER, text)


def reveal_text(text: str) -> str:
    return _SPAN.sub(r"\1", text)


def filter_json(document: bytes, reveals_private_text: bool) -> bytes:
    """Reveal or redact the private spans of a JSON document whose non-ASCII characters are not escaped."""
    if _OPENING_MARKER.encode() not in document:
        return document
    return _JSON_SPAN.sub(r"\1" if reveals_private_text else PLACEHOLDER, document.decode()).encode()
