"""What the control loop remembers about one job."""

import math
from collections.abc import Mapping

import msgspec
import numpy as np

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import MIN_HEADROOM, Decision, Environment, Parallelism
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.settings import get_group_bounds
from streamscale.backoff import compute_backoff_s
from streamscale.control.actions import PlacementAction
from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.control.hot_subtasks import HotSubtaskTracker
from streamscale.control.suspect_nodes import SuspectNodes
from streamscale.control.views import ClusterSettings, JobView
from streamscale.control.work_comparison import WorkComparison
from streamscale.graph.assignment import Slot, get_node_ids, get_parallelism, has_repeated_slot
from streamscale.graph.fitting import count_subtasks_for_key_groups, count_subtasks_for_state, is_group_divisible
from streamscale.scheduler.demand import (
    Footprint,
    GroupDemand,
    JobDemand,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
    get_worker_memory_bytes,
    resize_demand,
)
from streamscale.scheduler.job_model import SMALL_STATE_BYTES
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S, Objective, Transfer
from streamscale.scheduler.shares import LOAD_TOLERANCE

# Reserved for an unmeasured job whose groups all start with one subtask. Other jobs get a slot per subtask.
SMALL_JOB_SLOTS = 0.2
# Few jobs of a large fleet can be that large. There, new jobs reserve an equal part of FLEET_SLOTS, or the minimum.
FLEET_SLOTS = 4.0
MIN_SMALL_JOB_SLOTS = 0.01
MIN_SHIFTED_PARTITION_COUNT = 3  # of each subtask
_MAX_RESUME_FAILURE_COUNT = 5


