"""A proxy that gives a nearby S3 server the latency of a remote one."""

import asyncio
import os
import random
import socket
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from urllib.parse import urlsplit

import uvloop

from streamscale.errors import InvalidInputError

ENDPOINT_VARIABLE = "AWS_ENDPOINT_URL"
# The time to first byte is log-normal. Its median, in multiples of store_latency_s, by the start of the request:
MEDIAN_FACTORS = {b"PUT ": 1.0, b"POST": 1.0, b"GET ": 0.43, b"HEAD": 0.29, b"DELE": 0.43}
LATENCY_SIGMA = 0.45
SLOW_REQUEST_FRACTION = 0.002
SLOW_REQUEST_FACTOR = 21.4
CHUNK_BYTES = 2**20


class LatencyProxy:
    def __init__(self, upstream: tuple[str, int], latency_s: float, seed: int) -> None:
        self._upstream, self._latency_s, self._random = upstream, latency_s, random.Random(seed)

    async def serve_until(self, listener: socket.socket, stopped: threading.Event) -> None:
        with closing(await asyncio.start_server(self._relay_connection, sock=listener, backlog=1024)):
            await asyncio.to_thread(stopped.wait)

    async def _relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            upstream_reader, upstream_writer = await asyncio.open_connection(*self._upstream, limit=CHUNK_BYTES)
            await asyncio.gather(self._copy_stream(reader, upstream_writer), self._copy_stream(upstream_reader, writer))

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                if data[:4] in MEDIAN_FACTORS and data.partition(b"\r\n")[0].endswith(b" HTTP/1.1"):
                    factor = MEDIAN_FACTORS[data[:4]] * self._random.lognormvariate(0, LATENCY_SIGMA)
                    factor += SLOW_REQUEST_FACTOR * (self._random.random() < SLOW_REQUEST_FRACTION)
                    await asyncio.sleep(factor * self._latency_s)
                if writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()


@contextmanager
def add_store_latency(store_url: str | None, latency_s: float, seed: int) -> Iterator[None]:
    """Direct this process and its new children to a proxy in front of the S3 endpoint."""
    endpoint = os.environ.get(ENDPOINT_VARIABLE, "")
    parts = urlsplit(endpoint)
    if not (store_url or "").startswith("s3://") or parts.scheme != "http" or not parts.hostname:
        raise InvalidInputError(
            f"cluster.store_latency_s needs --store s3://BUCKET and an http:// server in {ENDPOINT_VARIABLE}"
        )
    proxy, stopped = LatencyProxy((parts.hostname, parts.port or 80), latency_s, seed), threading.Event()
    listener = socket.create_server(("127.0.0.1", 0))
    os.environ[ENDPOINT_VARIABLE] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    thread = threading.Thread(target=uvloop.run, args=[proxy.serve_until(listener, stopped)], name="store-latency")
    thread.start()
    try:
        yield
    finally:
        os.environ[ENDPOINT_VARIABLE] = endpoint
        stopped.set()
        thread.join()
