"""Which slots get the key groups of lost subtasks."""

from collections import Counter

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.context import JobContext, build_deployment
from streamscale.cluster.coordinator.instructions import Instructions
from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.coordinator.recovery import assignment as recovery
from streamscale.cluster.coordinator.recovery import slow_nodes
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from streamscale.cluster.node_protocol import NodeStatus
from streamscale.cluster.records import JobRecord, ProgramRef
from streamscale.graph.balancing import build_assignment
from streamscale.protocol.work_samples import WorkSample, encode_sample
from streamscale.scheduler.demand import NodeCapacity
from tests.cluster.coordinator.simulation.cluster import parse_placement
from tests.cluster.coordinator.simulation.worker import GRAPH

KEY_GROUP_BYTES = 100


def recover_job(slots, node_ids, node_speeds=None, disk_bytes=1000, busy_slots=None, task_times_s=None):
    """Node x is lost. Return the node of each key group, or None. task_times_s are by worker of count."""
    nodes = NodeTable(0.0)
    for node_id in node_ids:
        nodes.add_node(node_id, NodeStatus(NodeCapacity(1, 2**30, disk_bytes), {}), 0.0)
    context = JobContext(
        JobRecord("job", GRAPH, ProgramRef("program"), "shard"), 1, ShardState(), nodes, Instructions(), 0.0
    )
    assignment = build_assignment(1, parse_placement("a0", slots), GRAPH.key_group_count)
    context.deployment = build_deployment(GRAPH, replace(assignment, node_speeds=node_speeds or {}), {})
    context.update_loads({"count": SubtaskLoad(0.6)})
    context.measurements.state_bytes = {"count": KEY_GROUP_BYTES * GRAPH.key_group_count}
    context.measurements.busy_slots = busy_slots or {}
    if task_times_s:
        (shifts := ShiftPlanner(context, assignment, 0.0)).add_samples(
            b"".join(
                encode_sample(WorkSample(1, 1, index, 1, each, 100, 0, 0, 0, 0, 0))
                for index, each in enumerate(task_times_s)
            )
        )
        shifts.plan_shift(2, 1, True, 1.0)
    recovered = recovery.plan_recovery(context, Counter(), set(), 0.0)
    return recovered and "".join(recovered.placement["count"][owner].node_id for owner in recovered.get_owners("count"))


def test_spare_slot_gets_exactly_the_lost_key_groups():
    assert recover_job("x0 a0 b0", "abc") == "cabcab"


def test_survivors_keep_their_key_groups_and_divide_the_lost_ones():
    assert recover_job("x0 a0 b0", "ab") == "aabbab"


def test_spare_slot_and_survivors_divide_two_lost_subtasks():
    node_ids = recover_job("x0 x1 a0 b0", "abc")
    assert (Counter(node_ids), node_ids[2:4]) == (dict.fromkeys("abc", 2), "ab")


def test_idle_node_that_the_job_has_left_for_its_speed_gets_no_lost_key_group():
    assert recover_job("x0 a0 b0", "abc", node_speeds={"c": 0.6}) == "aabbab"


def test_slow_survivor_gets_no_lost_key_group():
    assert recover_job("x0 a0 b0", "ab", node_speeds={"a": 0.5}) == "babbab"


@pytest.mark.parametrize(
    ("slots", "node_ids", "task_times_s", "expected"),
    [
        ("x0 a0 b0", "ab", [0.1, 0.1, 0.11], "aabbab"),
        ("x0 a0 b0", "ab", [0.1, 0.1, 0.2], "aabaab"),
        ("x0 b0", "ab", [0.1, 0.2], "ababab"),
        ("x0 b0", "b", [0.1, 0.2], "bbbbbb"),
    ],
)
def test_node_that_shifts_measure_as_slow_gets_lost_key_groups_last(
    monkeypatch, slots, node_ids, task_times_s, expected
):
    monkeypatch.setattr(slow_nodes, "SMALL_STATE_BYTES", 0)
    assert recover_job(slots, node_ids, task_times_s=task_times_s) == expected


def test_measured_load_of_another_group_keeps_lost_key_groups_off_its_worker():
    assert recover_job("x0 a0 b0", "ab", busy_slots={"events": 0.5, "count": 1.2}) == "babbab"


def test_recovery_waits_if_the_state_fits_on_no_disk():
    assert recover_job("x0 a0 b0", "ab", disk_bytes=KEY_GROUP_BYTES - 1) is None
