"""A recovery avoids idle nodes whose zone has failed, before their own silence shows."""

import pytest

from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.node_protocol import NodeStatus
from streamscale.scheduler.demand import NodeCapacity


@pytest.mark.parametrize(
    ("lost_ids", "expected_ids"),
    [(["a1"], {"a2", "a3", "b1", "b2"}), (["a1", "b1"], {"a2", "a3", "b2"}), (["a1", "a2"], {"b1", "b2"})],
)
def test_node_is_unavailable_from_a_common_fault_in_its_zone_until_its_next_heartbeat(lost_ids, expected_ids):
    table = NodeTable(0)
    for node_id in ("a1", "a2", "a3", "b1", "b2"):
        table.add_node(node_id, NodeStatus(NodeCapacity(2, 1, 1), {}), 0)
        table.set_zone(node_id, node_id[0])
    for node_id in lost_ids:
        table.remove_node(node_id)
    assert table.get_available_resources((), 0.5).keys() == expected_ids
    table.liveness.record_heartbeat("a3", 0.6)
    assert "a3" in table.get_available_resources((), 0.6)
