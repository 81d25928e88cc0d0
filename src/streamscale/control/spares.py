"""Chooses how many spare slots the cluster holds."""

from collections.abc import Mapping

from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings


class SparePool:
    def __init__(self) -> None:
        self.target_slots = 0.0  # whole free slots to hold beyond all reservations and pending scale-ups
        self.reason = ""

    def update_target(
        self, jobs: Mapping[str, ManagedJob], settings: ClusterSettings, held_slots: int, now_s: float
    ) -> None:
        """Call it in every planning cycle."""
        self.target_slots = settings.min_spare_slots
        self.reason = f"min_spare_slots is {settings.min_spare_slots}."
