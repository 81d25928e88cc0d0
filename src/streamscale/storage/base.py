"""The object store interface. Open one with `streamscale.storage.factory.open_store`."""

import uuid
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from itertools import islice, takewhile
from typing import Protocol, Self, TypeVar

from streamscale.buffers import Buffer
from streamscale.errors import InvalidInputError

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_MERGED_GAP_BYTES = 256 << 10


class StoreError(Exception):
    """The message names the store, the object and the cause."""


class ObjectNotFoundError(StoreError):
    pass


class CorruptObjectError(StoreError):
    """An object is shorter than a requested range, or its content is invalid."""


class StoreUnavailableError(StoreError):
    """The request failed and may be retried. A failed write may have applied, or may still apply later."""


@dataclass(slots=True)
class ObjectInfo:
    path: str
    size_bytes: int
    modified_s: float = field(default=0.0, compare=False)  # Unix time, by the store's clock


class RangeReader(Protocol):
    """The part of ObjectStore that restores state."""

    read_thread_count: int

    def get_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]: ...


class ObjectStore(ABC):
    """Immutable objects under '/'-separated paths. Every method blocks and is thread-safe.

    A write is atomic, and durable once it returns. Reads and listings see every completed write.
    """

    # The threads of map_reads. A remote store needs many to hide its latency.
    read_thread_count = 128
    remote_port: int | None = None  # of the store's TCP connections

    def __init__(self, url: str) -> None:
        self.url = url

    def initialize(self) -> Self:
        """Prepare a new store for use. Opening does not, because a store that is absent is not an empty one."""
        return self

    def is_throttling(self) -> bool:
        """Return whether the store asks this process to write less often."""
        return False

    def is_full(self) -> bool:
        """Return whether the store is known to have almost no free space."""
        return False

    def reserve_space(self) -> None:
        """Set aside space for release_space, or raise StoreUnavailableError. Call it before writing a job's data."""
        return None

    def release_space(self) -> None:
        """If the store is full, free enough space to log a job's deletion."""
        return None

    def discard_range(self, path: str, offset: int, length: int) -> None:
        """Free the space of a byte range if the store can. Its content is then undefined; other bytes are unchanged."""
        return None

    def put(self, path: str, data: Buffer | Sequence[Buffer]) -> None:
        """Write the concatenation of data. Writes to one path can apply in any order, also after they return."""
        with self._guard_request(path):
            self._put(path, _to_buffers(data))

    def create(self, path: str, data: Buffer | Sequence[Buffer]) -> bool:
        """Write only if path does not exist, and return whether this call created it.

        After a StoreUnavailableError a retry can find the caller's own write: read it to tell.
        """
        with self._guard_request(path):
            return self._create(path, _to_buffers(data))

    def get(self, path: str) -> bytes:
        with self._guard_request(path):
            return self._get(path, None)

    def get_prefix(self, path: str, max_length: int) -> bytes:
        """Return the first max_length bytes, or the whole object if it is shorter."""
        with self._guard_request(path):
            return self._get(path, max_length)

    def get_range(self, path: str, offset: int, length: int) -> bytes:
        return self.get_ranges(path, [(offset, length)])[0]

    def get_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        """Return exactly the bytes of each (offset, length), or raise CorruptObjectError."""
        with self._guard_request(path):
            fetched = iter(self._get_ranges(path, [(offset, length) for offset, length in ranges if length]))
        chunks = [next(fetched) if length else b"" for _, length in ranges]
        for (offset, length), chunk in zip(ranges, chunks, strict=True):
            if len(chunk) != length:
                raise CorruptObjectError(f"object {path} in {self.url} ends before byte {offset + length}")
        return chunks

    def map_reads(self, read: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
        """Return read(item) for each of items, where read makes small requests to this store."""
        if self.read_thread_count == 1 or len(items) <= 1:
            return list(map(read, items))
        with ThreadPoolExecutor(self.read_thread_count, "store-read") as executor:
            return list(executor.map(read, items))

    def list_objects(
        self, prefix: str, start_after: str = "", end_before: str = "", limit: int | None = None
    ) -> list[ObjectInfo]:
        """Return, sorted by path, the first limit objects at any depth under the directory prefix.

        start_after and end_before are exclusive bounds on the path, unless they are empty.
        """
        with self._guard_request(prefix):
            objects = self._list_objects(prefix.rstrip("/"), start_after)
            return list(islice(takewhile(lambda info: not end_before or info.path < end_before, objects), limit))

    def delete(self, paths: str | Sequence[str]) -> None:
        """Delete one or several objects, in no particular order. A missing object is not an error."""
        path_list = [paths] if isinstance(paths, str) else list(paths)
        if path_list:
            with self._guard_request(path_list[0]):
                self._delete(path_list)

    def verify_preconditions(self) -> None:
        """Raise InvalidInputError if the store ignores conditional writes, on which every commit depends."""
        path = f"probes/{uuid.uuid4().hex}"
        is_conditional = self.create(path, b"first") and not self.create(path, b"second") and self.get(path) == b"first"
        self.delete(path)
        if not is_conditional:
            raise InvalidInputError(
                f"checkpoint store {self.url} ignores conditional writes (If-None-Match), so commits would be unsafe"
            )

    @contextmanager
    def _guard_request(self, path: str) -> Iterator[None]:
        try:
            with self._translate_errors():
                yield
        except FileNotFoundError as error:
            raise ObjectNotFoundError(f"object {path} does not exist in {self.url}") from error
        except OSError as error:
            raise StoreUnavailableError(f"checkpoint store {self.url} is unavailable for {path}: {error}") from error

    @abstractmethod
    def _translate_errors(self) -> AbstractContextManager[None]:
        """Convert the backend's errors to OSError, with FileNotFoundError for a missing object."""

    @abstractmethod
    def _put(self, path: str, buffers: Sequence[Buffer]) -> None: ...

    @abstractmethod
    def _create(self, path: str, buffers: Sequence[Buffer]) -> bool: ...

    @abstractmethod
    def _get(self, path: str, max_length: int | None) -> bytes: ...

    @abstractmethod
    def _get_ranges(self, path: str, ranges: list[tuple[int, int]]) -> list[bytes]: ...

    @abstractmethod
    def _list_objects(self, prefix: str, start_after: str) -> Iterable[ObjectInfo]: ...

    @abstractmethod
    def _delete(self, paths: list[str]) -> None: ...


def merge_ranges(ranges: Sequence[tuple[int, int]]) -> tuple[list[int], list[int]]:
    """Return the starts and ends of the spans in which a remote store reads ranges, with one request for each."""
    starts: list[int] = []
    ends: list[int] = []
    for offset, length in sorted(ranges):
        if ends and offset - ends[-1] <= _MAX_MERGED_GAP_BYTES:
            ends[-1] = max(ends[-1], offset + length)
        else:
            starts.append(offset)
            ends.append(offset + length)
    return starts, ends


def _to_buffers(data: Buffer | Sequence[Buffer]) -> Sequence[Buffer]:
    return [data] if isinstance(data, bytes | bytearray | memoryview) else data
