"""The files that a discovery could not examine, which no later file of their series may overtake."""

from collections import defaultdict
from collections.abc import Iterable

from streamscale.connectors.files.compressed_files import Entry, get_decompressed_name
from streamscale.connectors.files.file_names import get_read_order, get_series, list_original_names


class PendingFiles:
    def __init__(self, files: Iterable[tuple[str, int]]) -> None:
        self._files = defaultdict[str, list[tuple[str, int]]](list)  # by series, and by each original name
        for name, modified_ns in files:
            self.add_file(name, modified_ns)

    def add_file(self, name: str, modified_ns: int) -> None:
        """modified_ns is 0 for a file that is missing from the listing."""
        name = get_decompressed_name(name) or name
        for key in {get_series(name), *list_original_names(name)}:
            self._files[key].append((name, modified_ns))

    def has_predecessor(self, entry: Entry, input_name: str) -> bool:
        """Return whether entry, or a file that is read before it, is pending."""
        order = get_read_order(entry.name, input_name, entry.stat().st_mtime_ns)
        return any(
            get_read_order(name, input_name, modified_ns) <= order
            for key in {input_name, get_series(input_name)}
            for name, modified_ns in self._files.get(key, ())
            if modified_ns or not name == entry.name == input_name  # That one replaces entry.
        )
