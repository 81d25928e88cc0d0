"""Microbenchmarks of the transport, the stores and the connectors, on loopback."""

import argparse
import asyncio
import os
import random
import statistics
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from unittest import mock

import numpy as np
import uvloop

from examples.playback.generate import append_heartbeats
from streamscale import Batch, OutputPart
from streamscale.cluster.metadata.base import MetadataUnavailableError
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.connectors import JsonLinesSource, PostgresSink
from streamscale.engine.sources.operator import SourceReader
from streamscale.scenario.bench import request_log
from streamscale.scenario.bench.wrapping import wrap_modules
from streamscale.storage import hedging
from streamscale.storage.factory import open_store
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import create_credentials
from streamscale.transport.endpoints import connect, listen
from streamscale.transport.proxy import TcpProxy
from tests.support import metadata
from tests.support.services import MinioServer, PostgresServer, run_sql
from tests.support.tools import extend_path


async def measure_frames(credentials, size_bytes):
    """Return the frames sent and received per CPU second."""
    frames, payload = asyncio.Queue(), bytes(size_bytes)
    listener = await listen(credentials, lambda *_: frames.put_nowait(None), lambda _: None)
    connection = await connect(listener.address, credentials, lambda *_: None, lambda _: None)
    count, start_s = 0, time.process_time()
    while time.process_time() - start_s < 1:
        connection.send([payload])
        await frames.get()
        count += 1
    listener.close()
    return count / (time.process_time() - start_s)


async def measure_transport(directory):
    for name, credentials in [("tcp", create_credentials(directory)), ("tls", create_certificates(directory))]:
        small_rate, large_rate = await measure_frames(credentials, 200), await measure_frames(credentials, 4 << 20)
        print(f"{name}: {1e6 / small_rate:.0f} CPU us per 200-byte frame, {4 * large_rate:.0f} MiB per CPU s at 4 MiB")


def measure_uploads(name, store):
    latencies_ms = []
    with tempfile.TemporaryDirectory() as log_directory:
        os.environ[request_log.REQUEST_LOG_VARIABLE] = f"{log_directory}/{request_log.REQUEST_LOG_NAME}"
        for index in range(300):
            start_s = time.monotonic()
            store.put(f"state/{index}", bytes(10_000))
            latencies_ms.append(1000 * (time.monotonic() - start_s))
        put_count = request_log.count_requests(Path(log_directory)).put_count
        os.environ[request_log.REQUEST_LOG_VARIABLE] = os.devnull
    median_ms = statistics.median(latencies_ms)
    print(f"{name}: median {median_ms:.1f} ms, max {max(latencies_ms):.0f} ms, {put_count} PUTs")


async def measure_store(directory):
    os.environ[request_log.REQUEST_LOG_VARIABLE] = os.devnull
    wrap_modules(request_log.WRAPPERS)
    measure_uploads("directory", open_store(str(directory / "store")).initialize())
    minio = MinioServer(directory / "minio")
    minio.start()
    stalled_requests = set()

    def create_predicate():
        release_time_s = 0.0

        def must_hold(chunk):
            nonlocal release_time_s
            request_line = chunk.partition(b"\r\n")[0]
            if request_line.endswith(b"50 HTTP/1.1") and request_line not in stalled_requests:
                stalled_requests.add(request_line)
                release_time_s = time.monotonic() + 2
            return time.monotonic() < release_time_s

        return must_hold

    proxy = TcpProxy(minio.port, create_predicate)
    with mock.patch.dict(os.environ, minio.environment, AWS_ENDPOINT_URL=f"http://127.0.0.1:{proxy.port}"):
        measure_uploads("MinIO, 1% stalled for 2 s, hedged", open_store(minio.create_url()))
        with mock.patch.object(hedging, "MIN_HEDGE_DELAY_S", 60):
            measure_uploads("MinIO, 1% stalled for 2 s, not hedged", open_store(minio.create_url()))
    minio.stop()


async def measure_metadata(directory):
    cluster = LocalEtcdCluster(directory)
    cluster.start()
    faults = [
        (cluster.kill_member, cluster.restart_member),
        (cluster.pause_member, cluster.resume_member),
        (cluster.partition_member, cluster.heal_member),
    ]
    for inject_fault, undo_fault in faults:
        gaps_s = []
        for _ in range(4):
            async with metadata.open_store(cluster.url) as store:
                await store.put("key", b"before")
                inject_fault(index := cluster.get_leader_index())
                start_s, revision = time.monotonic(), None
                while revision is None:
                    with suppress(MetadataUnavailableError):
                        revision = await store.put("key", b"after")
                gaps_s.append(round(time.monotonic() - start_s, 1))
            undo_fault(index)
            await asyncio.sleep(2)
        print(f"{inject_fault.__name__} of the leader: next write after {gaps_s} s")
    cluster.stop()


async def measure_connectors(directory):
    record_count = 200_000
    records = append_heartbeats(directory, random.Random(0), range(record_count), 10_000)
    source = JsonLinesSource(directory, key="viewer", time="time_ms", time_format="ms")
    reader, start_s = SourceReader(source, 0, source.list_partitions(), {}, np.ones(1, bool)), time.process_time()
    while reader.cut_epoch(10_000, 1).is_limited:
        pass
    print(f"JsonLinesSource: {record_count / (time.process_time() - start_s):,.0f} records per CPU s")
    server = PostgresServer()
    server.start()
    dsn = server.create_database()
    run_sql(dsn, "CREATE TABLE heartbeats (viewer text, time_ms bigint, title text, url text, state text)")
    sink, keys, start_s = PostgresSink(dsn, "heartbeats"), np.arange(10_000) % 256, time.monotonic()
    for offset in range(0, record_count, len(keys)):
        batch = Batch.from_records(keys, 0, records[offset : offset + len(keys)])
        sink.publish(OutputPart("job", "sink", offset, 0, batch, keys, "cluster"))
    print(f"PostgresSink: {record_count / (time.monotonic() - start_s):,.0f} rows/s")
    server.remove()


BENCHMARKS = {
    "transport": measure_transport,
    "store": measure_store,
    "metadata": measure_metadata,
    "connectors": measure_connectors,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark_names", nargs="+", choices=BENCHMARKS)
    arguments = parser.parse_args()
    extend_path()
    for benchmark_name in arguments.benchmark_names:
        with tempfile.TemporaryDirectory() as temporary_directory:
            uvloop.run(BENCHMARKS[benchmark_name](Path(temporary_directory)))
