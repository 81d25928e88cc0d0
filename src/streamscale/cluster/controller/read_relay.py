"""Runs a process for each read of a job's stored data, and relays its frames to the client."""

import asyncio
import os
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from aiohttp import web

from streamscale.cluster import store_reader
from streamscale.cluster.store_reads import FRAME_HEADER, HEARTBEAT_INTERVAL_S, Heartbeat, ReadTask, encode_frame

# Each process takes about 60 MB.
MAX_READ_COUNT = 32
MAX_READ_COUNT_PER_TEAM = 8
ACCESS_CHECK_INTERVAL_S = 2.0
_MAX_WRITE_BYTES = 1 << 20
_WRITE_TIMEOUT_S = 60.0  # a client that reads nothing for longer continues with another request


class ReadRelay:
    def __init__(self) -> None:
        self._read_counts = Counter[str]()  # by team

    async def relay_frames(
        self, request: web.Request, team: str, task: ReadTask, has_access: Callable[[], Awaitable[bool]]
    ) -> web.StreamResponse:
        """The response is interrupted once has_access returns False. The client's next request gets the reason."""
        if self._read_counts.total() >= MAX_READ_COUNT or self._read_counts[team] >= MAX_READ_COUNT_PER_TEAM:
            raise web.HTTPTooManyRequests(
                text=f"a controller serves {MAX_READ_COUNT} reads at once, and {MAX_READ_COUNT_PER_TEAM} for one team"
            )
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream", "Cache-Control": "no-store"})
        self._read_counts[team] += 1
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", store_reader.__name__),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                env={"OPENBLAS_NUM_THREADS": "1", **os.environ},
            )
            try:
                assert process.stdin and process.stdout
                process.stdin.write(msgspec.msgpack.encode(task))
                process.stdin.close()
                with suppress(ConnectionError, TimeoutError, asyncio.IncompleteReadError):
                    await response.prepare(request)
                    await _copy_frames(process.stdout, response, has_access)
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
                await process.communicate()
        finally:
            self._read_counts[team] -= 1
        response.force_close()
        return response


async def _copy_frames(
    source: asyncio.StreamReader, response: web.StreamResponse, has_access: Callable[[], Awaitable[bool]]
) -> None:
    checked_at_s, remaining_bytes = time.monotonic(), 0  # of the current frame, which can be a whole key group
    while True:
        if remaining_bytes:
            data = await source.readexactly(min(remaining_bytes, _MAX_WRITE_BYTES))
            remaining_bytes -= len(data)
        else:
            try:
                data = await asyncio.wait_for(source.readexactly(FRAME_HEADER.size), HEARTBEAT_INTERVAL_S)
                [remaining_bytes] = FRAME_HEADER.unpack(data)
            except TimeoutError:
                data = encode_frame(Heartbeat())  # The process is starting.
        if time.monotonic() - checked_at_s >= ACCESS_CHECK_INTERVAL_S:
            if not await has_access():
                return
            checked_at_s = time.monotonic()
        async with asyncio.timeout(_WRITE_TIMEOUT_S):
            await response.write(data)
