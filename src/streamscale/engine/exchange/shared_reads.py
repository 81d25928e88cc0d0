"""Lets the workers that divide a lost subtask read its rows and small segments from the checkpoint store only once.

One subtask that owns a part of a segment downloads it and serves the others. See journal/wide-outage.md.
"""

import asyncio
import itertools
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from streamscale.checkpoint.references import ObjectRange, SegmentRef
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.spec import JobGraph
from streamscale.storage.base import ObjectStore, StoreError, merge_ranges
from streamscale.transport.connection import Connection, ConnectionHandler, FrameHandler

# A server holds up to this total for a reader, half of it for whole segments. Its core and link would delay any more.
MAX_SHARED_BYTES = 8 << 20
# Estimates of where a segment's values start. A read beyond the estimate goes to the checkpoint store.
_MAX_HEADER_BYTES, _MAX_ROW_BYTES = 1024, 64
# Of two owners, one usually wrote the segment and does not read it.
_MIN_OWNER_COUNT = 3
MAX_CACHED_BYTES = 32 << 20
# Cached segments and connections last this long. A restore that is still reading then opens them again.
_RETENTION_S = 10.0
# After this time without a reply, the reader asks the checkpoint store.
_REPLY_TIMEOUT_S = 2.0

Ranges = Sequence[tuple[int, int]]  # (offset in the object, length)
Connect = Callable[[str, FrameHandler, ConnectionHandler], Awaitable[Connection]]


class ReadCounts(msgspec.Struct):
    request_count: int = 0  # to the checkpoint store
    read_bytes: int = 0  # from there or from a server


class _Request(msgspec.Struct, array_like=True):
    request_id: int
    segment: ObjectRange
    ranges: Ranges


class _Reply(msgspec.Struct, array_like=True):
    request_id: int
    chunks: list[bytes] | None  # None if the server does not have the segment


