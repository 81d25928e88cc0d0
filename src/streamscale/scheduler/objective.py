"""The terms by which placements are compared, in slot seconds. See journal/placement-objective.md."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.graph.transfer import (
    MAX_PEER_COPY_BYTES,
    estimate_transfer_s,
)
from streamscale.scheduler.demand import JobDemand, WeightedPlacement, get_worker_slots

RESCALE_OVERHEAD_S = 2.0  # the duration of a rescale that moves no state
# A job's lateness is priced by its slots plus this many, since a small job has the same target as a large one.
_BASE_JOB_SLOTS = 4.0
# That is the price of a second of transfer. One with a saturated worker, or of overhead, costs these multiples of it.
_SATURATION_WEIGHT = 4.0
_OVERHEAD_WEIGHT = 0.4


def price_rescale(job_slots: float, duration_s: float = RESCALE_OVERHEAD_S) -> float:
    return (job_slots + _BASE_JOB_SLOTS) * (duration_s - (1 - _OVERHEAD_WEIGHT) * RESCALE_OVERHEAD_S)


def get_moved_bytes(
    current: WeightedPlacement, target: WeightedPlacement, demand: JobDemand
) -> tuple[dict[Slot, float], dict[Slot, float]]:
    """Return the state that each worker receives, and the state that it sends and receives."""
    received: dict[Slot, float] = defaultdict(float)
    exchanged: dict[Slot, float] = defaultdict(float)
    for name, slots in current.placement.items():
        if state_bytes := demand[name].state_bytes:
            before = get_slot_shares(slots, current.shares.get(name))
            after = get_slot_shares(target.placement[name], target.shares.get(name))
            for slot in before | after:
                change_bytes = (after.get(slot, 0.0) - before.get(slot, 0.0)) * state_bytes
                received[slot] += max(change_bytes, 0.0)
                exchanged[slot] += abs(change_bytes)
    return received, exchanged


class Objective(NamedTuple):
    """Prices one job's overload and moves."""

    demand: JobDemand
    utilization: float  # the busy fraction of a fully reserved slot
    saturation_limit: float  # the reserved fraction of a worker or node above which the job falls behind
    speeds: Mapping[str, float] = {}  # by node ID, unless 1
    transfer_slowdown: float = 1.0  # the measured duration of the job's transfers over the modelled one
    min_peak_load: float = 0.0  # no placement has less, although reservations, at most a slot per subtask, hide it

    def price_overload(self, peak_load: float) -> float:
        """Return the price of a second in which the busiest worker or node is reserved to peak_load.

        It rises with the cube of the used part of the saturation margin, and linearly beyond saturation.
        """
        excess = max(0.0, peak_load - 1, self.min_peak_load - 1) / (self.saturation_limit - 1)
        return (
            _SATURATION_WEIGHT * (self._sum_slots() + _BASE_JOB_SLOTS) * (excess**3 if excess < 1 else 3 * excess - 2)
        )

    def price_move(self, duration_s: float) -> float:
        return price_rescale(self._sum_slots(), duration_s)

    def estimate_move_s(self, current: WeightedPlacement, target: WeightedPlacement) -> float:
        received, exchanged = get_moved_bytes(current, target, self.demand)
        worker_bytes = exchanged if max(exchanged.values(), default=0.0) <= MAX_PEER_COPY_BYTES else received
        worker_slots = get_worker_slots(current, self.demand, self.speeds) if worker_bytes else {}
        node_bytes: dict[str, float] = defaultdict(float)
        duration_s = 0.0
        for slot, size_bytes in worker_bytes.items():
            node_bytes[slot.node_id] += size_bytes
            busy_fraction = worker_slots.get(slot, 0.0) * self.utilization
            worker_s = estimate_transfer_s(size_bytes, busy_fraction)
            duration_s = max(duration_s, worker_s, estimate_transfer_s(node_bytes[slot.node_id]))
        return RESCALE_OVERHEAD_S + duration_s * self.transfer_slowdown

    def _sum_slots(self) -> float:
        return sum([group.reserved_slots for group in self.demand.values()])
