"""What MapState and ListState share: the encoding of elements, changes in place, and the time of each write."""

import sys
from abc import ABC, abstractmethod
from enum import Enum
from functools import cache
from types import GenericAlias
from typing import TYPE_CHECKING, Any, ClassVar, get_args, get_origin

from streamscale.engine.collections.subkeys import build_subkey_codec
from streamscale.engine.collections.tree import PageTree, create_detached_tree
from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.engine.state.field_paths import FieldPath
from streamscale.records.encoding import encode_value
from streamscale.records.tagged_values import SCALAR_TYPES, list_elements
from streamscale.records.value_copies import IMMUTABLE_TYPES

# Beyond this, a call's decoded elements are stored and released, except those to which the function still refers.
MAX_DECODED_BYTES = 2 << 20
_DECODED_OVERHEAD_BYTES = 200
# With a TTL, each stored element starts with the event time of its last change, plus _TIME_OFFSET, in big-endian order.
_TIME_BYTES, _TIME_OFFSET = 8, 1 << 63
NO_ELEMENT: tuple[Any, bytes, Any] = object(), b"", None


class CollectionType:
    """The declared type of an operator's collections, such as MapState[str, int]."""

    def __init__(self, state_type: Any, operator: str = "state", ttl_ms: int | None = None) -> None:
        self.collection_class: type[Collection] = get_origin(state_type) or state_type
        is_map, arguments = self.collection_class.plain_class is dict, get_args(state_type)
        if len(arguments) != 1 + is_map:
            raise TypeError("it needs the types of its elements, as in MapState[str, int] or ListState[int]")
        self.encode_key, self.encode_bound, self.decode_key = build_subkey_codec(arguments[0] if is_map else int)
        self.plain_type = GenericAlias(self.collection_class.plain_class, arguments)
        path = FieldPath(operator, operator).append_element("value" if is_map else "")
        self.codec = ValueCodec(arguments[-1], operator, path)
        self.ttl_ms = ttl_ms
        self.scalar_type = None if ttl_ms else self.codec.scalar_type


class _CollectionAlias(GenericAlias):
    def __call__(self, elements: Any = ()) -> "Collection":
        """Return a collection in memory, as for a test of a function."""
        collection_type = _get_detached_type(self)
        collection = collection_type.collection_class(collection_type, create_detached_tree())
        collection.replace_elements(collection.plain_class(elements))
        return collection


_get_detached_type = cache(CollectionType)


