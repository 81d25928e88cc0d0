"""Injects a network partition into a process of a local cluster, without root. See journal/bugs/partition-injection.md.

A cluster started with PARTITION_ENVIRONMENT loads this module in every process. While a role is partitioned, the frames
of its processes are held, as TCP would hold them, and their requests to the stores time out.
"""

import asyncio
import os
import sys
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, contextmanager
from functools import lru_cache, partial, wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

from streamscale.scenario.bench.wrapping import Function, WrapperTable, build_preload_environment, wrap_on_import

if TYPE_CHECKING:
    from streamscale.cluster.processes import RoleProcess
    from streamscale.storage.base import ObjectStore
    from streamscale.transport.connection import Connection

POLL_INTERVAL_S = 0.02
STORE_TIMEOUT_S = 5.0
_FLAG_SUFFIX = ".partitioned"

_held_actions: "dict[Connection, deque[Callable[[], None]]]" = {}


def set_partitioned(process: "RoleProcess", is_partitioned: bool) -> None:
    """Block or unblock all network, metadata and store traffic of the process and its descendants."""
    if is_partitioned:
        process.pid_path.with_suffix(_FLAG_SUFFIX).touch()
    else:
        process.pid_path.with_suffix(_FLAG_SUFFIX).unlink(missing_ok=True)


def _is_partitioned() -> bool:
    return _read_flag(time.monotonic() // POLL_INTERVAL_S)


@lru_cache(maxsize=1)
def _read_flag(_interval_index: float) -> bool:
    return Path(os.environ["STREAMSCALE_PID_FILE"]).with_suffix(_FLAG_SUFFIX).exists()


async def _wait_while_partitioned() -> None:
    while _is_partitioned():
        await asyncio.sleep(POLL_INTERVAL_S)


def _wrap_request(send_request: Function) -> Function:
    """The reply is held too, so that some writes time out although they took effect."""

    @wraps(send_request)
    async def send_held_request(*arguments: Any, **options: Any) -> Any:
        await _wait_while_partitioned()
        result = await send_request(*arguments, **options)
        await _wait_while_partitioned()
        return result

    return send_held_request


def _wrap_stream(open_stream: Function) -> Function:
    async def read_held_stream(*arguments: Any) -> AsyncGenerator[Any, None]:
        async with aclosing(open_stream(*arguments)) as stream:
            async for item in stream:
                await _wait_while_partitioned()
                yield item

    return read_held_stream


def _wrap_probe(is_reachable: Function) -> Function:
    async def is_reachable_unless_partitioned(address: str) -> bool:
        return await is_reachable(address) and not _is_partitioned()

    return is_reachable_unless_partitioned


def _wrap_store_guard(guard_request: Function) -> Function:
    def block_while_partitioned() -> None:
        deadline_s = time.monotonic() + STORE_TIMEOUT_S
        while _is_partitioned():
            if time.monotonic() >= deadline_s:
                raise TimeoutError(f"no reply within {STORE_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)

    @contextmanager
    def guard_held_request(store: "ObjectStore", path: str) -> Iterator[None]:
        with guard_request(store, path):
            block_while_partitioned()
            yield
            block_while_partitioned()

    return guard_held_request


def _run_or_hold(connection: "Connection", action: Callable[[], None]) -> None:
    """A worker's socket pair with its agent, whose name is empty, does not cross the network."""
    if connection not in _held_actions:
        if not (_is_partitioned() and connection.transport.get_extra_info("sockname")):
            action()
            return
        _held_actions[connection] = deque()
        # A held handshake frame cannot raise the limit for the frames behind it.
        connection.max_frame_bytes = sys.maxsize
        asyncio.get_running_loop().call_soon(_release_actions, connection)
    _held_actions[connection].append(action)


def _release_actions(connection: "Connection") -> None:
    if _is_partitioned():
        asyncio.get_running_loop().call_later(POLL_INTERVAL_S, _release_actions, connection)
        return
    while actions := _held_actions[connection]:
        actions.popleft()()
    del _held_actions[connection]


def _wrap_connection_method(method: Function) -> Function:
    return lambda connection, argument: _run_or_hold(connection, partial(method, connection, argument))


def _wrap_shut_down(shut_down: Function) -> Function:
    return lambda connection, reason, close: shut_down(connection, reason, partial(_run_or_hold, connection, close))


# Module -> qualified name of a function -> its wrapper.
WRAPPERS: WrapperTable = {
    "streamscale.transport.connection": {
        "Connection._write_chunks": _wrap_connection_method,
        "Connection._deliver_frame": _wrap_connection_method,
        "Connection.connection_lost": _wrap_connection_method,
        "Connection._shut_down": _wrap_shut_down,
    },
    "streamscale.transport.reachability": {"is_reachable": _wrap_probe},
    "streamscale.storage.base": {"ObjectStore._guard_request": _wrap_store_guard},
    "streamscale.cluster.metadata.sqlite": {"_Session._run_in_thread": _wrap_request},
    "streamscale.cluster.metadata.etcd_client": {"EtcdClient._send_with_token": _wrap_request},
    "streamscale.cluster.metadata.etcd": {"EtcdStore._read_watch_responses": _wrap_stream},
    "streamscale.cluster.controller.http_server": {"ApiServer._guard_request": _wrap_request},
}


def install_wrappers() -> None:
    wrap_on_import(WRAPPERS)


PARTITION_ENVIRONMENT = build_preload_environment(install_wrappers)
