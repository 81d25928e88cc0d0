from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.node_protocol import HostedJob, NodeStatus
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.demand import NodeCapacity


def create_table(node_ids):
    table = NodeTable(0.0)
    for node_id in node_ids:
        table.add_node(node_id, NodeStatus(NodeCapacity(2, 1000, 5000), {}), 0.0)
    return table


def test_free_resources_include_reservations_that_are_not_reported_yet():
    table = create_table("ab")
    table.assume_hosted("a", "job", HostedJob(1, {0: Reservation(0.5, 100, 2000)}))
    resources = table.get_free_resources("a")
    assert (resources.free_slots, resources.free_memory_bytes, resources.free_disk_bytes) == (1.5, 900, 3000)
    assert table.select_candidates(1, [], 0.0) == {"b"}
