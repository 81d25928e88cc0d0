"""The controller process. It serves HTTP throughout, and alternates between standby and leader."""

import asyncio
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import structlog
from aiohttp import web

from streamscale.cluster.client import format_api_url
from streamscale.cluster.cluster_version import follow_cluster_version, join_cluster
from streamscale.cluster.config import ControllerConfig
from streamscale.cluster.controller.election import Election
from streamscale.cluster.controller.http_server import ApiServer
from streamscale.cluster.controller.leader import Leader, start_leader
from streamscale.cluster.controller.successor import wait_for_end_of_term
from streamscale.cluster.metadata.base import MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.store_binding import bind_store
from streamscale.errors import InvalidInputError
from streamscale.storage.base import StoreUnavailableError
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import Credentials, load_credentials
from streamscale.transport.tokens import get_token_kind

SHUTDOWN_TIMEOUT_S = 1.0
# A submission waits for five store requests, so the default of a thread per core would limit their rate.
IO_THREAD_COUNT = 32

logger = structlog.get_logger()


async def run_controller(config: ControllerConfig) -> None:
    """Run until cancelled."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(IO_THREAD_COUNT))
    credentials = load_credentials(Path(config.access.credentials_directory))
    if (kind := get_token_kind(credentials.token)) != "cluster":
        raise InvalidInputError(f"{config.access.credentials_directory} has a {kind} token; expected the cluster's")
    store = open_store(config.access.store_url)
    metadata = open_metadata_store(config.access.metadata_url, credentials)
    election = Election(metadata, config.controller_id)
    leader: Leader | None = None
    application = ApiServer(election, credentials, lambda: leader).create_application()
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    async with AsyncExitStack() as resources:
        resources.push_async_callback(metadata.close)
        resources.push_async_callback(runner.cleanup)
        url = await _start_listening(runner, config, credentials)
        logger.info("controller started", url=url)
        await join_cluster(metadata)
        await resources.enter_async_context(_follow_version(metadata))
        while True:
            term = await election.acquire_leadership(url)
            try:
                # The API also runs while the checkpoint store is down; a coordinator then binds it later.
                with suppress(StoreUnavailableError):
                    await bind_store(metadata, store)
                async with start_leader(config, term, store, credentials) as leader:
                    logger.info("became the leader", job_count=len(leader.table.jobs))
                    await wait_for_end_of_term(election, term, credentials)
            except* MetadataUnavailableError:
                logger.warning("cannot load the cluster's records")
            finally:
                leader = None
                await asyncio.shield(term.lease.revoke())
            logger.warning("no longer the leader")


@asynccontextmanager
async def _follow_version(metadata: MetadataStore) -> AsyncIterator[None]:
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow_cluster_version(metadata))
            yield
    except* Exception as errors:
        raise errors.exceptions[0] from None


async def _start_listening(runner: web.AppRunner, config: ControllerConfig, credentials: Credentials) -> str:
    host = config.access.bind_host
    await runner.setup()
    try:
        await web.TCPSite(runner, host, config.port, ssl_context=credentials.get_server_context(host)).start()
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {host} port {config.port}: {error.strerror}") from error
    return format_api_url(config.access.advertise_host, runner.addresses[0][1], credentials)
