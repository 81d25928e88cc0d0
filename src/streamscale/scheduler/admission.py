"""An agent's check of whether a job's workers fit on its node."""

import msgspec

from streamscale.scheduler.demand import ROUNDING_TOLERANCE, NodeCapacity


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """What one or more workers may use. cpu is in slots, at most 1 for each worker."""

    cpu: float = 0.0
    memory_bytes: int = 0
    disk_bytes: int = 0


def find_refusal(
    capacity: NodeCapacity, others: Reservation, held: Reservation, requested: Reservation, allow_cpu_overcommit: bool
) -> str:
    """Return why a job cannot replace held with requested while other jobs use others, or "" if it can."""
    limits = {"memory_bytes": capacity.memory_bytes, "disk_bytes": capacity.disk_bytes}
    if not allow_cpu_overcommit:
        limits["cpu"] = capacity.slot_count
    for resource, limit in limits.items():
        amount, free = getattr(requested, resource), limit - getattr(others, resource)
        if amount > max(getattr(held, resource), free) + ROUNDING_TOLERANCE:
            return f"{resource}: {round(amount, 2)} requested, {round(max(free, 0), 2)} of {limit} free"
    return ""
