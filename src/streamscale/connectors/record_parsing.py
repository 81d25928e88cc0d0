"""Decodes records and extracts their keys and times. Each step runs over a whole block (journal/json-parsing.md)."""

import re
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import cache, partial
from operator import itemgetter
from typing import Any, Literal, TypedDict

import msgspec
import numpy as np

from streamscale.api.connectors import DeadLetter
from streamscale.connectors.formats.base import is_decode_error
from streamscale.records.batch import Key, build_keys

MAX_RECORD_BYTES = 4 << 20
MAX_NESTING_DEPTH = 100
# A later time usually has another unit than time_format says.
MAX_FUTURE_MS = 24 * 3600 * 1000
_MAX_DEAD_LETTER_BYTES = 64 << 10
_UNIX_EPOCH, _MILLISECOND = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# Keeps 1.001 s, which a float stores as 1.000999..., at 1001 ms.
_ROUNDING_MARGIN = 0.0005
TIME_FORMATS = ("iso", *_UNITS_PER_SECOND)
# What a function raises for a value that it cannot handle. Any other exception, such as an OSError, fails the attempt.
RECORD_ERRORS = (ValueError, TypeError, LookupError, AttributeError, ArithmeticError, EOFError, RecursionError)
_DEPTH_REASON = f"the record is nested more than {MAX_NESTING_DEPTH} levels deep"
_STRING_PATTERN = re.compile(rb'"(?:[^"\\]++|\\.)*+"')

TimeFormat = Literal["iso", "s", "ms", "us", "ns"]
FieldSelector = str | Callable[[dict[str, Any]], Any]

_decode_object = msgspec.json.Decoder(dict[str, Any]).decode


@dataclass(slots=True)
class RecordBlock:
    """Consecutive records of one partition. Each list, except dead_letters, is empty or has one element per record."""

    partition: str
    offsets: list[int]
    contents: list[bytes]
    keys: list[Key]
    append_times_ms: list[int]
    times_ms: list[int] = field(default_factory=list)
    metadata: list[Any] = field(default_factory=list)
    records: list[Any] = field(default_factory=list)
    dead_letters: list[DeadLetter] = field(default_factory=list)

    def map_values(
        self, function: Callable[[Any], Any], values: Iterable[Any], describe_error: Callable[[Exception], str] = str
    ) -> list[Any]:
        """Apply function to one value per record, reject the records for which it raises, and return the results."""
        results: list[Any] = []
        reasons: dict[int, str] = {}
        pending = map(function, values)
        while True:
            try:
                results.extend(pending)  # It keeps the results that precede an exception.
                if len(results) + len(reasons) == len(self.offsets):
                    self.reject_records(reasons)
                    return results
                reason = describe_error(StopIteration())  # extend took it for the end of values.
            except Exception as error:
                if not (isinstance(error, RECORD_ERRORS) or is_decode_error(error)):
                    raise
                reason = describe_error(error)
            reasons[len(results) + len(reasons)] = reason

    def reject_records(self, reasons: Mapping[int, str]) -> None:
        """Move records to dead_letters. reasons is keyed by record index."""
        lists = (self.offsets, self.contents, self.keys, self.append_times_ms, self.times_ms, self.metadata)
        for index, reason in sorted(reasons.items(), reverse=True):
            text = self.contents[index][:_MAX_DEAD_LETTER_BYTES].decode(errors="backslashreplace")
            self.dead_letters.append(DeadLetter(reason, text, self.partition, self.offsets[index]))
            for values in (*lists, self.records):
                del values[index : index + 1]


def decode_json(block: RecordBlock, field_names: frozenset[str] | None = None) -> None:
    """With field_names, the records may lack other fields, whose numbers then need not be in range."""
    content = b"".join(block.contents)
    if len(content) > MAX_RECORD_BYTES:
        indexes = [index for index, each in enumerate(block.contents) if len(each) > MAX_RECORD_BYTES]
        block.reject_records(dict.fromkeys(indexes, f"the record exceeds the limit of {MAX_RECORD_BYTES} bytes"))
    decode = _decode_object if field_names is None else _build_fields_decoder(field_names)
    try:
        if field_names is not None and not content.isascii():
            b" ".join(block.contents).decode()  # msgspec does not validate the text that it skips.
        block.records = list(map(decode, block.contents))
    except RECORD_ERRORS:
        block.records = block.map_values(
            partial(_decode_or_explain, decode),
            block.contents,
            lambda error: _DEPTH_REASON if type(error) is RecursionError else str(error),
        )
    if block.dead_letters:
        content = b"".join(block.contents)
        for letter in block.dead_letters:
            if letter.record.startswith("\0\0"):
                letter.reason = "the record starts with NUL bytes, as a Schema Registry message does; expected JSON"
            elif "\0" in letter.record:
                letter.reason = "the record has NUL bytes, as UTF-16 and binary formats do; expected JSON in UTF-8"
            elif "invalid character" in letter.reason and ("NaN" in letter.record or "Infinity" in letter.record):
                letter.reason += "; JSON has no NaN or Infinity"
    # Only a record with that many opening brackets can be too deep. "[" and "{" differ in one bit.
    is_bracket = np.frombuffer(content, np.uint8) | 0x20 == ord("{")
    if np.count_nonzero(is_bracket) - len(block.records) >= MAX_NESTING_DEPTH:
        bracket_offsets = np.flatnonzero(is_bracket)
        ends = np.fromiter(map(len, block.contents), np.int64, len(block.contents)).cumsum()
        indexes = np.flatnonzero(np.diff(bracket_offsets.searchsorted(ends), prepend=0) > MAX_NESTING_DEPTH).tolist()
        block.reject_records({index: _DEPTH_REASON for index in indexes if _is_too_deep(block.contents[index])})