class ManagedJob:
    """Only its own methods write its fields."""

    def __init__(self, view: JobView, environment: Environment, saved_state: bytes | None, job_count: int = 1) -> None:
        """job_count is the number of jobs in the cluster, this one included."""
        self.view = view
        self._unmeasured_slots = max(MIN_SMALL_JOB_SLOTS, min(SMALL_JOB_SLOTS, FLEET_SLOTS / job_count))
        self._current = WeightedPlacement({})
        self.autoscaler = JobAutoscaler(view.graph, view.settings, environment, saved_state)
        self.autoscaler.update_job_version(view.version)
        self.work = WorkComparison(view.graph)
        self.suspect_nodes = SuspectNodes()
        self.hot_subtasks = HotSubtaskTracker()
        self.decision: Decision | None = None
        # False once the job has changed since decision was made.
        self.is_decision_current = False
        self._environment = environment
        self.demand = self._estimate_demand()
        self._update_limits()
        self.is_measured = False
        self._measured_slots: dict[str, float] = {}  # of the forward groups whose held reservation is higher
        self.moved_at_s = self.grown_at_s = -math.inf  # of its last move, and of the last that was not optional
        self.pending_since_s = math.inf  # since when its moves have been waiting for nodes
        self.later_steps: list[WeightedPlacement] = []  # of a move in steps that has begun
        self._resumed_generation = 0  # the latest whose empty subtasks a step was to fill
        self.has_lost_node = False  # since the last move
        self._loss_times_s = (-math.inf, -math.inf)  # of its last two losses of nodes
        self._transfer_slowdown = 1.0
        self._expected_transfer_s = self._earlier_steps_s = 0.0
        self.is_move_optional = False  # the last move only saves nodes
        self._is_move_withdrawn = self._may_delay_scale_up = False
        self._held_until_s = self._retry_at_s = -math.inf
        self._held_demand = self.demand  # of a new or paused job; a later peak is not held
        self._failure_count = 0

    @property
    def current(self) -> WeightedPlacement:
        """Empty until the job has been placed."""
        view, current = self.view, self._current
        if current.placement is not view.placement or current.shares is not view.shares:
            self._current = WeightedPlacement(view.placement or {}, view.shares)  # it caches its layout
        return self._current

    @property
    def parallelism(self) -> Parallelism:
        return {name: group.parallelism for name, group in self.demand.items()}

    @property
    def target_utilization(self) -> float:
        return self.autoscaler.get_headroom().target_utilization

    @property
    def is_overcommitted(self) -> bool:
        return has_repeated_slot(self.view.placement or {})

    @property
    def fits_one_slot(self) -> bool:
        return get_total_slots(self.demand) <= 1

    @property
    def is_scaling_down(self) -> bool:
        """Whether the decision only removes subtasks from a job that is within its bounds."""
        current, bounds = self.parallelism, get_group_bounds(self.view.graph, self.view.settings)
        decided = self.decision.get_parallelism() if self.decision else current
        return decided != current and all(decided[name] <= count <= bounds[name][1] for name, count in current.items())

    @property
    def needs_growth(self) -> bool:
        """Whether a group needs more subtasks even without a backlog."""
        groups = self.decision.groups if self.decision else {}
        return any(group.steady_parallelism > self.demand[name].parallelism for name, group in groups.items())

    @property
    def awaits_scale_up(self) -> bool:
        """Whether a group is too small for its load. A migration in flight would delay its rescale."""
        return self.decision is not None and any(group.utilization > 1 for group in self.decision.groups.values())

    @property
    def awaits_measurement(self) -> bool:
        """Whether the policy is measuring a new size. A migration in flight would delay the rescale that may follow."""
        return self.is_automatic and self.is_measured and self.autoscaler.awaits_measurement(self.parallelism)

    @property
    def is_scale_up_delayed(self) -> bool:
        """Whether a group has saturated during a move in flight that does not add subtasks."""
        return self._may_delay_scale_up and self.min_peak_load > self.saturation_limit

    @property
    def is_urgent(self) -> bool:
        return self.decision is not None and self.decision.is_urgent

    @property
    def is_automatic(self) -> bool:
        """Whether the policy may change the job's parallelism."""
        settings = self.view.settings
        return not (settings.paused or settings.advisory or settings.policy == "static")

    @property
    def lacks_metrics(self) -> bool:
        return self.decision is not None and self.decision.deferral in ("incomplete_metrics", "stale_metrics")

    @property
    def violates_bounds(self) -> bool:
        bounds = get_group_bounds(self.view.graph, self.view.settings)
        return not all(bounds[name][0] <= count <= bounds[name][1] for name, count in self.parallelism.items())

    def can_rescale(self, now_s: float, is_drain: bool = False) -> bool:
        view = self.view
        is_movable = view.is_running or (view.is_failing and (is_drain or self.violates_bounds))
        return bool(view.placement) and is_movable and not view.pending_placement and now_s >= self._retry_at_s

    def is_losing_nodes(self, now_s: float, interval_s: float) -> bool:
        """Return whether its last loss of a node was within interval_s of both the previous one and now_s."""
        previous_s, last_s = self._loss_times_s
        return 0 <= now_s - last_s < interval_s and last_s - previous_s < interval_s

    def get_planned_demand(self) -> JobDemand:
        """Return demand with the load that the policy expects while a new placement lasts."""
        groups = self.decision.groups if self.decision and self.decision.is_measured else {}
        return self.demand | {
            name: msgspec.structs.replace(self.demand[name], reserved_slots=group.planned_slots)
            for name, group in groups.items()
            if group.planned_slots > self.demand[name].reserved_slots
        }

    def build_objective(self, demand: JobDemand, speeds: Mapping[str, float] = {}) -> Objective:
        is_migration = all(group.parallelism == self.demand[name].parallelism for name, group in demand.items())
        # Beyond saturation the measured loads are unreliable, and levelling the reservations still helps.
        min_peak_load = self.min_peak_load if is_migration and self.min_peak_load < self.saturation_limit else 0.0
        limit, slowdown = self.saturation_limit, self._transfer_slowdown
        return Objective(demand, self._utilization, limit, speeds, slowdown, min_peak_load, self.autoscaler.is_late())

    def set_pending(self, is_pending: bool, now_s: float) -> None:
        self.pending_since_s = min(self.pending_since_s, now_s) if is_pending else math.inf

    def record_rescale(self, duration_s: float, pause_s: float) -> None:
        """Learn from a committed rescale. The policy's lead time must cover all steps of a move."""
        if self._expected_transfer_s > RESCALE_OVERHEAD_S / 2:
            ratio, self._expected_transfer_s = (duration_s - RESCALE_OVERHEAD_S) / self._expected_transfer_s, 0.0
            self._transfer_slowdown = max(1.0, self._transfer_slowdown * (1 + ratio) / 2)
        self._earlier_steps_s += duration_s
        if not self.later_steps:
            self.autoscaler.record_rescale(self._earlier_steps_s, pause_s)
            self._earlier_steps_s = 0.0

    def update_view(self, view: JobView, now_s: float) -> bool:
        """Return whether the job's footprints have changed."""
        previous, self.view = self.view, view
        self.autoscaler.update_job_version(view.version)
        if view.settings != previous.settings:
            self.autoscaler.update_settings(view.settings)
            self._update_limits()
            self.is_decision_current = False
        if previous.pending_placement and not view.pending_placement:
            is_applied = view.generation != previous.generation and view.placement == previous.pending_placement
            self._failure_count = 0 if is_applied or self._is_move_withdrawn else self._failure_count + 1
            self._retry_at_s = now_s + compute_backoff_s(self._failure_count, 1.0, MAX_RETRY_INTERVAL_S)
            # A subtask can also be empty because no assignment is better. The coordinator refuses every such move.
            if self._failure_count < _MAX_RESUME_FAILURE_COUNT:
                self._resumed_generation = 0
        if not view.placement:
            self.demand = self._estimate_demand()
        has_new_memory = view.worker_memory_bytes not in (0, get_worker_memory_bytes(self.demand))
        self.demand = self._apply_worker_memory(self.demand)
        is_interrupted = view.has_empty_subtasks and view.placement and not (view.pending_placement or self.later_steps)
        if is_interrupted and view.generation != self._resumed_generation:
            self._resumed_generation = view.generation
            self.later_steps = [WeightedPlacement(view.placement or {}, view.shares)]
        if all(getattr(view, name) == getattr(previous, name) for name in ("placement", "shares", "pending_placement")):
            return has_new_memory
        self.is_decision_current = False
        if self.later_steps and view.placement != self.later_steps[0].placement and not view.pending_placement:
            self.later_steps = []
        if previous.placement and view.placement and view.placement != previous.pending_placement:
            has_loss = not get_node_ids(previous.placement) <= get_node_ids(view.placement)
            self.has_lost_node |= has_loss
            self._loss_times_s = (self._loss_times_s[1], now_s) if has_loss else self._loss_times_s
        if view.placement:
            self.demand = resize_demand(self.demand, view.placement)
        return True

    def update_environment(self, environment: Environment) -> None:
        if environment != self._environment:
            self._environment, self.is_decision_current = environment, False
            self.autoscaler.update_environment(environment)
            if not self.view.placement:
                self.demand = self._estimate_demand()

    def begin_move(self, action: PlacementAction, now_s: float) -> None:
        """Assume that an action is applied, until the next view says otherwise."""
        current, target = self.view.placement, action.placement
        if current:
            objective, weighted = self.build_objective(action.demand), WeightedPlacement(target, action.shares)
            self._expected_transfer_s = objective.estimate_move_s(self.current, weighted) - RESCALE_OVERHEAD_S
            if Transfer(self.current, weighted, action.demand).received_bytes.max() < SMALL_STATE_BYTES:
                self._expected_transfer_s = 0.0  # a wide job's rescale is slow even without state
            self.later_steps, self.has_lost_node = action.later_steps, False
            self._earlier_steps_s *= action.cause == "step"
            self.view = msgspec.structs.replace(self.view, pending_placement=target, pending_shares=action.shares)
            self.moved_at_s, self._is_move_withdrawn = now_s, False
            if action.cause == "policy":  # its reservations replace those that were held for input that had not begun
                self._held_until_s = now_s
            is_scale_down = action.cause == "policy" and self.is_scaling_down
            self.is_move_optional = is_scale_down or action.cause == "consolidation"
            self.grown_at_s = self.grown_at_s if self.is_move_optional else now_s
            is_saturated = self.min_peak_load > self.saturation_limit
            self._may_delay_scale_up = (self.is_move_optional or action.cause == "overload") and not is_saturated
        else:
            self.view = msgspec.structs.replace(self.view, placement=target, shares=action.shares, is_running=False)
        self.demand, self._measured_slots = resize_demand(action.demand, current or target), {}
        self.is_decision_current = False

    def withdraw_move(self) -> None:
        """The abort of the move in flight will be no failure, so the next one needs no back-off."""
        self._is_move_withdrawn = True

    def make_decision(self, metrics: JobMetrics | None, now_s: float, cluster: ClusterSettings) -> bool:
        """Set decision. Return whether the job's footprints have changed."""
        parallelism, is_rescaling = self.parallelism, self.view.pending_placement is not None
        self.is_decision_current = False
        if metrics is not None and metrics.generation == self.view.generation:
            self.autoscaler.observe_metrics(metrics, parallelism)
            self.hot_subtasks.add_sample(metrics, self.view)
        slot_limit = cluster.max_slot_count or cluster.max_nodes * cluster.node_capacity.slot_count
        self.decision = decision = self.autoscaler.make_decision(now_s, parallelism, is_rescaling, slot_limit)
        self.is_decision_current = True
        self._update_limits()
        if self.view.settings.paused or not self.is_measured:  # like the policy, await input that has not begun
            self._held_until_s, self._held_demand = now_s + cluster.policy_timing.reversal_window_s, self.demand
        if not decision.is_measured or is_rescaling:
            return False
        demand, is_changed, self._measured_slots = {}, not self.is_measured, {}
        for name, group in decision.groups.items():
            previous = self.demand[name]
            held_slots = min(previous.reserved_slots, self._held_demand[name].reserved_slots)
            slots = max(group.get_current_slots(), held_slots if now_s < self._held_until_s else 0.0)
            demand[name] = GroupDemand(
                previous.parallelism,
                slots,
                group.state_bytes,
                self._is_divisible(name, metrics),
                self.hot_subtasks.hot_shares.get(name, ()),
                previous.worker_memory_bytes,
                self._can_shift(name, metrics),
            )
            if not _are_slots_close(slots, group.get_current_slots()):
                self._measured_slots[name] = group.get_current_slots()
            is_changed |= not (
                _are_slots_close(slots, previous.reserved_slots)
                and (demand[name].is_divisible, demand[name].can_shift) == (previous.is_divisible, previous.can_shift)
                and _are_hot_slots_close(demand[name].get_hot_slots(), previous.get_hot_slots())
                and math.isclose(group.state_bytes, previous.state_bytes, rel_tol=LOAD_TOLERANCE)
            )
        if is_changed:
            self.demand, self.is_measured = demand, True
        return is_changed

    def release_unused_slots(self) -> bool:
        """Lower held reservations to the last measurement. Return whether any fell."""
        if not self._measured_slots:
            return False
        self.demand = self.demand | {
            name: msgspec.structs.replace(self.demand[name], reserved_slots=slots)
            for name, slots in self._measured_slots.items()
        }
        self._measured_slots = {}
        return True

    def get_footprints(self, speeds: Mapping[str, float]) -> dict[str, Footprint]:
        view, current = self.view, self.current
        target = WeightedPlacement(view.pending_placement, view.pending_shares) if view.pending_placement else current
        return get_footprints(current, target, self.demand, speeds) if view.placement else {}

    def _update_limits(self) -> None:
        """A group reserves at most a slot per subtask, so the slots of a job that cannot grow exceed its target."""
        headroom, groups = self.autoscaler.get_headroom(), self.decision.groups.values() if self.decision else ()
        load_slots = sum([each.load_slots for each in groups])
        utilization = load_slots / (sum([each.reserved_slots for each in groups]) or 1.0)
        self._utilization = max(headroom.target_utilization, utilization)
        # The reserved fractions of a worker or node above which the job falls behind, and moves are considered.
        self.saturation_limit = 1 + max(headroom.saturation - self._utilization, MIN_HEADROOM) / self._utilization
        self.overload_limit = 1 + (self.saturation_limit - 1) / 4
        # That of the busiest group's subtasks on workers of their own. Only the policy can lower it.
        # A group at an external limit is saturated at any size, so it is no reason to withdraw a move.
        utilizations = [each.utilization for each in groups if each.constraint != "external_limit"]
        self.min_peak_load = max(utilizations, default=0.0) / self._utilization

    def _is_divisible(self, group: str, metrics: JobMetrics | None) -> bool:
        if metrics is None:
            return self.demand[group].is_divisible
        graph, demand = self.view.graph, self.demand[group]
        members = [metrics.operators[name] for name in graph.groups[group].operators if name in metrics.operators]
        key_group_slots = sum(member.max_key_group_busy_fraction for member in members)
        count = sum(member.partition_count for member in members) or graph.key_group_count
        if any(member.hot_key for member in members):
            hot_count = sum(work.has_hot_key for work in metrics.work if work.group == group)
            count = hot_count if 2 * hot_count > demand.parallelism else count  # a few keys have most of the load
        return is_group_divisible(
            demand.reserved_slots * self.target_utilization, key_group_slots, count / demand.parallelism
        )

    def _can_shift(self, group: str, metrics: JobMetrics | None) -> bool:
        """A shift needs less precision than a share: it only has to take a part of a slow subtask's partitions."""
        if metrics is None or group not in metrics.operators:
            return self.demand[group].can_shift
        source = metrics.operators[group]
        return not source.hot_key and source.partition_count >= MIN_SHIFTED_PARTITION_COUNT * source.subtask_count > 0

    def _apply_worker_memory(self, demand: JobDemand) -> JobDemand:
        size_bytes = self.view.worker_memory_bytes
        if size_bytes in (0, get_worker_memory_bytes(demand)):
            return demand
        return {name: msgspec.structs.replace(each, worker_memory_bytes=size_bytes) for name, each in demand.items()}

    def _estimate_demand(self) -> JobDemand:
        """Return the demand before a measurement. Without a placement, it is within the bounds and holds the state."""
        view = self.view
        known = view.initial_demand or {}
        state_bytes = {name: group.state_bytes for name, group in known.items()}
        state_bytes |= view.state_bytes
        parallelism = get_parallelism(view.placement or {})
        if not view.placement:
            for name, (minimum, maximum) in get_group_bounds(view.graph, view.settings).items():
                count = known[name].parallelism if name in known else view.graph.groups[name].initial_parallelism
                disk_bytes = self._environment.disk_per_node_bytes
                fitting_count = max(
                    count_subtasks_for_state(state_bytes.get(name, 0), disk_bytes),
                    count_subtasks_for_key_groups(np.array(view.large_key_group_bytes.get(name, ())), disk_bytes),
                )
                parallelism[name] = min(max(count or minimum, minimum, fitting_count), maximum)
        subtask_slots = 1.0 if max(parallelism.values()) > 1 else self._unmeasured_slots / len(parallelism)
        memory_bytes = view.worker_memory_bytes or get_worker_memory_bytes(known)
        return {
            name: GroupDemand(
                count,
                known[name].reserved_slots if name in known else count * subtask_slots,
                state_bytes.get(name, 0),
                worker_memory_bytes=memory_bytes,
            )
            for name, count in parallelism.items()
        }


def _are_slots_close(first: float, second: float) -> bool:
    """The loads of a node's hundreds of jobs change together, so their errors add up."""
    return math.isclose(first, second, rel_tol=LOAD_TOLERANCE, abs_tol=0.0001)


def _are_hot_slots_close(first: dict[Slot, float], second: dict[Slot, float]) -> bool:
    return first.keys() == second.keys() and all(_are_slots_close(first[slot], second[slot]) for slot in first)
