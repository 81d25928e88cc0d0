"""The life cycle of one worker process, from its fork to the removal of its directory."""

import asyncio
import shutil
import signal
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from streamscale.cluster.agent.fork_server import TRACEBACK_FILE_NAME, TRACEBACK_SIGNAL
from streamscale.cluster.agent.forking import ForkClient, ForkedProcess
from streamscale.cluster.agent.oom_kills import read_oom_kill_count
from streamscale.cluster.agent.threads import list_thread_ids, read_thread_state
from streamscale.engine.worker.config import WorkerConfig, WorkerHello
from streamscale.engine.worker.progress import read_current_operator
from streamscale.error_messages import get_error_message
from streamscale.protocol.worker import WorkerEvent
from streamscale.redaction import mark_private
from streamscale.transport.connection import Connection
from streamscale.transport.endpoints import adopt_socket

_EXIT_TIMEOUT_S = 1.0
_MAX_TRACEBACK_CHARACTERS = 8000
_first_frame_decoder = msgspec.msgpack.Decoder(WorkerHello)
_event_decoder: msgspec.msgpack.Decoder[WorkerEvent] = msgspec.msgpack.Decoder(WorkerEvent)


class WorkerExit(msgspec.Struct, frozen=True):
    reason: str
    is_persistent: bool
    is_node_fault: bool = False
    is_exhausted: bool = False
    is_user_space_kill: bool = False


class WorkerProcess:
    def __init__(self, directory: Path, on_event: Callable[[WorkerEvent], None]) -> None:
        self.state_directory = directory / "state"
        self.address = ""
        self.exit: WorkerExit | None = None
        # Set once either address or exit is known.
        self.start_finished = asyncio.Event()
        # Advanced by the watchdog, not read from a clock, so that a pause of the whole node is not a hang.
        self.silence_s = 0.0
        self._was_stopped = False
        self._directory = directory
        self._on_event = on_event
        self._process: ForkedProcess | None = None
        self._connection: Connection | None = None
        self._queued_frames: list[bytes] = []
        self._kill_reason = ""
        self._initial_oom_kill_count = read_oom_kill_count()

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process else None

    @property
    def is_killed(self) -> bool:
        return bool(self._kill_reason)

    def is_runnable(self) -> bool:
        """Return whether any thread runs, waits for a core, or is stopped, as by a CPU limiter."""
        if (pid := self.pid) is None:
            return False
        return read_thread_state(pid, pid) in (b"R", b"T") or any(
            read_thread_state(pid, thread_id) == b"R" for thread_id in list_thread_ids(pid) if thread_id != pid
        )

    def add_silence(self, duration_s: float) -> float:
        """Return the total since the worker's last frame."""
        self.silence_s += duration_s
        return self.silence_s

    def kill_stopped(self) -> None:
        self._was_stopped = not self.is_killed
        self.kill("was stopped by a signal, and killed")

    def send_frame(self, frame: bytes) -> None:
        if self._connection:
            self._connection.send([frame])
        else:
            self._queued_frames.append(frame)

    def kill(self, reason: str, dumps_traceback: bool = False) -> None:
        self._kill_reason = self._kill_reason or reason
        if self._process:
            self._process.send_signal(TRACEBACK_SIGNAL if dumps_traceback else signal.SIGKILL)
            asyncio.get_running_loop().call_later(_EXIT_TIMEOUT_S, self._process.send_signal, signal.SIGKILL)

    async def run(self, fork_client: ForkClient, config: Awaitable[WorkerConfig]) -> WorkerExit:
        """Start the process and wait for its exit."""
        try:
            self.exit = await self._run_process(fork_client, await config)
        except Exception as error:
            self.kill("failed to start")
            self.exit = WorkerExit(f"could not start: {get_error_message(error)}", is_persistent=True)
        self.start_finished.set()
        return self.exit

    async def remove_directory(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    async def _run_process(self, fork_client: ForkClient, config: WorkerConfig) -> WorkerExit:
        # A busy disk must not delay the agent's heartbeats.
        await asyncio.to_thread(self.state_directory.mkdir, parents=True)
        agent_socket, child_socket = socket.socketpair()
        with child_socket:
            process = self._process = await fork_client.fork_process(child_socket)
        if self.is_killed:
            process.send_signal(signal.SIGKILL)
        closed: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        self._connection = await adopt_socket(agent_socket, self._handle_frame, closed.set_result)
        for frame in [msgspec.msgpack.encode(config), *self._queued_frames]:
            self.send_frame(frame)
        self._queued_frames.clear()
        await asyncio.wait([closed, process.exit_code], return_when=asyncio.FIRST_COMPLETED)
        # The last frames may be unread, or a subprocess of user code may keep the socket open.
        await asyncio.wait([closed, process.exit_code], timeout=_EXIT_TIMEOUT_S)
        self._connection.abort()
        process.send_signal(signal.SIGKILL)
        return await asyncio.to_thread(self._describe_exit, await asyncio.shield(process.exit_code))

    def _handle_frame(self, _connection: Connection, frame: bytearray) -> None:
        self.silence_s = 0.0
        if self.address:
            self._on_event(_event_decoder.decode(frame))
        else:
            self.address = _first_frame_decoder.decode(frame).address
            self.start_finished.set()

    def _describe_exit(self, exit_code: int) -> WorkerExit:
        if self._was_stopped:
            return WorkerExit(self._kill_reason, is_persistent=False, is_node_fault=True)
        cause = f"exited with status {exit_code}" if exit_code >= 0 else f"was killed by signal {-exit_code}"
        operator = read_current_operator(self.state_directory)
        location = f" in operator {operator!r}" if operator else ""
        stacks = ""
        with suppress(OSError):
            stacks = (self._directory / TRACEBACK_FILE_NAME).read_text(errors="replace")[-_MAX_TRACEBACK_CHARACTERS:]
        is_external_kill = not self.is_killed and -exit_code in (signal.SIGKILL, signal.SIGTERM)
        oom_kill_count = read_oom_kill_count()
        may_be_oom_kill = oom_kill_count is None or oom_kill_count != self._initial_oom_kill_count
        return WorkerExit(
            f"{self._kill_reason or cause}{location}\n{mark_private(stacks.strip())}".strip(),
            is_persistent=not is_external_kill,
            is_exhausted=self.is_killed,
            is_user_space_kill=is_external_kill and not may_be_oom_kill,
        )
