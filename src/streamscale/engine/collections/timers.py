"""The timers of one key and one clock."""

from collections.abc import Iterable, Iterator, MutableSet
from typing import Any

from streamscale.engine.collections.subkeys import TIMER_PREFIX, decode_integer, encode_integer
from streamscale.engine.collections.tree import PageTree
from streamscale.graph.watermark import END_OF_TIME_MS


class TimerSet(MutableSet[int]):
    """Times in milliseconds, in ascending order. Each fires once, and is removed before its call."""

    __slots__ = ("_end", "_first_field", "_prefix", "_tree")

    def __init__(self, tree: PageTree, prefix: bytes) -> None:
        self._tree, self._prefix, self._end = tree, prefix, bytes([prefix[0] + 1])
        self._first_field = "first_timer_ms" if prefix == TIMER_PREFIX else "first_processing_timer_ms"

    @classmethod
    def _from_iterable(cls, times_ms: Iterable[Any]) -> set[Any]:
        return set(times_ms)

    def __contains__(self, time_ms: Any) -> bool:
        return self._tree.get_value(self._encode_time(time_ms)) is not None

    def __iter__(self) -> Iterator[int]:
        return (decode_integer(subkey[1:]) for subkey, _ in self._tree.iterate_entries(self._prefix, self._end))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return self._get_first_ms() is not None

    def __repr__(self) -> str:
        return f"TimerSet({list(self)})"

    def add(self, value: int) -> None:
        if not -END_OF_TIME_MS < value < END_OF_TIME_MS:
            raise ValueError(f"a timer's time is {value}; expected milliseconds since 1970")
        self._tree.put_value(self._encode_time(value), b"")
        if (first_ms := self._get_first_ms()) is None or value < first_ms:
            setattr(self._tree.header, self._first_field, int(value))

    def discard(self, value: int) -> None:
        if self._tree.delete_value(self._encode_time(value)) and int(value) == self._get_first_ms():
            setattr(self._tree.header, self._first_field, next(iter(self), None))

    def clear(self) -> None:
        self._tree.delete_range(self._prefix, self._end)
        setattr(self._tree.header, self._first_field, None)

    def _get_first_ms(self) -> int | None:
        first_ms: int | None = getattr(self._tree.header, self._first_field)
        return first_ms

    def _encode_time(self, time_ms: float) -> bytes:
        return self._prefix + encode_integer(int(time_ms))
