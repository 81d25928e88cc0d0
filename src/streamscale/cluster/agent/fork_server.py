"""The process from which workers are forked: python -m streamscale.cluster.agent.fork_server DESCRIPTOR CONFIG

It imports the modules, opens the store and loads the certificate once. It has no threads, so a worker starts in
milliseconds and shares that memory. See journal/fork-server.md.
"""

import faulthandler
import gc
import importlib
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import traceback
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import NoReturn

import msgspec
import numpy.random

from streamscale.cluster.version_sharing import inherit_cluster_version
from streamscale.engine.worker.config import WorkerConfig, open_worker_store
from streamscale.errors import InvalidInputError
from streamscale.logs import configure_logging
from streamscale.submission import requirements
from streamscale.transport.addresses import LOOPBACK_HOST
from streamscale.transport.connection import read_frame_blocking
from streamscale.transport.credentials import Credentials, TlsFiles

# (pid, whether the process has exited, its exit code or the negated signal number)
PROCESS_NOTICE = struct.Struct("<i?i")
# A worker that crashes, or gets this signal, writes its stacks to this file beside its state directory and exits.
TRACEBACK_SIGNAL = signal.SIGUSR1
TRACEBACK_FILE_NAME = "traceback.txt"
_RESTART_ARGUMENT = "--restarted-worker"
# Every worker would import these later: for its job file, and to resolve its address.
_LAZY_MODULES = ("streamscale.api.public", "encodings.idna")
_WORKER_OOM_SCORE_INCREMENT = 500
_MAX_OOM_SCORE_ADJUSTMENT = 1000


class ForkServerConfig(msgspec.Struct, frozen=True):
    worker_module: str  # it provides run_worker
    store_url: str
    tls: TlsFiles | None


class _Server:
    def __init__(self, control_socket: socket.socket, worker_module: ModuleType) -> None:
        self._control_socket = control_socket
        self._worker_module = worker_module
        self._signal_reader, self._signal_writer = socket.socketpair()
        self._child_pids: set[int] = set()

    def serve_requests(self) -> None:
        """Fork for each socket that the agent sends. Kill every worker when the agent exits."""
        self._signal_writer.setblocking(False)
        signal.set_wakeup_fd(self._signal_writer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        with suppress(ConnectionError):
            while self._handle_next_event():
                pass
        for pid in self._child_pids:
            os.kill(pid, signal.SIGKILL)
        for pid in self._child_pids:
            os.waitpid(pid, 0)

    def _handle_next_event(self) -> bool:
        poller = select.poll()  # The inherited socket's descriptor can exceed the limit of select.select.
        for each in (self._control_socket, self._signal_reader):
            poller.register(each, select.POLLIN)
        if self._signal_reader.fileno() in dict(poller.poll()):
            self._signal_reader.recv(4096)
            self._reap_children()
            return True
        _, descriptors, _, _ = socket.recv_fds(self._control_socket, 1, 1)
        for descriptor in descriptors:
            with socket.socket(fileno=descriptor) as agent_socket:
                pid = os.fork()
                if pid == 0:
                    self._run_child(agent_socket)
            self._child_pids.add(pid)
            self._control_socket.sendall(PROCESS_NOTICE.pack(pid, False, 0))
        return bool(descriptors)

    def _reap_children(self) -> None:
        while self._child_pids:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            self._child_pids.discard(pid)
            self._control_socket.sendall(PROCESS_NOTICE.pack(pid, True, os.waitstatus_to_exitcode(status)))

    def _run_child(self, agent_socket: socket.socket) -> NoReturn:
        try:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            for inherited_socket in (self._control_socket, self._signal_reader, self._signal_writer):
                inherited_socket.close()
            _run_worker(self._worker_module, agent_socket)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)


def _run_worker(worker_module: ModuleType, agent_socket: socket.socket) -> None:
    numpy.random.seed()
    with suppress(OSError):
        # If memory runs out before the agent notices, the kernel must kill a worker and not the agent.
        # The value is inherited from the agent, and Kubernetes gives a container up to 999.
        path = Path("/proc/self/oom_score_adj")
        path.write_text(str(min(_MAX_OOM_SCORE_ADJUSTMENT, int(path.read_text()) + _WORKER_OOM_SCORE_INCREMENT)))
    config = msgspec.msgpack.decode(read_frame_blocking(agent_socket), type=WorkerConfig)
    if config.package_directory and requirements.needs_new_process(Path(config.package_directory)):
        _restart_worker(worker_module, config, agent_socket)
    _serve_agent(worker_module, config, agent_socket)


def _restart_worker(worker_module: ModuleType, config: WorkerConfig, agent_socket: socket.socket) -> NoReturn:
    """Import the job's versions of the engine's packages. The process stays a child of the fork server."""
    with tempfile.TemporaryFile(dir=config.state_directory) as config_file:
        config_file.write(msgspec.msgpack.encode(config))
        config_file.seek(0)
        descriptors = agent_socket.fileno(), config_file.fileno()
        for descriptor in descriptors:
            os.set_inheritable(descriptor, True)
        arguments = ["-P", "-m", __spec__.name, _RESTART_ARGUMENT, worker_module.__name__, *map(str, descriptors)]
        environment = requirements.build_process_environment(Path(config.package_directory))
        os.execve(sys.executable, [sys.executable, *arguments], environment)


def _serve_agent(worker_module: ModuleType, config: WorkerConfig, agent_socket: socket.socket) -> None:
    agent_socket.set_inheritable(False)
    if config.package_directory:
        requirements.activate_packages(Path(config.package_directory))
    configure_logging("worker", node=config.slot.node_id, job=config.job_name, slot=config.slot.index)
    with Path(config.state_directory).with_name(TRACEBACK_FILE_NAME).open("w") as traceback_file:
        faulthandler.enable(traceback_file)
        faulthandler.register(TRACEBACK_SIGNAL, traceback_file, chain=True)
        try:
            worker_module.run_worker(config, agent_socket)
        except BaseException:
            traceback.print_exc(file=traceback_file)


def _preload_worker(config: ForkServerConfig) -> ModuleType:
    """Do what each worker would repeat. See journal/mass-restarts.md."""
    worker_module, *_ = [importlib.import_module(name) for name in (config.worker_module, *_LAZY_MODULES)]
    with suppress(InvalidInputError):  # The agent reports it.
        open_worker_store(config.store_url)
        Credentials("", config.tls).get_server_context(LOOPBACK_HOST)
    return worker_module


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole process group; the agent handles it.
    inherit_cluster_version()
    if sys.argv[1] == _RESTART_ARGUMENT:
        with open(int(sys.argv[4]), "rb") as config_file:
            config = msgspec.msgpack.decode(config_file.read(), type=WorkerConfig)
        _serve_agent(importlib.import_module(sys.argv[2]), config, socket.socket(fileno=int(sys.argv[3])))
        os._exit(1)
    worker_module = _preload_worker(msgspec.json.decode(sys.argv[2], type=ForkServerConfig))
    # A collection in a worker would otherwise write to, and so copy, every page that holds an imported object.
    gc.freeze()
    _Server(socket.socket(fileno=int(sys.argv[1])), worker_module).serve_requests()


if __name__ == "__main__":
    main()
