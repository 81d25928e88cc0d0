"""Static and ideal sizing: the baselines that a run's node time is compared with."""

from collections.abc import Mapping

import numpy as np

from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import DemandSeries
from streamscale.scenario.events import get_breakpoints
from streamscale.scenario.keys import Integers
from streamscale.scenario.model import Scenario, ScenarioJob
from streamscale.scenario.settings import get_target_utilization
from streamscale.scheduler.demand import GroupDemand, JobDemand, NodeCapacity
from streamscale.scheduler.packing import count_required_nodes

# The ideal sizing is packed at 100 to 1,000 instants: as many as fit in this number of placed subtasks.
IDEAL_PLACEMENT_BUDGET = 600_000
# An event that lasts less curve time is an incident, for which nobody sizes a static cluster.
MAX_INCIDENT_S = 600.0


def get_node_capacity(scenario: Scenario) -> NodeCapacity:
    cluster = scenario.table.cluster
    return NodeCapacity(
        cluster.slots_per_node, int(cluster.memory_per_node_mb * 2**20), int(cluster.disk_per_node_mb * 2**20)
    )


def size_groups(
    scenario: Scenario, job: ScenarioJob, times_s: Floats, utilization: float | None = None
) -> dict[str, tuple[Integers, Floats, Floats]]:
    """Return each forward group's (parallelism, reserved slots, state bytes) at each time."""
    demand = DemandSeries(job, times_s)
    utilization = utilization or get_target_utilization(scenario)
    max_subtask_bytes = DISK_FILL_LIMIT * get_node_capacity(scenario).disk_bytes
    sizes = {}
    for name, group in job.graph.groups.items():
        state_bytes = demand.get_state_bytes(name) + demand.get_rollback_bytes(
            name, scenario.table.checkpoint_interval_s
        )
        low, high = np.full(len(times_s), group.min_parallelism), np.full(len(times_s), group.max_parallelism)
        # An exponential search from below, because a large cost_exponent makes more subtasks slower.
        while (low < high).any():
            middle = np.minimum((low + high) // 2, 2 * low - group.min_parallelism)
            fits = (demand.get_loads(name, middle) <= utilization * middle) & (
                state_bytes <= max_subtask_bytes * middle
            )
            low, high = np.where(fits, low, np.minimum(middle + 1, high)), np.where(fits, middle, high)
        sizes[name] = (low, demand.get_loads(name, low) / utilization, state_bytes)
    return sizes


def size_for_peak(scenario: Scenario, job: ScenarioJob, utilization: float | None = None) -> JobDemand:
    """Size each forward group for its own highest demand in the run."""
    duration_s = scenario.table.duration_s
    breakpoints_s = np.array(get_breakpoints(job.events))
    candidates_s = [np.linspace(0, duration_s, 200), breakpoints_s, breakpoints_s - 1e-6]
    candidates_s += [source.get_curve_peak_times(duration_s) for source in job.sources.values()]
    times_s = np.sort(np.clip(np.concatenate(candidates_s), 0, duration_s - 1e-6))
    return {
        name: GroupDemand(int(parallelism.max()), float(slots.max()), int(state_bytes.max()))
        for name, (parallelism, slots, state_bytes) in size_groups(scenario, job, times_s, utilization).items()
    }


def size_statically(scenario: Scenario, job: ScenarioJob, utilization: float | None = None) -> JobDemand:
    """Return the peak sizing without incidents."""
    return size_for_peak(scenario, job.remove_short_events(MAX_INCIDENT_S / scenario.table.time_scale), utilization)


def count_static_nodes(scenario: Scenario, utilizations: Mapping[str, float]) -> int:
    """utilizations, by job name, replace the scenario's target utilization."""
    demands = [size_statically(scenario, job, utilizations.get(job.name)) for job in scenario.jobs]
    return count_required_nodes(demands, get_node_capacity(scenario))


def size_for_start(scenario: Scenario, job: ScenarioJob, policy: str) -> JobDemand:
    """Return the static sizing for that policy, and otherwise the peak sizing with any initial_parallelism."""
    if policy == "static":
        return size_statically(scenario, job)
    demand = size_for_peak(scenario, job)
    for name, (_, slots, _) in size_groups(scenario, job, np.zeros(1)).items():
        if parallelism := job.graph.groups[name].initial_parallelism:
            demand[name] = GroupDemand(parallelism, float(slots[0]), demand[name].state_bytes)
    return demand


def compute_node_baselines(scenario: Scenario) -> tuple[int, float, float]:
    """Return the static node count and, as means after the warmup, the ideal count and that of fully busy nodes."""
    table = scenario.table
    capacity = get_node_capacity(scenario)
    peaks = [size_statically(scenario, job) for job in scenario.jobs]
    subtask_count = sum(group.parallelism for demand in peaks for group in demand.values())
    instant_count = min(max(IDEAL_PLACEMENT_BUDGET // subtask_count, 100), 1000)
    # The warmup instants are not packed. State that is not preloaded grows during them.
    warmup_times_s = np.linspace(0, table.warmup_s, 10)
    times_s = np.append(warmup_times_s, np.linspace(table.warmup_s, table.duration_s, 2 * instant_count + 1)[1::2])
    sizes = [size_groups(scenario, job, times_s) for job in scenario.jobs]
    node_counts = []
    for index in range(len(warmup_times_s), len(times_s)):
        demands = [
            {
                name: GroupDemand(int(parallelism[index]), float(slots[index]), int(state_bytes[index]))
                for name, (parallelism, slots, state_bytes) in groups.items()
            }
            for groups in sizes
        ]
        node_counts.append(count_required_nodes(demands, capacity))
    reserved_slots = sum(slots[len(warmup_times_s) :].mean() for groups in sizes for _, slots, _ in groups.values())
    busy_node_count = float(reserved_slots) * get_target_utilization(scenario) / capacity.slot_count
    return count_required_nodes(peaks, capacity), float(np.mean(node_counts)), busy_node_count
