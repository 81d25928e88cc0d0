"""Only a drain or new bounds move a job that is stalled or failing."""

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import Bounds, JobSettings
from tests.support.fake_cluster import STARTUP_S, start_cluster


@pytest.fixture
def cluster():
    cluster = start_cluster({"job": (2, 1.0)})
    cluster.set_view(cluster.views["job"], is_running=False, is_failing=True)
    return cluster


def test_drain_moves_a_failing_job(cluster):
    cluster.nodes["n0"] = replace(cluster.nodes["n0"], is_draining=True)
    cluster.run_cycles(STARTUP_S + 3)
    assert (list(cluster.nodes), len(cluster.rescales)) == (["n1"], 1)
    assert cluster.rescales[0].is_drain


@pytest.mark.parametrize("max_parallelism", [1, 2])
def test_failing_job_is_rescaled_only_into_its_bounds(cluster, max_parallelism):
    cluster.set_view(cluster.views["job"], settings=JobSettings(bounds={"events": Bounds(1, max_parallelism)}))
    cluster.set_decision("job", 1, 0.5)
    cluster.run_cycles(3)
    assert len(cluster.get_slots("job")) == max_parallelism


def test_drain_repeats_a_rescale_that_a_stall_aborted():
    cluster = start_cluster({"job": (2, 1.0)})
    cluster.aborts_rescales = True
    cluster.nodes["n0"] = replace(cluster.nodes["n0"], is_draining=True)
    for _ in range(STARTUP_S + 3):
        cluster.run_cycles(int(not cluster.rescales))
    assert (len(cluster.rescales), cluster.get_slots("job")[0].node_id) == (1, "n0")
    cluster.set_view(cluster.views["job"], is_running=False, is_failing=True)
    cluster.aborts_rescales = False
    cluster.run_cycles(5)
    assert [action.is_drain for action in cluster.rescales] == [True, True]
    assert (list(cluster.nodes), cluster.get_slots("job")[0].node_id) == (["n1"], "n1")
