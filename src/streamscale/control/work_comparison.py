"""Compares the time per record of one job's workers, which is the evidence for the speed of their nodes."""

import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Mapping, Sequence
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.samples import MIN_INTERVAL_S
from streamscale.autoscaler.work import GroupWork
from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.demand import FIXED_LOAD_FRACTION, WeightedPlacement
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

# A quota stops a node at fixed times, which a worker with idle time can miss. One that is this busy cannot.
SATURATED_LOAD = 0.9
# A worker waits for a core while I/O threads, the agent and the kernel's network code run. Those waits are part of
# its load, up to this fraction of its CPU time. Longer ones come from other programs, which a scale-up may not avoid.
MAX_OVERHEAD_FRACTION = 0.1
# A group's usual cost is the median of this many samples, so the few that precede a detection do not change it.
COST_HISTORY_LENGTH = 21


class _Interval(NamedTuple):
    """The growth of one GroupWork."""

    slot: Slot
    elapsed_s: float
    record_count: int
    busy_s: float
    cpu_s: float
    work_s: float  # busy_s, and the waits for a core that the scheduler's own placement does not explain
    has_hot_key: bool
    overhead_s: float  # see MAX_OVERHEAD_FRACTION

    def is_waiting(self, normal_s: float) -> bool:
        """Return whether the subtask would wait longer than it computes, if its work took normal_s."""
        return normal_s - self.cpu_s > self.cpu_s


class _Comparison(NamedTuple):
    group: str
    interval: _Interval
    expected_s: float
    has_peers: bool  # other nodes run the group


class NodeObservations(NamedTuple):
    """Independent observations of one node's speed: expected over actual time."""

    computing: list[float]
    # Of subtasks that mostly wait. A slow core hardly delays them, so they count only where no worker computes.
    waiting: list[float]

    def select_values(self) -> list[float]:
        return self.computing or self.waiting


def get_median_near_one(values: Sequence[float]) -> float:
    """Return the median. Of an even count, that is the value nearest 1 between the middle two."""
    return statistics.median(values if len(values) % 2 else [*values, 1.0])


def _compute_ratios(samples: Mapping[tuple[str, int | str], list[_Comparison]]) -> defaultdict[str, list[float]]:
    """Return expected over actual time by node ID, for the samples whose records outweigh their fixed load."""
    ratios = defaultdict(list)
    for (node_id, _), parts in samples.items():
        max_fixed_s = FIXED_LOAD_FRACTION * parts[0].interval.elapsed_s
        if sum([part.interval.work_s for part in parts]) >= 2 * max_fixed_s:
            ratios[node_id].append(_get_ratio(parts))
    return ratios


def _get_ratio(parts: list[_Comparison]) -> float:
    return sum([part.expected_s for part in parts]) / sum([part.interval.work_s for part in parts])


def _get_core_fraction(parts: list[_Comparison]) -> float:
    return sum(part.interval.cpu_s for part in parts) / sum(part.interval.work_s for part in parts)


def _get_largest_part(parts: list[_Comparison]) -> _Comparison:
    return max(parts, key=lambda part: part.interval.work_s)


def _is_saturated(parts: list[_Comparison]) -> bool:
    elapsed_s = sum({part.interval.slot: part.interval.elapsed_s for part in parts}.values())
    return sum(part.interval.work_s for part in parts) >= SATURATED_LOAD * elapsed_s


def _select_starved_peers(
    samples: Mapping[tuple[str, int | str], list[_Comparison]], observed_ids: Container[str]
) -> dict[str, list[_Comparison]]:
    """Return, by node ID, the peers of saturated workers on the nodes that are too idle to be in observed_ids."""
    groups = {_get_largest_part(parts).group for parts in samples.values() if _is_saturated(parts)}
    peers = defaultdict(list)
    for (node_id, _), parts in samples.items():
        for part in parts:
            if part.group in groups and node_id not in observed_ids:
                peers[node_id].append(part)
    return peers