def _decode_or_explain(decode: Callable[[bytes], Any], content: bytes) -> Any:
    """The error does not depend on the fields that decode skips."""
    with suppress(*RECORD_ERRORS):
        content.decode()
        return decode(content)
    return _decode_object(content)


@cache
def _build_fields_decoder(names: frozenset[str]) -> Callable[[bytes], Any]:
    if not all(map(str.isascii, names)):  # msgspec 0.23 would omit such a field of a TypedDict.
        return _decode_object
    define_dictionary: Any = TypedDict
    return msgspec.json.Decoder(define_dictionary("Fields", dict.fromkeys(names, Any), total=False)).decode


def extract_keys(block: RecordBlock, selector: FieldSelector) -> None:
    keys = block.keys = _select_fields(block, selector, "key")
    try:
        build_keys(keys)
    except (TypeError, OverflowError):
        block.map_values(_verify_key, keys)


def extract_times(block: RecordBlock, selector: FieldSelector, time_format: str, now_ms: int) -> None:
    values, limit_ms = _select_fields(block, selector, "time"), now_ms + MAX_FUTURE_MS
    if (units := _UNITS_PER_SECOND.get(time_format)) and values and set(map(type, values)) <= {int, float}:
        numbers = np.array(values)
        # The vectorized form of _parse_time_ms, where it is exact and rejects nothing.
        is_exact = numbers.dtype == np.int64 or (numbers.dtype == np.float64 and units <= 1000)
        if is_exact and 0 <= numbers.min() <= numbers.max() <= limit_ms * units // 1000:
            times_ms = numbers // (units // 1000) if units > 1000 else (numbers * 1000 + _ROUNDING_MARGIN) // units
            block.times_ms = times_ms.astype(np.int64).tolist()
            return
    elif time_format == "iso":
        with suppress(TypeError, ValueError):  # The same for times that all have an offset.
            block.times_ms = [(each - _UNIX_EPOCH) // _MILLISECOND for each in map(datetime.fromisoformat, values)]
            if 0 <= min(block.times_ms) <= max(block.times_ms) <= limit_ms:
                return
    block.times_ms = block.map_values(partial(_parse_time_ms, time_format, limit_ms), values)


def reject_future_times(block: RecordBlock, now_ms: int) -> None:
    """Apply the limit of extract_times to times that are not fields of the records."""
    if max(block.times_ms, default=0) > (limit_ms := now_ms + MAX_FUTURE_MS):
        block.map_values(partial(_parse_time_ms, "ms", limit_ms), block.times_ms)


def _select_fields(block: RecordBlock, selector: FieldSelector, purpose: str) -> list[Any]:
    def describe_error(error: Exception) -> str:
        if isinstance(error, KeyError):
            return f"the {purpose} field {error} is missing"
        return f"the {purpose} function raised {error!r}"

    return block.map_values(
        itemgetter(selector) if isinstance(selector, str) else selector, block.records, describe_error
    )


def _verify_key(key: Any) -> None:
    try:
        build_keys([key])
    except (TypeError, OverflowError):
        raise ValueError(f"the key is {key!r}; expected a string or a signed 64-bit integer") from None


def _parse_time_ms(time_format: str, limit_ms: int, value: Any) -> int:
    time_ms: float
    if isinstance(value, datetime) or (time_format == "iso" and isinstance(value, str)):
        parsed = value if isinstance(value, datetime) else datetime.fromisoformat(value.upper())
        time_ms = ((parsed if parsed.tzinfo else parsed.replace(tzinfo=UTC)) - _UNIX_EPOCH) // _MILLISECOND
    elif time_format != "iso" and type(value) in (int, float, str):
        number = msgspec.convert(value, int | float, strict=False) if isinstance(value, str) else value
        time_ms = (number * 1000 + (_ROUNDING_MARGIN if type(number) is float else 0)) // _UNITS_PER_SECOND[time_format]
    else:
        raise ValueError(f"the time {value!r} does not match time_format {time_format!r}")
    if not 0 <= time_ms <= limit_ms:
        raise ValueError(f"the time {value!r} (time_format {time_format!r}) is before 1970 or over a day in the future")
    return int(time_ms)


def _is_too_deep(content: bytes) -> bool:
    """content is valid JSON."""
    codes = np.frombuffer(_STRING_PATTERN.sub(b"", content), np.uint8) | 0x20
    return bool(((codes == ord("{")).astype(np.int32) - (codes == ord("}"))).cumsum().max() > MAX_NESTING_DEPTH)
