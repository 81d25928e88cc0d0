"""The arithmetic of a limited number of slots that jobs share by priority. See journal/teams.md."""

import math
from typing import NamedTuple

from streamscale.autoscaler.settings import Priority

# The ranks of a priority's steady load and of its backlog. A job of low priority gets only what all others leave.
RANKS: dict[Priority, tuple[int, int]] = {"high": (0, 2), "normal": (1, 3), "low": (4, 5)}
_RANK_COUNT = 6
_TOLERANCE_SLOTS = 1e-6  # for the rounding errors of the running sums


class SlotRequest(NamedTuple):
    """The three parts add up to what a job asks for."""

    priority: Priority
    fixed_slots: float  # no limit takes them away
    steady_slots: float = 0.0  # to stay fresh
    drain_slots: float = 0.0  # for a backlog

    @property
    def total_slots(self) -> float:
        return self.fixed_slots + self.steady_slots + self.drain_slots

    def reduce_to(self, slots: float) -> "SlotRequest":
        elastic_slots = max(slots - self.fixed_slots, 0.0)
        steady_slots = min(self.steady_slots, elastic_slots)
        drain_slots = min(self.drain_slots, elastic_slots - steady_slots)
        return SlotRequest(self.priority, self.fixed_slots, steady_slots, drain_slots)


class SlotPool:
    """Serves the ranks in order. In the first that does not fit, the largest requests are cut to one level.

    An update takes constant time, and so does a grant unless its rank is that one.
    """

    def __init__(self) -> None:
        self.requests: dict[str, SlotRequest] = {}
        self._fixed_slots = 0.0
        self._rank_slots = [0.0] * _RANK_COUNT
        self._rank_requests: list[dict[str, float]] = [{} for _ in range(_RANK_COUNT)]  # by job; none is 0

    @property
    def total_slots(self) -> float:
        return self._fixed_slots + sum(self._rank_slots)

    def set_request(self, name: str, request: SlotRequest) -> None:
        self.remove_request(name)
        self.requests[name] = request
        self._fixed_slots += request.fixed_slots
        for rank, slots in zip(RANKS[request.priority], request[2:], strict=True):
            if slots:
                self._rank_requests[rank][name] = slots
                self._rank_slots[rank] += slots

    def remove_request(self, name: str) -> None:
        if request := self.requests.pop(name, None):
            self._fixed_slots -= request.fixed_slots
            for rank in RANKS[request.priority]:
                self._rank_slots[rank] -= self._rank_requests[rank].pop(name, 0.0)

    def count_free_slots(self, priority: Priority, capacity_slots: float) -> float:
        """Return the most fixed slots that a new job can have. It may take them from its own rank and later ones."""
        return self._count_remaining_slots(RANKS[priority][0], capacity_slots)

    def compute_grant(self, name: str, capacity_slots: float) -> float:
        """Return the job's slots, or infinity if its whole request fits."""
        request = self.requests[name]
        granted_slots, is_limited = request.fixed_slots, False
        for rank, slots in zip(RANKS[request.priority], request[2:], strict=True):
            level = self._find_level(rank, capacity_slots) if slots else math.inf
            granted_slots += min(slots, level)
            is_limited |= level < slots
        return granted_slots if is_limited else math.inf

    def _count_remaining_slots(self, rank: int, capacity_slots: float) -> float:
        return capacity_slots - self._fixed_slots - sum(self._rank_slots[:rank]) + _TOLERANCE_SLOTS

    def _find_level(self, rank: int, capacity_slots: float) -> float:
        remaining_slots = self._count_remaining_slots(rank, capacity_slots)
        if remaining_slots <= 0:
            return 0.0
        requests = sorted(self._rank_requests[rank].values()) if self._rank_slots[rank] > remaining_slots else []
        for index, slots in enumerate(requests):
            if slots > (level := remaining_slots / (len(requests) - index)):
                return level
            remaining_slots -= slots
        return math.inf
