"""Where a job runs, and how evenly. It is computed only for the jobs that someone looks at."""

import statistics
from collections import Counter, defaultdict
from weakref import WeakKeyDictionary

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.controller.tracked_job import TrackedJob
from streamscale.cluster.inspection_api import JobLayout, JobNode, LoadSpread
from streamscale.graph.assignment import Slot

# Loads are the means since an earlier request, which is between one and two times this old if requests continue.
_WINDOW_S = 5.0

_samples = WeakKeyDictionary[TrackedJob, list[JobMetrics]]()  # oldest first


def build_layout(leader: Leader, job: TrackedJob) -> JobLayout:
    summary, loop = job.summary, leader.driver.loop
    loads = _measure_loads(job, summary.metrics) if summary and summary.metrics and job.placement else {}
    subtask_counts = Counter(slot.node_id for slots in job.placement.values() for slot in slots)
    worker_loads, node_loads = defaultdict[Slot, float](float), defaultdict[str, float](float)
    for slot, load in (item for group_loads in loads.values() for item in group_loads.items()):
        worker_loads[slot] += load
        node_loads[slot.node_id] = max(node_loads[slot.node_id], worker_loads[slot])
    lost_ids = set(summary.lost_nodes if summary else ())
    nodes = [
        JobNode(
            node_id=node_id,
            state="lost" if node_id in lost_ids or held is None else held.state,
            subtask_count=subtask_counts[node_id],
            reserved_slots=footprint.reserved_slots if footprint else 0.0,
            max_busy_fraction=node_loads.get(node_id),
            speed=leader.driver.get_node_speed(node_id),
        )
        for node_id in sorted(subtask_counts.keys() | lost_ids)
        for held, footprint in [(leader.nodes.nodes.get(node_id), loop.get_node_footprints(node_id).get(job.name))]
    ]
    return JobLayout(nodes, [_describe_spread(group, each) for group, each in loads.items()])


def _measure_loads(job: TrackedJob, metrics: JobMetrics) -> dict[str, dict[Slot, float]]:
    """Return the busy fraction by forward group and worker. The first request covers the whole generation."""
    execution = metrics.attempt, metrics.generation
    samples = [each for each in _samples.get(job, ()) if (each.attempt, each.generation) == execution]
    if not samples or metrics.time_s - samples[-1].time_s >= _WINDOW_S:
        samples = [*samples[-1:], metrics]
    _samples[job] = samples
    earlier = {(work.slot, work.group): work for work in samples[0].work} if len(samples) > 1 else {}
    loads = defaultdict[str, dict[Slot, float]](dict)
    for work in metrics.work:
        previous = earlier.get((work.slot, work.group))
        if (elapsed_s := work.elapsed_s - (previous.elapsed_s if previous else 0.0)) > 0:
            loads[work.group][work.slot] = (work.busy_s - (previous.busy_s if previous else 0.0)) / elapsed_s
    return {group: loads[group] for group in job.graph.groups if group in loads}


def _describe_spread(group: str, loads: dict[Slot, float]) -> LoadSpread:
    busiest, values = max(loads, key=loads.__getitem__), sorted(loads.values())
    return LoadSpread(group, len(values), values[0], statistics.median(values), values[-1], busiest.node_id)
