"""Names a file sink's new files so that they sort after those that a rewind has kept.

A restored job repeats epochs. Until it has passed those of the kept files, a name has a *sort epoch* before its own.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from streamscale.api.sink_repair import KEEP_PREFIX, list_rewind_names
from streamscale.checkpoint.lineage import parse_term_time_s

# Follows a sort epoch. It exceeds every part index.
SORT_EPOCH_SUFFIX = "+999999+"


class PublishedFile(NamedTuple):
    name: str
    term_id: str
    epoch: int
    sort_epoch: int  # 0 if name has none


def list_kept_term_ids(sink: str) -> list[str]:
    return [name.removeprefix(KEEP_PREFIX) for name in list_rewind_names(sink) if name.startswith(KEEP_PREFIX)]


class KeptFiles:
    def __init__(
        self,
        prefix: str,
        files: Iterable[PublishedFile],
        cursors: Iterable[tuple[str, int]],
        kept_term_ids: Collection[str],
    ) -> None:
        """prefix precedes the epochs in the names of files. cursors, of terms and epochs, outlast removed files."""
        self._prefix = prefix
        self._published_names: dict[str, str] = {}  # those with a sort epoch, by the name without it
        self._sort_epoch = max((epoch for term_id, epoch in cursors if term_id in kept_term_ids), default=0)
        self._latest_term_time_s = max(map(parse_term_time_s, kept_term_ids))
        for name, term_id, epoch, sort_epoch in files:
            if sort_epoch:
                self._published_names[prefix + name.removeprefix(self._format_prefix(sort_epoch))] = name
                self._sort_epoch = max(self._sort_epoch, sort_epoch + (term_id in kept_term_ids))
            elif term_id in kept_term_ids:
                self._sort_epoch = max(self._sort_epoch, epoch)

    def select_name(self, name: str, term_id: str, epoch: int) -> str:
        """Return the name under which to publish a part, given its name without a sort epoch."""
        if name in self._published_names:
            return self._published_names[name]
        # The backup's own parts precede the kept files.
        if epoch > self._sort_epoch or parse_term_time_s(term_id) <= self._latest_term_time_s:
            return name
        return self._format_prefix(self._sort_epoch) + name.removeprefix(self._prefix)

    def _format_prefix(self, sort_epoch: int) -> str:
        return f"{self._prefix}{sort_epoch:012d}{SORT_EPOCH_SUFFIX}"
