"""Limits how often a job is rescaled."""

import math

import msgspec

from experiments.rule_based_policy.job_model import GroupLoads
from experiments.rule_based_policy.timing import Timing
from streamscale.autoscaler.decision import Parallelism

# A group may change direction within Timing.reversal_window_s only if its load has changed by this factor.
REVERSAL_LOAD_RATIO = 1.25
MAX_SCALE_DOWN_DELAY_WINDOWS = 4
# Following a daily curve takes about this many rescales per Timing.rescale_history_s. More raise the cost of each.
USUAL_RESCALE_COUNT = 5.0
MAX_FREQUENCY_FACTOR = 3.0
LARGE_SAVING_FRACTION = 0.25  # exempt from that increase


class GroupChange(msgspec.Struct, gc=False):
    """The last change of a group's parallelism."""

    parallelism: int
    direction: int = 0
    time_s: float = 0.0
    load: float = 0.0

    def is_similar(self, now_s: float, load: float, timing: Timing) -> bool:
        """Return whether the change was made shortly before now_s, at nearly the same load."""
        is_recent = now_s - self.time_s < timing.reversal_window_s
        return is_recent and self.load / REVERSAL_LOAD_RATIO <= load <= self.load * REVERSAL_LOAD_RATIO


class Damping(msgspec.Struct):
    changes: dict[str, GroupChange] = {}
    pending_loads: GroupLoads = {}  # what a scale-up that has been decided and not yet applied is sized for
    time_s: float = 0.0
    saving_s: float = 0.0  # what a scale-down would have saved so far, in seconds of the whole job's slots
    oversized_s: float = 0.0
    # Grows each time a scale-down is soon undone, so that a job with periodic bursts stays sized for them.
    scale_down_delay_s: float = 0.0
    # Scale-downs up to this time do not raise scale_down_delay_s: they already have, or corrected the initial size.
    exempt_until_s: float = 0.0
    recent_rescale_count: float = 0.0  # decays with Timing.rescale_history_s

    def track_changes(
        self, now_s: float, parallelism: Parallelism, loads: GroupLoads, step_time_s: float, timing: Timing
    ) -> None:
        """Note a completed rescale. step_time_s is the time of the last step in an arrival rate."""
        is_changed = is_undone = False
        has_initial_size = not any(change.direction for change in self.changes.values())
        # In compressed time the reversal window spans hours of the curve, so without a recent step in an arrival rate
        # only a scale-up within burst_interval_s counts as undoing a scale-down.
        has_recent_step = now_s - step_time_s < timing.reversal_window_s / 2
        window_s = timing.reversal_window_s / 2 if has_recent_step else timing.burst_interval_s
        for name, subtask_count in parallelism.items():
            change = self.changes.get(name)
            if change is None:
                self.changes[name] = GroupChange(subtask_count)
            elif subtask_count != change.parallelism:
                direction = 1 if subtask_count > change.parallelism else -1
                is_recent = change.time_s > max(now_s - window_s, self.exempt_until_s)
                is_undone |= direction > 0 > change.direction and is_recent
                self.changes[name] = GroupChange(subtask_count, direction, now_s, loads[name])
                is_changed = True
        if is_changed:
            self.pending_loads, self.saving_s, self.oversized_s = {}, 0.0, 0.0
            self.recent_rescale_count += 1
        if is_undone or (is_changed and has_initial_size):
            self.exempt_until_s = now_s
        if is_undone:
            self.scale_down_delay_s = min(
                2 * self.scale_down_delay_s + timing.reversal_window_s / 2,
                MAX_SCALE_DOWN_DELAY_WINDOWS * timing.reversal_window_s,
            )

    def stabilize_scale_up(self, loads: GroupLoads, tolerance: float) -> GroupLoads:
        """Return the loads of the pending scale-up, unless loads exceed them by more than the fraction tolerance.

        A size that follows a rising forecast would never be applied: it would always wait for its newest nodes.
        """
        pending = self.pending_loads
        if any(
            name not in pending or load > (pending[name] + tolerance) * (1 + tolerance) for name, load in loads.items()
        ):
            pending = self.pending_loads = loads
        return {name: min(load, pending[name]) for name, load in loads.items()}

    def accumulate_saving(self, now_s: float, saving_fraction: float, timing: Timing) -> None:
        """Add the time since the last call, during which a scale-down would have saved saving_fraction of the job."""
        elapsed_s = max(now_s - self.time_s, 0.0)
        step_s = min(elapsed_s, timing.confirmation_s / 2)
        self.time_s = now_s
        self.saving_s = max(self.saving_s + saving_fraction * step_s, 0.0)
        self.oversized_s = self.oversized_s + step_s if saving_fraction > 0 else 0.0
        self.scale_down_delay_s *= math.exp(-elapsed_s / timing.memory_s)
        self.recent_rescale_count *= math.exp(-elapsed_s / timing.rescale_history_s)

    def is_scale_down_due(self, rescale_cost_s: float, saving_fraction: float) -> bool:
        if saving_fraction < LARGE_SAVING_FRACTION:
            rescale_cost_s *= min(max(self.recent_rescale_count / USUAL_RESCALE_COUNT, 1.0) ** 4, MAX_FREQUENCY_FACTOR)
        return self.saving_s >= rescale_cost_s and self.oversized_s > self.scale_down_delay_s
