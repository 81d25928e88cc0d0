"""Chooses how many spare slots the cluster holds."""

from collections.abc import Mapping

from streamscale.autoscaler.daily_pattern import SIMILAR_LOAD_RATIO
from streamscale.autoscaler.spares import SpareSizer, count_failover_slots, uses_spare_slots
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings


class SparePool:
    def __init__(self) -> None:
        self.target_slots = 0.0  # whole free slots to hold beyond all reservations and pending scale-ups
        self.reason = ""
        self.sizer = SpareSizer()  # a new controller continues from that of its predecessor
        self._failover_slots = 0

    def update_target(
        self, jobs: Mapping[str, ManagedJob], settings: ClusterSettings, held_slots: int, now_s: float
    ) -> None:
        """Call it in every planning cycle."""
        demand_slots = unforecast_slots = 0.0
        for job in jobs.values():
            if decision := job.decision:
                load_slots = sum([group.load_slots for group in decision.groups.values()])
                demand_slots += load_slots / decision.headroom.target_utilization
                unforecast_slots += decision.unforecast_slots
        self.sizer = self.sizer.add_demand(now_s, demand_slots, unforecast_slots, settings.policy_timing)
        # Nodes that are requested count as held, so a cluster near the limit needs hysteresis.
        basis_slots = held_slots / (1 if self._failover_slots else SIMILAR_LOAD_RATIO)
        self._failover_slots = count_failover_slots(basis_slots, settings.node_capacity.slot_count)
        # A spike and the loss of a node rarely coincide, so they share the slots.
        targets = (
            (0.0, "Demand has not risen faster than nodes start, so no spare slots are needed."),
            (settings.min_spare_slots, f"min_spare_slots is {settings.min_spare_slots:g}."),
            (
                self._failover_slots * (settings.node_startup_s > 0),
                "They replace a lost or slow node while another starts.",
            ),
            (
                self.sizer.count_spike_slots() * any(uses_spare_slots(job.view.settings) for job in jobs.values()),
                "They cover the recent unforecast rises of the summed demand within one node start-up.",
            ),
        )
        self.target_slots, self.reason = max(targets, key=lambda target: target[0])
