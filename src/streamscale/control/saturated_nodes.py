"""Withholds slots of the nodes whose agents report saturation. See journal/epoch-queue.md.

Reservations follow the jobs' loads with a delay, and miss what the host or other programs take. This is the feedback.
"""

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.work import OCCUPANCY_WINDOW_S
from streamscale.scheduler.ledger import Ledger

SATURATED_OCCUPANCY = 0.96
# A saturated node keeps at most this part of its load. If that is still too much, the next step follows in seconds.
KEPT_LOAD_FRACTION = 0.85
_HALF_LIFE_S = 60.0
_MAX_LIMIT = 0.99


class SaturatedNodes:
    """A node's limit is the part of its slots that it can use, at normal speed. A lower planning speed replaces it."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # The dictionaries are by node ID.
        self._limits: dict[str, float] = {}
        self._reports: dict[str, tuple[float, float]] = {}  # (time, host speed) of a saturation since the last cycle
        self._lowered_at_s: dict[str, float] = {}  # when its limit last fell
        self._updated_at_s = 0.0

    def add_metrics(self, metrics: JobMetrics) -> None:
        for work in metrics.work:
            if work.node_occupancy >= SATURATED_OCCUPANCY:
                report = (metrics.time_s, work.host_speed)
                self._reports[work.slot.node_id] = max(report, self._reports.get(work.slot.node_id, report))

    def update_ledger(self, now_s: float) -> None:
        """Call it once per cycle, with current footprints."""
        decay = 0.5 ** (max(0.0, now_s - self._updated_at_s) / _HALF_LIFE_S)
        for node_id in self._limits.keys() | self._reports.keys():
            node, limit = self._ledger.nodes.get(node_id), 1 - (1 - self._limits.pop(node_id, 1.0)) * decay
            lowered_at_s = self._lowered_at_s.pop(node_id, 0.0)
            if node is None or not node.total.worker_count:
                continue
            reported_at_s, host_speed = self._reports.get(node_id, (0.0, 1.0))
            # An earlier report does not show the effect of the previous step.
            if reported_at_s > lowered_at_s + OCCUPANCY_WINDOW_S:
                load = (node.total.final_slots - node.withheld_slots) * node.speed / node.capacity.slot_count
                limit, lowered_at_s = min(limit, host_speed, KEPT_LOAD_FRACTION * load), now_s
            if limit < _MAX_LIMIT:
                self._limits[node_id], self._lowered_at_s[node_id] = limit, lowered_at_s
            withheld_fraction = max(0.0, 1 - limit / node.speed) if limit < _MAX_LIMIT else 0.0
            self._ledger.set_withheld_slots(node, withheld_fraction * node.capacity.slot_count)
        self._reports, self._updated_at_s = {}, now_s
