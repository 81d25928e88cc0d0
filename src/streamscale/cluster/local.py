"""A whole cluster as processes on this machine, for `up`, `bench` and tests."""

import os
import socket
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from streamscale.cluster.client import ClusterClient, format_api_url
from streamscale.cluster.config import (
    AgentConfig,
    ClusterAccess,
    ControllerConfig,
    CoordinatorConfig,
    LocalProviderConfig,
    NodeSize,
    ProviderConfig,
    RoleConfig,
)
from streamscale.cluster.processes import (
    ClusterDirectory,
    LaunchSpec,
    RoleProcess,
    acquire_exclusive_lock,
    list_processes,
)
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.logs import write_diagnostic
from streamscale.storage.durable_files import write_atomically
from streamscale.transport.addresses import LOOPBACK_HOST
from streamscale.transport.credentials import create_credentials, load_credentials

STARTUP_TIMEOUT_S = 60.0
# The time that an agent process needs to start and register, when no longer delay is set.
AGENT_STARTUP_S = 0.5


@dataclass(frozen=True, kw_only=True)
class LocalClusterOptions:
    metadata_url: str | None = None  # default: SQLite in the cluster directory
    store_url: str | None = None  # default: a subdirectory of the cluster directory
    credentials_directory: Path | None = None  # default: created in the cluster directory
    environment: Mapping[str, str] = field(default_factory=dict)  # added for every process, e.g. AWS_*
    bind_host: str = LOOPBACK_HOST
    advertise_host: str = LOOPBACK_HOST
    port: int = 0  # of the first controller's API; 0 picks a free port
    provider: ProviderConfig | None = None  # default: local agent processes
    node_size: NodeSize = field(default_factory=NodeSize)
    zones: tuple[str, ...] = ()  # nodes are spread over them, and coordinators take them in turn
    max_nodes: int = 8
    min_nodes: int = 0
    min_spare_slots: int = 0
    controller_count: int = 1
    coordinator_count: int = 1  # with 2 or more, another one takes over the shards of a lost coordinator
    time_scale: float = 1.0
    node_startup_s: float = 0.0  # wall-clock delay before a requested agent starts
    min_billing_s: float = 0.0  # wall-clock


