import pytest

from tests.control.test_loop import STARTUP_S, start_cluster


@pytest.mark.xfail(reason="An ended shortage slows a catch-up", strict=True, raises=AssertionError)
def test_ended_shortage_does_not_deny_a_backlog_its_subtasks():
    cluster = start_cluster({"lagging": (2, 1.8), "large": (2, 1.8)}, max_nodes=4)
    for count in (20, 2):
        cluster.set_decision("large", count, 0.9 * count)
        cluster.run_cycles(120)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(cluster.get_slots("lagging")) == 6
