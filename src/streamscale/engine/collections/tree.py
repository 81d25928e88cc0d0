"""A B+ tree of byte strings for each key. Its root is in the key's own value, and its other nodes are pages.

A page is 0xFF, and then for each entry in ascending order its subkey, 0x00, its value and 0xFF. Subkeys contain
neither byte, and values are escaped. A page is therefore searched and changed without being decoded.
An entry of an inner page has the lowest subkey of a child, or none for the first child, and the child's ID in hex.
"""

from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache

import msgspec

from streamscale.engine.collections.pages import PageCache

MAX_PAGE_BYTES = 4096
MAX_PREFETCHED_PAGE_COUNT = 16
_MIN_PAGE_FRACTION = 1 / 4
_APPEND_SPLIT_FRACTION = 7 / 8  # for a page that has grown at its end
_MIN_SPLIT_CHILD_COUNT = 4  # With fewer, long subkeys could add levels forever.
_SEPARATOR = EMPTY_PAGE = _ABOVE_ALL = b"\xff"
_ESCAPE_CODE, _SEPARATOR_CODE = 0xFE, 0xFF


class KeyHeader(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """The stored value of a key that has a collection, a TTL or a set of timers. New fields go last."""

    root: bytes = EMPTY_PAGE
    length: int = 0  # of the collection
    height: int = 0  # the number of levels below the root
    last_page_id: int = 0
    first_index: int = 0  # the subkey of a list's first element
    tail: list[bytes] = []  # a list's last elements, which are not in the tree
    deleted_count: int = 0  # the elements before first_index that are still in the tree
    ttl_start_ms: int | None = None  # of the value, or at most that of the element which expires next
    value: bytes = b""  # of an operator whose state is no collection
    timer_ms: int | None = None  # KeyContext.timer_ms
    first_timer_ms: int | None = None
    first_processing_timer_ms: int | None = None
    has_records: bool = False  # a window, which has a result even if its collection is empty


class PageTree(msgspec.Struct, eq=False, gc=False):
    """Subkeys must not be empty. Several collections can share a tree, if their subkeys have distinct prefixes.

    A batch opens a tree for each key, and a Struct is created without a Python call.
    """

    header: KeyHeader
    _pages: PageCache
    _key_index: int
    # Since commit_changes, if the pages are undoable: the previous content of each changed page, or b"" for a new one.
    _original_pages: dict[int, bytes] = {}
    _freed_ids: list[int] = []  # of the pages that commit_changes deletes
    # The leaf of the latest access, which holds the subkeys from _low to below _high.
    _low: bytes = b""
    _high: bytes = b""
    _leaf: bytes = b""
    _leaf_id: int = 0
    # The latest entry that was read or written: its subkey, its leaf, and the bounds of its value there.
    _entry: tuple[bytes, bytes, int, int] = b"", b"", 0, 0

    def get_value(self, subkey: bytes) -> bytes | None:
        page = self._find_leaf(subkey) if self.header.height else self.header.root
        entry_subkey, entry_page, start, end = self._entry
        if entry_page is not page or entry_subkey != subkey:
            if (start := page.find(b"\xff%b\0" % subkey)) < 0:
                return None
            start += len(subkey) + 2
            self._entry = subkey, page, start, (end := page.find(_SEPARATOR_CODE, start))
        value = page[start:end]
        return _unescape_value(value) if _ESCAPE_CODE in value else value

    def put_value(self, subkey: bytes, value: bytes) -> bool:
        """Return whether subkey is new."""
        page = self._find_leaf(subkey) if self.header.height else self.header.root
        entry_subkey, entry_page, start, end = self._entry
        if _ESCAPE_CODE in value or _SEPARATOR_CODE in value:
            value = _escape_value(value)
        head = b""
        if entry_page is not page or entry_subkey != subkey:
            if (start := page.find(probe := b"\xff%b\0" % subkey)) < 0:
                head = probe
                start = end = _find_position(page, probe)
            else:
                end = page.find(_SEPARATOR_CODE, start := start + len(probe))
        if head or page[start:end] != value:
            changed = b"".join((page[:start], head, value, page[end:]))
            self._entry = subkey, changed, start + len(head), start + len(head) + len(value)
            if self.header.height or len(changed) > MAX_PAGE_BYTES:
                self._replace_leaf(subkey, page, changed)
            else:
                self.header.root = changed
        return bool(head)

    def insert_run(self, subkeys: list[bytes], values: list[bytes]) -> None:
        """Add ascending subkeys, between which the tree has none."""
        page = self._find_leaf(subkeys[0])
        if self.header.height and subkeys[-1] >= self._high:
            for subkey, value in zip(subkeys, values, strict=True):
                self.put_value(subkey, value)
            return
        start = _find_position(page, b"\xff%b\0" % subkeys[0])
        entries = [b"\xff%b\0%b" % entry for entry in zip(subkeys, map(_escape_value, values), strict=True)]
        self._replace_leaf(subkeys[-1], page, b"".join((page[:start], *entries, page[start:])))

    def delete_value(self, subkey: bytes) -> bool:
        """Return whether subkey was present."""
        page = self._find_leaf(subkey)
        if (start := page.find(b"\xff%b\0" % subkey)) >= 0:
            self._replace_leaf(subkey, page, page[:start] + page[page.find(_SEPARATOR_CODE, start + 1) :])
        return start >= 0

    def delete_range(self, low: bytes, high: bytes) -> None:
        """Delete the subkeys from low to below high, without reading the leaves between those of the two bounds."""
        header = self.header
        if not header.height and len(header.root) <= MAX_PAGE_BYTES:
            entries = header.root.split(_SEPARATOR)
            start = bisect_left(entries, low, 1, len(entries) - 1)
            del entries[start : bisect_left(entries, high, start, len(entries) - 1)]
            header.root = _SEPARATOR.join(entries)
            return
        self._low = self._high = self._leaf = b""
        root = self._rewrite_node(header.root, header.height, low, high, b"", _ABOVE_ALL)
        while len(root) > MAX_PAGE_BYTES and len(pieces := _split_page(root, header.height, low)) > 1:
            root = _join_entries(self._store_pieces(pieces, b"", None))
            header.height += 1
        while header.height and root.count(_SEPARATOR) == 2:
            self._freed_ids.append(page_id := _parse_child(root[1:-1])[1])
            root = self._read_page(page_id)
            header.height -= 1
        header.root, header.height = root, header.height * (root != EMPTY_PAGE)

    def iterate_entries(self, low: bytes, high: bytes, reverse: bool = False) -> Iterator[tuple[bytes, bytes]]:
        """Yield each subkey from low to below high, with its value. The tree may change between two entries."""
        while low < high:
            page = self._find_leaf(high if reverse else low, is_exclusive=reverse)
            leaf_low, leaf_high = (self._low, self._high) if self.header.height else (b"", _ABOVE_ALL)
            start, end = (_find_position(page, b"\xff%b\0" % each) for each in (low, high))
            while start < end:
                if reverse:
                    entry_end, end = end, page.rfind(_SEPARATOR_CODE, 0, end)
                    subkey, _, value = page[end + 1 : entry_end].partition(b"\0")
                    high = subkey
                else:
                    entry_start, start = start, page.find(_SEPARATOR_CODE, start + 1)
                    subkey, _, value = page[entry_start + 1 : start].partition(b"\0")
                    low = subkey + b"\1"
                yield subkey, _unescape_value(value) if _ESCAPE_CODE in value else value
                if page is not (self._leaf if self.header.height else self.header.root):
                    break
            else:
                low, high = (low, leaf_low) if reverse else (leaf_high, high)

    def may_have_range(self, prefix: bytes, high: bytes = _ABOVE_ALL) -> bool:
        """Return False only if no subkey below high starts with prefix. It is fast, and True for a tree with pages."""
        if self.header.height:
            return True
        start = (root := self.header.root).find(_SEPARATOR + prefix) + 1
        return start > 0 and root[start : start + len(high)] < high

    def find_subkey(self, low: bytes) -> bytes:
        """Return the first subkey from low on, or b"" if there is none."""
        if self.header.height:
            return next(self.iterate_entries(low, _ABOVE_ALL), (b"",))[0]
        entries = self.header.root.split(_SEPARATOR)
        return entries[bisect_left(entries, low, 1, len(entries) - 1)].partition(b"\0")[0]

    def list_entries(self, low: bytes, high: bytes) -> list[tuple[bytes, bytes]]:
        """Return what iterate_entries yields, in half the time for a tree without pages."""
        if self.header.height:
            return list(self.iterate_entries(low, high))
        entries = self.header.root.split(_SEPARATOR)
        pairs, start = [], bisect_left(entries, low, 1, len(entries) - 1)
        for entry in entries[start : bisect_left(entries, high, start, len(entries) - 1)]:
            subkey, _, value = entry.partition(b"\0")
            pairs.append((subkey, _unescape_value(value) if _ESCAPE_CODE in value else value))
        return pairs

    def list_child_addresses(self) -> list[int]:
        """Return the pages directly below the root."""
        return self._list_addresses(_list_children(self.header.root)) if self.header.height else []

    def commit_changes(self) -> None:
        """Make the changes so far permanent. The caller must then store the header."""
        while self._freed_ids:
            self._pages.delete_page(self._get_address(self._freed_ids.pop()))
        self._original_pages.clear()

    def undo_changes(self) -> None:
        """Return the pages to the last commit_changes, if they are undoable. Discard the tree and its header then."""
        for page_id, page in self._original_pages.items():
            if page:
                self._pages.write_page(self._get_address(page_id), page)
            else:
                self._pages.delete_page(self._get_address(page_id))

    def _find_leaf(self, subkey: bytes, is_exclusive: bool = False) -> bytes:
        """Return the leaf for subkey or, if is_exclusive, that for the subkeys directly below it."""
        if not self.header.height:
            return self.header.root
        if self._low < subkey < self._high:
            return self._leaf
        page, low, high = self.header.root, b"", _ABOVE_ALL
        probe = subkey + (b"\0" if is_exclusive else b"\1")
        for level in reversed(range(self.header.height)):
            index = bisect_left(entries := _list_children(page), probe)
            child_low, page_id = _parse_child(entries[index - 1])
            low = child_low or low
            if index < len(entries):
                high = entries[index].partition(b"\0")[0]
            if not level and low and low == self._high and self._pages.has_slow_reads:  # a scan
                self._pages.prefetch_pages(self._list_addresses(entries[index - 1 :][:MAX_PREFETCHED_PAGE_COUNT]))
            page = self._read_page(page_id)
        self._low, self._high, self._leaf, self._leaf_id = low, high, page, page_id
        return page

    def _replace_leaf(self, subkey: bytes, previous: bytes, page: bytes) -> None:
        if self.header.height:
            self._leaf = page
            self._write_page(self._leaf_id, previous, page)
        else:
            self.header.root = page
        has_shrunk = len(page) < len(previous) and self.header.height
        is_newly_small = has_shrunk and (
            len(page) < _MIN_PAGE_FRACTION * MAX_PAGE_BYTES <= len(previous) or page == EMPTY_PAGE
        )
        if is_newly_small or len(page) > MAX_PAGE_BYTES:
            self.delete_range(subkey, subkey)  # The range is empty, so this only splits or merges pages.

    def _rewrite_node(self, page: bytes, height: int, low: bytes, high: bytes, floor: bytes, ceiling: bytes) -> bytes:
        """Return page without the subkeys from low to below high. All of its subkeys are from floor to below ceiling.

        The children that it visits are split or merged if they need it. The result itself may have any size.
        """
        if not height:
            start, end = (_find_position(page, b"\xff%b\0" % each) for each in (low, high))
            return page[:start] + page[end:]
        entries = page[1:-1].split(_SEPARATOR)
        first = bisect_left(entries, low + b"\1") - 1
        stop = max(first + 1, bisect_left(entries, high))
        kept = entries[:first]
        for index in range(first, stop):
            child_low, page_id = _parse_child(entries[index])
            child_floor = child_low or floor
            child_ceiling = _parse_child(entries[index + 1])[0] if index + 1 < len(entries) else ceiling
            if low <= child_floor and child_ceiling <= high:
                self._free_subtree(page_id, height - 1)
                continue
            previous = self._read_page(page_id)
            child = self._rewrite_node(previous, height - 1, low, high, child_floor, child_ceiling)
            if child == EMPTY_PAGE or (kept and self._merge_pages(kept[-1], child_low * (height > 1), child)):
                self._freed_ids.append(page_id)
            else:
                kept += self._store_pieces(_split_page(child, height - 1, low), child_low, (page_id, previous))
        return _join_entries(kept + entries[stop:])

    def _merge_pages(self, left_entry: bytes, first_subkey: bytes, page: bytes) -> bool:
        """Append page to its left sibling if it is small and fits. first_subkey is for an inner page's first child."""
        if len(page) >= _MIN_PAGE_FRACTION * MAX_PAGE_BYTES:
            return False
        left = self._read_page(left_id := _parse_child(left_entry)[1])
        if fits := len(merged := left + first_subkey + page[1:]) <= MAX_PAGE_BYTES:
            self._write_page(left_id, left, merged)
        return fits

    def _store_pieces(
        self, pieces: list[tuple[bytes, bytes]], low: bytes, replaced: tuple[int, bytes] | None
    ) -> list[bytes]:
        """Return the parent's entries for a result of _split_page. replaced is the former page, with its ID."""
        entries = []
        for piece_low, page in pieces:
            if replaced and not piece_low:
                self._write_page(page_id := replaced[0], replaced[1], page)
            else:
                page_id = self.header.last_page_id = self.header.last_page_id + 1
                self._write_page(page_id, b"", page)
            entries.append(b"%b\0%x" % (piece_low or low, page_id))
        return entries

    def _free_subtree(self, page_id: int, height: int) -> None:
        for entry in _list_children(self._read_page(page_id)) if height else ():
            self._free_subtree(_parse_child(entry)[1], height - 1)
        self._freed_ids.append(page_id)

    def _list_addresses(self, entries: tuple[bytes, ...]) -> list[int]:
        return [self._get_address(_parse_child(entry)[1]) for entry in entries]

    def _get_address(self, page_id: int) -> int:
        return self._pages.base_addresses[self._key_index] + page_id

    def _read_page(self, page_id: int) -> bytes:
        return self._pages.read_page(self._get_address(page_id))

    def _write_page(self, page_id: int, previous: bytes, page: bytes) -> None:
        """previous is b"" for a new page."""
        if page != previous:
            if self._pages.is_undoable:
                self._original_pages.setdefault(page_id, previous)
            self._pages.write_page(self._get_address(page_id), page, not previous)


def create_detached_tree() -> PageTree:
    """Return a tree in memory that belongs to no operator."""
    return PageTree(KeyHeader(), PageCache(), 0)


def _find_position(page: bytes, probe: bytes) -> int:
    """Return the offset of the separator before the first entry that is not below probe, or that of the last one."""
    low, high, length = 0, len(page) - 1, len(probe)
    while low < high:
        start = page.rfind(_SEPARATOR_CODE, low, (low + high + 1) // 2)
        if page[start : start + length] < probe:
            low = page.find(_SEPARATOR_CODE, start + 1)
        else:
            high = start
    return low


def _split_page(page: bytes, height: int, changed_subkey: bytes) -> list[tuple[bytes, bytes]]:
    """Return pages that are small enough or cannot be split, each with its lowest subkey: b"" for the first."""
    if len(page) <= MAX_PAGE_BYTES or page.count(_SEPARATOR) - 1 < (_MIN_SPLIT_CHILD_COUNT if height else 2):
        return [(b"", page)]
    is_appended = _find_position(page, b"\xff%b\1" % changed_subkey) == len(page) - 1
    target = int(len(page) * (_APPEND_SPLIT_FRACTION if is_appended else 0.5))
    cut = page.rfind(_SEPARATOR_CODE, 0, target) or page.find(_SEPARATOR_CODE, target)
    subkey = page[cut + 1 : page.find(0, cut)]
    right = _SEPARATOR + page[cut + 1 + len(subkey) :] if height else page[cut:]
    (_, first), *others = _split_page(right, height, b"")
    return [*_split_page(page[: cut + 1], height, b""), (subkey, first), *others]


def _join_entries(entries: list[bytes]) -> bytes:
    """Return an inner page."""
    if not entries:
        return EMPTY_PAGE
    return _SEPARATOR.join([b"", entries[0][entries[0].find(0) :], *entries[1:], b""])


@lru_cache(maxsize=256)  # Up to 5 MB. A miss costs as much as one _find_position.
def _list_children(page: bytes) -> tuple[bytes, ...]:
    """Return the entries of an inner page."""
    return tuple(page[1:-1].split(_SEPARATOR))


def _parse_child(entry: bytes) -> tuple[bytes, int]:
    subkey, _, page_id = entry.partition(b"\0")
    return subkey, int(page_id, 16)


def _escape_value(value: bytes) -> bytes:
    return value.replace(b"\xfe", b"\xfe\0").replace(b"\xff", b"\xfe\1")


def _unescape_value(value: bytes) -> bytes:
    return value.replace(b"\xfe\1", b"\xff").replace(b"\xfe\0", b"\xfe")