class LocalCluster:
    """A context manager. No process of the cluster outlives it, or the process that entered it.

    Entering a directory that was used before resumes its jobs.
    """

    def __init__(self, directory: Path, options: LocalClusterOptions) -> None:
        self.directory = ClusterDirectory(directory.resolve())
        self.options = options
        self.access = ClusterAccess(
            metadata_url=options.metadata_url or f"sqlite://{self.directory.root / 'metadata.db'}",
            store_url=options.store_url or str(self.directory.root / "store"),
            credentials_directory=str(options.credentials_directory or self.directory.credentials),
            bind_host=options.bind_host,
            advertise_host=options.advertise_host,
        )
        self.controllers: list[RoleProcess] = []
        self.coordinators: list[RoleProcess] = []
        self.controller_urls: list[str] = []
        self._resources = ExitStack()
        self._port_reservations = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            self._acquire_directory(resources)
            resources.callback(self._remove_processes)
            self.set_node_startup_delay(self.options.node_startup_s)
            for _ in range(self.options.coordinator_count):
                self.start_coordinator()
            for _ in range(self.options.controller_count):
                self.start_controller()
            self._wait_for_leader()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def create_client(self, timeout_s: float = 30.0) -> ClusterClient:
        return ClusterClient(lambda: self.controller_urls, self.credentials, timeout_s)

    def start_controller(self) -> RoleProcess:
        options, name = self.options, f"controller-{len(self.controllers)}"
        local_provider = LocalProviderConfig(cluster_directory=str(self.directory.root))
        config = ControllerConfig(
            access=self.access,
            controller_id=name,
            port=self._reserve_port(0 if self.controllers else options.port),
            provider=options.provider or local_provider,
            node_size=options.node_size,
            node_zones=options.zones,
            max_nodes=options.max_nodes,
            min_nodes=options.min_nodes,
            min_spare_slots=options.min_spare_slots,
            time_scale=options.time_scale,
            node_startup_s=max(options.node_startup_s, AGENT_STARTUP_S),
            min_billing_s=options.min_billing_s,
        )
        self.controller_urls.append(format_api_url(options.advertise_host, config.port, self.credentials))
        write_atomically(self.directory.controller_urls, "".join(f"{url}\n" for url in self.controller_urls).encode())
        self.controllers.append(self._start_process(name, config))
        return self.controllers[-1]

    def start_coordinator(self) -> RoleProcess:
        name = f"coordinator-{len(self.coordinators)}"
        zones = self.options.zones or ("",)
        access = replace(self.access, zone=zones[len(self.coordinators) % len(zones)])
        self.coordinators.append(self._start_process(name, CoordinatorConfig(access=access, coordinator_id=name)))
        return self.coordinators[-1]

    def restart_exited_processes(self) -> None:
        """A process that cannot start, such as on a full disk, is left for the next call."""
        for process in self.controllers + self.coordinators:
            if not process.is_running():
                write_diagnostic(f"{process.name} exited and is being restarted; see {process.log_path}")
                try:
                    process.start()
                except OSError as error:
                    write_diagnostic(f"cannot restart {process.name} yet: {error}")

    def get_agents(self) -> dict[str, RoleProcess]:
        """Return the agent of each node that has not been released, by node ID."""
        processes = list_processes(self.directory, self.options.environment)
        return {process.name: process for process in processes if isinstance(process.spec.config, AgentConfig)}

    def set_node_startup_delay(self, delay_s: float) -> None:
        """Change the delay of later node requests. Controllers still expect options.node_startup_s."""
        write_atomically(self.directory.node_startup_delay, str(delay_s).encode())

    def _acquire_directory(self, resources: ExitStack) -> None:
        directory = self.directory
        try:
            directory.root.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not any(directory.root.iterdir()):
                with suppress(PermissionError):  # a mounted volume can belong to another user
                    directory.root.chmod(0o700)
            if not acquire_exclusive_lock(resources.enter_context(directory.owner_lock.open("w"))):
                raise InvalidInputError(f"a cluster is already running in {directory.root}")
            for path in (directory.processes, directory.logs, directory.nodes, directory.root / "store"):
                path.mkdir(exist_ok=True)
                path.chmod(0o700)  # A root that already holds files keeps its mode.
            self._remove_processes()
            directory.owner_fifo.unlink(missing_ok=True)
            os.mkfifo(directory.owner_fifo, 0o600)
            resources.callback(os.close, os.open(directory.owner_fifo, os.O_RDWR))
        except OSError as error:
            raise InvalidInputError(f"cannot use {directory.root} as the cluster directory: {error}") from error
        resources.enter_context(self._port_reservations)
        given_directory = self.options.credentials_directory
        self.credentials = (
            load_credentials(given_directory) if given_directory else create_credentials(directory.credentials)
        )
        self.credentials.validate_host(self.options.bind_host)

    def _reserve_port(self, port: int) -> int:
        """Bind port without listening, so that the kernel gives it to no other process while its controller is down."""
        host = self.options.bind_host
        reservation = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        self._port_reservations.enter_context(reservation)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind((host, port))
        except OSError as error:
            raise InvalidInputError(f"cannot listen on {host} port {port}: {error.strerror}") from error
        bound_port: int = reservation.getsockname()[1]
        return bound_port

    def _start_process(self, name: str, config: RoleConfig) -> RoleProcess:
        process = RoleProcess(self.directory, name, LaunchSpec(config), self.options.environment)
        process.start()
        return process

    def _wait_for_leader(self) -> None:
        client, deadline_s = self.create_client(timeout_s=0.5), time.monotonic() + STARTUP_TIMEOUT_S
        while self.controllers:
            for process in self.controllers + self.coordinators:
                if not process.is_running():
                    log_tail = process.log_path.read_text(errors="replace")[-2000:].strip()
                    raise ClusterUnavailableError(f"{process.name} exited during start-up: {log_tail}")
            try:
                client.get_cluster_status()
                return
            except ClusterUnavailableError:
                if time.monotonic() > deadline_s:
                    raise

    def _remove_processes(self) -> None:
        self.directory.controller_urls.unlink(missing_ok=True)
        # Controllers and coordinators go first, so that none of them reacts to the loss of an agent.
        for process in self.controllers + self.coordinators:
            process.kill()
        with ThreadPoolExecutor() as executor:
            list(executor.map(RoleProcess.remove, list_processes(self.directory)))
