import pytest
from msgspec.structs import replace

from tests.support.fake_cluster import STARTUP_S, start_cluster

WAITING_DRAIN = pytest.mark.xfail(reason="A drain waits silently for capacity", strict=True, raises=AssertionError)


@pytest.mark.parametrize("max_nodes", [pytest.param(2, marks=WAITING_DRAIN), 3])
def test_nearly_idle_job_leaves_a_draining_node(max_nodes):
    cluster = start_cluster({"job": (3, 0.03)}, max_nodes=max_nodes)
    cluster.nodes["n0"] = replace(cluster.nodes["n0"], is_draining=True)
    cluster.run_cycles(10 * STARTUP_S)
    assert "n0" not in cluster.nodes
