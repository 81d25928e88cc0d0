"""Turns the counters of one job's workers into evidence for the speed of their nodes."""

import statistics
from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.samples import MIN_INTERVAL_S
from streamscale.autoscaler.work import GroupWork
from streamscale.control.speed_estimate import MEMORY_S
from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.demand import FIXED_LOAD_FRACTION, WeightedPlacement
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

SATURATED_LOAD = 0.9
# A worker waits for a core while I/O threads, the agent and the kernel's network code run. Those waits are part of
# its load, up to this fraction of its CPU time or the time of its other threads. Longer ones come from other programs,
# which a scale-up may not avoid.
MAX_OVERHEAD_FRACTION = 0.1
# With more workers per slot, a node's cores saturate before any worker does, and then delay all of its jobs. So it
# keeps this fraction of their load free, in addition to their own headroom. See journal/crowded-nodes.md.
_SHARED_WORKERS_PER_SLOT = 2
SHARED_NODE_MARGIN = 0.12
# A subtask that processes less than this part of its assigned share has been relieved by a shift, or soon will be.
_MIN_UNRELIEVED_SHARE = 0.85
# Shifts cannot relieve a slower worker enough.
_MIN_RELIEVABLE_SPEED = 0.35
_USUAL_COST_WEIGHT = 0.1  # of one sample


class _Interval(NamedTuple):
    """The growth of one GroupWork."""

    slot: Slot
    group: str
    elapsed_s: float
    record_count: int
    busy_s: float
    cpu_s: float
    work_s: float  # busy_s, and the waits for a core that the scheduler's own placement does not explain
    overhead_s: float  # see MAX_OVERHEAD_FRACTION
    has_hot_key: bool
    host_speed: float
    margin: float  # see SHARED_NODE_MARGIN

    @property
    def load(self) -> float:
        return max(self.work_s, self.busy_s + self.overhead_s) / self.elapsed_s


class _Subtask(NamedTuple):
    interval: _Interval
    expected_s: float  # its work_s on the median node of its forward group; 0 if no other node runs that
    is_relieved: bool  # see _MIN_UNRELIEVED_SHARE


class NodeObservation(NamedTuple):
    """What one sample of one job says about a node."""

    # The share of the time in which its workers get a core when they need one. It needs no comparison.
    core_share: float
    # Expected over actual time of each worker that has peers and mostly computes.
    computing: list[float]
    # The same for each forward group that mostly waits, perhaps for one service. A slow processor hardly delays them.
    waiting: list[float]
    holds_job_back: bool  # it has a saturated worker that shifts do not relieve, or is crowded
    is_transferring: bool = False  # such a node is observed only while it is slow


class Bottleneck(NamedTuple):
    """A saturated worker that shifts do not relieve."""

    slot: Slot
    group: str  # the one with most of its work
    relative_speed: float  # its peers' time per record over its own; 1 without peers
    peer_load: float | None  # the median of the group's other workers


