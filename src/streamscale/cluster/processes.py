"""The role processes of a cluster on one machine. Any process that knows the cluster directory can control them."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

import msgspec

from streamscale.cluster.config import AgentConfig, ClusterAccess, NodeSize, RoleConfig
from streamscale.storage.durable_files import write_atomically

KILL_POLL_INTERVAL_S = 0.005


@dataclass(frozen=True)
class ClusterDirectory:
    """The layout of a local cluster's files."""

    root: Path

    @property
    def credentials(self) -> Path:
        return self.root / "credentials"

    @property
    def processes(self) -> Path:
        return self.root / "processes"

    @property
    def logs(self) -> Path:
        return self.root / "logs"

    @property
    def nodes(self) -> Path:
        return self.root / "nodes"

    @property
    def owner_lock(self) -> Path:
        return self.root / "owner.lock"

    @property
    def owner_fifo(self) -> Path:
        """Only the cluster's owner has it open for writing, so readers get end-of-file when the owner exits."""
        return self.root / "owner.fifo"

    @property
    def controller_urls(self) -> Path:
        """One URL per line."""
        return self.root / "controllers.txt"

    @property
    def node_startup_delay(self) -> Path:
        return self.processes / "node-startup-delay-s.txt"

    def read_controller_urls(self) -> list[str]:
        with contextlib.suppress(FileNotFoundError):
            return self.controller_urls.read_text().split()
        return []


class LaunchSpec(msgspec.Struct, frozen=True):
    config: RoleConfig
    start_time_s: float = 0.0  # Unix time before which the role does not start


class RoleProcess:
    """One controller, coordinator or agent, with its descendants, as a process group.

    The process holds a lock on its PID file for as long as it lives, so a reused PID is never signalled.
    """

    def __init__(
        self, directory: ClusterDirectory, name: str, spec: LaunchSpec, environment: Mapping[str, str] | None = None
    ) -> None:
        self.name = name
        self.spec = spec
        self.log_path = directory.logs / f"{name}.log"
        self.data_directory = directory.nodes / name
        self._directory = directory
        self._environment = environment or {}
        self._spec_path = directory.processes / f"{name}.json"
        self.pid_path = directory.processes / f"{name}.pid"

    def start(self) -> None:
        """Start the process, unless it is running."""
        with self.pid_path.open("a") as pid_file, self.log_path.open("ab") as log_file:
            if not acquire_exclusive_lock(pid_file):
                return
            pid_file.truncate(0)
            write_atomically(self._spec_path, msgspec.json.encode(self.spec))
            arguments = [str(self._directory.root), self.name, str(pid_file.fileno())]
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", "streamscale.cluster.role_main", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={
                    **os.environ,
                    **self._environment,
                    "STREAMSCALE_PID_FILE": str(self.pid_path),
                },
                pass_fds=[pid_file.fileno()],
                start_new_session=True,
            )
        threading.Thread(target=process.wait, name=f"wait-{self.name}", daemon=True).start()

    def is_running(self) -> bool:
        return is_locked(self.pid_path)

    def get_pid(self) -> int | None:
        """Return the PID, which is also the process group ID, or None if the process is not running."""
        while self.is_running():
            with contextlib.suppress(FileNotFoundError):
                if text := self.pid_path.read_text():
                    return int(text)
            time.sleep(KILL_POLL_INTERVAL_S)  # the process is starting, and writes its PID first
        return None

    def kill(self) -> None:
        """Send SIGKILL, and wait until the process has exited."""
        while self._send_signal(signal.SIGKILL):
            time.sleep(KILL_POLL_INTERVAL_S)

    def wipe(self) -> None:
        """Kill the process and delete its data directory."""
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def remove(self) -> None:
        """Wipe the process and unregister it."""
        self.wipe()
        self.pid_path.unlink(missing_ok=True)
        self._spec_path.unlink(missing_ok=True)

    def pause(self) -> None:
        self._send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._send_signal(signal.SIGCONT)

    def _send_signal(self, signal_number: int) -> bool:
        pid = self.get_pid()
        if pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)
        return pid is not None


def create_agent_process(
    directory: ClusterDirectory,
    access: ClusterAccess,
    node_id: str,
    size: NodeSize,
    start_time_s: float = 0.0,
    environment: Mapping[str, str] | None = None,
) -> RoleProcess:
    config = AgentConfig(access=access, node_id=node_id, data_directory=str(directory.nodes / node_id), size=size)
    return RoleProcess(directory, node_id, LaunchSpec(config, start_time_s), environment)


def _try_lock(file: TextIO, operation: int) -> bool:
    try:
        fcntl.flock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def acquire_exclusive_lock(file: TextIO) -> bool:
    """Return False if another holder has the exclusive lock. The brief shared lock of is_locked is waited out."""
    while not _try_lock(file, fcntl.LOCK_EX):
        if is_locked(Path(file.name)):
            return False
    return True


def is_locked(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError), path.open() as file:
        return not _try_lock(file, fcntl.LOCK_SH)
    return False


def load_process(
    directory: ClusterDirectory, name: str, environment: Mapping[str, str] | None = None
) -> RoleProcess | None:
    try:
        spec = msgspec.json.decode((directory.processes / f"{name}.json").read_bytes(), type=LaunchSpec)
    except FileNotFoundError:
        return None
    return RoleProcess(directory, name, spec, environment)


def list_processes(directory: ClusterDirectory, environment: Mapping[str, str] | None = None) -> list[RoleProcess]:
    names = sorted(path.stem for path in directory.processes.glob("*.json"))
    return [process for name in names if (process := load_process(directory, name, environment))]
