"""The coordinator process: drives CoordinatorCore with sockets, timers and the two stores."""

import asyncio
import itertools
import signal
import time
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

import structlog

from streamscale.cluster.agent.store_monitor import StoreMonitor
from streamscale.cluster.cluster_version import follow_cluster_version, join_cluster
from streamscale.cluster.config import CoordinatorConfig
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.recovery.liveness import CHECK_INTERVAL_S, MAX_SILENCE_TIMEOUT_S
from streamscale.cluster.coordinator.service.clock import SteadyClock
from streamscale.cluster.coordinator.service.connections import InboundConnections
from streamscale.cluster.coordinator.service.garbage_process import supervise_collector
from streamscale.cluster.coordinator.service.job_records import JobRecords
from streamscale.cluster.coordinator.service.leases import ShardLeases
from streamscale.cluster.coordinator.service.peers import PeerMonitor
from streamscale.cluster.coordinator.service.shard_runner import ShardEnvironment, ShardRunner
from streamscale.cluster.metadata.base import MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S, PeerStatus, SummaryBatch
from streamscale.cluster.records import JobRecord
from streamscale.cluster.store_binding import verify_store_binding
from streamscale.cluster.store_probe import probe_write
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectStore, StoreError, StoreUnavailableError
from streamscale.storage.factory import open_store
from streamscale.transport.addresses import format_address
from streamscale.transport.credentials import Credentials, load_credentials
from streamscale.transport.endpoints import connect, listen
from streamscale.versions import LOG_FORMAT

_TICKS_PER_S = round(1 / CHECK_INTERVAL_S)
_STORE_PROBE_TIMEOUT_S = 2.0
_ABANDONED_CLAIM_TIMEOUT_S = 5.0
# A shard's jobs wait this long for the last checkpoint of the slowest, and as long again for the shard to move.
_HANDOVER_TIMEOUT_S = 2.0
_HANDOVER_POLL_INTERVAL_S = 0.02
_TERM_RENEWAL_INTERVAL_S = 5.0

logger = structlog.get_logger()


async def run_coordinator(config: CoordinatorConfig) -> None:
    """Run until cancelled. SIGTERM cancels it once its jobs have committed what they have read."""
    credentials = load_credentials(Path(config.access.credentials_directory))
    store = open_store(config.access.store_url)
    metadata = open_metadata_store(config.access.metadata_url, credentials)
    try:
        await join_cluster(metadata)
        is_verified = await _verify_store(metadata, store)
        service = _Service(config, store, metadata, credentials)
        if not is_verified:
            service.defer_store_verification()
        await service.run()
    except* InvalidInputError as errors:
        raise errors.exceptions[0] from None
    finally:
        await metadata.close()


async def _verify_store(metadata: MetadataStore, store: ObjectStore) -> bool:
    """Return False if store rejects the writes of verify_preconditions, as a full one does."""
    while True:
        try:
            await verify_store_binding(metadata, store)
            break
        except (StoreUnavailableError, MetadataUnavailableError) as error:
            logger.warning("waiting for a store", error=str(error))
            await asyncio.sleep(1.0)
    try:
        await asyncio.to_thread(store.verify_preconditions)
    except StoreUnavailableError as error:
        logger.warning("cannot write to the checkpoint store", error=str(error))
        return False
    return True