class WorkComparison:
    def __init__(self, graph: JobGraph) -> None:
        self.bottlenecks: list[Bottleneck] = []  # of the last sample, the busiest first
        self._graph = graph
        self._execution = (0, 0)  # (attempt, generation)
        self._counters: dict[tuple[Slot, str], GroupWork] = {}
        self._intervals: dict[str, list[_Interval]] = {}  # by forward group, of the last sample
        self._usual_costs_s: dict[str, float] = {}  # by forward group: work_s per record at normal speed
        # Decayed sums of the job's work at normal speed: by its nodes' lasting speeds, and by their current ones.
        self._lasting_work_s = self._current_work_s = 0.0

    def add_sample(
        self,
        metrics: JobMetrics,
        current: WeightedPlacement,
        get_workers_per_slot: Callable[[str], float],
        transferring_ids: Container[str] = (),
    ) -> dict[str, NodeObservation]:
        """Return an observation by node ID. transferring_ids are the nodes that send or receive a rescale's state."""
        self._read_intervals(metrics, get_workers_per_slot, transferring_ids)
        workers: dict[Slot, list[_Subtask]] = defaultdict(list)
        for group, intervals in self._intervals.items():
            shares = get_slot_shares(current.placement.get(group, ()), current.shares.get(group))
            for subtask in _compare_subtasks(intervals, shares):
                workers[subtask.interval.slot].append(subtask)
        if workers:
            self.bottlenecks = _find_bottlenecks(workers, self._intervals)
        nodes: dict[str, list[list[_Subtask]]] = defaultdict(list)
        for slot, subtasks in workers.items():
            nodes[slot.node_id].append(subtasks)
        limiting_ids = {each.slot.node_id for each in self.bottlenecks}
        observations = {}
        for node_id, node_workers in nodes.items():
            # The slots of a crowded node saturate before any of its workers does.
            observation = _observe_node(node_workers, node_id in limiting_ids or get_workers_per_slot(node_id) > 1)
            # Without its waits for a core, an observation is only an upper bound of the speed.
            is_slow = max(observation.computing or observation.waiting or [observation.core_share]) < SLOW_NODE_SPEED
            if node_id not in transferring_ids:
                observations[node_id] = observation
            elif is_slow:
                observations[node_id] = observation._replace(is_transferring=True)
        return observations

    def find_straggler_nodes(self, max_speed: float) -> set[str] | None:
        """Return the nodes of the bottlenecks whose relative_speed is below max_speed, or None without a sample."""
        node_ids = {each.slot.node_id for each in self.bottlenecks if each.relative_speed < max_speed}
        return node_ids if self._intervals else None

    def compute_max_group_load(self) -> float | None:
        """Return the highest mean load of a forward group's workers, or None without a sample."""
        loads: dict[Slot, float] = defaultdict(float)
        for intervals in self._intervals.values():
            for each in intervals:
                loads[each.slot] += each.load
        groups = filter(None, self._intervals.values())
        return max([statistics.fmean([loads[each.slot] for each in intervals]) for intervals in groups], default=None)

    def normalize_metrics(
        self,
        metrics: JobMetrics,
        current: WeightedPlacement,
        current_speeds: Mapping[str, float],
        lasting_speeds: Mapping[str, float],
    ) -> JobMetrics:
        """Return the last sample as it would be at normal speed and equal shares, with the overhead of I/O.

        A fluctuation of a node's speed raises no group's load. The mean loss to all fluctuations raises every group's.
        """
        if not (current_speeds or current.shares or self._intervals):
            return metrics
        operators, load_factors = dict(metrics.operators), {}
        self._lasting_work_s *= 1 - 1 / MEMORY_S
        self._current_work_s *= 1 - 1 / MEMORY_S
        for name, slots in current.placement.items():
            intervals = self._intervals.get(name, [])
            busy_s = sum([each.busy_s for each in intervals])
            normal_s = self._estimate_normal_load_s(name, current_speeds)
            self._current_work_s += normal_s
            self._lasting_work_s += self._estimate_normal_load_s(name, lasting_speeds)
            self._update_usual_cost(name, current_speeds)
            load_factors[name] = normal_s / busy_s if busy_s else 1.0
            overhead = sum([each.overhead_s for each in intervals]) / (busy_s or 1.0)
            shares = get_slot_shares(slots, current.shares.get(name))
            skew = len(shares) * max(share / current_speeds.get(slot.node_id, 1.0) for slot, share in shares.items())
            for key in operators.keys() & self._graph.groups[name].operators:
                max_busy_fraction = operators[key].max_busy_fraction * (1 + overhead) / skew
                operators[key] = msgspec.structs.replace(operators[key], max_busy_fraction=max_busy_fraction)
        if self._lasting_work_s != self._current_work_s > 0:
            loss_factor = self._lasting_work_s / self._current_work_s
            load_factors = {name: factor * loss_factor for name, factor in load_factors.items()}
        return msgspec.structs.replace(metrics, operators=operators, load_factors=load_factors)

    def _read_intervals(
        self, metrics: JobMetrics, get_workers_per_slot: Callable[[str], float], transferring_ids: Container[str]
    ) -> None:
        if (execution := (metrics.attempt, metrics.generation)) != self._execution:
            self._execution, self._counters, self.bottlenecks = execution, {}, []
        self._intervals = defaultdict(list)
        for work in metrics.work:
            previous = self._counters.setdefault((work.slot, work.group), work)
            if (elapsed_s := work.elapsed_s - previous.elapsed_s) < MIN_INTERVAL_S:
                continue
            self._counters[work.slot, work.group] = work
            busy_s, record_count = work.busy_s - previous.busy_s, work.record_count - previous.record_count
            cpu_s, wait_s = work.cpu_s - previous.cpu_s, work.core_wait_s - previous.core_wait_s
            workers_per_slot = get_workers_per_slot(work.slot.node_id)
            contention_s = busy_s * max(0.0, workers_per_slot - 1)
            work_s = busy_s + max(0.0, wait_s - contention_s)
            overhead_s = min(work_s - busy_s, MAX_OVERHEAD_FRACTION * cpu_s)
            if work.slot.node_id in transferring_ids:
                # A transfer's threads take the cores, and hold the GIL for up to as long.
                work_s = max(cpu_s, busy_s - wait_s)
            elif work_s > busy_s:
                # At saturation, the other threads would also delay the tasks in the time in which there are none now.
                saturated_wait_s = (work_s - busy_s) * max(1.0, elapsed_s / work_s)
                overhead_s = max(overhead_s, min(work.other_cpu_s - previous.other_cpu_s, saturated_wait_s))
            if record_count > 0 and work_s > 0:
                times_s = busy_s, cpu_s, work_s, overhead_s
                node_figures = work.host_speed, SHARED_NODE_MARGIN * (workers_per_slot > _SHARED_WORKERS_PER_SLOT)
                self._intervals[work.group].append(
                    _Interval(work.slot, work.group, elapsed_s, record_count, *times_s, work.has_hot_key, *node_figures)
                )

    def _estimate_normal_load_s(self, group: str, speeds: Mapping[str, float]) -> float:
        total_s = 0.0
        for each in self._intervals.get(group, ()):
            normal_s = load_s = each.busy_s + each.overhead_s
            if (speed := speeds.get(each.slot.node_id, 1.0)) != 1:
                normal_s = min(load_s * max(speed, 1.0), each.work_s * speed)
                # A slow node need not delay a subtask that waits, or one that runs between a quota's stops.
                if normal_s > 2 * each.cpu_s or speed < SLOW_NODE_SPEED:
                    normal_s = min(load_s, max(normal_s, self._usual_costs_s.get(group, 0.0) * each.record_count))
            total_s += normal_s * (1 + each.margin)
        return total_s

    def _update_usual_cost(self, group: str, speeds: Mapping[str, float]) -> None:
        if intervals := [each for each in self._intervals.get(group, ()) if each.slot.node_id not in speeds]:
            cost_s = statistics.median_low([each.work_s / each.record_count for each in intervals])
            usual_s = self._usual_costs_s.get(group, cost_s)
            self._usual_costs_s[group] = usual_s + _USUAL_COST_WEIGHT * (cost_s - usual_s)


