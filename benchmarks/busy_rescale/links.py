"""Hooks that give the processes of a local cluster the limited links of store hosts and nodes.

A link serves bytes in the order of their arrival, and a connection has at most WINDOW_BYTES in its queue. A bundle is
on the host that its path hashes to. Only the receiving direction of a node is limited.
"""

import asyncio
import fcntl
import json
import os
import struct
import time
import zlib
from collections import deque
from functools import cache
from pathlib import Path

from benchmarks.full_size import tracing
from streamscale.scenario.bench.wrapping import wrap_on_import

DIRECTORY_VARIABLE, OVERRIDES_VARIABLE = "LINK_DIRECTORY", "CONSTANT_OVERRIDES"
MOVES_VARIABLE = "ALLOW_AUTOMATIC_MOVES"
RATES_NAME = "rates.json"  # links are unlimited until it exists
WINDOW_BYTES = 512 << 10
READ_LATENCY_S = 0.02
LINK_STATE = struct.Struct("dd")  # the monotonic time at which the queue is empty, and all bytes so far


def enable_links(directory, host_rates, node_rate):
    """Rates are in bytes per second."""
    staged_path = directory / "staged"
    staged_path.write_text(json.dumps({"hosts": host_rates, "node": node_rate}))
    staged_path.rename(directory / RATES_NAME)


def count_host_bytes(directory):
    return [LINK_STATE.unpack(path.read_bytes())[1] for path in sorted(directory.glob("host-*"))]


@cache
def read_rates():
    return json.loads(Path(os.environ[DIRECTORY_VARIABLE], RATES_NAME).read_text())


def get_rates():
    try:
        return read_rates()
    except FileNotFoundError:
        return None


def queue_bytes(link_name, bytes_per_s, size_bytes):
    """Return the monotonic time at which they have passed the link."""
    descriptor = os.open(f"{os.environ[DIRECTORY_VARIABLE]}/{link_name}", os.O_RDWR | os.O_CREAT)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        idle_at_s, total_bytes = LINK_STATE.unpack(os.pread(descriptor, LINK_STATE.size, 0) or bytes(LINK_STATE.size))
        idle_at_s = max(idle_at_s, time.monotonic()) + size_bytes / bytes_per_s
        os.pwrite(descriptor, LINK_STATE.pack(idle_at_s, total_bytes + size_bytes), 0)
    finally:
        os.close(descriptor)
    return idle_at_s


def wait_for_links(links, size_bytes):
    for start in range(0, size_bytes, WINDOW_BYTES):
        due_s = max((queue_bytes(*link, min(WINDOW_BYTES, size_bytes - start)) for link in links), default=0)
        time.sleep(max(0.0, due_s - time.monotonic()))


def list_node_links():
    rates = get_rates()
    return [(tracing.worker.node_id, rates["node"])] if rates and tracing.worker.node_id else []


def list_host_links(path):
    if not (rates := get_rates()) or not path.startswith(("state/", "output/")):
        return []
    index = zlib.crc32(path.encode()) % len(rates["hosts"])
    return [(f"host-{index:03}", rates["hosts"][index])]


class LimitedClient:
    def __init__(self, client):
        self._client = client

    def __getattr__(self, name):
        return getattr(self._client, name)

    def put(self, path, content, **options):
        wait_for_links(list_host_links(path), len(content))
        return self._client.put(path, content, **options)

    def get_ranges(self, path, starts, ends, **options):
        time.sleep(READ_LATENCY_S)
        wait_for_links(list_host_links(path) + list_node_links(), sum(ends) - sum(starts))
        return self._client.get_ranges(path, starts=starts, ends=ends, **options)


def limit_client(create_client):
    return lambda *arguments, **options: LimitedClient(create_client(*arguments, **options))


def limit_value_reads(read_values):
    def read_limited_values(*arguments):
        wait_for_links(list_node_links(), len(content := read_values(*arguments)))
        return content

    return read_limited_values


def limit_messages(receive_fragment):
    queued_calls = deque()

    def receive_limited_fragment(network, fragments, connection, frame):
        due_s = max((queue_bytes(*link, len(frame)) for link in list_node_links()), default=0)
        queued_calls.append((network, fragments, connection, frame))
        delay_s = max(0.0, due_s - time.monotonic())
        asyncio.get_running_loop().call_later(delay_s, lambda: receive_fragment(*queued_calls.popleft()))

    return receive_limited_fragment


def refuse_automatic_moves(find_request_error):
    def find_error(request, record, generation):
        is_allowed = MOVES_VARIABLE in os.environ or not generation or request.reason.startswith("A user")
        return find_request_error(request, record, generation) if is_allowed else "the benchmark measures one rescale"

    return find_error


def install_hooks():
    hooks = {
        "streamscale.cluster.coordinator.rescaling.requests": {"find_request_error": refuse_automatic_moves},
        "streamscale.storage.s3": {"_create_client": limit_client},
        "streamscale.engine.exchange.value_reads": {"ValueClient.read_values": limit_value_reads},
        "streamscale.engine.exchange.peers": {"PeerNetwork._receive_fragment": limit_messages},
    }
    overrides = {}
    for name, value in json.loads(os.environ[OVERRIDES_VARIABLE]).items():
        module, _, constant = name.rpartition(".")
        overrides.setdefault(f"streamscale.{module}", {})[constant] = lambda _, value=value: value
    wrap_on_import(tracing.HOOKS, hooks, overrides)
