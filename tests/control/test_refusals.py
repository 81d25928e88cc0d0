"""A node that refuses a move is left out of the next plan."""

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.controller.request_outcomes import list_refusing_nodes
from streamscale.cluster.coordinator.rescaling.requests import DISK_ERROR_PREFIX
from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.graph.assignment import Slot
from tests.support.fake_cluster import STARTUP_S, start_cluster


def get_node_ids(cluster, name):
    return {slot.node_id for slot in cluster.get_slots(name)}


def start_half_empty_nodes(names):
    """Each job has a node of its own, with one free slot."""
    cluster = start_cluster(dict.fromkeys(names, (2, 2.0)), max_nodes=len(names))
    for name in names:
        cluster.set_decision(name, 1, 1.0)
        cluster.set_view(cluster.views[name], placement={"events": (Slot(cluster.get_slots(name)[0].node_id, 0),)})
    return cluster


def test_scale_up_is_planned_again_at_once_without_each_refusing_node():
    cluster = start_half_empty_nodes("abcd")
    cluster.refusing_node_ids = set().union(*(get_node_ids(cluster, name) for name in "abc"))
    cluster.set_decision("a", 2, 2.0)
    cluster.run_cycles(4)
    assert get_node_ids(cluster, "a") > get_node_ids(cluster, "d")
    assert not cluster.errors


def test_node_is_used_again_after_its_refusal_has_expired():
    cluster = start_half_empty_nodes("a")
    cluster.refusing_node_ids = get_node_ids(cluster, "a")
    cluster.set_decision("a", 2, 2.0)
    cluster.run_cycles(30)
    assert (len(cluster.rescales), len(cluster.get_slots("a"))) == (1, 1)
    cluster.refusing_node_ids = set()
    cluster.run_cycles(2 * int(MAX_RETRY_INTERVAL_S))
    assert len(cluster.get_slots("a")) == 2


def test_refusal_by_an_empty_node_backs_off_and_requests_no_other():
    cluster = start_cluster({"a": (2, 2.0)})
    cluster.refusing_node_ids = {f"n{index}" for index in range(1, 100)}
    cluster.set_decision("a", 4, 4.0)
    cluster.run_cycles(4 * STARTUP_S)
    assert len(cluster.rescales) <= 6
    assert len(cluster.nodes) <= 2


@pytest.mark.parametrize(
    ("failure", "expected"),
    [
        (f"{DISK_ERROR_PREFIX} host-1.example", ["host-1.example"]),
        ("node a refused the reservation: memory_bytes: 9 requested; node b refused the reservation: x", ["a", "b"]),
        ("the job is cancelled", []),
    ],
)
def test_refusing_nodes_are_those_that_the_failure_names(failure, expected):
    rescale = RescaleRecord("id", "live", "", 0, {}, {}, 0.0, 0.0, "refused", failure)
    assert list_refusing_nodes(rescale) == expected
    assert list_refusing_nodes(replace(rescale, outcome="aborted")) == []
