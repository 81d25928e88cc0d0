from streamscale.cluster.api import RollbackRequest
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.leader import start_leader
from streamscale.cluster.submission import SubmitRequest
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import JobProgram
from tests.cluster.controller.test_job_lifecycle import CONFIG, submit_job
from tests.cluster.controller.test_nodes import acquire_term
from tests.support.reported_jobs import GRAPH


async def test_operator_that_a_rollback_restores_has_its_bounds_again(tmp_path, object_store):
    graph = JobGraph((*GRAPH.operators, OperatorSpec("lookup", "map", (Edge("events", "rebalance"),))), 64)
    patch = {"bounds": {"lookup": {"min_parallelism": 2}}}
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader)
        request = SubmitRequest(graph=graph, program=JobProgram("job.py", "second"), settings_patch=patch)
        expected = await endpoints.submit_job(leader, "job", request)
        detail = await endpoints.roll_back_job(leader, "job", RollbackRequest(expected_version=2, version=1))
        assert detail.settings.bounds == {}
        detail = await endpoints.roll_back_job(leader, "job", RollbackRequest(expected_version=3, version=2))
        assert (detail.settings, detail.graph) == (expected.settings, expected.graph)
