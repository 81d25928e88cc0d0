"""The behaviour that SQLite and etcd share."""

import asyncio
import fcntl
import os
import sqlite3

import pytest

from streamscale.cluster.metadata import etcd
from streamscale.cluster.metadata.base import ABSENT_REVISION, MAX_VALUE_BYTES, Entry, LeaseExpiredError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.errors import InvalidInputError
from tests.support.metadata import open_store
from tests.support.waiting import wait_until_async


@pytest.fixture(params=["sqlite", "etcd"])
def url(request, tmp_path):
    return request.getfixturevalue("etcd_url") if request.param == "etcd" else f"sqlite://{tmp_path}/metadata.db"


async def test_writes_require_the_expected_revisions(url):
    async with open_store(url) as store:
        first = await store.compare_and_swap("a", ABSENT_REVISION, b"1")
        assert await store.compare_and_swap("a", ABSENT_REVISION, b"other") is None
        leader = await store.put("leader", b"x")
        assert await store.compare_and_swap("a", first, b"2", guards={"leader": leader - 1}) is None
        second = await store.compare_and_swap("a", first, b"2", guards={"leader": leader})
        assert await store.get("a") == Entry("a", b"2", second)
        assert not await store.delete("a", first)
        assert await store.delete("a", second)
        assert await store.get("a") is None
        assert await store.put("a", b"") > second


async def test_one_of_several_clients_wins_a_compare_and_swap(url):
    async def create_key(value):
        async with open_store(url) as store:
            return await store.compare_and_swap("a", ABSENT_REVISION, value)

    results = await asyncio.gather(*(create_key(bytes([index])) for index in range(6)), return_exceptions=True)
    assert sum(isinstance(result, int) for result in results) == 1


async def test_listing_spans_pages(url, monkeypatch):
    monkeypatch.setattr(etcd, "PAGE_SIZE", 3)
    keys = [*(f"jobs/{index}" for index in range(7)), "jobs/é"]
    async with open_store(url) as store:
        for key in ["jobs", "jobs0", *reversed(keys)]:
            await store.put(key, b"")
        assert [entry.key for entry in await store.list_entries("jobs/")] == keys


async def test_value_size_limit(url):
    async with open_store(url) as store:
        await store.put("a", bytes(MAX_VALUE_BYTES))
        with pytest.raises(InvalidInputError, match="the limit is"):
            await store.put("a", bytes(MAX_VALUE_BYTES + 1))


async def test_mirror_follows_another_client(url):
    async with open_store(url) as reader, open_store(url) as writer:
        revision = await writer.put("jobs/a", b"1")
        changes = []
        mirror = PrefixMirror(reader, "jobs/", lambda key, entry: changes.append((key, entry and entry.value)))
        await mirror.start()
        assert changes == [("jobs/a", b"1")]
        await writer.put("nodes/a", b"")
        await writer.delete("jobs/a", revision)
        await writer.put("jobs/b", b"2")
        await wait_until_async(lambda: list(mirror.entries) == ["jobs/b"])
        assert changes == [("jobs/a", b"1"), ("jobs/a", None), ("jobs/b", b"2")]
        mirror.close()


async def test_only_a_renewed_lease_keeps_its_keys(url):
    async with open_store(url) as store:
        renewed = await Lease.grant(store, 2)
        abandoned_id = await store.grant_lease(2)
        await store.put("nodes/renewed", b"", lease_id=renewed.id)
        await store.put("nodes/abandoned", b"", lease_id=abandoned_id)
        mirror = PrefixMirror(store, "nodes/")
        await mirror.start()
        await wait_until_async(lambda: list(mirror.entries) == ["nodes/renewed"])
        assert not await store.renew_lease(abandoned_id)
        with pytest.raises(LeaseExpiredError):
            await store.put("nodes/late", b"", lease_id=abandoned_id)
        await store.revoke_lease(renewed.id)
        await wait_until_async(lambda: renewed.lost.is_set() and not mirror.entries)
        await renewed.revoke()
        mirror.close()


@pytest.mark.parametrize("invalid_url", ["", "redis://name", "etcd://missing-port"])
def test_invalid_url_is_refused(invalid_url):
    with pytest.raises(InvalidInputError):
        open_metadata_store(invalid_url)


def test_unknown_sqlite_format_is_refused(tmp_path):
    sqlite3.connect(tmp_path / "metadata.db").execute("PRAGMA user_version = 9").connection.close()
    with pytest.raises(InvalidInputError, match="format version 9"):
        open_metadata_store(str(tmp_path / "metadata.db"))


async def test_sqlite_write_waits_for_the_lock_that_covers_another_connections_checkpoint(tmp_path):
    async with open_store(str(tmp_path / "metadata.db")) as store:
        descriptor = os.open(tmp_path / "metadata.db-leases", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        write = asyncio.create_task(store.put("a", b"1"))
        await asyncio.sleep(0.2)
        assert await store.get("a") is None
        os.close(descriptor)
        assert await write == (await store.get("a")).revision
