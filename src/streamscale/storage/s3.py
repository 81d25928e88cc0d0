"""An object store on S3. Credentials, region and endpoint come from the standard AWS_* variables."""

import os
import re
import time
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, GenericError

from streamscale.backoff import compute_backoff_s
from streamscale.buffers import Buffer
from streamscale.errors import InvalidInputError
from streamscale.storage.base import CorruptObjectError, ObjectInfo, ObjectStore, Result, merge_ranges
from streamscale.storage.hedging import RequestHedger
from streamscale.storage.write_throttle import WriteThrottle

if TYPE_CHECKING:
    from obstore import GetResult
    from obstore.store import ClientConfig, RetryConfig

_CONNECT_TIMEOUT = timedelta(seconds=2)
_TRANSFER_TIMEOUT = timedelta(seconds=60)
_CREATE_TIMEOUT = timedelta(seconds=10)
_RETRY_TIMEOUT = timedelta(seconds=5)
_MAX_RETRY_COUNT = 4
_INITIAL_RETRY_DELAY_S = 0.025
_MAX_RETRY_DELAY_S = 1.0
_OVERLOAD_STATUS = re.compile(r"status code: (429|5\d\d) ")
_THROTTLING_REPLY = re.compile("SlowDown|status code: 429 ")
_MAX_ERROR_LENGTH = 1000
_CREATE_RETRY_WINDOW_S = 1.0
_CREATE_RETRY_DELAY_S = 0.1
# S3 counts each deleted key as a write. obstore would send 20,000 at once, which can get uploads throttled.
_MAX_KEYS_PER_DELETE = 500
# S3 limits one PUT to 5 GB, and each request must finish within _TRANSFER_TIMEOUT.
_PART_BYTES = 128 << 20


