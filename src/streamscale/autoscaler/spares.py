"""Prices the free slots that a cluster holds for its jobs' spikes and for the loss of a node."""

import math
import statistics
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import STEADY_LAG_S
from streamscale.autoscaler.decision import Hold, Spike
from streamscale.autoscaler.holds import MAX_RECURRENCE_COUNT, Incident, IncidentHistory, RunningMean, compute_budget_s
from streamscale.autoscaler.settings import DAY_S, JobSettings
from streamscale.autoscaler.timing import Timing

NODE_LIFETIME_DAYS = 365  # the mean time until a node is lost, unless the cluster loses them sooner
LOSS_HORIZON_DAYS = 14  # over which observed losses are forgotten
CORRELATED_LOSS_FRACTION = 0.1  # of the losses of some number of nodes, those that take at least one more
# Without a spare node, the survivors restore the lost state and then move it again, however fast nodes start.
MIN_LOSS_LATENESS_S = 60.0
# A spike of more jobs at once is attributed to those with the largest shares.
MAX_JOBS_PER_INCIDENT = 16
MAX_LEVEL_MARGIN = 0.5

JobSpikes = dict[str, Spike]  # by job name


class LossRate(msgspec.Struct, frozen=True):
    """Decaying totals of the nodes that were lost or drained, and of the time for which nodes have run."""

    time_s: float | None = None
    last_loss_s: float | None = None
    loss_count: float = 0.0
    node_s: float = 0.0

    def add_sample(self, now_s: float, node_count: int, has_loss: bool, node_startup_s: float) -> "LossRate":
        """Losses within node_startup_s of the first count once, since CORRELATED_LOSS_FRACTION covers the others."""
        duration_s = 0.0 if self.time_s is None else max(now_s - self.time_s, 0.0)
        decay = math.exp(-duration_s / (LOSS_HORIZON_DAYS * DAY_S))
        has_loss &= self.last_loss_s is None or abs(now_s - self.last_loss_s) > node_startup_s
        last_loss_s = now_s if has_loss else self.last_loss_s
        return LossRate(
            now_s, last_loss_s, decay * self.loss_count + has_loss, decay * self.node_s + duration_s * node_count
        )

    def get_losses_per_node_s(self) -> float:
        """NODE_LIFETIME_DAYS counts as one observed loss, so that a new cluster's first loss at most doubles it."""
        lifetime_s = NODE_LIFETIME_DAYS * DAY_S
        return max(1 / lifetime_s, (1 + self.loss_count) / (lifetime_s + self.node_s))


class SpareSizer(msgspec.Struct, frozen=True):
    """The incidents of all jobs. Spikes at different times share the spare slots, and simultaneous ones add up."""

    time_s: float | None = None
    mean_slots: RunningMean = RunningMean()  # the summed demand, headroom included
    spikes: IncidentHistory[JobSpikes] = IncidentHistory()
    losses: LossRate = LossRate()

    def add_demand(
        self, now_s: float, demand_slots: float, spikes: JobSpikes, node_startup_s: float, timing: Timing
    ) -> "SpareSizer":
        # A longer gap is an outage of the controller, during which nothing was measured.
        duration_s = 0.0 if self.time_s is None else min(max(now_s - self.time_s, 0.0), timing.smoothing_s)
        mean_slots, history = self.mean_slots.add_value(demand_slots, duration_s, timing.day_s), self.spikes
        if spikes:
            incident = _build_incident(now_s, spikes)
            for last in history.incidents[-1:]:
                if incident.start_time_s <= last.start_time_s + node_startup_s:
                    highest = max(last, incident, key=lambda each: each.level)
                    incident = replace(highest, start_time_s=last.start_time_s, time_s=now_s)
            lateness_s = max(node_startup_s - STEADY_LAG_S, 0.0)
            history = history.add_incident(
                incident, mean_slots.value / self._get_level_ratio(), lateness_s, must_recur=False
            )
        return SpareSizer(now_s, mean_slots, history, self.losses)

    def remove_job(self, name: str) -> "SpareSizer":
        incidents = []
        for incident in self.spikes.incidents:
            if spikes := {key: spike for key, spike in incident.cause.items() if key != name}:
                incidents.append(replace(incident, cause=spikes, level=_sum_missing_slots(spikes)))
        return replace(self, spikes=IncidentHistory(tuple(incidents)))

    def list_holds(self, now_s: float, reserved_slots: Mapping[str, float]) -> list[Hold]:
        """Return the holds of the incident that needs the most slots. The others share those.

        reserved_slots has the jobs that can use spare slots. One that reserves enough for its spike needs none.
        """
        ratio = self._get_level_ratio()
        candidates = [
            [
                Hold(
                    name, "spare_pool", "spike", spike.start_time_s, ratio * spike.missing_slots, incident.expiry_time_s
                )
                for name, spike in incident.cause.items()
                if reserved_slots.get(name, spike.load_slots) < spike.load_slots
            ]
            for incident in self.spikes.list_held(now_s)
        ]
        return max(candidates, key=lambda holds: sum([hold.slots for hold in holds]), default=[])

    def count_failover_slots(self, slots_per_node: int, node_startup_s: float, used_slots: float = 0.0) -> int:
        """Return the slots of as many nodes as the budgets of lost nodes pay for until the next such loss."""
        mean_slots = max(self.mean_slots.value, used_slots)  # the mean takes a day to follow a new job
        losses_per_s = mean_slots / slots_per_node * self.losses.get_losses_per_node_s()
        budget_slot_s = mean_slots * compute_budget_s(max(node_startup_s, MIN_LOSS_LATENESS_S), MAX_RECURRENCE_COUNT)
        node_count = 0
        while slots_per_node <= budget_slot_s * losses_per_s * CORRELATED_LOSS_FRACTION**node_count:
            node_count += 1
        return node_count * slots_per_node

    def _get_level_ratio(self) -> float:
        """Return the slots to hold per missing slot. The more recent spikes have varied, the higher the next can be."""
        levels = [incident.level for incident in self.spikes.incidents[-MAX_RECURRENCE_COUNT:]]
        if len(levels) < MAX_RECURRENCE_COUNT / 2:
            return 1.0
        return 1 + min(1 - statistics.median(levels) / max(levels), MAX_LEVEL_MARGIN)


def uses_spare_slots(settings: JobSettings) -> bool:
    """A job with a stated utilization has its own headroom, and one that is not rescaled cannot use the pool."""
    is_autoscaled = settings.policy in ("default", "whole-job") and not (settings.advisory or settings.paused)
    return is_autoscaled and settings.target_utilization is None


def _sum_missing_slots(spikes: JobSpikes) -> float:
    return sum([spike.missing_slots for spike in spikes.values()])


def _build_incident(now_s: float, spikes: JobSpikes) -> Incident[JobSpikes]:
    largest = sorted(spikes.items(), key=lambda item: -item[1].missing_slots)[:MAX_JOBS_PER_INCIDENT]
    level = _sum_missing_slots(spikes)
    scale = level / _sum_missing_slots(dict(largest))
    shares = {name: replace(spike, missing_slots=scale * spike.missing_slots) for name, spike in largest}
    return Incident(shares, largest[0][1].start_time_s, now_s, level)