class Collection(ABC):
    """An element that can change in place stays decoded until store_elements, which follows each call."""

    __slots__ = ("_decoded", "_header", "_latest", "_remaining_bytes", "_tree", "_type", "time_ms")
    plain_class: ClassVar[type]

    if not TYPE_CHECKING:
        __class_getitem__ = classmethod(_CollectionAlias)

    def __init__(self, collection_type: CollectionType, tree: PageTree) -> None:
        self.time_ms = 0  # the event time of the current call
        self._type = collection_type
        self._tree = tree
        self._header = tree.header
        # By position, which is a subkey or an index: the element, and the content from which it was decoded, or None.
        self._decoded: dict[Any, tuple[Any, bytes | None]] = {}
        self._remaining_bytes = MAX_DECODED_BYTES
        # In a map: the key, subkey and value of the latest access, if that value has the declared scalar type.
        self._latest = NO_ELEMENT

    def __len__(self) -> int:
        return self._header.length

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.copy()!r})"

    def __reduce__(self) -> Any:
        """An emitted collection becomes a dictionary or a list."""
        return self.plain_class, (self.copy(),)

    @abstractmethod
    def copy(self) -> Any:
        """Return all elements in a dictionary or a list."""

    @abstractmethod
    def clear(self) -> None: ...

    @abstractmethod
    def replace_elements(self, elements: Any) -> None:
        """elements is what a function has assigned to context.state."""

    @abstractmethod
    def expire_elements(self, limit_ms: int) -> None:
        """Remove the elements whose last change is at most limit_ms, and advance KeyHeader.ttl_start_ms beyond it."""

    def store_elements(self) -> None:
        if self._decoded:
            decoded, self._decoded, self._remaining_bytes = self._decoded, {}, MAX_DECODED_BYTES
            self._store_decoded(decoded)

    @abstractmethod
    def _get_content(self, position: Any) -> bytes | None: ...

    @abstractmethod
    def _put_content(self, position: Any, content: bytes) -> bool:
        """Return whether position is new."""

    def _read_element(self, position: Any, content: bytes) -> Any:
        if self._decoded and position in self._decoded:
            return self._decoded[position][0]
        if self._type.ttl_ms:
            content = content[_TIME_BYTES:]
        if type(element := self._type.codec.decode_value(content)) not in SCALAR_TYPES:
            self._keep_decoded(position, element, content)
        return element

    def _write_element(self, position: Any, element: Any) -> bool | None:
        """Return whether position is new, or None if the element has not been stored yet."""
        if type(element) is not self._type.scalar_type:
            self._keep_decoded(position, element, None)
            return None
        if self._decoded:
            self._decoded.pop(position, None)
        return self._put_content(position, encode_value(element))

    def _keep_decoded(self, position: Any, element: Any, content: bytes | None) -> None:
        self._remaining_bytes -= _DECODED_OVERHEAD_BYTES + (len(content) if content else 0)
        if self._remaining_bytes < 0:
            positions = [each for each, entry in self._decoded.items() if not _is_referenced(entry)]
            self._store_decoded({each: self._decoded.pop(each) for each in positions})
            self._remaining_bytes = MAX_DECODED_BYTES + _DECODED_OVERHEAD_BYTES * len(self._decoded)
        self._decoded[position] = element, content

    def _store_decoded(self, decoded: dict[Any, tuple[Any, bytes | None]]) -> None:
        codec = self._type.codec
        contents = codec.encode_elements([element for element, _ in decoded.values()])
        for (position, (_, original)), content in zip(decoded.items(), contents):  # noqa: B905 (a keyword costs 0.3 µs)
            if content == original:
                continue
            if self._type.ttl_ms:
                time_ms = decode_time_ms(stored) if (stored := self._get_content(position)) else self._start_ttl()
                # An element in an earlier encoding has not changed.
                if original is None or codec.encode_values([codec.decode_value(original)]) != [content]:
                    time_ms = max(time_ms, self.time_ms)
                content = encode_time_ms(time_ms) + content
            self._put_content(position, content)

    def _start_ttl(self) -> int:
        """Return the time of a new element."""
        if self._header.ttl_start_ms is None or self.time_ms < self._header.ttl_start_ms:
            self._header.ttl_start_ms = self.time_ms
        return self.time_ms


def is_collection_type(state_type: Any) -> bool:
    origin = get_origin(state_type) or state_type
    return isinstance(origin, type) and issubclass(origin, Collection)


def encode_time_ms(time_ms: int) -> bytes:
    return (time_ms + _TIME_OFFSET).to_bytes(_TIME_BYTES)


def decode_time_ms(content: bytes) -> int:
    return int.from_bytes(content[:_TIME_BYTES]) - _TIME_OFFSET


def _count_references(parts: list[Any]) -> int:
    return max(map(sys.getrefcount, parts))


def _list_mutable_parts(container: Any) -> list[Any]:
    parts = list_elements([container], {type(container)})
    return [each for each in parts if type(each) not in IMMUTABLE_TYPES and not isinstance(each, Enum)]


def _is_referenced(container: Any) -> bool:
    """Return whether a mutable object at any depth of container has a reference other than that from its parent."""
    parts = _list_mutable_parts(container)
    return bool(parts) and (_count_references(parts) > _SOLE_REFERENCE_COUNT or any(map(_is_referenced, parts)))


_SAMPLE_CONTAINER: list[list[None]] = [[]]
_SOLE_REFERENCE_COUNT = _count_references(_list_mutable_parts(_SAMPLE_CONTAINER))
