"""An agent's check of whether a job's workers fit on its node."""

import msgspec

from streamscale.scheduler.demand import NodeCapacity


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """What one or more workers may use. cpu is in slots, at most 1 for each worker."""

    cpu: float = 0.0
    memory_bytes: int = 0
    disk_bytes: int = 0


def find_refusal(capacity: NodeCapacity, others: Reservation, held: Reservation, requested: Reservation) -> str:
    """Return why a job cannot replace held with requested while other jobs use others, or "" if it can.

    Slots are not checked. Too few only slow jobs down, and only the controller knows which moves are in flight.
    """
    limits = {"memory_bytes": capacity.memory_bytes, "disk_bytes": capacity.disk_bytes}
    for resource, limit in limits.items():
        amount, free = getattr(requested, resource), limit - getattr(others, resource)
        if amount > max(getattr(held, resource), free):
            return f"{resource}: {amount} requested, {max(free, 0)} of {limit} free"
    return ""
