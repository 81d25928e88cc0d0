"""The agent's side of the fork server."""

import asyncio
import os
import socket
import subprocess
import sys
from contextlib import suppress

import msgspec
import psutil

from streamscale.cluster.agent import fork_server
from streamscale.hash_seed import HASH_SEED_ENVIRONMENT

# A worker has one slot, so libraries must not start a thread for each core of the machine.
_WORKER_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "TOKIO_WORKER_THREADS": "2",
    # glibc then reuses the buffers of earlier batches instead of faulting in new pages (journal/exchange.md).
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
    "MALLOC_ARENA_MAX": "1",
    **HASH_SEED_ENVIRONMENT,
}


class ForkedProcess:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.exit_code: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._process: psutil.Process | None = None
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(pid)

    def send_signal(self, signal_number: int) -> None:
        """psutil checks that the PID has not been reused."""
        if self._process and not self.exit_code.done():
            with suppress(psutil.NoSuchProcess):
                self._process.send_signal(signal_number)


class ForkClient:
    def __init__(self, config: fork_server.ForkServerConfig) -> None:
        self._socket, server_socket = socket.socketpair()
        with server_socket:
            arguments = str(server_socket.fileno()), msgspec.json.encode(config).decode()
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", fork_server.__name__, *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=[server_socket.fileno()],
                env={**_WORKER_ENVIRONMENT, **os.environ},
            )
        self._socket.setblocking(False)
        self.server_pid = self._server.pid
        self._request_lock = asyncio.Lock()
        self._started: asyncio.Queue[ForkedProcess] = asyncio.Queue()

    async def fork_process(self, child_socket: socket.socket) -> ForkedProcess:
        """Fork a worker, which reads its WorkerConfig as the first frame on child_socket. Do not cancel the call."""
        async with self._request_lock:
            socket.send_fds(self._socket, [b"\0"], [child_socket.fileno()])
            return await self._started.get()

    async def read_notices(self) -> None:
        """Run for as long as the agent does. Raise if the fork server exits."""
        running: dict[int, ForkedProcess] = {}
        reader, writer = await asyncio.open_unix_connection(sock=self._socket.dup())
        try:
            while True:
                notice = await reader.readexactly(fork_server.PROCESS_NOTICE.size)
                pid, has_exited, exit_code = fork_server.PROCESS_NOTICE.unpack(notice)
                if has_exited:
                    running.pop(pid).exit_code.set_result(exit_code)
                else:
                    running[pid] = ForkedProcess(pid)
                    self._started.put_nowait(running[pid])
        except (asyncio.IncompleteReadError, ConnectionError):
            raise RuntimeError(f"the fork server exited with status {self._server.wait()}") from None
        finally:
            writer.close()

    def close(self) -> None:
        """Return once the fork server has killed all workers and exited."""
        with self._socket, suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._server.wait()
