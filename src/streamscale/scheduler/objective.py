"""The terms by which placements are compared, in slot seconds. See journal/placement-objective.md."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from streamscale.graph.assignment import Slot
from streamscale.graph.transfer import (
    MAX_BUSY_FRACTION,
    MAX_PEER_COPY_BYTES,
    estimate_transfer_s,
)
from streamscale.scheduler.demand import JobDemand, WeightedPlacement, compute_worker_loads
from streamscale.scheduler.layout import Floats, LayoutPair

RESCALE_OVERHEAD_S = 2.0  # the duration of a rescale that moves no state
# A job's lateness is priced by its slots plus this many, since a small job has the same target as a large one.
_BASE_JOB_SLOTS = 4.0
# That is the price of a second of transfer. One with a saturated worker, or of overhead, costs these multiples of it.
_SATURATION_WEIGHT = 4.0
_OVERHEAD_WEIGHT = 0.4


def price_rescale(job_slots: float, duration_s: float = RESCALE_OVERHEAD_S) -> float:
    return (job_slots + _BASE_JOB_SLOTS) * (duration_s - (1 - _OVERHEAD_WEIGHT) * RESCALE_OVERHEAD_S)


class Transfer:
    """The state that a move transfers. The arrays are by worker of pair."""

    def __init__(self, current: WeightedPlacement, target: WeightedPlacement, demand: JobDemand) -> None:
        self.pair = pair = LayoutPair(current.layout, target.layout)
        group_bytes = np.array([demand[name].state_bytes * (name in current.placement) for name in pair.names], float)
        self.received_bytes: Floats = group_bytes @ np.maximum(pair.after - pair.before, 0.0)
        self.exchanged_bytes: Floats = group_bytes @ np.abs(pair.after - pair.before)  # sent and received


def get_moved_bytes(
    current: WeightedPlacement, target: WeightedPlacement, demand: JobDemand
) -> tuple[dict[Slot, float], dict[Slot, float]]:
    """Return the state that each worker receives, and the state that it sends and receives."""
    transfer = Transfer(current, target, demand)
    slots = transfer.pair.slots
    return (
        dict(zip(slots, transfer.received_bytes.tolist(), strict=True)),
        dict(zip(slots, transfer.exchanged_bytes.tolist(), strict=True)),
    )


class Objective(NamedTuple):
    """Prices one job's overload and moves."""

    demand: JobDemand
    utilization: float  # the busy fraction of a fully reserved slot
    saturation_limit: float  # the reserved fraction of a worker or node above which the job falls behind
    speeds: Mapping[str, float] = {}  # by node ID, unless 1
    transfer_slowdown: float = 1.0  # the measured duration of the job's transfers over the modelled one
    min_peak_load: float = 0.0  # no placement has less, although reservations, at most a slot per subtask, hide it
    is_late: bool = False  # its running workers are saturated, whatever they reserve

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
        if not current.placement or not any(group.state_bytes for group in self.demand.values()):
            return RESCALE_OVERHEAD_S
        transfer = Transfer(current, target, self.demand)
        is_peer_copy = transfer.exchanged_bytes.max() <= MAX_PEER_COPY_BYTES
        worker_bytes = transfer.exchanged_bytes if is_peer_copy else transfer.received_bytes
        busy_fractions = np.zeros(len(worker_bytes))
        loads = compute_worker_loads(current, self.demand, self.speeds)
        # A late job's workers are saturated, except those that have only a small part of their share yet.
        is_saturated = self.is_late & (loads >= loads.max() / 2)
        busy_fractions[: len(loads)] = np.maximum(loads * self.utilization, MAX_BUSY_FRACTION * is_saturated)
        # Only a worker that is busier than all those with more state can take the longest.
        order = (-worker_bytes).argsort()
        busiest = np.maximum.accumulate(busy_fractions[order])
        duration_s = estimate_transfer_s(float(transfer.pair.sum_by_node(worker_bytes).max()))
        for worker in order[np.diff(busiest, prepend=-1.0) > 0].tolist():
            worker_s = estimate_transfer_s(worker_bytes.item(worker), busy_fractions.item(worker))
            duration_s = max(duration_s, worker_s)
        return RESCALE_OVERHEAD_S + duration_s * self.transfer_slowdown

    def _sum_slots(self) -> float:
        return sum([group.reserved_slots for group in self.demand.values()])
