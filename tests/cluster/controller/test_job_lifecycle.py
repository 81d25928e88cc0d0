"""What a leader does with outdated and deleted job records. The tests act as the coordinator."""

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import DefinitionChange
from streamscale.cluster.config import ControllerConfig
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.leader import start_leader
from streamscale.cluster.logged_records import build_definition, is_outdated, record_change
from streamscale.cluster.submission import SubmitRequest
from streamscale.engine.protocol import JobProgram
from streamscale.errors import InvalidInputError
from tests.cluster.controller.test_nodes import acquire_term
from tests.support.manifest_log import take_over_log
from tests.support.reported_jobs import GRAPH

CONFIG = ControllerConfig(access=None, controller_id="controller")


@pytest.fixture(autouse=True)
def skip_waiting_for_summaries(monkeypatch):
    monkeypatch.setattr("streamscale.cluster.controller.leader.SUMMARY_TIMEOUT_S", 0)


async def submit_job(leader, name="job", code=""):
    await endpoints.create_change_token(leader, name)
    await endpoints.submit_job(leader, name, SubmitRequest(graph=GRAPH, program=JobProgram("job.py", code)))
    return leader.table.jobs[name].record


def log_record(store, record):
    log = take_over_log(ShardObjects(store, record.shard))
    log.commit_entry(log.create_entry([], [DefinitionChange(0, 0.0, build_definition(record))]))


@pytest.mark.parametrize("desired_state", ["running", "deleted"])
async def test_change_applies_to_the_logged_record_if_the_metadata_is_older(tmp_path, object_store, desired_state):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        logged = record_change(replace(await submit_job(leader), retention_s=60.0, desired_state=desired_state))
        log_record(object_store, logged)
        if desired_state == "deleted":
            with pytest.raises(InvalidInputError, match="being deleted"):
                await submit_job(leader, code="second")
        else:
            record = await submit_job(leader, code="second")
            assert (record.retention_s, is_outdated(record, build_definition(logged))) == (60, False)
