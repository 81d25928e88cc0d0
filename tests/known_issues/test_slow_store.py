import asyncio
import time

import pytest

from streamscale.cluster.api import RollbackRequest
from streamscale.cluster.controller.http_server import HANDLER_TIMEOUT_S
from streamscale.cluster.controller.leader import start_leader
from tests.cluster.controller.test_job_lifecycle import CONFIG, log_record, skip_waiting_for_summaries, submit_job  # noqa: F401
from tests.cluster.controller.test_nodes import acquire_term

LATENCY_S = 1.0


@pytest.mark.xfail(reason="A very slow store blocks deployments", strict=True, raises=AssertionError)
async def test_rollback_completes_on_a_store_that_needs_a_second_per_request(tmp_path, object_store, monkeypatch):
    def delay_calls(function):
        return lambda *arguments, **options: time.sleep(LATENCY_S) or function(*arguments, **options)

    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader, code="first")
        log_record(object_store, record := await submit_job(leader, code="second"))
        for name in ("get", "put", "list_objects"):
            monkeypatch.setattr(object_store, name, delay_calls(getattr(object_store, name)))
        rollback = asyncio.create_task(
            leader.upgrades.roll_back(record, RollbackRequest(version=1, expected_version=2))
        )
        completed, _ = await asyncio.wait([rollback], timeout=HANDLER_TIMEOUT_S)
        await rollback
    assert completed
