"""Chooses how many spare slots the cluster holds."""

from msgspec.structs import replace

from streamscale.autoscaler.decision import Decision, Hold, Spike
from streamscale.autoscaler.spares import SpareSizer, uses_spare_slots
from streamscale.control.cycle import Cycle
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S


class SparePool:
    def __init__(self) -> None:
        self.target_slots = 0.0  # whole free slots to hold beyond all reservations and pending scale-ups
        self.reason = ""
        self.holds: list[Hold] = []
        self.sizer = SpareSizer()  # a new controller continues from that of its predecessor
        self.demand_slots: dict[str, float] = {}  # by job: its load at its target utilization
        self._spikes: dict[str, Spike] = {}  # by job, which requests its slots itself

    def record_decision(self, name: str, decision: Decision) -> None:
        load_slots = sum([group.load_slots for group in decision.groups.values()])
        self.demand_slots[name] = load_slots / decision.headroom.target_utilization
        self._spikes.pop(name, None)
        if decision.spike:
            self._spikes[name] = decision.spike

    def remove_job(self, name: str) -> None:
        self.demand_slots.pop(name, None)
        self._spikes.pop(name, None)
        self.sizer = self.sizer.remove_job(name)

    def record_losses(self, cycle: Cycle, node_count: int, has_loss: bool) -> None:
        """Call it in every planning cycle."""
        losses = self.sizer.losses.add_sample(cycle.now_s, node_count, has_loss, cycle.settings.node_startup_s)
        self.sizer = replace(self.sizer, losses=losses)

    def update_target(self, cycle: Cycle, needs_spare_node: bool) -> None:
        """Call it in every planning cycle."""
        jobs, settings, now_s = cycle.jobs, cycle.settings, cycle.now_s
        demand_slots, spikes = sum(self.demand_slots.values()), dict(self._spikes)
        startup_s, timing = settings.node_startup_s, settings.policy_timing
        self.sizer = self.sizer.add_demand(now_s, demand_slots, spikes, startup_s, timing)
        reserved_slots = {}
        held_names = {name for incident in self.sizer.spikes.list_held(now_s) for name in incident.cause}
        for name in held_names - spikes.keys():
            if (job := jobs.get(name)) and uses_spare_slots(job.view.settings):
                groups = job.decision.groups if job.decision and job.decision.is_measured else job.demand
                reserved_slots[name] = sum([group.reserved_slots for group in groups.values()])
        self.holds = self.sizer.list_holds(now_s, reserved_slots)
        node_slots = settings.node_capacity.slot_count
        # A node that starts within a rescale's fixed duration is as good as a spare one.
        used_slots = cycle.used_slot_count if startup_s > RESCALE_OVERHEAD_S else 0
        failover_slots = self.sizer.count_failover_slots(node_slots, startup_s, used_slots)
        failover_slots = max(failover_slots, node_slots * needs_spare_node)
        # A spike and the loss of a node rarely coincide, so they share the slots.
        targets = (
            (0.0, "No risk is worth the cost of spare slots."),
            (settings.min_spare_slots, f"min_spare_slots is {settings.min_spare_slots:g}."),
            (failover_slots if jobs else 0, "They replace a lost or slow node while another starts."),
            (round(sum([hold.slots for hold in self.holds])), "They cover a spike's return while nodes start."),
        )
        self.target_slots, self.reason = max(targets, key=lambda target: target[0])
