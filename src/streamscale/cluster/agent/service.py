"""Assembles and runs a node agent."""

import asyncio
import fcntl
import secrets
import shutil
import signal
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing, contextmanager
from pathlib import Path

import structlog

from streamscale.cluster.agent.calls import CallServer
from streamscale.cluster.agent.condition import NodeCondition
from streamscale.cluster.agent.coordinator_links import CoordinatorLinks
from streamscale.cluster.agent.core_affinity import protect_busy_workers
from streamscale.cluster.agent.fork_server import ForkServerConfig
from streamscale.cluster.agent.forking import ForkClient
from streamscale.cluster.agent.launcher import WorkerLauncher
from streamscale.cluster.agent.node import Node
from streamscale.cluster.agent.packages import NodePackages
from streamscale.cluster.agent.priority import lower_worker_priority
from streamscale.cluster.agent.registration import keep_registered
from streamscale.cluster.agent.release import serve_release_requests
from streamscale.cluster.agent.watchdog import watch_workers
from streamscale.cluster.cluster_version import follow_cluster_version, join_cluster
from streamscale.cluster.config import AgentConfig
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S, AgentHello
from streamscale.cluster.records import NodeRecord, build_node_capacity
from streamscale.errors import InvalidInputError
from streamscale.storage.factory import open_store
from streamscale.transport.addresses import format_address
from streamscale.transport.credentials import load_credentials
from streamscale.versions import PROTOCOL_VERSION

WORKER_MODULE = "streamscale.engine.worker.main"
# An agent watches only for new coordinators. A failover goes to one that it is already connected to.
_METADATA_POLL_INTERVAL_S = 0.25

logger = structlog.get_logger()


class _DrainEndedError(Exception):
    """Makes the agent's task group cancel its tasks."""


async def run_agent(config: AgentConfig, worker_module: str = WORKER_MODULE) -> None:
    """Run until cancelled or, with config.drain_timeout_s, until the node is drained after SIGTERM.

    worker_module provides run_worker(WorkerConfig, socket).
    """
    access, capacity = config.access, build_node_capacity(config.size)
    credentials = load_credentials(Path(access.credentials_directory))
    credentials.validate_host(access.advertise_host)
    store = open_store(access.store_url)
    async with AsyncExitStack() as stack:
        metadata = open_metadata_store(access.metadata_url, credentials, _METADATA_POLL_INTERVAL_S)
        stack.push_async_callback(metadata.close)
        directory = stack.enter_context(_claim_worker_directory(Path(config.data_directory).absolute()))
        fork_config = ForkServerConfig(worker_module, store.url, credentials.tls)
        fork_client = stack.enter_context(closing(ForkClient(fork_config)))
        tasks = asyncio.TaskGroup()
        packages = NodePackages(directory.parent, store)
        launcher = WorkerLauncher(config, credentials, store, fork_client, directory, packages)
        node = Node(config.node_id, capacity, launcher, store, tasks)
        condition = NodeCondition(node, directory)
        listener = await serve_release_requests(
            credentials,
            access.bind_host,
            config.node_id,
            node.set_released,
            config.port,
            CallServer(packages, node, credentials).handle_frame,
        )
        stack.callback(listener.close)
        address = format_address(access.advertise_host, listener.port)
        record = NodeRecord(
            config.node_id,
            address,
            capacity,
            instance_id=secrets.token_hex(8),
            zone=access.zone,
            protocol_version=PROTOCOL_VERSION,
        )
        links = CoordinatorLinks(
            credentials,
            lambda: AgentHello(config.node_id, condition.get_status(), record.address, access.zone),
            node.handle_command,
        )
        await join_cluster(metadata)
        terminating = asyncio.Event()
        if config.drain_timeout_s:
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminating.set)
        try:
            async with tasks:
                tasks.create_task(fork_client.read_notices())
                tasks.create_task(follow_cluster_version(metadata))
                tasks.create_task(links.run(metadata))
                tasks.create_task(packages.run_installer())
                tasks.create_task(keep_registered(metadata, record, terminating, config.drain_timeout_s))
                tasks.create_task(
                    watch_workers(
                        node.list_workers, fork_client.server_pid, capacity.memory_bytes, config.hang_timeout_s
                    )
                )
                tasks.create_task(lower_worker_priority(node.list_workers, fork_client.server_pid, capacity.slot_count))
                tasks.create_task(protect_busy_workers(node.list_workers))
                tasks.create_task(_send_heartbeats(node, condition, links))
                tasks.create_task(node.host_speed.run(lambda: bool(node.list_workers())))
                await terminating.wait()
                await condition.drain_node(config.drain_timeout_s)
                raise _DrainEndedError
        except* _DrainEndedError:
            logger.info("agent exits after SIGTERM", worker_count=len(node.list_workers()))
        except* InvalidInputError as errors:
            raise errors.exceptions[0] from None


async def _send_heartbeats(node: Node, condition: NodeCondition, links: CoordinatorLinks) -> None:
    while True:
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        node.queue_metrics()
        node.check_store()
        condition.check_disk()
        links.send_heartbeats(condition.get_status())


@contextmanager
def _claim_worker_directory(data_directory: Path) -> Iterator[Path]:
    """Lock data_directory and empty its workers' state, which may have missed commits while no agent ran."""
    worker_directory = data_directory / "streamscale-workers"
    try:
        data_directory.mkdir(parents=True, exist_ok=True)
        lock_file = (data_directory / "agent.lock").open("w")
    except OSError as error:
        raise InvalidInputError(f"cannot use data directory {data_directory}: {error}") from error
    with lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"another agent is using data directory {data_directory}") from None
        shutil.rmtree(worker_directory, ignore_errors=True)
        worker_directory.mkdir(mode=0o700, exist_ok=True)
        try:
            yield worker_directory
        finally:
            shutil.rmtree(worker_directory, ignore_errors=True)
