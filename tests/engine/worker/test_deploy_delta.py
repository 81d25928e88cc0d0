"""Real workers that start an attempt from a delta, with and without its base."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from streamscale import Job
from streamscale.graph.assignment import Assignment
from streamscale.graph.assignment_change import describe_change
from streamscale.protocol.worker import DeployDelta, DeployRequest
from tests.support.workers import ListSource, WorkerHarness

KEY_COUNT, RECORD_COUNT, WORKER_COUNT = 20, 200, 3


def build_job():
    job = Job("job")
    records = [(index % KEY_COUNT, index, index) for index in range(RECORD_COUNT)]
    job.source("events", ListSource({"0": records}, read_count=RECORD_COUNT // 2)).sink("output")
    return job


@pytest.mark.parametrize("has_base", [True, False])
def test_rollback_of_a_switch_continues_from_the_committed_generation(tmp_path, has_base):
    with closing(WorkerHarness(build_job, tmp_path)) as harness:
        committed, switched, recovered = (harness.build_assignment(WORKER_COUNT) for _ in range(3))
        harness.deploy(committed)
        harness.checkpoint()
        harness.prefetch(switched)
        harness.assignment = switched
        harness.start_epoch(handover_since_epoch=harness.committed_epoch)

        delta = DeployDelta(harness.attempt * has_base, committed.generation, describe_change(committed, recovered))
        harness.deploy(recovered)
        links = [("coordinator", str(index)) for index in range(WORKER_COUNT)]
        deploys = {link: harness.links[link].pop() for link in links}
        for link, deploy in deploys.items():
            empty_assignment = Assignment(recovered.generation, {}, {})
            harness.links[link].append(replace(deploy, assignment=empty_assignment, addresses=[], delta=delta))
        harness.start_epoch()
        if not has_base:
            harness.run_until(lambda: len(harness.get_events(DeployRequest)) == WORKER_COUNT)
            for link, deploy in deploys.items():
                harness.links[link].append(deploy)
        harness.checkpoint()

        assert len(harness.get_events(DeployRequest)) == (0 if has_base else WORKER_COUNT)
        assert harness.output["output"] == {key: list(range(key, RECORD_COUNT, KEY_COUNT)) for key in range(KEY_COUNT)}
