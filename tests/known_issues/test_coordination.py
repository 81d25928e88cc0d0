import asyncio
from unittest import mock

import pytest

from streamscale.cluster.controller import successor
from streamscale.cluster.coordinator.epochs.freshness import FreshnessTracker
from tests.cluster.controller.test_successor import disconnect_metadata, run_controllers, wait_for_readiness
from tests.cluster.coordinator.test_freshness import record_checkpoint
from tests.support.reported_jobs import send_request


@pytest.mark.xfail(reason="A fully isolated leader serves old records", raises=AssertionError, strict=True)
async def test_replaced_leader_answers_no_read_if_it_reaches_no_other_controller(tmp_path, monkeypatch):
    monkeypatch.setattr(successor, "_fetch_health", mock.AsyncMock(return_value=None))
    async with run_controllers(tmp_path) as (leader, standby, client):
        disconnect_metadata(leader)
        await wait_for_readiness(standby, 200)
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        assert (await asyncio.to_thread(send_request, f"{leader.url}/api/v1/jobs", client.credentials.token))[0] == 503


@pytest.mark.xfail(reason="Freshness is overstated during a catch-up", raises=AssertionError, strict=True)
def test_freshness_falls_while_the_input_of_an_outage_is_read():
    """Input arrives steadily in an outage from 0 to 20 s. At 29 s, only that of its last second is unread."""
    tracker = FreshnessTracker(0)
    for epoch in range(21, 30):
        record_checkpoint(tracker, epoch, is_first=epoch == 21, unread_since_s=0.0)
    assert tracker.get_freshness_s(29) <= 11
