"""Tracks the nodes whose cores a rescale's state transfer occupies. See journal/wide-runs.md."""

import math

from streamscale.control.job import ManagedJob
from streamscale.scheduler.demand import WeightedPlacement
from streamscale.scheduler.job_model import SMALL_STATE_BYTES
from streamscale.scheduler.objective import get_moved_bytes

# Reads in flight outlast an abort, and the new owners' uploads outlast a commit.
TRANSFER_TAIL_S = 4.0


class TransferringNodes:
    def __init__(self) -> None:
        self._end_times_s: dict[str, float] = {}  # by node ID

    def record_rescale(self, job: ManagedJob, now_s: float) -> None:
        """Call it for each of the job's samples."""
        if not job.view.pending_placement:
            return
        target = WeightedPlacement(job.view.pending_placement, job.view.pending_shares)
        self._end_times_s = {key: end_s for key, end_s in self._end_times_s.items() if now_s < end_s}
        _, exchanged_bytes = get_moved_bytes(job.current, target, job.demand)
        for slot, size_bytes in exchanged_bytes.items():
            if size_bytes >= SMALL_STATE_BYTES:
                self._end_times_s[slot.node_id] = now_s + TRANSFER_TAIL_S

    def is_transferring(self, node_id: str, now_s: float) -> bool:
        return now_s < self._end_times_s.get(node_id, -math.inf)
