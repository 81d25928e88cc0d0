import errno
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer

import numpy as np
import pytest

from streamscale.errors import InvalidInputError
from streamscale.scenario.bench import request_log
from streamscale.scenario.bench.wrapping import wrap_modules
from streamscale.storage import s3
from streamscale.storage.base import CorruptObjectError, ObjectInfo, ObjectNotFoundError, StoreUnavailableError
from streamscale.storage.directory import DirectoryStore
from streamscale.storage.factory import open_store
from streamscale.transport.proxy import TcpProxy


@pytest.fixture(params=["directory", "s3"])
def store(request, tmp_path):
    return open_store(
        request.getfixturevalue("s3_url") if request.param == "s3" else f"file://{tmp_path}/store"
    ).initialize()


def test_reads_return_the_concatenated_buffers(store):
    store.put("state/a", [b"abc", bytearray(b"de"), memoryview(np.array([0x6766], "<u2"))])
    assert store.get("state/a") == b"abcdefg"
    assert store.get_range("state/a", 2, 3) == b"cde"
    assert store.get_range("state/a", 2, 0) == b""
    assert store.get_ranges("state/a", [(5, 2), (1, 0), (0, 1)]) == [b"fg", b"", b"a"]
    assert [store.get_prefix("state/a", length) for length in (2, 100)] == [b"ab", b"abcdefg"]


@pytest.mark.parametrize("ranges", [[(1, 3)], [(5, 1)], [(0, 1), (5, 1)]])
def test_range_past_the_end_is_corruption(store, ranges):
    store.put("a", b"abc")
    with pytest.raises(CorruptObjectError, match="ends before byte"):
        store.get_ranges("a", ranges)


def test_missing_object_is_named(store):
    with pytest.raises(ObjectNotFoundError, match="state/missing"):
        store.get("state/missing")
    with pytest.raises(ObjectNotFoundError):
        store.get_range("state/missing", 0, 1)


def test_exactly_one_concurrent_create_succeeds(store):
    with ThreadPoolExecutor(8) as executor:
        for path in map("manifests/{}".format, range(10)):
            results = list(executor.map(store.create, [path] * 8, [bytes([index]) for index in range(8)]))
            assert results.count(True) == 1
            assert store.get(path) == bytes([results.index(True)])


def test_listing_is_sorted_recursive_and_by_directory(store):
    for path in ["log/b", "log/a/2", "log/a-1", "log-other/c"]:
        store.put(path, b"xy")
    assert [item.path for item in store.list_objects("log")] == ["log/a-1", "log/a/2", "log/b"]
    assert store.list_objects("log/", start_after="log/a-1")[0] == ObjectInfo("log/a/2", 2)
    assert store.list_objects("absent/") == []
    store.delete(["log/b", "log/absent"])
    store.delete("log/a-1")
    assert [item.path for item in store.list_objects("")] == ["log-other/c", "log/a/2"]


def test_s3_listing_and_deletion_span_pages(s3_url, monkeypatch):
    # The slower request of a hedged upload could arrive after the deletion.
    monkeypatch.setattr("streamscale.storage.hedging.MIN_HEDGE_DELAY_S", 3600)
    store = open_store(s3_url)
    paths = [f"many/{index:04d}" for index in range(1010)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda path: store.put(path, b"x"), paths))
    assert [item.path for item in store.list_objects("many")] == paths
    store.delete(paths)
    assert store.list_objects("many") == []


def test_probe_accepts_a_conditional_store_and_leaves_nothing(store):
    store.verify_preconditions()
    assert store.list_objects("") == []


def test_probe_refuses_a_store_that_ignores_preconditions(tmp_path):
    class UnconditionalStore(DirectoryStore):
        def _create(self, path, buffers):
            self._put(path, buffers)
            return True

    with pytest.raises(InvalidInputError, match="ignores conditional writes"):
        UnconditionalStore(tmp_path).initialize().verify_preconditions()


def test_missing_bucket_is_not_a_missing_object(s3_url):
    with pytest.raises(StoreUnavailableError, match="bucket"):
        open_store("s3://absent-bucket/prefix").get("a")


def test_removed_directory_is_not_an_empty_store(object_store):
    shutil.rmtree(object_store.url)
    with pytest.raises(StoreUnavailableError, match="removed"):
        object_store.list_objects("manifests")


def test_create_whose_reply_is_lost_is_not_a_lost_race(s3_url, minio_server, monkeypatch):
    first_reply = threading.Lock()

    def drop_first_reply(chunk):
        if chunk.startswith(b"HTTP/1.1") and first_reply.acquire(blocking=False):
            raise ConnectionResetError
        return False

    proxy = TcpProxy(minio_server.port, lambda: drop_first_reply)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.port}")
    store = open_store(s3_url)
    with pytest.raises(StoreUnavailableError):
        store.create("a", b"first")
    first_reply.release()
    assert not store.create("a", b"second")
    assert store.get("a") == b"first"
    proxy.close()


