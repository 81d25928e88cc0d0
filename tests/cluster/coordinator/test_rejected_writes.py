"""A checkpoint store that rejects writes and serves reads stalls jobs with its error, and moves no shard."""

from unittest import mock

from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service.process import _Service
from streamscale.cluster.node_protocol import PeerStatus
from streamscale.storage.base import StoreUnavailableError
from tests.cluster.test_logged_records import NEW_RECORD
from tests.support.waiting import wait_until_async


async def test_coordinator_that_cannot_write_offers_itself_to_no_peer(object_store, monkeypatch):
    for method in ("put", "create"):
        monkeypatch.setattr(object_store, method, mock.Mock(side_effect=StoreUnavailableError("the store is full")))
    service = _Service(
        mock.Mock(coordinator_id="second", access=mock.Mock(zone="")), object_store, mock.Mock(), mock.Mock()
    )
    monkeypatch.setattr(service._core.nodes.liveness, "has_recent_heartbeat", lambda _: True)
    assert not await service._adopt_shards(PeerStatus("first", ["s0"], [], True), {})

    def is_isolated():
        service._store_monitor.run_tick(is_blocked=True)
        service._send_status()
        return service._peers.is_isolated and "full" in service._store_monitor.error

    await wait_until_async(is_isolated)


def test_job_is_stalled_while_its_shard_cannot_be_claimed():
    core = CoordinatorCore(0.0)
    core.update_record(NEW_RECORD, 1, 0.0)
    core.store_errors[NEW_RECORD.shard] = "the store is full"
    summaries = core.build_summaries([NEW_RECORD.name], 1.0)
    assert [(summary.state, summary.reason) for summary in summaries] == [("stalled", "the store is full")]
