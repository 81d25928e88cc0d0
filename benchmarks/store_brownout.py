"""A proxy in front of an S3 server that can delay requests with a heavy tail, and answer some with SlowDown."""

import asyncio
import multiprocessing
import random
import socket
from contextlib import closing, contextmanager, suppress

import uvloop

from streamscale.scenario.bench.store_latency import CHUNK_BYTES, MEDIAN_FACTORS

MEDIAN_WRITE_S, LATENCY_SIGMA, ERROR_FRACTION = 0.2, 1.16, 0.1  # a write's p99 is 3 s
ERROR_BODY = b"<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>"
ERROR_HEAD = b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(ERROR_BODY)


class BrownoutProxy:
    """It runs in a process of its own, so that the requests do not wait for the caller's GIL."""

    def __init__(self, upstream_port):
        context = multiprocessing.get_context("spawn")
        self._is_degraded, self.request_count = context.RawValue("b"), context.RawValue("q")  # during brownouts
        with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
            self.port = listener.getsockname()[1]
            relay = _Relay(upstream_port, self._is_degraded, self.request_count)
            self._process = context.Process(target=relay.run, args=[listener], daemon=True)
            self._process.start()

    @contextmanager
    def degrade_store(self):
        self._is_degraded.value = True
        yield
        self._is_degraded.value = False

    def close(self):
        self._process.kill()
        self._process.join()


class _Relay:
    def __init__(self, upstream_port, is_degraded, request_count):
        self._upstream_port, self._is_degraded, self._request_count = upstream_port, is_degraded, request_count
        self._random = random.Random(0)

    def run(self, listener):
        uvloop.run(self._serve_connections(listener))

    async def _serve_connections(self, listener):
        await (await asyncio.start_server(self._relay_connection, sock=listener, backlog=1024)).serve_forever()

    async def _relay_connection(self, reader, writer):
        with closing(writer), suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self._upstream_port)
            await asyncio.gather(
                self._copy_stream(reader, server_writer, writer), self._copy_stream(server_reader, writer, None)
            )

    async def _copy_stream(self, reader, writer, error_writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                is_request = data[:4] in MEDIAN_FACTORS and data.partition(b"\r\n")[0].endswith(b" HTTP/1.1")
                if self._is_degraded.value and error_writer and is_request and not await self._delay_request(data[:4]):
                    if not error_writer.is_closing():
                        error_writer.write(ERROR_HEAD + ERROR_BODY)
                    while await reader.read(CHUNK_BYTES):
                        pass
                    return
                if writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    async def _delay_request(self, method):
        """Return False if the request must fail."""
        self._request_count.value += 1
        await asyncio.sleep(MEDIAN_FACTORS[method] * MEDIAN_WRITE_S * self._random.lognormvariate(0, LATENCY_SIGMA))
        return self._random.random() >= ERROR_FRACTION
