"""The assignments that a worker keeps, so that a later Deploy needs to hold only what has changed."""

from collections.abc import Mapping

from msgspec.structs import replace

from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.worker import Deploy

# The committed generation, and that of a switch which may or may not commit.
_GENERATION_COUNT = 2


class DeployBases:
    def __init__(self) -> None:
        self._bases: dict[tuple[int, int], tuple[Assignment, Mapping[Slot, str]]] = {}  # by (attempt, generation)

    def add_generation(self, attempt: int, assignment: Assignment, addresses: Mapping[Slot, str]) -> None:
        self._bases[attempt, assignment.generation] = assignment, addresses
        if len(self._bases) > _GENERATION_COUNT:
            del self._bases[next(iter(self._bases))]

    def expand_deploy(self, deploy: Deploy) -> Deploy | None:
        """Return deploy with its whole assignment and all addresses, or None if its delta has an unknown base."""
        if (delta := deploy.delta) is None:
            return deploy
        if (base := self._bases.get((delta.base_attempt, delta.base_generation))) is None:
            return None
        base_assignment, base_addresses = base
        assignment, addresses = delta.change.apply_to(base_assignment), {**base_addresses, **dict(deploy.addresses)}
        used_addresses = [(slot, addresses[slot]) for slot in assignment.get_slots()]
        return replace(deploy, assignment=assignment, addresses=used_addresses, delta=None)