class _Service:
    def __init__(
        self, config: CoordinatorConfig, store: ObjectStore, metadata: MetadataStore, credentials: Credentials
    ) -> None:
        self._credentials = credentials
        self._metadata = metadata
        self._config = config
        self._get_time_s = SteadyClock().get_time_s
        self._core = CoordinatorCore(self._get_time_s(), time.time)
        self._has_events = asyncio.Event()
        self._connections = InboundConnections(self._core, self._get_time_s, self._has_events.set)
        self._records = JobRecords(metadata, self._handle_record, self._core.remove_job)
        self._environment = ShardEnvironment(
            config.coordinator_id, self._core, store, self._records, self._get_time_s, self._has_events.set
        )
        self._store_monitor = StoreMonitor(store)
        self._peers = PeerMonitor(credentials, self._adopt_shards)
        self._leases = ShardLeases(
            metadata,
            config.coordinator_id,
            self._core.job_names,
            self._set_shards,
            self._peers.is_run_by_peer,
            lambda shard: self._core.has_lagging_job(shard, self._get_time_s()) or self._core.has_rescaling_job(shard),
            partial(self._peers.get_isolation, config.coordinator_id),
            lambda shard: bool(self._core.job_names.get(shard)),
            lambda shard: self._prepare_handover([shard]),
        )
        self._runners: dict[str, tuple[ShardRunner, asyncio.Task[None]]] = {}
        self._log_formats: dict[str, int] = {}  # by shard: the written version when its runner started
        self._tasks = asyncio.TaskGroup()

    def defer_store_verification(self) -> None:
        """Until the store accepts writes, report its error and collect garbage, but claim no log."""
        self._environment.verify_store = cache(self._environment.store.verify_preconditions)
        self._store_monitor.test_writes()  # Otherwise a peer takes this one for healthy, and releases its shards.

    async def run(self) -> None:
        access, connections = self._config.access, self._connections
        listener = await listen(
            self._credentials,
            connections.handle_hello,
            connections.handle_close,
            host=access.bind_host,
            port=self._config.port,
        )
        try:
            await self._records.mirror.start()
            async with self._tasks as tasks:
                tasks.create_task(self._leases.run(format_address(access.advertise_host, listener.port)))
                tasks.create_task(follow_cluster_version(self._metadata))
                tasks.create_task(self._renew_outdated_terms())
                tasks.create_task(self._run_ticks())
                tasks.create_task(self._confirm_store_faults())
                tasks.create_task(self._peers.run(self._leases.list_peer_addresses))
                list_standby_shards = partial(self._peers.list_standby_shards, self._config.coordinator_id, access.zone)
                tasks.create_task(self._environment.standby.run(list_standby_shards))
                tasks.create_task(supervise_collector(access.store_url, self._owns_first_shard))
                tasks.create_task(self._hand_over_on_signal(asyncio.current_task()))
                await self._drive_core()
        finally:
            self._records.mirror.close()
            listener.close()

    async def _hand_over_on_signal(self, main_task: asyncio.Task[None] | None) -> None:
        """The other coordinators adopt the shards as soon as their connections to this one close."""
        terminating = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminating.set)
        await terminating.wait()
        await self._prepare_handover(list(self._runners))
        assert main_task is not None
        main_task.cancel()

    async def _renew_outdated_terms(self) -> None:
        """All entries of a term have one format, so a new format begins with a handover to this same coordinator."""
        while True:
            await asyncio.sleep(_TERM_RENEWAL_INTERVAL_S)
            for shard in self._runners:
                is_outdated = self._log_formats[shard] < LOG_FORMAT.get_written_version()
                if is_outdated and self._leases.may_restart_shard(shard):
                    await self._prepare_handover([shard])
                    self._leases.stop_shard(shard)
                    break

    async def _prepare_handover(self, shards: list[str]) -> None:
        deadline_s = self._get_time_s() + _HANDOVER_TIMEOUT_S
        for shard in shards:
            self._core.stop_for_handover(shard, deadline_s + _HANDOVER_TIMEOUT_S)
        self._has_events.set()
        while self._get_time_s() < deadline_s and not all(map(self._core.is_ready_for_handover, shards)):
            await asyncio.sleep(_HANDOVER_POLL_INTERVAL_S)

    def _handle_record(self, record: JobRecord, revision: int) -> None:
        if record.shard not in self._core.job_names:
            self._leases.notify_new_shard()
        self._core.update_record(record, revision, self._get_time_s())
        self._has_events.set()

    def _owns_first_shard(self) -> bool:
        """Its owner collects the garbage of all shards, which share bundles. Two collectors at once are safe."""
        return min(self._core.job_names, default=None) in self._runners

    async def _adopt_shards(self, failed_peer: PeerStatus, peer_zones: dict[str, str]) -> bool:
        """If this coordinator cannot write or reaches no agent, the peer is no worse off and keeps its shards."""
        if not failed_peer.shards or not self._core.nodes.liveness.has_recent_heartbeat(self._get_time_s()):
            return False
        own_id = self._config.coordinator_id
        shards = failed_peer.select_adopted_shards(own_id, peer_zones | {own_id: self._config.access.zone})
        try:
            async with asyncio.timeout(_STORE_PROBE_TIMEOUT_S):
                await asyncio.to_thread(probe_write, self._environment.store)
                await self._stop_fenced_shards(shards)
        except (StoreUnavailableError, TimeoutError):
            self._store_monitor.test_writes()  # Otherwise the peer takes this one for healthy, and releases its shards.
            return False
        logger.warning("another coordinator is unreachable", peer=failed_peer.coordinator_id)
        self._leases.adopt_shards(failed_peer.coordinator_id, shards)
        return True

    async def _stop_fenced_shards(self, shards: list[str]) -> None:
        """A runner that the failed peer had fenced must be replaced, even if it has not noticed yet."""
        for shard in shards:
            if running := self._runners.get(shard):
                is_fenced = await asyncio.to_thread(running[0].is_fenced)
                if is_fenced and self._runners.get(shard) is running:
                    self._leases.stop_shard(shard)

    def _set_shards(self, shards: set[str]) -> None:
        for shard in self._runners.keys() - shards:
            self._runners.pop(shard)[1].cancel()
            self._core.remove_shard(shard)
        for shard in (shards & self._core.job_names.keys()) - self._runners.keys():
            runner = ShardRunner(self._environment, shard)
            self._log_formats[shard] = LOG_FORMAT.get_written_version()
            self._runners[shard] = (runner, self._tasks.create_task(self._run_shard(shard, runner)))

    async def _run_shard(self, shard: str, runner: ShardRunner) -> None:
        await runner.run()
        self._tasks.create_task(self._recover_abandoned_claim(shard, runner))
        self._leases.stop_shard(shard)

    async def _recover_abandoned_claim(self, shard: str, fenced: ShardRunner) -> None:
        """Run shard again, also without the metadata store, if no coordinator uses the claim that fenced it."""
        while True:
            await asyncio.sleep(_ABANDONED_CLAIM_TIMEOUT_S)
            with suppress(StoreError):
                if await asyncio.to_thread(fenced.has_successor) or shard in self._runners:
                    return
                if not (self._peers.is_run_by_peer(shard) or self._peers.is_isolated):
                    self._leases.adopt_shards(self._config.coordinator_id, [shard])
                    return

    async def _drive_core(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._has_events.clear()
            next_timer_s = self._core.advance_jobs(self._get_time_s())
            self._execute_instructions()
            # The event loop's timers have a resolution of 1 ms and can fire that much early.
            timer = loop.call_later(min(1.0, next_timer_s - self._get_time_s() + 0.001), self._has_events.set)
            await self._has_events.wait()
            timer.cancel()

    def _execute_instructions(self) -> None:
        instructions = self._core.instructions
        self._connections.send_commands()
        for shard in instructions.commits:
            self._runners[shard][0].has_commits.set()
        while instructions.ended_rescales:
            self._tasks.create_task(self._records.clear_rescale(*instructions.ended_rescales.popitem()))
        while instructions.finished_jobs:
            self._tasks.create_task(self._records.mark_finished(instructions.finished_jobs.popitem()[1]))
        if instructions.changed_jobs:
            self._send_summaries(sorted(instructions.changed_jobs))
            instructions.changed_jobs.clear()
        for job, message in instructions.log_messages:
            logger.info(message, job=job)
        instructions.log_messages.clear()

    def _send_summaries(self, names: list[str]) -> None:
        if self._connections.subscribers:
            summaries = self._core.build_summaries(names, self._get_time_s())
            self._connections.send_summaries(SummaryBatch(self._config.coordinator_id, summaries))

    async def _probe_agent(self, node_id: str, address: str) -> None:
        """The handshake of a new connection needs the agent's event loop, but none of the old connection's packets."""
        with suppress(OSError, InvalidInputError):
            connection = await connect(
                address, self._credentials, lambda *_: None, lambda _: None, timeout_s=MAX_SILENCE_TIMEOUT_S
            )
            connection.close()
            self._core.nodes.liveness.record_probe_reply(node_id)

    async def _confirm_store_faults(self) -> None:
        while True:
            next_write_s = time.monotonic() + CHECK_INTERVAL_S / 2
            if self._core.nodes.store_faults.needs_write():
                has_succeeded = False
                with suppress(StoreError):
                    await asyncio.to_thread(probe_write, self._environment.store)
                    has_succeeded = True
                self._core.handle_store_probe(has_succeeded, self._get_time_s())
                self._has_events.set()
            await asyncio.sleep(next_write_s - time.monotonic())

    def _send_status(self) -> None:
        has_error = bool(self._core.store_errors or self._store_monitor.error)
        has_store = not has_error or self._environment.store.is_throttling()  # Throttling would affect a peer too.
        self._peers.is_isolated = not (has_store and self._core.nodes.liveness.has_recent_heartbeat(self._get_time_s()))
        large_shards = [shard for shard, (runner, _) in self._runners.items() if runner.needs_standby]
        own_id, zone = self._config.coordinator_id, self._config.access.zone
        self._connections.send_status(
            PeerStatus(own_id, sorted(self._runners), large_shards, self._peers.is_isolated, zone)
        )

    async def _run_ticks(self) -> None:
        next_tick_s = time.monotonic()
        for tick in itertools.count():
            next_tick_s = max(next_tick_s + 1 / _TICKS_PER_S, time.monotonic())
            await asyncio.sleep(next_tick_s - time.monotonic())
            for node_id in self._core.nodes.liveness.find_silent_nodes(self._get_time_s()):
                self._connections.drop_agent(node_id, "no heartbeat")
            self._core.prepare_for_losses(start_s := self._get_time_s())
            if self._core.instructions.commands:
                self._core.nodes.liveness.excuse_stall(self._get_time_s() - start_s)
                self._has_events.set()
            for node_id in self._core.nodes.liveness.plan_probes():
                self._tasks.create_task(self._probe_agent(node_id, self._connections.agent_addresses[node_id]))
            if tick % round(HEARTBEAT_INTERVAL_S * _TICKS_PER_S) == 0:
                self._connections.send_keepalives()
                self._environment.get_expiry_time_s()  # A standby must also tell a step of its clock from downtime.
                if self._core.store_errors:  # They end with the shard's runner, even if writes still fail.
                    self._store_monitor.test_writes()
                self._store_monitor.run_tick(is_blocked=bool(self._core.job_names))
            self._send_status()
            shard_jobs = (self._core.job_names[shard] for shard in self._runners)
            names = (name for each in shard_jobs for name in each[tick % _TICKS_PER_S :: _TICKS_PER_S])
            self._send_summaries(self._core.select_periodic_summaries(names, self._get_time_s()))
