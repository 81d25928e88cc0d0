"""A key's state as a sorted dictionary."""

from collections.abc import ItemsView, Iterator, Mapping, MutableMapping, ValuesView
from typing import Any, TypeVar

from streamscale.engine.collections.elements import NO_ELEMENT, Collection, decode_time_ms, encode_time_ms
from streamscale.engine.collections.subkeys import (
    ELEMENT_PREFIX,
    ELEMENTS_END,
    EXPIRIES_END,
    EXPIRY_PREFIX,
    PART_SEPARATOR,
    decode_integer,
    encode_integer,
)
from streamscale.records.encoding import encode_value

MapKey = TypeVar("MapKey")
MapValue = TypeVar("MapValue")

_MAX_RUN_LENGTH = 128  # Longer runs would leave half-empty pages.


class MapState(Collection, MutableMapping[MapKey, MapValue]):
    """A dictionary in ascending order of its keys, which reads and stores only the elements that a function uses.

    Its keys are int, str, bytes, or tuples of those. A function may change it while it iterates over it.
    """

    __slots__ = ()
    plain_class = dict

    def __getitem__(self, key: MapKey) -> MapValue:
        value: MapValue = self._latest[2] if key is self._latest[0] else self.get(key, NO_ELEMENT)
        if value is NO_ELEMENT:
            raise KeyError(key)
        return value

    def get(self, key: MapKey, default: Any = None) -> Any:
        subkey = ELEMENT_PREFIX + self._type.encode_key(key)
        if (content := self._tree.get_value(subkey)) is None:
            return default
        if type(value := self._read_element(subkey, content)) is self._type.scalar_type:
            self._latest = key, subkey, value
        return value

    def __contains__(self, key: object) -> bool:
        return self._tree.get_value(ELEMENT_PREFIX + self._type.encode_key(key)) is not None

    def __setitem__(self, key: MapKey, value: MapValue) -> None:
        subkey = self._latest[1] if key is self._latest[0] else ELEMENT_PREFIX + self._type.encode_key(key)
        self._latest = NO_ELEMENT
        if type(value) is self._type.scalar_type and not self._decoded:
            is_new: bool | None = self._tree.put_value(subkey, encode_value(value))
            self._latest = key, subkey, value
        elif (is_new := self._write_element(subkey, value)) is None and self._tree.get_value(subkey) is None:
            # The placeholder gives the key its position until the value is stored.
            is_new = self._tree.put_value(subkey, encode_time_ms(self.time_ms) if self._type.ttl_ms else b"")
            if self._type.ttl_ms:
                self._schedule_expiry(subkey, self._start_ttl())
        if is_new:
            self._header.length += 1

    def __delitem__(self, key: MapKey) -> None:
        if not self._delete_element(ELEMENT_PREFIX + self._type.encode_key(key)):
            raise KeyError(key)

    def __iter__(self) -> Iterator[MapKey]:
        return self._iterate_keys(reverse=False)

    def __reversed__(self) -> Iterator[MapKey]:
        return self._iterate_keys(reverse=True)

    def items(self) -> ItemsView[MapKey, MapValue]:
        return _Items(self)

    def values(self) -> ValuesView[MapValue]:
        return _Values(self)

    def range(self, start: Any = None, end: Any = None, *, reverse: bool = False) -> Iterator[tuple[MapKey, MapValue]]:
        """Yield the (key, value) pairs with start <= key < end. A bound may be None, or the first parts of a tuple."""
        for subkey, content in self._tree.iterate_entries(*self._encode_bounds(start, end), reverse):
            yield self._type.decode_key(subkey[1:]), self._read_element(subkey, content)

    def delete_range(self, start: Any = None, end: Any = None) -> None:
        """Remove the elements that range(start, end) would yield."""
        low, high = self._encode_bounds(start, end)
        if count := sum(1 for _ in self._tree.iterate_entries(low, high)):
            self._tree.delete_range(low, high)
            self._decoded = {subkey: each for subkey, each in self._decoded.items() if not low <= subkey < high}
            self._reduce_length(count)

    def clear(self) -> None:
        self._tree.delete_range(ELEMENT_PREFIX, ELEMENTS_END)
        self._decoded.clear()
        self._reduce_length(len(self))

    def copy(self) -> dict[MapKey, MapValue]:
        return dict(self.range())

    def replace_elements(self, elements: Any) -> None:
        if not isinstance(elements, Mapping):
            raise TypeError(f"a key's state has type {type(elements).__name__}; expected a MapState or a dict")
        elements = dict(elements.items())
        self.clear()
        if set(map(type, elements.values())) != {self._type.scalar_type}:
            self.update(elements)
            return
        contents = {ELEMENT_PREFIX + self._type.encode_key(key): encode_value(value) for key, value in elements.items()}
        subkeys = sorted(contents)
        for start in range(0, len(subkeys), _MAX_RUN_LENGTH):
            run = subkeys[start : start + _MAX_RUN_LENGTH]
            self._tree.insert_run(run, [contents[subkey] for subkey in run])
            self._header.length += len(run)

    def expire_elements(self, limit_ms: int) -> None:
        """A change does not move an element's entry in the expiry index. That entry moves when it is reached."""
        self._header.ttl_start_ms = None
        for entry, _ in self._tree.iterate_entries(EXPIRY_PREFIX, EXPIRIES_END):
            encoded_time, _, subkey = entry[1:].partition(PART_SEPARATOR)
            if (scheduled_ms := decode_integer(encoded_time)) > limit_ms:
                self._header.ttl_start_ms = scheduled_ms
                return
            self._tree.delete_value(entry)
            if (content := self._tree.get_value(subkey)) and (time_ms := decode_time_ms(content)) > limit_ms:
                self._schedule_expiry(subkey, time_ms)
            else:
                self._delete_element(subkey)

    def _get_content(self, position: bytes) -> bytes | None:
        return self._tree.get_value(position)

    def _put_content(self, position: bytes, content: bytes) -> bool:
        return self._tree.put_value(position, content)

    def _iterate_keys(self, reverse: bool) -> Iterator[MapKey]:
        for subkey, _ in self._tree.iterate_entries(ELEMENT_PREFIX, ELEMENTS_END, reverse):
            yield self._type.decode_key(subkey[1:])

    def _encode_bounds(self, start: Any, end: Any) -> tuple[bytes, bytes]:
        low = ELEMENT_PREFIX + (b"" if start is None else self._type.encode_bound(start))
        return low, ELEMENTS_END if end is None else ELEMENT_PREFIX + self._type.encode_bound(end)

    def _schedule_expiry(self, subkey: bytes, time_ms: int) -> None:
        self._tree.put_value(EXPIRY_PREFIX + encode_integer(time_ms) + PART_SEPARATOR + subkey, b"")

    def _delete_element(self, subkey: bytes) -> bool:
        if was_present := self._tree.delete_value(subkey):
            self._decoded.pop(subkey, None)
            self._reduce_length(1)
        return was_present

    def _reduce_length(self, count: int) -> None:
        self._header.length -= count
        self._latest = NO_ELEMENT
        if self._type.ttl_ms and not self._header.length:
            self._tree.delete_range(EXPIRY_PREFIX, EXPIRIES_END)
            self._header.ttl_start_ms = None


class _Items(ItemsView[MapKey, MapValue]):
    _mapping: MapState[MapKey, MapValue]

    def __iter__(self) -> Iterator[tuple[MapKey, MapValue]]:
        return self._mapping.range()

    def __reversed__(self) -> Iterator[tuple[MapKey, MapValue]]:
        return self._mapping.range(reverse=True)


class _Values(ValuesView[MapValue]):
    _mapping: MapState[Any, MapValue]

    def __iter__(self) -> Iterator[MapValue]:
        return (value for _, value in self._mapping.range())

    def __reversed__(self) -> Iterator[MapValue]:
        return (value for _, value in self._mapping.range(reverse=True))
