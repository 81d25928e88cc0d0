"""The entry point of a worker process. The main thread computes; a second thread does all network I/O."""

import asyncio
import contextlib
import os
import socket
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import NoReturn, TypeVar

import msgspec
import uvloop

from streamscale.api.context import get_context
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.engine.exchange.shared_reads import SegmentServer, SharedSegmentReader
from streamscale.engine.exchange.value_reads import REQUEST_PREFIX, ValueClient, ValueServer
from streamscale.engine.state.core_pacer import idle_signal
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.worker.config import WorkerConfig, WorkerHello, open_worker_store
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.graph_alignment import align_job
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.engine.worker.output_capture import capture_output
from streamscale.engine.worker.profiler import Profiler
from streamscale.engine.worker.runtime import Incoming, WorkerRuntime
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.error_messages import get_error_message
from streamscale.errors import InvalidInputError
from streamscale.protocol.profiles import PROFILE_PREFIX
from streamscale.protocol.worker import Deploy, Failed, PeerUnreachable, WorkerCommand, WorkerEvent
from streamscale.submission.program import load_job
from streamscale.transport.connection import Connection
from streamscale.transport.endpoints import adopt_socket

Argument = TypeVar("Argument")

# How long the I/O thread waits for the GIL while user code runs. Python's default is 5 ms.
_SWITCH_INTERVAL_S = 0.0005
_MAX_WAIT_S = 60.0

_decode_command = msgspec.msgpack.Decoder(WorkerCommand).decode


def run_worker(config: WorkerConfig, agent_socket: socket.socket) -> NoReturn:
    """Serve the agent's commands until it closes agent_socket."""
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    inbox: SimpleQueue[Incoming | None] = SimpleQueue()
    loop = uvloop.new_event_loop()
    threading.Thread(target=loop.run_forever, name="io", daemon=True).start()
    peers = PeerNetwork(config.credentials, inbox.put, lambda address: emit(PeerUnreachable(0, address)))
    value_client = ValueClient(peers.connect_for_requests, loop)

    def receive_command(_connection: Connection, frame: bytearray) -> None:
        inbox.put(command := _decode_command(frame))
        if isinstance(command, Deploy):
            value_client.start_attempt(command.attempt)

    async def start_network() -> Connection:
        await peers.start(config.bind_host, config.advertise_host, config.ports)
        return await adopt_socket(agent_socket, receive_command, lambda _: os._exit(0))

    def bind_to_io_thread(function: Callable[[Argument], None]) -> Callable[[Argument], None]:
        def schedule_call(argument: Argument) -> None:
            loop.call_soon_threadsafe(function, argument)

        return schedule_call

    agent = asyncio.run_coroutine_threadsafe(start_network(), loop).result()

    @bind_to_io_thread
    def emit(event: WorkerEvent | WorkerHello) -> None:
        agent.send([msgspec.msgpack.encode(event)])

    try:
        object_store = open_worker_store(config.store_url)
        state_directory = Path(config.state_directory).resolve()
        disk_quota = DiskQuota(Path(config.node_directory).resolve(), config.node_disk_bytes)
        budget = SlotBudget(config.budget_path, config.node_slot_count)
        if os.path.isdir(config.program.working_directory):
            os.chdir(config.program.working_directory)
        capture_output()
        job = load_job(config.program, state_directory.parent / "program")
        job.name, get_context().store_url = config.job_name, config.store_url
        if config.outline:
            align_job(job, config.outline)
        graph = job.build_topology()
    except InvalidInputError as error:
        reason = f"the worker cannot load the job: {get_error_message(error)}"
        emit(WorkerHello(peers.address))
        while True:
            if isinstance(message := inbox.get(), Deploy):
                emit(Failed(message.attempt, reason, is_persistent=True))
    environment = WorkerEnvironment(
        job,
        graph,
        config.slot,
        object_store,
        SharedSegmentReader(object_store, peers.connect_for_requests, loop),
        state_directory,
        disk_quota,
        MemoryBudget(config.slot_memory_bytes),
        emit,
        send=bind_to_io_thread(peers.send_messages),
        open_links=lambda *arguments: asyncio.run_coroutine_threadsafe(peers.open_links(*arguments), loop),
        close_idle_links=bind_to_io_thread(peers.close_idle_links),
        wake=lambda: inbox.put(None),
        read_borrowed_values=value_client.read_values,
        connect_lenders=bind_to_io_thread(value_client.connect_lenders),
    )
    segment_server, value_server = SegmentServer(object_store), ValueServer(environment.read_lent_values)

    job_paths = config.program.file_name, str(state_directory.parent / "program")
    profiler = Profiler(lambda: environment.marker.operator, _serve_messages.__code__, job_paths)

    def handle_request(connection: Connection, frame: bytearray) -> None:
        if frame.startswith(PROFILE_PREFIX):
            profiler.handle_request(connection, frame)
        else:
            (value_server if frame.startswith(REQUEST_PREFIX) else segment_server).handle_request(connection, frame)

    peers.on_request = handle_request
    emit(WorkerHello(peers.address))
    _serve_messages(WorkerRuntime(environment, budget), inbox)


def _serve_messages(runtime: WorkerRuntime, inbox: SimpleQueue[Incoming | None]) -> NoReturn:
    while True:
        wait_s = min(_MAX_WAIT_S, runtime.run_next_task() - time.monotonic())
        message = None
        if wait_s > 0 and inbox.empty():
            with idle_signal, contextlib.suppress(Empty):
                message = inbox.get(timeout=wait_s)
        while True:
            if message is not None:
                runtime.handle_message(message)
            if inbox.empty():
                break
            message = inbox.get()
