import asyncio
from unittest import mock

import pytest

from streamscale.cluster.controller import successor
from tests.cluster.controller.test_successor import disconnect_metadata, run_controllers, wait_for_readiness
from tests.support.reported_jobs import send_request


@pytest.mark.xfail(reason="A fully isolated leader serves old records", raises=AssertionError, strict=True)
async def test_replaced_leader_answers_no_read_if_it_reaches_no_other_controller(tmp_path, monkeypatch):
    monkeypatch.setattr(successor, "_fetch_health", mock.AsyncMock(return_value=None))
    async with run_controllers(tmp_path) as (leader, standby, client):
        disconnect_metadata(leader)
        await wait_for_readiness(standby, 200)
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        assert (await asyncio.to_thread(send_request, f"{leader.url}/api/v1/jobs", client.credentials.token))[0] == 503