def _compare_subtasks(intervals: list[_Interval], shares: Mapping[Slot, float]) -> list[_Subtask]:
    """intervals are those of one forward group, and shares its assigned ones."""
    # Without the fixed load, a worker would look slower as it sheds load.
    mean_count = sum([each.record_count for each in intervals]) / len(intervals)
    counts = [each.record_count + FIXED_LOAD_FRACTION * (mean_count - each.record_count) for each in intervals]
    node_costs_s: dict[str, list[float]] = defaultdict(list)
    for each, count in zip(intervals, counts, strict=True):
        if not each.has_hot_key:
            node_costs_s[each.slot.node_id].append(each.work_s / count)
    costs_s = {node_id: sum(values) / len(values) for node_id, values in node_costs_s.items()}
    cost_s = statistics.median_low(costs_s.values() or [0.0])
    total_rate = sum([each.record_count / each.elapsed_s for each in intervals])
    return [
        _Subtask(
            each,
            cost_s * count * (len(costs_s) > (each.slot.node_id in costs_s)),
            each.record_count / each.elapsed_s < _MIN_UNRELIEVED_SHARE * shares.get(each.slot, 0.0) * total_rate,
        )
        for each, count in zip(intervals, counts, strict=True)
    ]


def _get_load(subtasks: list[_Subtask]) -> float:
    return sum([each.interval.load for each in subtasks])


def _get_relative_speed(subtasks: list[_Subtask]) -> float:
    expected_s = sum([each.expected_s or each.interval.work_s for each in subtasks])
    return expected_s / sum([each.interval.work_s for each in subtasks])


def _is_significant(subtasks: list[_Subtask]) -> bool:
    """Return whether their records outweigh their fixed load. Many small jobs that wake together mostly wait."""
    busy_fraction = sum([each.interval.busy_s / each.interval.elapsed_s for each in subtasks])
    return busy_fraction >= FIXED_LOAD_FRACTION and _get_load(subtasks) >= 2 * FIXED_LOAD_FRACTION


def _find_bottlenecks(
    workers: Mapping[Slot, list[_Subtask]], groups: Mapping[str, list[_Interval]]
) -> list[Bottleneck]:
    loads = {slot: _get_load(subtasks) for slot, subtasks in workers.items()}
    group_loads: dict[str, list[float]] = {}
    bottlenecks = []
    for slot in sorted((slot for slot, load in loads.items() if load >= SATURATED_LOAD), key=lambda slot: -loads[slot]):
        largest, speed = max(workers[slot], key=lambda each: each.interval.work_s), _get_relative_speed(workers[slot])
        if _is_significant(workers[slot]) and (not largest.is_relieved or speed < _MIN_RELIEVABLE_SPEED):
            if (group := largest.interval.group) not in group_loads:
                group_loads[group] = sorted(loads[each.slot] for each in groups[group])
            peer_load = group_loads[group][(count - 2) // 2] if (count := len(group_loads[group])) > 1 else None
            bottlenecks.append(Bottleneck(slot, group, speed, peer_load))
    return bottlenecks


def _observe_node(workers: list[list[_Subtask]], holds_job_back: bool) -> NodeObservation:
    """A hot key can be costly, so its subtask is not compared."""
    computing, waiting_groups = [], defaultdict[str, list[_Subtask]](list)
    for subtasks in workers:
        parts: list[_Subtask] = []
        for each in subtasks:
            if each.expected_s and not each.interval.has_hot_key:
                is_waiting = min(each.expected_s, each.interval.work_s) > 2 * each.interval.cpu_s
                (waiting_groups[each.interval.group] if is_waiting else parts).append(each)
        if _is_significant(parts):
            computing.append(_get_relative_speed(parts))
    waiting = [_get_relative_speed(parts) for parts in waiting_groups.values() if _is_significant(parts)]
    core_share = workers[0][0].interval.host_speed
    if intervals := [each.interval for subtasks in workers if _is_significant(subtasks) for each in subtasks]:
        load_s = sum([each.busy_s + each.overhead_s for each in intervals])
        core_share *= min(1.0, load_s / sum([each.work_s for each in intervals]))
    return NodeObservation(core_share, computing, waiting, holds_job_back)
