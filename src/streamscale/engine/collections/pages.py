"""The pages of a batch's keys. Each is the value of an auxiliary row, which is stored and moved like any other."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cached_property

import numpy as np

from streamscale.engine.state.access import StateAccess
from streamscale.engine.state.layout import Rows
from streamscale.engine.state.lent_values import LenderError
from streamscale.graph.key_groups import mix_integers
from streamscale.storage.base import CorruptObjectError

MAX_CACHED_BYTES = 16 << 20
# Stored state depends on these. The multiplier is odd, and spreads a key's pages over the index.
_IDENTITY_SALT = np.uint64(0x70616765726F7773)
_TAG_MULTIPLIER = 0x9E3779B97F4A7C15
_TAG_MASK = (1 << 64) - 1
_DELETED = b""
_TYPICAL_PAGE_BYTES = 8192  # Most are smaller, which leaves room for changes beside prefetched pages.


class PageStoreError(BaseException):
    """The store has failed inside a job's function. It is no Exception, so neither that nor a dead letter hides it."""

    def __init__(self, cause: BaseException) -> None:
        self.cause = cause


@contextmanager
def unwrap_page_errors() -> Iterator[None]:
    """Raise the cause of a PageStoreError, once that has left the job's functions."""
    try:
        yield
    except PageStoreError as error:
        error.__cause__ = error.__context__ = None  # It becomes the context of its cause.
        raise error.cause from error.cause.__cause__


class PageCache:
    """Holds pages in memory, by address: a key's element of base_addresses, plus the page's ID.

    This base class has no store. It serves the collections that belong to no operator's state.
    """

    has_slow_reads = False
    is_undoable = False  # whether trees keep what undo_changes needs

    def __init__(self) -> None:
        self._pages: dict[int, bytes] = {}

    @cached_property
    def base_addresses(self) -> list[int]:
        """By key index."""
        return [0]

    def read_page(self, address: int) -> bytes:
        return self._pages[address]

    def write_page(self, address: int, page: bytes, is_new: bool = False) -> None:
        self._pages[address] = page

    def delete_page(self, address: int) -> None:
        self._pages.pop(address, None)

    def prefetch_pages(self, addresses: Iterable[int]) -> None:
        """Read pages together, which costs one wait for the disk or the network."""


class StoredPageCache(PageCache):
    """A write-back cache for the keys of key_rows. Unless writes_early, it changes nothing before flush_pages."""

    def __init__(self, store: StateAccess, column: str, key_rows: Rows, writes_early: bool, is_undoable: bool) -> None:
        super().__init__()
        self.is_undoable = is_undoable
        self._store, self._column, self._key_rows, self._writes_early = store, column, key_rows, writes_early
        self._changed_pages: dict[int, bytes] = {}
        self._new_addresses: set[int] = set()  # of the pages that have no row
        self._added_bytes = 0
        self._failure: BaseException | None = None
        self.read_count = 0

    @cached_property
    def has_slow_reads(self) -> bool:  # type: ignore[override]
        return self._store.has_slow_reads()

    @cached_property
    def base_addresses(self) -> list[int]:
        """A page has the hash of its key, and so its key group."""
        hashes, tags = self._store.read_identities(self._key_rows)
        tags = mix_integers(tags ^ _IDENTITY_SALT) >> np.uint64(1)
        return [key_hash << 64 | tag for key_hash, tag in zip(hashes.tolist(), tags.tolist(), strict=True)]

    def read_page(self, address: int) -> bytes:
        self.read_count += 1
        if page := self._changed_pages.get(address) or self._pages.get(address):
            return page
        try:
            if not (page := self._store.read_value(self._column, address >> 64, address * _TAG_MULTIPLIER & _TAG_MASK)):
                raise CorruptObjectError("a page of a key's state is missing")
        except (Exception, LenderError) as error:
            raise self._record_failure(error) from error
        self._reserve_bytes(len(page))
        self._pages[address] = page
        return page

    def write_page(self, address: int, page: bytes, is_new: bool = False) -> None:
        previous = self._changed_pages.get(address)
        if is_new and previous is None:
            self._new_addresses.add(address)
        self._changed_pages[address] = page
        self._reserve_bytes(len(page) - len(previous or self._pages.pop(address, b"")))

    def delete_page(self, address: int) -> None:
        self._pages.pop(address, None)
        if address in self._new_addresses:
            self._new_addresses.remove(address)
            del self._changed_pages[address]
        else:
            self._changed_pages[address] = _DELETED

    def prefetch_pages(self, addresses: Iterable[int]) -> None:
        if missing := [each for each in addresses if each not in self._pages and each not in self._changed_pages]:
            missing = missing[: MAX_CACHED_BYTES // _TYPICAL_PAGE_BYTES]
            try:
                pages = self._store.read_bytes(self._column, self._find_rows(missing))
            except (Exception, LenderError) as error:
                raise self._record_failure(error) from error
            self._reserve_bytes(sum(map(len, pages)))
            self._pages.update(zip(missing, pages, strict=True))

    def flush_pages(self) -> None:
        if self._failure:  # A bare except clause of the job has caught it.
            raise PageStoreError(self._failure)
        changed, self._changed_pages, self._new_addresses = self._changed_pages, {}, set()
        if deleted := [address for address, page in changed.items() if not page]:
            self._store.delete(self._find_rows(deleted))
        if written := {address: page for address, page in changed.items() if page}:
            self._store.write_bytes(self._column, self._find_rows(list(written)), list(written.values()))

    def _record_failure(self, error: BaseException) -> PageStoreError:
        self._failure = error
        return PageStoreError(error)

    def _reserve_bytes(self, size_bytes: int) -> None:
        self._added_bytes += size_bytes
        if self._added_bytes > MAX_CACHED_BYTES:
            self._pages, self._added_bytes = {}, 0
            if self._writes_early:
                try:
                    self.flush_pages()
                except (Exception, LenderError) as error:
                    raise self._record_failure(error) from error

    def _find_rows(self, addresses: list[int]) -> Rows:
        hashes = np.array([each >> 64 for each in addresses], np.uint64)
        tags = np.array([each * _TAG_MULTIPLIER & _TAG_MASK for each in addresses], np.uint64)
        return self._store.find_auxiliary_rows(hashes, tags)
