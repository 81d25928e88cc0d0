"""A key's state as a list. An element's position is its index plus KeyHeader.first_index, and gives its subkey.

The last elements are in KeyHeader.tail, and the first ones leave the tree in runs. A queue thus rarely changes a page.
"""

import operator
from collections.abc import Iterable, MutableSequence
from itertools import accumulate
from typing import Any, TypeVar, overload

from streamscale.engine.collections.elements import Collection, decode_time_ms
from streamscale.engine.collections.subkeys import ELEMENT_PREFIX, encode_integer
from streamscale.records.encoding import encode_value

Element = TypeVar("Element")

MAX_TAIL_BYTES = 1024  # at the end of a call
_KEPT_TAIL_FRACTION = 1 / 4  # when it is exceeded, since functions often read the last elements
_MAX_CALL_TAIL_COUNT = 1024
# Deleted elements stay in the tree up to this number, and up to a fraction of the list's length.
_MAX_DELETED_COUNT, _MAX_DELETED_FRACTION = 64, 1 / 4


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
        header = self._header
        if type(index) is int and -len(header.tail) <= index < 0:
            position, content = header.first_index + header.length + index, header.tail[index]
        elif isinstance(index, slice):
            return [self[each] for each in range(*index.indices(len(self)))]
        else:
            content = self._get_content(position := self._find_position(index)) or b""
        element: Element = self._read_element(position, content)
        return element

    def __setitem__(self, index: Any, element: Any) -> None:
        if not isinstance(index, slice):
            self._write_element(self._find_position(index), element)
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
        header = self._header
        is_first_in_tree = type(index) is int and not index and header.length > len(header.tail)
        if is_first_in_tree and header.deleted_count < _MAX_DELETED_COUNT < _MAX_DELETED_FRACTION * header.length:
            # The removal from a long queue, for which _close_gap would do no more than this.
            self._decoded.pop(header.first_index, None)
            header.first_index += 1
            header.deleted_count += 1
            header.length -= 1
        elif not isinstance(index, slice):
            self._close_gap(self._find_position(index) - self._header.first_index, 1)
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
        header = self._header
        content = encode_value(value) if type(value) is self._type.scalar_type else b""
        if not content:
            self._keep_decoded(header.first_index + header.length, value, None)
        header.tail.append(content)
        header.length += 1
        if len(header.tail) > _MAX_CALL_TAIL_COUNT or len(content) > MAX_TAIL_BYTES:
            self._store_tail(len(header.tail))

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
        elements = list(elements)
        self.clear()
        self.extend(elements)

    def store_elements(self) -> None:
        Collection.store_elements(self)
        if len(tail := self._header.tail) + len(b"".join(tail)) > MAX_TAIL_BYTES:
            sizes = accumulate(len(content) + 1 for content in reversed(tail))
            self._store_tail(sum(size > _KEPT_TAIL_FRACTION * MAX_TAIL_BYTES for size in sizes))

    def expire_elements(self, limit_ms: int) -> None:
        header, count = self._header, 0
        header.ttl_start_ms = None
        while count < header.length:
            if (time_ms := decode_time_ms(self._get_content(header.first_index + count) or b"")) > limit_ms:
                header.ttl_start_ms = time_ms
                break
            count += 1
        self._close_gap(0, count)

    def _get_content(self, position: int) -> bytes | None:
        header = self._header
        if (tail_index := position - header.first_index - header.length) >= -len(header.tail):
            return header.tail[tail_index]
        return self._tree.get_value(_encode_position(position))

    def _put_content(self, position: int, content: bytes) -> bool:
        header = self._header
        if (tail_index := position - header.first_index - header.length) >= -len(header.tail):
            header.tail[tail_index] = content
            if len(content) > MAX_TAIL_BYTES:
                self._store_tail(len(header.tail) + tail_index + 1)
        else:
            self._tree.put_value(_encode_position(position), content)
        return False

    def _find_position(self, index: int) -> int:
        header = self._header
        if not -header.length <= (index := operator.index(index)) < header.length:
            raise IndexError("list index out of range")
        return header.first_index + index % header.length

    def _store_tail(self, count: int) -> None:
        """Move the first count elements of the tail to the tree."""
        header = self._header
        if count:
            start = header.first_index + header.length - len(header.tail)
            self._tree.insert_run(list(map(_encode_position, range(start, start + count))), header.tail[:count])
        del header.tail[:count]

    def _purge_deleted(self) -> None:
        if (header := self._header).deleted_count:
            self._delete_positions(header.first_index - header.deleted_count, header.first_index)
            header.deleted_count = 0

    def _delete_positions(self, start: int, end: int) -> None:
        if end == start + 1:
            self._tree.delete_value(_encode_position(start))
        elif end > start:
            self._tree.delete_range(_encode_position(start), _encode_position(end))

    def _open_gap(self, start: int, count: int) -> None:
        """Make room for count elements, which the caller must write."""
        header = self._header
        self._store_tail(len(header.tail))
        if start < header.length - start:
            self._purge_deleted()
            self._move_elements(range(start), -count)
            header.first_index -= count
        else:
            self._move_elements(range(header.length - 1, start - 1, -1), count)
        header.length += count

    def _close_gap(self, start: int, count: int) -> None:
        """Delete count elements."""
        header = self._header
        low, high, tree_count = (
            header.first_index + start,
            header.first_index + start + count,
            header.length - len(header.tail),
        )
        if count == 1:
            self._decoded.pop(low, None)
        else:
            self._decoded = {position: each for position, each in self._decoded.items() if not low <= position < high}
        if not start:
            del header.tail[: max(0, count - tree_count)]
            header.first_index, header.deleted_count = high, header.deleted_count + count
        elif start + count == header.length:
            del header.tail[max(0, start - tree_count) :]
            self._delete_positions(low, header.first_index + tree_count)
        elif count:
            self._store_tail(len(header.tail))
            self._delete_positions(low, high)
            if start < header.length - start - count:
                self._purge_deleted()
                self._move_elements(range(start - 1, -1, -1), count)
                header.first_index += count
            else:
                self._move_elements(range(start + count, header.length), -count)
        header.length -= count
        if header.deleted_count > min(_MAX_DELETED_COUNT, _MAX_DELETED_FRACTION * header.length):
            self._purge_deleted()
        if not header.length:
            header.first_index, header.ttl_start_ms = 0, None

    def _move_elements(self, indexes: range, distance: int) -> None:
        """The tail must be empty."""
        for index in indexes if distance else ():
            source = self._header.first_index + index
            if (content := self._tree.get_value(subkey := _encode_position(source))) is not None:
                self._tree.delete_value(subkey)
                self._tree.put_value(_encode_position(source + distance), content)
            if source in self._decoded:
                self._decoded[source + distance] = self._decoded.pop(source)


def _encode_position(position: int) -> bytes:
    return ELEMENT_PREFIX + encode_integer(position)
