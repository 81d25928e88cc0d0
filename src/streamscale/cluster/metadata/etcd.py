"""The metadata store of several machines, on etcd's v3 API."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, suppress
from typing import Any

import grpc
import structlog
from aetcd import rpc

from streamscale.cluster.metadata.base import (
    REQUEST_TIMEOUT_S,
    Changes,
    Entry,
    LeaseExpiredError,
    MetadataStore,
    MetadataUnavailableError,
)
from streamscale.cluster.metadata.etcd_client import Endpoint, EtcdClient
from streamscale.transport.addresses import format_address, parse_address
from streamscale.transport.credentials import TlsFiles

PAGE_SIZE = 250
_DEFAULT_NAMESPACE = "streamscale"
# A watch on a paused member is silent, like one without changes. A read on the same member tells them apart.
_WATCH_PROBE_INTERVAL_S = 1.5
# Any reply, such as a lease renewal, postpones that read up to this interval. Reads were most of etcd's load.
_MAX_WATCH_PROBE_INTERVAL_S = 10.0
_WATCH_PROBE_TIMEOUT_S = 1.0
_WATCH_RETRY_DELAY_S = 0.1
_SNAPSHOT_RETRY_DELAY_S = 1.0
_KEEPALIVE_THREAD_COUNT = 16  # A request to a paused member holds one for REQUEST_TIMEOUT_S.

logger = structlog.get_logger()


class EtcdStore(MetadataStore):
    def __init__(self, url: str, tls: TlsFiles | None) -> None:
        scheme, _, location = url.partition("://")
        authority, _, namespace = location.partition("/")
        addresses = [format_address(*parse_address(address.strip())) for address in authority.split(",")]
        self._namespace = f"/{namespace.strip('/') or _DEFAULT_NAMESPACE}/".encode()
        self._client = EtcdClient(addresses, scheme == "etcds", tls)
        self._keepalives = ThreadPoolExecutor(_KEEPALIVE_THREAD_COUNT, "etcd-keepalive")

    async def get(self, key: str) -> Entry | None:
        response = await self._read_range(rpc.RangeRequest(key=self._encode_key(key)))
        return self._decode_entry(response.kvs[0]) if response.kvs else None

    async def list_entries(self, prefix: str) -> list[Entry]:
        return (await self._read_snapshot(prefix))[1]

    async def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        while True:
            try:
                revision, entries = await self._read_snapshot(prefix)
            except MetadataUnavailableError as error:
                logger.warning("cannot start a metadata watch", prefix=prefix, reason=str(error))
                await asyncio.sleep(_SNAPSHOT_RETRY_DELAY_S)
                continue
            yield Changes({entry.key: entry for entry in entries}, is_snapshot=True)
            async with aclosing(self._watch_until_compacted(prefix, revision)) as stream:
                async for changes in stream:
                    yield changes

    async def grant_lease(self, ttl_s: float) -> int:
        request = rpc.LeaseGrantRequest(TTL=math.ceil(ttl_s))
        response = await self._client.call(lambda member: member.leases.LeaseGrant(request, metadata=member.metadata))
        return int(response.ID)

    async def renew_lease(self, lease_id: int) -> bool:
        """A busy event loop must not cost the lease. So a thread sends each request, and a late reply still counts."""
        requests: set[asyncio.Future[bool]] = set()

        async def add_request(member: Endpoint) -> bool:
            request = asyncio.get_running_loop().run_in_executor(self._keepalives, _send_keepalive, member, lease_id)
            requests.add(request)
            request.add_done_callback(lambda _: request.cancelled() or request.exception())
            done, _ = await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
            requests.difference_update(done)
            return min(done, key=lambda each: each.exception() is not None).result()

        return await self._client.call(add_request)

    async def revoke_lease(self, lease_id: int) -> None:
        request = rpc.LeaseRevokeRequest(ID=lease_id)
        with suppress(LeaseExpiredError):
            await self._client.call(lambda member: member.leases.LeaseRevoke(request, metadata=member.metadata))

    async def close(self) -> None:
        self._keepalives.shutdown(wait=False, cancel_futures=True)
        await self._client.close()

    async def _write(self, key: str, value: bytes | None, lease_id: int, conditions: dict[str, int]) -> int | None:
        request = self._build_transaction(key, value, lease_id, conditions)
        send_count = 0

        async def send_transaction(member: Endpoint) -> Any:
            nonlocal send_count
            send_count += 1
            return await member.keys.Txn(request, metadata=member.metadata)

        response = await self._client.call(send_transaction)
        if response.succeeded:
            return int(response.header.revision)
        current = next(iter(response.responses[0].response_range.kvs), None)
        if send_count == 1 or (current is not None and current.mod_revision == conditions[key]):
            return None
        # The conflict may be with an earlier copy of this request, which timed out and then applied.
        if current is None and value is None:
            return int(response.header.revision)
        if current is not None and (current.value, current.lease) == (value, lease_id):
            return int(current.mod_revision)
        raise MetadataUnavailableError(f"a write to {key} timed out and the key has changed; its outcome is unknown")

    def _build_transaction(self, key: str, value: bytes | None, lease_id: int, conditions: dict[str, int]) -> Any:
        encoded_key = self._encode_key(key)
        write = (
            rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=encoded_key))
            if value is None
            else rpc.RequestOp(request_put=rpc.PutRequest(key=encoded_key, value=value, lease=lease_id))
        )
        comparisons = [
            rpc.Compare(key=self._encode_key(name), target="MOD", result="EQUAL", mod_revision=revision)
            for name, revision in conditions.items()
        ]
        read = rpc.RequestOp(request_range=rpc.RangeRequest(key=encoded_key))
        return rpc.TxnRequest(compare=comparisons, success=[write], failure=[read])

    async def _read_range(self, request: Any) -> Any:
        return await self._client.call(lambda member: member.keys.Range(request, metadata=member.metadata))

    async def _read_snapshot(self, prefix: str) -> tuple[int, list[Entry]]:
        start, end = self._encode_range(prefix)
        revision = 0
        entries: list[Entry] = []
        while True:
            request = rpc.RangeRequest(key=start, range_end=end, limit=PAGE_SIZE, revision=revision)
            page = await self._read_range(request)
            revision = revision or page.header.revision
            entries += map(self._decode_entry, page.kvs)
            if not page.more:
                return revision, entries
            start = page.kvs[-1].key + b"\0"

    async def _watch_until_compacted(self, prefix: str, revision: int) -> AsyncGenerator[Changes, None]:
        """Yield the changes after revision, resuming on another member after each failure."""
        while True:
            member = self._client.get_endpoint()
            with suppress(grpc.aio.AioRpcError, TimeoutError):
                # Older servers drop a deletion at the compacted revision, yet accept a watch that starts there.
                # A watch that starts one revision earlier is refused instead.
                async with aclosing(self._read_watch_responses(member, prefix, revision)) as responses:
                    async for response in responses:
                        if response.compact_revision:
                            return
                        if events := [event for event in response.events if event.kv.mod_revision > revision]:
                            revision = events[-1].kv.mod_revision
                            yield self._decode_events(events)
            self._client.report_failure(member)
            await asyncio.sleep(_WATCH_RETRY_DELAY_S)

    async def _read_watch_responses(
        self, member: Endpoint, prefix: str, start_revision: int
    ) -> AsyncGenerator[Any, None]:
        await self._probe_member(member)
        start, end = self._encode_range(prefix)
        request = rpc.WatchCreateRequest(key=start, range_end=end, start_revision=start_revision)
        call = member.watches.Watch(iter([rpc.WatchRequest(create_request=request)]), metadata=member.metadata)
        pending_read = asyncio.ensure_future(call.read())
        try:
            while True:
                await _wait_until_probe_is_due(pending_read, member)
                if not pending_read.done():
                    await self._probe_member(member)
                    continue
                response = pending_read.result()
                if response is grpc.aio.EOF:
                    return
                yield response
                if response.canceled:
                    return
                pending_read = asyncio.ensure_future(call.read())
        finally:
            if not pending_read.cancel() and not pending_read.cancelled():
                pending_read.exception()  # Marks a failure that the probe also saw as retrieved.
            call.cancel()

    async def _probe_member(self, member: Endpoint) -> None:
        request = rpc.RangeRequest(key=self._namespace, count_only=True)
        await self._client.call_endpoint(
            member, lambda _: member.keys.Range(request, metadata=member.metadata), _WATCH_PROBE_TIMEOUT_S
        )

    def _encode_key(self, key: str) -> bytes:
        return self._namespace + key.encode()

    def _encode_range(self, prefix: str) -> tuple[bytes, bytes]:
        start = self._encode_key(prefix)
        return start, start + b"\xff"  # No UTF-8 text contains this byte.

    def _decode_entry(self, key_value: Any) -> Entry:
        return Entry(key_value.key[len(self._namespace) :].decode(), key_value.value, key_value.mod_revision)

    def _decode_events(self, events: Any) -> Changes:
        entries: dict[str, Entry | None] = {}
        for event in events:
            entry = self._decode_entry(event.kv)
            entries[entry.key] = None if event.type == rpc.Event.DELETE else entry
        return Changes(entries)


def _send_keepalive(member: Endpoint, lease_id: int) -> bool:
    """It blocks. The asynchronous stub needs a dozen iterations of the event loop for one request."""
    requests = iter([rpc.LeaseKeepAliveRequest(ID=lease_id)])
    try:
        call = member.blocking_leases.LeaseKeepAlive(requests, metadata=member.metadata, timeout=REQUEST_TIMEOUT_S)
        responses = list(call)
    except grpc.RpcError as error:
        raise grpc.aio.AioRpcError(error.code(), grpc.aio.Metadata(), grpc.aio.Metadata(), error.details()) from error
    if not responses:
        raise MetadataUnavailableError(f"etcd at {member.address} ended the keepalive stream")
    return bool(responses[0].TTL > 0)


async def _wait_until_probe_is_due(pending_read: asyncio.Future[Any], member: Endpoint) -> None:
    """Return earlier if pending_read completes."""
    timeout_s, deadline_s = _WATCH_PROBE_INTERVAL_S, time.monotonic() + _MAX_WATCH_PROBE_INTERVAL_S
    while timeout_s > 0 and not pending_read.done():
        await asyncio.wait([pending_read], timeout=timeout_s)
        timeout_s = min(member.replied_at_s + _WATCH_PROBE_INTERVAL_S, deadline_s) - time.monotonic()
