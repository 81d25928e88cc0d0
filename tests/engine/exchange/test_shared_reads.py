"""Workers on real connections restore parts of the same segment."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef
from streamscale.engine.exchange import shared_reads
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.storage.base import ObjectNotFoundError
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import create_credentials

SLOTS = tuple(Slot("node", index) for index in range(4))
KEY_GROUPS = np.arange(len(SLOTS), dtype="<u2").tobytes()
GRAPH = JobGraph((OperatorSpec("events", "source"), OperatorSpec("count", "keyed", (Edge("events", "hash"),))), 4)
BUNDLE = bytes(range(200))
SEGMENT = SegmentRef(SegmentInfo("count", 0, 1, KEY_GROUPS), ObjectRange("state/bundle", 100, 80))


@pytest.fixture
def store(tmp_path):
    store = open_store(str(tmp_path / "store")).initialize()
    store.put(SEGMENT.location.path, BUNDLE)
    with mock.patch.object(store, "get_ranges", wraps=store.get_ranges):
        yield store


async def start_workers(store, directory, shares_reads=True):
    networks, readers = [PeerNetwork(create_credentials(directory), pytest.fail) for _ in SLOTS], []
    for network in networks:
        await network.start("127.0.0.1", "127.0.0.1")
        network.on_request = shared_reads.SegmentServer(store).handle_request
        readers.append(
            shared_reads.SharedSegmentReader(store, network.connect_for_requests, asyncio.get_running_loop())
        )
    addresses = [(slot, network.address) for slot, network in zip(SLOTS, networks, strict=True)]
    assignment = Assignment(1, {"count": SLOTS}, {"count": KEY_GROUPS})
    for reader in readers:
        reader.route_segments([SEGMENT] if shares_reads else [], assignment, dict(addresses), GRAPH)
    return networks, readers


async def verify_reads(readers, first_offset=SEGMENT.location.offset):
    async def verify_read(reader, offset):
        chunks = await asyncio.to_thread(reader.get_ranges, SEGMENT.location.path, [(offset, 5), (offset + 10, 10)])
        assert chunks == [BUNDLE[offset : offset + 5], BUNDLE[offset + 10 : offset + 20]]

    await asyncio.gather(*(verify_read(reader, first_offset + 20 * index) for index, reader in enumerate(readers)))


@pytest.mark.parametrize(("shares_reads", "expected_request_count"), [(True, 1), (False, len(SLOTS))])
async def test_shared_segment_is_downloaded_once(store, tmp_path, monkeypatch, shares_reads, expected_request_count):
    monkeypatch.setattr(shared_reads, "_REPLY_TIMEOUT_S", 3600)
    monkeypatch.setattr(shared_reads, "_RETENTION_S", 3600)
    _, readers = await start_workers(store, tmp_path, shares_reads)
    await verify_reads(readers)
    assert store.get_ranges.call_count == expected_request_count


async def test_other_segments_of_the_bundle_come_from_the_store(store, tmp_path):
    _, readers = await start_workers(store, tmp_path)
    await verify_reads(readers, first_offset=0)


@pytest.mark.parametrize("on_request", [lambda connection, _: connection.abort(), lambda *_: None])
async def test_failed_or_silent_server_is_bypassed(store, tmp_path, monkeypatch, on_request):
    monkeypatch.setattr(shared_reads, "_REPLY_TIMEOUT_S", 0.2)
    networks, readers = await start_workers(store, tmp_path)
    for network in networks:
        network.on_request = on_request
    await verify_reads(readers)


@pytest.mark.parametrize("limit", ["MAX_CACHED_BYTES", "MAX_SHARED_BYTES"])
async def test_segment_over_a_limit_is_not_shared(store, tmp_path, monkeypatch, limit):
    monkeypatch.setattr(shared_reads, limit, SEGMENT.location.length - 1)
    _, readers = await start_workers(store, tmp_path)
    await verify_reads(readers)
    assert store.get_ranges.call_count == len(SLOTS)


async def test_only_the_rows_of_a_large_segment_are_shared(store, tmp_path, monkeypatch):
    for name, value in {"MAX_SHARED_BYTES": 70, "_MAX_HEADER_BYTES": 0, "_MAX_ROW_BYTES": 15}.items():
        monkeypatch.setattr(shared_reads, name, value)
    monkeypatch.setattr(shared_reads, "_REPLY_TIMEOUT_S", 3600)
    monkeypatch.setattr(shared_reads, "_RETENTION_S", 3600)
    _, readers = await start_workers(store, tmp_path)
    await verify_reads(readers)
    assert [reader.counts.request_count for reader in readers] == [0, 0, 0, 1]
    assert store.get_ranges.call_count == 2


async def test_reader_gets_the_error_of_the_store(store, tmp_path):
    _, readers = await start_workers(store, tmp_path)
    store.delete(SEGMENT.location.path)
    with pytest.raises(ObjectNotFoundError, match=SEGMENT.location.path):
        await verify_reads(readers[1:2])
