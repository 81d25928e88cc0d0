"""Writes to a mock of S3 that fails or throttles them."""

import gc
import random
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from streamscale.cluster.agent.store_monitor import StoreMonitor
from streamscale.storage import s3, write_throttle
from streamscale.storage.base import StoreUnavailableError
from streamscale.storage.factory import open_store

SLOW_DOWN = 503, "<Error><Code>SlowDown</Code></Error>"


class Handler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.paths.append(self.path)
        if self.server.reply:
            status, text = self.server.reply
            self.wfile.write(f'HTTP/1.0 {status} Reply\r\nETag: "1"\r\n\r\n{text}'.encode())

    def do_POST(self):
        self.do_PUT()


@pytest.fixture
def server(monkeypatch):
    """Its reply is (status, body), or None to close the connection."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.paths, server.reply = [], None
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"):
            monkeypatch.setenv(name, "test")
        monkeypatch.setattr(s3, "_MAX_RETRY_COUNT", 1)
        monkeypatch.setattr(s3, "_CREATE_RETRY_WINDOW_S", 0)
        yield server
        server.shutdown()


@pytest.mark.parametrize("method", ["put", "create"])
def test_failed_writes_are_freed_without_the_cycle_collector(server, request, method):
    store, content = open_store("s3://bucket/prefix"), bytes(1 << 20)
    request.addfinalizer(gc.enable)
    request.addfinalizer(tracemalloc.stop)
    gc.disable()
    tracemalloc.start()
    for _ in range(10):
        with pytest.raises(StoreUnavailableError):
            getattr(store, method)("state/a", [b"header", content])
    assert tracemalloc.get_traced_memory()[0] < 4 * len(content)


@pytest.mark.parametrize(("reply", "is_throttling"), [(SLOW_DOWN, True), ((429, ""), True), ((500, ""), False)])
def test_writers_and_probes_share_one_backoff(server, monkeypatch, reply, is_throttling):
    server.reply, store = reply, open_store("s3://bucket/prefix")
    monkeypatch.setattr(write_throttle, "compute_backoff_s", lambda rejection_count, *_: 3600 * rejection_count)
    monkeypatch.setattr(write_throttle, "_MAX_WAIT_S", 0.1)
    with pytest.raises(StoreUnavailableError):
        store.put("state/first", b"")
    with ThreadPoolExecutor(8) as executor:
        writes = [executor.submit(write, "state/later", b"") for write in [store.put, store.create] * 4]
    assert all(str(reply[0]) in str(write.exception()) for write in writes)
    monkeypatch.setattr(write_throttle, "_MAX_WAIT_S", 3600)
    assert store.is_throttling() == is_throttling
    if is_throttling:
        monitor = StoreMonitor(store)
        for _ in range(100):
            monitor.test_writes()
            monitor.run_tick(is_blocked=True)
        assert not monitor.error
    assert server.paths == ["/bucket/prefix/state/first"]


def test_accepted_writes_end_the_backoff(server, monkeypatch):
    monkeypatch.setattr(write_throttle, "INITIAL_INTERVAL_S", 0.01)
    server.reply, store = SLOW_DOWN, open_store("s3://bucket/prefix")
    with pytest.raises(StoreUnavailableError, match="SlowDown"):
        store.put("a", b"")
    server.reply = 200, ""
    for _ in range(3):
        store.put("a", b"")
    assert not store.is_throttling()


@pytest.mark.parametrize(("rejected_share", "min_interval_s", "max_interval_s"), [(0.5, 0, 0.005), (0.95, 1, 2)])
def test_writes_are_delayed_only_while_most_are_rejected(rejected_share, min_interval_s, max_interval_s):
    throttle, generator, intervals_s = write_throttle.WriteThrottle(), random.Random(0), []
    for _ in range(10_000):
        throttle.record_rejection("SlowDown") if generator.random() < rejected_share else throttle.record_success()
        intervals_s.append(throttle._get_interval_s())
    assert min_interval_s <= sum(intervals_s) / len(intervals_s) <= max_interval_s


def test_error_of_a_bulk_deletion_names_the_cause_but_not_every_key(server):
    error = "<Error><Key>state/0</Key><Code>InternalError</Code><Message>Please try again.</Message></Error>"
    deleted = "".join(f"<Deleted><Key>state/{index}</Key></Deleted>" for index in range(1, 500))
    server.reply = 200, f"<DeleteResult>{deleted}{error}</DeleteResult>"
    with pytest.raises(StoreUnavailableError, match="InternalError") as raised:
        open_store("s3://bucket/prefix").delete([f"state/{index}" for index in range(500)])
    assert len(str(raised.value)) < 1200


def simulate_max_write_gap_s(rejected_share):
    throttle, generator, gaps_s = write_throttle.WriteThrottle(), random.Random(0), [0.0]
    for _ in range(200):
        gaps_s[-1] += throttle._get_interval_s()
        if generator.random() < rejected_share:
            throttle.record_rejection("SlowDown")
        else:
            throttle.record_success()
            gaps_s.append(0.0)
    return max(gaps_s)


def test_writes_continue_while_the_store_accepts_a_fifth():
    assert simulate_max_write_gap_s(0.8) <= 5
