"""Extreme input is refused, and does not end the controller if an earlier release has stored it."""

import json
import math

import pytest

from streamscale.cluster.api import TimelinePoint
from streamscale.cluster.controller.saving import StaticAllocation, measure_saving
from streamscale.cluster.controller.timeline import Timeline
from streamscale.cluster.submission import SubmitRequest
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import JobProgram
from streamscale.scheduler.demand import NodeCapacity
from tests.support.cluster import start_cluster
from tests.support.reported_jobs import GRAPH, send_request

PROGRAM = JobProgram("job.py", "")


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("limits"), coordinator_count=0) as cluster:
        client = cluster.create_client()
        client.submit_job("job", SubmitRequest(graph=GRAPH, program=PROGRAM))
        yield client


@pytest.mark.parametrize("slots", [1e308, -1])
def test_static_slots_are_limited(client, slots):
    with pytest.raises(InvalidInputError, match="static_slots"):
        client.submit_job("huge", SubmitRequest(graph=GRAPH, program=PROGRAM, static_slots=slots))


def test_stored_static_slots_do_not_overflow_the_saving():
    fleet = Timeline()
    fleet.add_point(TimelinePoint(t_s=10, mean_node_count=1))
    basis = measure_saving(fleet, [StaticAllocation(1e308, True, [(0, math.inf)])] * 2, NodeCapacity(2, 1, 1), 10)
    assert basis.static_node_count == basis.mean_static_node_count == 1e6


def test_change_must_leave_space_for_a_rescale_request(client):
    with pytest.raises(InvalidInputError, match="the limit is 1000000"):
        client.set_variables("job", {"table": "x" * 1_390_000})


def test_operator_count_is_limited(client):
    maps = [OperatorSpec(str(index + 1), "map", (Edge(str(index), "forward"),)) for index in range(2000)]
    graph = JobGraph((OperatorSpec("0", "source"), *maps), 8)
    with pytest.raises(InvalidInputError, match="2001 operators"):
        client.submit_job("large", SubmitRequest(graph=graph, program=PROGRAM))


@pytest.mark.parametrize(
    "body",
    [
        *(json.dumps({"bounds": {"count": {"max_parallelism": bound}}}) for bound in (2**64, 10**400)),
        json.dumps({"slot_quota": 10**400}),
        '{"bounds":' * 900 + "1" + "}" * 900,
    ],
    ids=["2**64", "10**400", "quota", "nested"],
)
def test_extreme_settings_patch_is_refused(client, body):
    url = f"{client.leader_url}/api/v1/jobs/job/settings"
    assert send_request(url, client.credentials.token, "PATCH", body.encode())[0] == 400
