"""A received column of fixed width that is decoded and reordered only when it is read. See journal/engine-cpu.md."""

from collections.abc import Callable

from streamscale.records.columns import Array


class LazyColumn:
    """The rows at indexes of load_source(), or all of them. Any number of selections copy it once.

    load_source returns a new array, or a read-only view of data that does not change.
    """

    __slots__ = ("_indexes", "_load_source", "_loaded")

    def __init__(self, load_source: Callable[[], Array], indexes: Array | None = None) -> None:
        self._load_source = load_source
        self._indexes = indexes
        self._loaded: Array | None = None

    def __call__(self) -> Array:
        """Return a writable array, which all batches with this column share."""
        if self._loaded is None:
            source = self._load_source()
            if self._indexes is None:
                self._loaded = source if source.flags.writeable else source.copy()
            else:
                self._loaded = source.take(self._indexes, axis=0)
        return self._loaded

    def take_rows(self, indexes: Array) -> "Array | LazyColumn":
        if self._loaded is not None:
            return self._loaded.take(indexes, axis=0)
        return LazyColumn(self._load_source, indexes.copy() if self._indexes is None else self._indexes.take(indexes))