class SegmentServer:
    """Runs on the I/O thread."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._executor = ThreadPoolExecutor(store.read_thread_count, "shared-read")
        self._downloads: dict[ObjectRange, asyncio.Future[bytes | None]] = {}

    def handle_request(self, connection: Connection, frame: bytearray) -> None:
        request = msgspec.msgpack.decode(frame, type=_Request)
        segment, loop = request.segment, asyncio.get_running_loop()

        def send_reply(content: bytes | None) -> None:
            starts = [(offset - segment.offset, length) for offset, length in request.ranges]
            chunks = None if content is None else [content[start : start + length] for start, length in starts]
            connection.send([msgspec.msgpack.encode(_Reply(request.request_id, chunks))])

        if segment not in self._downloads:
            if segment.length + sum(each.length for each in self._downloads) > MAX_CACHED_BYTES:
                return send_reply(None)
            self._downloads[segment] = loop.run_in_executor(self._executor, self._download_segment, segment)
            loop.call_later(_RETENTION_S, self._downloads.pop, segment)
        self._downloads[segment].add_done_callback(lambda download: send_reply(download.result()))

    def _download_segment(self, segment: ObjectRange) -> bytes | None:
        with suppress(StoreError):
            return self._store.get_range(segment.path, segment.offset, segment.length)
        return None


class _SegmentClient:
    """The connection to one SegmentServer. Runs on the I/O thread."""

    def __init__(self, connect: Connect, address: str) -> None:
        self._replies: dict[int, asyncio.Future[list[bytes] | None]] = {}
        self._request_ids = itertools.count()
        self._connection = asyncio.ensure_future(connect(address, self._handle_reply, self._handle_close))

    async def request_ranges(self, segment: ObjectRange, ranges: Ranges) -> list[bytes] | None:
        with suppress(OSError):
            async with asyncio.timeout(_REPLY_TIMEOUT_S):
                if not (connection := await asyncio.shield(self._connection)).is_closed:
                    request = _Request(next(self._request_ids), segment, ranges)
                    self._replies[request.request_id] = asyncio.get_running_loop().create_future()
                    connection.send([msgspec.msgpack.encode(request)])
                    return await asyncio.shield(self._replies[request.request_id])
        return None

    def close(self) -> None:
        self._connection.add_done_callback(lambda opened: None if opened.exception() else opened.result().close())

    def _handle_reply(self, _connection: Connection, frame: bytearray) -> None:
        reply = msgspec.msgpack.decode(frame, type=_Reply)
        self._replies.pop(reply.request_id).set_result(reply.chunks)

    def _handle_close(self, _connection: Connection) -> None:
        while self._replies:
            self._replies.popitem()[1].set_result(None)


class SharedSegmentReader:
    """A RangeReader that asks a segment's server first, and the checkpoint store if that fails for any reason."""

    def __init__(self, store: ObjectStore, connect: Connect, loop: asyncio.AbstractEventLoop) -> None:
        self.read_thread_count = store.read_thread_count
        self.counts = ReadCounts()  # since route_segments
        self._store = store
        self._connect = connect
        self._loop = loop
        self._routes: dict[str, list[tuple[ObjectRange, str]]] = {}  # by path: segments, and their servers' addresses
        self._clients: dict[str, _SegmentClient] = {}  # by address

    def route_segments(
        self, segments: list[SegmentRef], assignment: Assignment, addresses: Mapping[Slot, str], graph: JobGraph
    ) -> None:
        """Share the reads of segments with their other owners in assignment, and no others."""
        routes: dict[str, list[tuple[ObjectRange, str]]] = {}
        served_segments = defaultdict[Slot, list[SegmentRef]](list)
        for segment in segments:
            slot = _select_server(segment, assignment, graph.group_names[segment.info.operator])
            if slot is not None and slot in addresses:
                served_segments[slot].append(segment)
        for slot, served in served_segments.items():
            for location in _select_shared_ranges(served):
                routes.setdefault(location.path, []).append((location, addresses[slot]))
        self._routes, self.counts = routes, ReadCounts()

    def get_ranges(self, path: str, ranges: Ranges) -> list[bytes]:
        """Any thread but the I/O thread may call it."""
        for segment, address in self._routes.get(path, ()):
            if all(0 <= offset - segment.offset <= segment.length - length for offset, length in ranges):
                request = self._request_ranges(address, segment, ranges)
                if (chunks := asyncio.run_coroutine_threadsafe(request, self._loop).result()) is not None:
                    self.counts.read_bytes += sum(map(len, chunks))
                    return chunks
                self._routes.pop(path, None)
        chunks, (starts, ends) = self._store.get_ranges(path, ranges), merge_ranges(ranges)
        self.counts.request_count += len(starts)
        self.counts.read_bytes += sum(ends) - sum(starts)
        return chunks

    async def _request_ranges(self, address: str, segment: ObjectRange, ranges: Ranges) -> list[bytes] | None:
        if address not in self._clients:
            self._clients[address] = _SegmentClient(self._connect, address)
            self._loop.call_later(_RETENTION_S, lambda: self._clients.pop(address).close())
        return await self._clients[address].request_ranges(segment, ranges)


def _select_shared_ranges(segments: list[SegmentRef]) -> list[ObjectRange]:
    """Return one server's small segments, and of the others the part before the values, which takes two requests."""
    ranges, total_bytes = [], 0
    for segment in sorted(segments, key=lambda each: each.location.length):
        info, location = segment.info, segment.location
        if total_bytes + location.length > MAX_SHARED_BYTES / 2:
            prefix_bytes = _MAX_HEADER_BYTES + _MAX_ROW_BYTES * (info.key_group_count + info.row_count)
            location = ObjectRange(location.path, location.offset, min(location.length, prefix_bytes))
        if total_bytes + location.length <= MAX_SHARED_BYTES:
            ranges.append(location)
            total_bytes += location.length
    return ranges


def _select_server(segment: SegmentRef, assignment: Assignment, group: str) -> Slot | None:
    """Return None if the segment has few owners. Rendezvous hashing spreads the servers over the nodes."""
    owners = set(assignment.get_owners(group)[segment.info.get_key_groups()].tolist())
    if len(owners) < _MIN_OWNER_COUNT:
        return None
    return assignment.placement[group][int(min(owners, key=lambda owner: zlib.crc32(f"{owner}/{group}".encode())))]
