"""Moving a shard to balance the coordinators aborts its jobs' rescales, so it waits for them."""

from unittest import mock

from streamscale.cluster.coordinator.service import process as service
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job


async def test_move_is_delayed_while_a_rescale_is_in_flight(object_store, monkeypatch):
    cluster = next(run_checked_job(parse_placement("a0", "b0")))
    cluster.scheduler.run_for(10)
    core, shard = cluster.list_coordinators()[0].core, cluster.record.shard
    monkeypatch.setattr(core, "has_lagging_job", lambda *_: False)
    monkeypatch.setattr(service, "CoordinatorCore", lambda *_: core)
    leases = service._Service(mock.Mock(coordinator_id="first"), object_store, mock.Mock(), mock.Mock())._leases
    assert not leases._should_delay_move(shard)
    cluster.change_record(rescale=cluster.build_request(parse_placement("a0", "b0 c0")))
    cluster.run_until(lambda: leases._should_delay_move(shard))
    cluster.run_until(lambda: not leases._should_delay_move(shard))
    rescale = [commit.rescale for commit in cluster.acknowledged_commits if commit.rescale][-1]
    assert (rescale.outcome, rescale.new_parallelism["count"]) == ("completed", 2)
