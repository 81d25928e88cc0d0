"""Counts the store requests of all processes of a cluster, killed ones included. See journal/object-store.md."""

import os
import struct
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from streamscale.buffers import count_bytes
from streamscale.scenario.bench import partition, provisioning
from streamscale.scenario.bench.wrapping import Function, WrapperTable, build_preload_environment, wrap_on_import

REQUEST_LOG_VARIABLE = "STREAMSCALE_STORE_REQUEST_LOG"
REQUEST_LOG_NAME = "store-requests"
_ENTRY = struct.Struct("<cQ")  # the kind of request, and the bytes that it writes
_PUT, _GET, _LIST = b"P", b"G", b"L"


class RequestTotals(NamedTuple):
    put_count: int
    bytes_written: int
    get_count: int
    list_count: int


def build_bench_environment(directory: Path, has_partitions: bool) -> dict[str, str]:
    function = install_counters_and_partitions if has_partitions else install_counters
    return build_preload_environment(function) | {REQUEST_LOG_VARIABLE: str(directory / REQUEST_LOG_NAME)}


def count_requests(directory: Path) -> RequestTotals:
    counts, bytes_written = Counter[bytes](), 0
    for kind, size_bytes in _ENTRY.iter_unpack((directory / REQUEST_LOG_NAME).read_bytes()):
        counts[kind] += 1
        bytes_written += size_bytes
    return RequestTotals(counts[_PUT], bytes_written, counts[_GET], counts[_LIST])


def _log_calls(kind: bytes, method: Function, get_size: Callable[[Any], int] = lambda _: 0) -> Function:
    """get_size receives the method's last positional argument."""

    def call_logged(*arguments: Any, **options: Any) -> Any:
        with open(os.environ[REQUEST_LOG_VARIABLE], "ab", buffering=0) as file:
            file.write(_ENTRY.pack(kind, get_size(arguments[-1])))
        return method(*arguments, **options)

    return call_logged


WRAPPERS: WrapperTable = {
    "streamscale.storage.base": {
        "ObjectStore.get": partial(_log_calls, _GET),
        "ObjectStore.get_prefix": partial(_log_calls, _GET),
        "ObjectStore.get_ranges": partial(_log_calls, _GET),
        "ObjectStore.list_objects": partial(_log_calls, _LIST),
    },
    "streamscale.storage.directory": {"DirectoryStore._stage_file": partial(_log_calls, _PUT, get_size=count_bytes)},
    # A hedged or retried write counts each time that it is sent.
    "streamscale.storage.s3": {
        "S3Store._send_put": partial(_log_calls, _PUT, get_size=len),
        "S3Store._send_conditional_put": partial(_log_calls, _PUT, get_size=len),
    },
}


def install_counters() -> None:
    wrap_on_import(WRAPPERS, provisioning.WRAPPERS)


def install_counters_and_partitions() -> None:
    wrap_on_import(WRAPPERS, provisioning.WRAPPERS, partition.WRAPPERS)
