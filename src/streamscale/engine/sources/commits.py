"""Tells a source which of its offsets the job has committed."""

from collections import deque
from collections.abc import Iterable

from streamscale.api.connectors import DELETED_OFFSET, Source
from streamscale.engine.sources.partition import Partition


class CommitNotifier:
    def __init__(self, source: Source) -> None:
        self._source = source
        self._uncommitted: deque[tuple[int, dict[str, int]]] = deque()  # each epoch that changed an offset
        self._latest: dict[str, int] = {}

    def record_epoch(self, epoch: int, partitions: Iterable[Partition]) -> None:
        if not self._source.follows_commits:
            return
        offsets = {each.name: each.offset for each in partitions if each.offset is not None}
        offsets = {name: offset for name, offset in offsets.items() if offset != DELETED_OFFSET}
        if offsets != self._latest:
            self._latest = offsets
            self._uncommitted.append((epoch, offsets))

    def apply_commit(self, epoch: int) -> None:
        offsets = None
        while self._uncommitted and self._uncommitted[0][0] <= epoch:
            _, offsets = self._uncommitted.popleft()
        if offsets:
            self._source.handle_commit(offsets)
