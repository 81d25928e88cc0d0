"""A key's state as a list. Its subkeys are consecutive integers from KeyHeader.first_index."""

import operator
from collections.abc import Iterable, MutableSequence
from typing import Any, TypeVar, overload

from streamscale.engine.collections.elements import Collection, decode_time_ms
from streamscale.engine.collections.subkeys import ELEMENT_PREFIX, encode_integer

Element = TypeVar("Element")


class ListState(Collection, MutableSequence[Element]):
    """A list that reads and stores only the elements that a function uses.

    As in a deque, an insertion or a deletion costs in proportion to its distance from the nearer end.
    """

    __slots__ = ()
    plain_class = list

    @overload
    def __getitem__(self, index: int) -> Element: ...

    @overload
    def __getitem__(self, index: slice) -> list[Element]: ...

    def __getitem__(self, index: int | slice) -> Element | list[Element]:
        if isinstance(index, slice):
            return [self[each] for each in range(*index.indices(len(self)))]
        subkey = self._encode_index(self._validate_index(index))
        is_decoded = subkey in self._decoded  # It may not be in the tree yet.
        element: Element = self._read_element(subkey, b"" if is_decoded else self._tree.get_value(subkey) or b"")
        return element

    def __setitem__(self, index: Any, element: Any) -> None:
        if not isinstance(index, slice):
            self._write_element(self._encode_index(self._validate_index(index)), element)
            return
        elements, indexes = list(element), range(*index.indices(len(self)))
        if indexes.step == 1:
            del self[index]
            self._open_gap(indexes.start, len(elements))
            indexes = range(indexes.start, indexes.start + len(elements))
        elif len(elements) != len(indexes):
            raise ValueError(f"cannot assign {len(elements)} elements to an extended slice of {len(indexes)}")
        for each_index, each in zip(indexes, elements, strict=True):
            self[each_index] = each

    def __delitem__(self, index: int | slice) -> None:
        if not isinstance(index, slice):
            self._close_gap(self._validate_index(index), 1)
        elif (indexes := range(*index.indices(len(self)))).step == 1:
            self._close_gap(indexes.start, len(indexes))
        else:
            for each in sorted(indexes, reverse=True):
                self._close_gap(each, 1)

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, list | ListState):
            return NotImplemented
        return len(self) == len(other) and all(map(operator.eq, self, other))

    def __add__(self, other: Iterable[Element]) -> list[Element]:
        return [*self, *other]

    def append(self, value: Element) -> None:
        self._write_element(self._encode_index(self._header.length), value)
        self._header.length += 1

    def insert(self, index: int, value: Element) -> None:
        self[index:index] = [value]

    def sort(self, *, key: Any = None, reverse: bool = False) -> None:
        self[:] = sorted(self, key=key, reverse=reverse)

    def clear(self) -> None:
        del self[:]

    def copy(self) -> list[Element]:
        return self[:]

    def replace_elements(self, elements: Any) -> None:
        if not isinstance(elements, list | ListState):
            raise TypeError(f"a key's state has type {type(elements).__name__}; expected a ListState or a list")
        self[:] = elements

    def expire_elements(self, limit_ms: int) -> None:
        count, self._header.ttl_start_ms = 0, None
        for _, content in self._tree.iterate_entries(self._encode_index(0), self._encode_index(len(self))):
            if (time_ms := decode_time_ms(content)) > limit_ms:
                self._header.ttl_start_ms = time_ms
                break
            count += 1
        self._close_gap(0, count)

    def _validate_index(self, index: int) -> int:
        """Return the equivalent index that is not negative."""
        length = self._header.length
        if not -length <= operator.index(index) < length:
            raise IndexError("list index out of range")
        return index % length

    def _encode_index(self, index: int) -> bytes:
        return ELEMENT_PREFIX + encode_integer(self._header.first_index + index)

    def _open_gap(self, start: int, count: int) -> None:
        """Make room for count elements, which the caller must write."""
        if start < len(self) - start:
            self._move_elements(range(start), -count)
            self._header.first_index -= count
        else:
            self._move_elements(range(len(self) - 1, start - 1, -1), count)
        self._header.length += count

    def _close_gap(self, start: int, count: int) -> None:
        """Delete count elements."""
        header = self._header
        low, high = self._encode_index(start), self._encode_index(start + count)
        if count == 1:
            self._tree.delete_value(low)
            self._decoded.pop(low, None)
        elif count:
            self._tree.delete_range(low, high)
            self._decoded = {subkey: each for subkey, each in self._decoded.items() if not low <= subkey < high}
        if start < header.length - start - count:
            self._move_elements(range(start - 1, -1, -1), count)
            header.first_index += count
        else:
            self._move_elements(range(start + count, header.length), -count)
        header.length -= count
        if not header.length:
            header.first_index, header.ttl_start_ms = 0, None

    def _move_elements(self, indexes: range, distance: int) -> None:
        for index in indexes if distance else ():
            source, target = self._encode_index(index), self._encode_index(index + distance)
            if (content := self._tree.get_value(source)) is not None:
                self._tree.delete_value(source)
                self._tree.put_value(target, content)
            if source in self._decoded:
                self._decoded[target] = self._decoded.pop(source)
