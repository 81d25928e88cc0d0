from collections import Counter

from msgspec.structs import replace

from streamscale.checkpoint.manifest import Deployment, SubtaskLoad
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.instructions import Instructions
from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.coordinator.recovery.assignment import plan_recovery
from streamscale.cluster.coordinator.recovery.launch import Launch
from streamscale.cluster.node_protocol import HostedJob, NodeStatus
from streamscale.cluster.records import JobRecord, ProgramRef
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.graph.balancing import build_assignment
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.demand import NodeCapacity
from tests.cluster.coordinator.simulation.worker import GRAPH

CAPACITY = NodeCapacity(4, 14_000 << 20, 8 << 30)


def recover_jobs(job_count, reservations, worker_memory_bytes):
    """Return how many jobs of a lost node each node gets. reservations are those of its other jobs, by node ID."""
    nodes, counts = NodeTable(0.0), Counter()
    for node_id, reservation in reservations.items():
        nodes.add_node(node_id, NodeStatus(CAPACITY, {"other": HostedJob(1, {0: reservation})}), 0.0)
    loads = dict.fromkeys(GRAPH.groups, SubtaskLoad(0.001, 0, worker_memory_bytes))
    for index in range(job_count):
        record = JobRecord(f"job-{index}", GRAPH, ProgramRef(""), "shard")
        context = JobContext(record, 1, ShardState(), nodes, Instructions(), 0.0)
        assignment = build_assignment(1, dict.fromkeys(GRAPH.groups, (Slot("lost", 0),)), GRAPH.key_group_count)
        context.deployment, context.loads = Deployment(assignment, {}, loads), loads
        if target := plan_recovery(context, Counter(), set(), 0.0):
            Launch(context, replace(context.deployment, assignment=target), 0.0)
            counts.update(get_node_ids(target.placement))
    return counts


def test_small_jobs_are_spread_in_proportion_to_free_slots():
    reservations = {"empty": Reservation(), "no-memory": Reservation(0.0, CAPACITY.memory_bytes)}
    reservations |= {f"busy-{index}": Reservation(3.0) for index in range(16)}
    counts = recover_jobs(200, reservations, 24 << 20)
    assert counts.total() == 200 and "no-memory" not in counts
    assert 35 <= counts.pop("empty") <= 45
    assert max(counts.values()) <= 11


def test_large_workers_go_only_where_their_memory_fits():
    assert recover_jobs(5, {"a": Reservation(), "b": Reservation(0.0, 7000 << 20)}, 5000 << 20) == {"a": 2, "b": 1}
