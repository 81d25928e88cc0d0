"""Shares one cluster's free slots among the jobs that scale up at the same time."""

from streamscale.flink.responses import ClusterOverview


class SlotLedger:
    def __init__(self, max_slot_count: int) -> None:
        self._max_slot_count = max_slot_count
        # Job ID -> slots that its rescale in flight will add. Flink may still list them as available.
        self.claims: dict[str, int] = {}

    def count_free_slots(self, overview: ClusterOverview) -> int:
        unregistered_count = max(0, self._max_slot_count - overview.slot_count)
        return max(0, overview.free_slot_count + unregistered_count - sum(self.claims.values()))
