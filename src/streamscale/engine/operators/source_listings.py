"""Matches a source's partition listings, which can complete late, with what was read before them. No I/O."""

from collections import deque
from typing import Generic, TypeVar

_Snapshot = TypeVar("_Snapshot")
_MAX_MERGE_WAIT_S = 10.0  # as for an unavailable partition


class ListingHistory(Generic[_Snapshot]):
    """All times are monotonic."""

    def __init__(self) -> None:
        self.holds_merge = False
        self._unlisted: deque[tuple[float, _Snapshot]] = deque()  # of the discoveries after the last listing began
        self._waiting_since_s: float | None = None

    @property
    def is_overdue(self) -> bool:
        """Whether the last discovery returned an earlier listing."""
        return bool(self._unlisted)

    def add_discovery(self, snapshot: _Snapshot, start_s: float, listed_at_s: float | None) -> _Snapshot | None:
        """Return the latest snapshot that precedes listed_at_s (see Source.get_listing_time_s), if that has changed."""
        self._unlisted.append((start_s, snapshot))
        listed = None
        while self._unlisted and (listed_at_s is None or self._unlisted[0][0] <= listed_at_s):
            _, listed = self._unlisted.popleft()
        return listed

    def update_merge_wait(self, has_unlisted_records: bool, now_s: float) -> None:
        """Set holds_merge. The timeout starts with the first record that was read after the last listing began."""
        if not self.is_overdue:
            self._waiting_since_s = None
        elif self._waiting_since_s is None and has_unlisted_records:
            self._waiting_since_s = now_s
        is_expired = self._waiting_since_s is not None and now_s - self._waiting_since_s >= _MAX_MERGE_WAIT_S
        self.holds_merge = self.is_overdue and not is_expired