class S3Store(ObjectStore):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        if url.split("/")[2].endswith("--x-s3"):
            raise InvalidInputError(f"checkpoint store {url} is a directory bucket, whose listings are not sorted")
        self._client = _create_client(url, _TRANSFER_TIMEOUT, _MAX_RETRY_COUNT)
        self._write_hedger = RequestHedger()
        self._read_hedger = RequestHedger()
        self._list_hedger = RequestHedger()
        self._throttle = WriteThrottle()
        endpoint = urlsplit(os.environ.get("AWS_ENDPOINT_URL") or os.environ.get("AWS_ENDPOINT", ""))
        self.remote_port = endpoint.port or (80 if endpoint.scheme == "http" else 443)

    # Creating a client takes 10 ms, and most workers never write.
    @cached_property
    def _put_client(self) -> obstore.store.S3Store:
        """The client's own retries would bypass the WriteThrottle."""
        return _create_client(self.url, _TRANSFER_TIMEOUT, max_retries=0)

    @cached_property
    def _conditional_client(self) -> obstore.store.S3Store:
        """An automatic retry of a conditional write would report the caller's own object as another writer's."""
        return _create_client(self.url, _CREATE_TIMEOUT, max_retries=0)

    def is_throttling(self) -> bool:
        return bool(_THROTTLING_REPLY.search(self._throttle.get_reason()))

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            if "NoSuchBucket" in str(error):
                raise OSError("the bucket does not exist") from error
            raise
        except BaseError as error:
            raise OSError(_summarize_error(error)) from error

    def _put(self, path: str, buffers: Sequence[Buffer]) -> None:
        content = b"".join(buffers)
        deadline_s = time.monotonic() + _RETRY_TIMEOUT.total_seconds()
        request = partial(self._write_hedger.run_request, partial(self._send_put, path, content), len(content))
        for retry_count in range(_MAX_RETRY_COUNT + 1):
            try:
                self._run_write(request)
                return
            except GenericError:
                if retry_count == _MAX_RETRY_COUNT or time.monotonic() >= deadline_s:
                    raise
            time.sleep(compute_backoff_s(retry_count + 1, _INITIAL_RETRY_DELAY_S, _MAX_RETRY_DELAY_S))

    def _run_write(self, request: Callable[[], Result]) -> Result:
        self._throttle.acquire_write()
        try:
            result = request()
        except GenericError as error:
            if _OVERLOAD_STATUS.search(str(error)):
                self._throttle.record_rejection(_summarize_error(error))
            raise
        self._throttle.record_success()
        return result

    def _send_put(self, path: str, content: bytes) -> None:
        if len(content) > _PART_BYTES:  # This client repeats only the part that failed.
            self._client.put(path, content, use_multipart=True, chunk_size=_PART_BYTES, max_concurrency=2)
        else:
            self._put_client.put(path, content, use_multipart=False)

    def _create(self, path: str, buffers: Sequence[Buffer]) -> bool:
        content = b"".join(buffers)
        deadline_s = time.monotonic() + _CREATE_RETRY_WINDOW_S
        failure = ""
        while not failure or time.monotonic() < deadline_s:
            try:
                is_created = self._run_write(partial(self._send_conditional_put, path, content))
            except BaseError as error:
                # Typically a pooled connection that the server has closed, as MinIO does after a lost race.
                failure = _summarize_error(error)
                time.sleep(_CREATE_RETRY_DELAY_S)
                continue
            if is_created or not failure or self._get(path, None) != content:
                return is_created
            break  # The failed request may have created the object, so the outcome is unknown.
        raise OSError(failure)

    def _send_conditional_put(self, path: str, content: bytes) -> bool:
        try:
            self._conditional_client.put(path, content, mode="create", use_multipart=False)
        except AlreadyExistsError as error:
            # obstore also raises this for status 409, which means that a competing request was in progress.
            if "409 Conflict" in str(error):
                raise
            return False
        return True

    def _get(self, path: str, max_length: int | None) -> bytes:
        if max_length is None:
            # The size is unknown, so only the wait for the response's headers is hedged.
            response = self._read_hedger.run_request(partial(self._send_get, path), 0)
            if isinstance(response, FileNotFoundError):
                raise response
            return response.bytes().to_bytes()
        try:
            request = partial(self._client.get_range, path, start=0, length=max_length)
            return self._read_hedger.run_request(request, max_length).to_bytes()
        except BaseError as error:
            if "InvalidRange" in str(error):  # No range of an empty object is satisfiable.
                return b""
            raise

    def _send_get(self, path: str) -> "GetResult | FileNotFoundError":
        """Every commit expects one absent object. As an exception, the hedger would wait for its other request."""
        try:
            return self._client.get(path)
        except FileNotFoundError as error:
            return error

    def _get_ranges(self, path: str, ranges: list[tuple[int, int]]) -> list[bytes]:
        starts, ends = merge_ranges(ranges)  # obstore's own merging panics on a truncated object
        try:
            request = partial(self._client.get_ranges, path, starts=starts, ends=ends, coalesce=0)
            spans = self._read_hedger.run_request(request, sum(ends) - sum(starts))
        except BaseError as error:
            if "InvalidRange" in str(error):
                raise CorruptObjectError(f"object {path} in {self.url} ends before byte {ends[-1]}") from error
            raise
        chunks = []
        for offset, length in ranges:
            index = bisect_right(starts, offset) - 1
            chunks.append(bytes(memoryview(spans[index])[offset - starts[index] :][:length]))
        return chunks

    def _list_objects(self, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
        def request_first_page() -> Iterator[ObjectInfo]:
            pages = iter(self._client.list(prefix or None, offset=start_after or None, chunk_size=1000))
            items = chain(next(pages, ()), chain.from_iterable(pages))
            return (ObjectInfo(item["path"], item["size"], item["last_modified"].timestamp()) for item in items)

        return self._list_hedger.run_request(request_first_page, 0)

    def _delete(self, paths: list[str]) -> None:
        for start in range(0, len(paths), _MAX_KEYS_PER_DELETE):
            self._run_write(partial(self._client.delete, paths[start : start + _MAX_KEYS_PER_DELETE]))


def _create_client(url: str, timeout: timedelta, max_retries: int) -> obstore.store.S3Store:
    # Plain HTTP is used only if the configured endpoint starts with http://.
    options: ClientConfig = {"allow_http": True, "connect_timeout": _CONNECT_TIMEOUT, "timeout": timeout}
    if ca_file := os.environ.get("AWS_CA_BUNDLE"):
        options["root_certificate"] = Path(ca_file).read_bytes()
    retry_config: RetryConfig = {
        "max_retries": max_retries,
        "retry_timeout": _RETRY_TIMEOUT,
        "backoff": {
            "init_backoff": timedelta(seconds=_INITIAL_RETRY_DELAY_S),
            "max_backoff": timedelta(seconds=_MAX_RETRY_DELAY_S),
            "base": 2,
        },
    }
    try:
        return obstore.store.S3Store.from_url(url, client_options=options, retry_config=retry_config)
    except (BaseError, ValueError) as error:
        raise InvalidInputError(f"checkpoint store {url} is invalid: {_summarize_error(error)}") from error


def _summarize_error(error: Exception) -> str:
    """The cause is at the end, which can follow a list of all keys of the request."""
    text, part_length = " ".join(str(error).partition("Debug source:")[0].split()), _MAX_ERROR_LENGTH // 2
    return text if len(text) <= _MAX_ERROR_LENGTH else f"{text[:part_length]} ... {text[-part_length:]}"