@pytest.mark.parametrize("code", ["ConditionalRequestConflict", "OperationAborted"])
def test_status_409_is_retried_and_only_412_means_that_the_object_exists(s3_url, monkeypatch, request, code):
    monkeypatch.setattr(s3, "_CREATE_RETRY_WINDOW_S", 60)
    responses = [(409, code), (200, ""), (409, code), (412, "PreconditionFailed")]

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, error_code = responses.pop(0)
            self.send_response(status)
            self.send_header("ETag", '"1"')
            self.end_headers()
            self.wfile.write(f"<Error><Code>{error_code}</Code></Error>".encode() if error_code else b"")

    server = HTTPServer(("127.0.0.1", 0), Handler)
    request.addfinalizer(server.server_close)
    request.addfinalizer(server.shutdown)
    threading.Thread(target=server.serve_forever).start()
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
    store = open_store(s3_url)
    monkeypatch.setattr(store, "_get", lambda path, max_length: b"first")
    assert [store.create("a", b"first"), store.create("a", b"second"), responses] == [True, False, []]


def test_large_object_is_uploaded_in_parts(s3_url, monkeypatch):
    monkeypatch.setattr(s3, "_PART_BYTES", 5 << 20)
    store, content = open_store(s3_url), os.urandom(6 << 20)
    store.put("a", content)
    assert store.get("a") == content
    assert store._client.head("a")["e_tag"].endswith('-2"')


def test_prefix_of_an_empty_object_is_empty(store):
    store.put("a", b"")
    assert store.get_prefix("a", 10) == b""


def test_directory_bucket_is_refused(s3_url):
    with pytest.raises(InvalidInputError, match="directory bucket"):
        open_store("s3://bucket--use1-az4--x-s3/prefix")


@pytest.fixture
def stalling_store(s3_url, minio_server, monkeypatch):
    """Its first connection never gets a response, and never times out during a test."""
    monkeypatch.setattr(s3, "_TRANSFER_TIMEOUT", timedelta(hours=1))
    monkeypatch.setattr("streamscale.storage.hedging._BACKOFF_MULTIPLE", 1)
    first_connection = threading.Lock()

    def create_predicate():
        is_first = first_connection.acquire(blocking=False)
        return lambda chunk: is_first

    proxy = TcpProxy(minio_server.port, create_predicate)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.port}")
    yield open_store(s3_url)
    proxy.close()


@pytest.fixture
def count_requests(tmp_path, monkeypatch):
    monkeypatch.setenv(request_log.REQUEST_LOG_VARIABLE, str(tmp_path / request_log.REQUEST_LOG_NAME))
    wrap_modules(request_log.WRAPPERS, monkeypatch.setattr)
    return lambda: request_log.count_requests(tmp_path)


def test_stalled_upload_is_hedged(stalling_store, count_requests):
    stalling_store.put("a", b"content")
    assert (stalling_store.get("a"), count_requests().put_count) == (b"content", 2)


def test_stalled_listing_is_hedged(stalling_store):
    assert stalling_store.list_objects("absent") == []


def test_stalled_read_of_an_absent_object_is_hedged(stalling_store):
    with pytest.raises(ObjectNotFoundError):
        stalling_store.get("absent")


@pytest.mark.parametrize("method", ["put", "create"])
def test_content_is_synced_before_the_link_and_the_directory_after(object_store, monkeypatch, method):
    object_store.put("log/0", b"")
    syncs = []
    monkeypatch.setattr(
        os,
        "fsync",
        lambda descriptor: syncs.append((os.fstat(descriptor).st_ino, len(object_store.list_objects("log")))),
    )
    getattr(object_store, method)("log/1", b"x")
    assert syncs == [(os.stat(f"{object_store.url}/log/1").st_ino, 1), (os.stat(f"{object_store.url}/log").st_ino, 2)]


def test_full_disk_leaves_no_partial_object(object_store, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(StoreUnavailableError, match="No space left"):
        object_store.put("a", b"x")
    assert [name for _, _, names in os.walk(object_store.url) for name in names] == []


def test_writes_are_counted_across_stores(tmp_path, count_requests):
    first, second = open_store(str(tmp_path / "store")).initialize(), open_store(str(tmp_path / "store"))
    first.put("a", [b"ab", b"c"])
    second.create("b", b"de")
    assert (second.get("a"), len(first.list_objects(""))) == (b"abc", 2)
    assert count_requests() == (2, 5, 1, 1)


@pytest.mark.parametrize("fixture", ["object_store", "s3_url"])
def test_listing_is_sorted_and_bounded_across_directories(request, fixture):
    value = request.getfixturevalue(fixture)
    store = open_store(value) if fixture == "s3_url" else value
    paths = ["p/a/1", "p/a/2", "p/b-1", "p/c/1", "p/c/2", "p/d"]
    for path in paths:
        store.put(path, b"")
    assert [info.path for info in store.list_objects("p", "p/a/1", "p/c/2")] == paths[1:4]
    assert [info.path for info in store.list_objects("p", "p/b", limit=2)] == paths[2:4]


@pytest.mark.parametrize("url", ["", "gs://bucket"])
def test_unsupported_url_is_refused(url):
    with pytest.raises(InvalidInputError, match="s3://BUCKET"):
        open_store(url)
