import asyncio
from contextlib import asynccontextmanager

import pytest

from streamscale.cluster.coordinator.service import leases
from streamscale.cluster.metadata.base import MetadataUnavailableError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.records import SHARD_PREFIX, ShardLease, encode_record
from tests.support.metadata import open_store
from tests.support.waiting import wait_until_async

SHARDS = {"s0", "s1", "s2", "s3"}


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(leases, "REBALANCE_INTERVAL_S", 0.1)
    monkeypatch.setattr(leases, "LEASE_TTL_S", 1.0)


@asynccontextmanager
async def run_member(
    tmp_path, name, peer_shards=(), members=None, lagging_shards=(), isolation=None, empty_shards=frozenset()
):
    """Yield the member's metadata store and the successive sets of shards that it runs."""
    metadata, history = open_metadata_store(f"sqlite://{tmp_path / 'metadata.db'}"), [set()]
    member = leases.ShardLeases(
        metadata,
        name,
        SHARDS.union(empty_shards),
        lambda shards: history.append(set(shards)),
        peer_shards.__contains__,
        lagging_shards.__contains__,
        lambda: isolation or dict.fromkeys(["first", "second", "failed"], False),
        lambda shard: shard not in empty_shards,
        lambda _shard: asyncio.sleep(0),
    )
    if members is not None:
        members.append(member)
    task = asyncio.create_task(member.run("127.0.0.1:1"))
    try:
        yield metadata, history
    finally:
        task.cancel()
        await asyncio.wait([task])
        await metadata.close()


async def test_shards_are_balanced_and_return_when_a_coordinator_leaves(tmp_path):
    async with run_member(tmp_path, "first") as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        async with run_member(tmp_path, "second") as (_, second):
            await wait_until_async(lambda: len(second[-1]) == 2 and first[-1] == SHARDS - second[-1])
        await wait_until_async(lambda: first[-1] == SHARDS)


async def test_shard_with_a_lagging_job_moves_only_after_the_maximum_delay(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    monkeypatch.setattr(leases, "MAX_REBALANCE_DELAY_S", 600.0)
    async with run_member(tmp_path, "first", lagging_shards={"s2"}) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        monkeypatch.setattr(leases, "CLAIM_DELAY_S", 600.0)
        async with run_member(tmp_path, "second") as (_, second):
            await wait_until_async(lambda: "s3" in second[-1])
            await asyncio.sleep(10 * leases.REBALANCE_INTERVAL_S)
            assert second[-1] == {"s3"}
            monkeypatch.setattr(leases, "MAX_REBALANCE_DELAY_S", 0.0)
            await wait_until_async(lambda: second[-1] == {"s2", "s3"})


async def test_coordinator_keeps_its_shards_after_its_lease_expires(tmp_path):
    async def fail_renewal(_lease_id):
        raise MetadataUnavailableError("injected")

    async with run_member(tmp_path, "first") as (metadata, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        metadata.renew_lease = fail_renewal
        while await metadata.list_entries(SHARD_PREFIX):
            await asyncio.sleep(0.05)
        assert first[-1] == SHARDS
        async with run_member(tmp_path, "second", peer_shards={"s0"}) as (_, second):
            await wait_until_async(lambda: (first[-1], second[-1]) == ({"s0"}, SHARDS - {"s0"}))


async def test_adopted_shards_are_kept_while_the_failed_peer_is_still_registered(tmp_path, monkeypatch):
    members = []
    monkeypatch.setattr(leases, "LEASE_TTL_S", 60.0)
    async with (
        run_member(tmp_path, "first", members=members) as (_, first),
        run_member(tmp_path, "failed") as (_, failed),
    ):
        await wait_until_async(lambda: len(failed[-1]) == 2 and first[-1] == SHARDS - failed[-1])
        first.clear()
        members[0].adopt_shards("failed", sorted(failed[-1]))
        await asyncio.sleep(5 * leases.REBALANCE_INTERVAL_S)
        assert first and all(shards == SHARDS for shards in first)


async def test_adopted_shard_is_kept_when_its_old_lease_is_seen_only_later(tmp_path):
    async with open_store(f"sqlite://{tmp_path / 'metadata.db'}") as metadata:
        await metadata.put(SHARD_PREFIX + "s0", encode_record(ShardLease("failed")))
    members = []
    async with run_member(tmp_path, "first", members=members) as (_, first):
        members[0].adopt_shards("failed", ["s0"])  # before its mirror has started
        await wait_until_async(lambda: "s3" in first[-1])
        assert all("s0" in shards for shards in first[1:])


@pytest.mark.parametrize("peer_isolation", [{}, {"second": True}], ids=["unreachable", "isolated"])
async def test_shards_are_released_only_to_a_working_peer(tmp_path, monkeypatch, peer_isolation):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    isolation, members = {"first": False} | peer_isolation, []
    async with run_member(tmp_path, "first", members=members, isolation=isolation) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        change_count = len(first)
        async with run_member(tmp_path, "second") as (_, second):
            await wait_until_async(members[0].list_peer_addresses)
            await asyncio.sleep(10 * leases.REBALANCE_INTERVAL_S)
            assert len(first) == change_count
            isolation["second"] = False
            await wait_until_async(lambda: len(second[-1]) == 2)


async def test_isolated_coordinator_leaves_its_shards_to_a_peer_that_cannot_reach_it(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    isolation = {"first": True, "second": False}
    async with run_member(tmp_path, "first", isolation=isolation, lagging_shards=SHARDS) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        async with run_member(tmp_path, "second", isolation={"second": False}) as (_, second):
            await wait_until_async(lambda: (first[-1], second[-1]) == (set(), SHARDS))


async def test_shard_of_a_peer_that_stays_without_a_lease_is_claimed(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    monkeypatch.setattr(leases, "UNLEASED_PEER_TIMEOUT_S", 600.0, raising=False)
    async with run_member(tmp_path, "first", peer_shards={"s0"}, isolation={"first": False}) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS - {"s0"})
        monkeypatch.setattr(leases, "UNLEASED_PEER_TIMEOUT_S", 0.0)
        await wait_until_async(lambda: first[-1] == SHARDS)


async def test_empty_shards_that_a_new_coordinator_does_not_know_are_not_balanced(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    monkeypatch.setattr(leases, "CLAIM_DELAY_S", 600.0)
    empty_shards = {"a0", "a1", "a2", "a3"}
    async with run_member(tmp_path, "first", empty_shards=empty_shards) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS | empty_shards)
        async with run_member(tmp_path, "second") as (_, second):
            await wait_until_async(lambda: len(second[-1]) == 2)
            await asyncio.sleep(10 * leases.REBALANCE_INTERVAL_S)
            assert first[-1] == empty_shards | SHARDS - second[-1]


async def test_deletion_of_jobs_moves_no_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_TTL_S", 600.0)
    empty_shards = set()
    async with run_member(tmp_path, "first", empty_shards=empty_shards) as (_, first):
        await wait_until_async(lambda: first[-1] == SHARDS)
        monkeypatch.setattr(leases, "CLAIM_DELAY_S", 600.0)
        async with run_member(tmp_path, "second", empty_shards=empty_shards) as (_, second):
            await wait_until_async(lambda: len(second[-1]) == 2 and first[-1] == SHARDS - second[-1])
            change_count = len(first)
            empty_shards |= second[-1]
            await asyncio.sleep(10 * leases.REBALANCE_INTERVAL_S)
            assert len(first) == change_count