class WorkComparison:
    def __init__(self, graph: JobGraph) -> None:
        self._graph = graph
        self._execution = (0, 0)  # (attempt, generation)
        self._counters: dict[tuple[Slot, str], GroupWork] = {}
        self._intervals: dict[str, list[_Interval]] = {}  # by forward group, of the last sample
        self._fired_counts: dict[str, int] = {}  # by operator
        self._firing_groups: set[str] = set()
        self._cost_histories: dict[str, deque[float]] = {}  # by forward group: seconds per record at normal speed
        self._observed_ids = deque[set[str]](maxlen=COST_HISTORY_LENGTH)  # of the nodes, in each recent sample
        self._throttled_nodes: dict[str, str] = {}  # by forward group without peers: where it last seemed throttled

    def add_sample(
        self, metrics: JobMetrics, get_workers_per_slot: Callable[[str], float], transferring_ids: Container[str] = ()
    ) -> None:
        """transferring_ids are the nodes that send or receive the state of a rescale."""
        if (execution := (metrics.attempt, metrics.generation)) != self._execution:
            self._execution, self._counters = execution, {}
        self._intervals = defaultdict(list)
        for work in metrics.work:
            previous = self._counters.setdefault((work.slot, work.group), work)
            if (elapsed_s := work.elapsed_s - previous.elapsed_s) >= MIN_INTERVAL_S:
                self._counters[work.slot, work.group] = work
                busy_s, record_count = work.busy_s - previous.busy_s, work.record_count - previous.record_count
                contention_s = busy_s * max(0.0, get_workers_per_slot(work.slot.node_id) - 1)
                work_s = busy_s + max(0.0, work.core_wait_s - previous.core_wait_s - contention_s)
                cpu_s = work.cpu_s - previous.cpu_s
                overhead_s = min(work_s - busy_s, MAX_OVERHEAD_FRACTION * cpu_s)
                if work.slot.node_id in transferring_ids:
                    # A transfer's threads take the cores, and hold the GIL for up to as long.
                    work_s = max(cpu_s, busy_s - (work.core_wait_s - previous.core_wait_s))
                if record_count > 0 and work_s > 0:
                    interval = _Interval(
                        work.slot, elapsed_s, record_count, busy_s, cpu_s, work_s, work.has_hot_key, overhead_s
                    )
                    self._intervals[work.group].append(interval)
        fired_counts = {name: each.fired_count for name, each in metrics.operators.items() if each.fired_count}
        changed = fired_counts.items() - self._fired_counts.items()
        self._fired_counts, self._firing_groups = fired_counts, {self._graph.group_names[name] for name, _ in changed}

    def observe_speeds(self, speeds: Mapping[str, float]) -> dict[str, NodeObservations]:
        """Return independent observations of each node's speed in the last sample. speeds are the current estimates.

        Whatever a single change of cost could slow together makes one observation: a worker, a group that runs on
        one node, a job that runs on one node, or a node's subtasks that wait for the same service.
        """
        is_single_node = len({slot.node_id for slot, _ in self._counters}) == 1
        samples: dict[tuple[str, int | str], list[_Comparison]] = defaultdict(list)  # by (node ID, observation)
        waiting_samples: dict[tuple[str, int | str], list[_Comparison]] = defaultdict(list)
        for group, all_intervals in self._intervals.items():
            intervals = [interval for interval in all_intervals if not interval.has_hot_key]
            has_peers = len({interval.slot.node_id for interval in intervals}) > 1
            if not intervals or (group in self._firing_groups and not has_peers):
                continue
            for each, expected_s in zip(intervals, self._estimate_work_s(group, intervals, speeds), strict=True):
                if each.cpu_s >= SATURATED_LOAD * each.work_s:
                    self._throttled_nodes.pop(group, None)
                if not each.is_waiting(min(expected_s, each.work_s)):
                    key = "" if is_single_node else each.slot.index if has_peers or len(intervals) == 1 else group
                    samples[each.slot.node_id, key].append(_Comparison(group, each, expected_s, has_peers))
                elif has_peers:
                    waiting_samples[each.slot.node_id, group].append(_Comparison(group, each, expected_s, has_peers))
        computing, waiting = _compute_ratios(samples), _compute_ratios(waiting_samples)
        observations = {key: NodeObservations(computing[key], waiting[key]) for key in computing | waiting}
        if not is_single_node:  # a change that most of the job's nodes share is a change of its costs
            changes = [
                get_median_near_one(each.select_values()) / speeds.get(key, 1.0) for key, each in observations.items()
            ]
            # Nodes that a very slow one has recently made idle give no observation, but their costs count here.
            starved = _select_starved_peers(samples, observations)
            concurrent_ids = (node_ids for node_ids in self._observed_ids if observations.keys() <= node_ids)
            for node_id in starved.keys() & set[str]().union(*concurrent_ids) if starved else ():
                changes.append(_get_ratio(starved[node_id]) / speeds.get(node_id, 1.0))
            self._observed_ids.append(set(observations))
            common_change = get_median_near_one(changes)
            for values in (*computing.values(), *waiting.values()):
                values[:] = [value / common_change for value in values]
            worker_counts = Counter(slot.node_id for slot in {slot for slot, _ in self._counters})
            for (node_id, _), parts in samples.items():
                values, core_fraction = computing[node_id], _get_core_fraction(parts)
                if self._is_throttled(node_id, parts):
                    # No costly key takes a worker off its core, so this needs no second observation.
                    values.remove(_get_ratio(parts) / common_change)
                    values += 2 * [core_fraction / min(common_change, 1.0)]
                elif (
                    worker_counts[node_id] == 1
                    and core_fraction >= SLOW_NODE_SPEED
                    and min(values, default=0.0) >= SLOW_NODE_SPEED**2  # two healthy nodes differ by less
                    and all(part.has_peers for part in parts)
                ):
                    # Costly keys look like a slow core here. A smaller share relieves both, but no replacement.
                    values[:] = 2 * [max(values[0], SLOW_NODE_SPEED)]
        return observations

    def find_straggler_nodes(self) -> set[str] | None:
        """Return the nodes with a saturated worker that is slower per record than its peers, or None without a sample.

        Unlike observe_speeds, this includes subtasks that have a hot key.
        """
        workers: dict[Slot, list[_Comparison]] = defaultdict(list)
        for group, intervals in self._intervals.items():
            has_peers = len({each.slot.node_id for each in intervals}) > 1
            cost_s = statistics.median_low(self._cost_histories.get(group) or [0.0])
            for each in intervals:
                expected_s = cost_s * each.record_count
                is_comparable = has_peers and cost_s and not each.is_waiting(min(expected_s, each.work_s))
                workers[each.slot].append(
                    _Comparison(group, each, expected_s if is_comparable else each.work_s, has_peers)
                )
        stragglers = (
            slot for slot, parts in workers.items() if _is_saturated(parts) and _get_ratio(parts) < SLOW_NODE_SPEED
        )
        return {slot.node_id for slot in stragglers} if workers else None

    def normalize_metrics(
        self, metrics: JobMetrics, current: WeightedPlacement, speeds: Mapping[str, float]
    ) -> JobMetrics:
        """Return the last sample as it would be at normal speed and equal shares, with the overhead of I/O."""
        if not (speeds or current.shares or self._intervals):
            return metrics
        operators, load_factors = dict(metrics.operators), {}
        for name, slots in current.placement.items():
            usual_cost_s = statistics.median_low(self._cost_histories.get(name) or [0.0])
            intervals = self._intervals.get(name, ())
            busy_s, total_s = sum(each.busy_s for each in intervals), 0.0
            overhead = sum(each.overhead_s for each in intervals) / (busy_s or 1.0)
            for each in intervals:
                speed = speeds.get(each.slot.node_id, 1.0)
                load_s = each.busy_s + each.overhead_s
                normal_s = min(load_s * max(speed, 1.0), each.work_s * speed)
                # A slow node need not delay a subtask that waits, or one that runs between a quota's stops.
                if each.is_waiting(normal_s) or speed < SLOW_NODE_SPEED:
                    normal_s = min(load_s, max(normal_s, usual_cost_s * each.record_count))
                total_s += load_s if speed == 1 else normal_s
            load_factors[name] = total_s / busy_s if busy_s else 1.0
            shares = get_slot_shares(slots, current.shares.get(name))
            skew = len(shares) * max(share / speeds.get(slot.node_id, 1.0) for slot, share in shares.items())
            for key in operators.keys() & self._graph.groups[name].operators:
                max_busy_fraction = operators[key].max_busy_fraction * (1 + overhead) / skew
                operators[key] = msgspec.structs.replace(operators[key], max_busy_fraction=max_busy_fraction)
        return msgspec.structs.replace(metrics, operators=operators, load_factors=load_factors)

    def _is_throttled(self, node_id: str, parts: list[_Comparison]) -> bool:
        """Return whether a saturated worker has a core for too little of its time."""
        if not _is_saturated(parts) or _get_core_fraction(parts) >= SLOW_NODE_SPEED:
            return False
        largest = _get_largest_part(parts)
        # A group that seems throttled on a second node too has begun to wait for something else.
        return largest.has_peers or self._throttled_nodes.setdefault(largest.group, node_id) == node_id

    def _estimate_work_s(self, group: str, intervals: list[_Interval], speeds: Mapping[str, float]) -> list[float]:
        """Return each interval's work_s at normal speed. The cost is the median of the nodes and the usual cost."""
        # Without the fixed load, a worker would look slower as it sheds load.
        mean_count = sum([each.record_count for each in intervals]) / len(intervals)
        counts = [each.record_count + FIXED_LOAD_FRACTION * (mean_count - each.record_count) for each in intervals]
        node_costs: dict[str, list[float]] = defaultdict(list)
        for each, count in zip(intervals, counts, strict=True):
            node_costs[each.slot.node_id].append(each.work_s * speeds.get(each.slot.node_id, 1.0) / count)
        costs = [sum(values) / len(values) for values in node_costs.values()]
        history = self._cost_histories.setdefault(group, deque(maxlen=COST_HISTORY_LENGTH))
        usual_s = statistics.median_low(history or costs)
        cost_s = statistics.median_low([*costs, usual_s]) if len(costs) > 1 else usual_s
        if len(costs) > 1:
            history.append(cost_s)
        elif not history or speeds.get(intervals[0].slot.node_id, 1.0) >= SLOW_NODE_SPEED:
            history.append(costs[0])
        return [cost_s * count for count in counts]
