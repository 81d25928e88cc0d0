"""Requests, adopts and releases nodes. A metadata write precedes each side effect, so a crash leaks no machine."""

import asyncio
import math
import time
from collections.abc import Collection
from contextlib import suppress

import structlog

from streamscale.backoff import compute_backoff_s
from streamscale.cluster.agent.release import cancel_release, request_release
from streamscale.cluster.api import NodeLedgerEntry
from streamscale.cluster.config import ControllerConfig, PoolProviderConfig
from streamscale.cluster.controller.agent_health import AgentHealth
from streamscale.cluster.controller.allocations import Allocation, AllocationStore, HeldNode
from streamscale.cluster.controller.election import Term
from streamscale.cluster.controller.zones import ZoneTracker
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.providers.base import NodeProvider, ProviderError, ZoneChoice
from streamscale.cluster.records import NODE_PREFIX, NodeRecord, build_node_capacity, decode_record
from streamscale.control.provisioning import is_request_overdue
from streamscale.control.time_compression import build_timing
from streamscale.control.views import ClusterSettings, NodeView
from streamscale.errors import NotFoundError
from streamscale.scheduler.demand import NodeCapacity
from streamscale.transport.credentials import Credentials

# A node whose agent has been unregistered for this long is stopped, once no job is placed on it.
LOST_NODE_TIMEOUT_S = 30.0
# Longer than the lease of an agent's registration, which outlives a failed node.
SUSPICION_TIMEOUT_S = 8.0
# Until this long before its agent exits, a node waits for its replacement. Then others take its load, even if busy.
URGENT_DRAIN_S = 25.0
RELEASE_RETRY_DELAY_S = 0.5
# A release that takes longer is waiting for an unreachable agent or for the provider.
SLOW_RELEASE_S = 1.0
STOP_RETRY_DELAY_S = 5.0
# Thousands of connections opened at once would delay the renewal of the leader's lease.
MAX_CONCURRENT_AGENT_REQUESTS = 64
MAX_REQUEST_BACKOFF_S = 300.0  # curve time

logger = structlog.get_logger()


class NodeManager:
    def __init__(
        self,
        config: ControllerConfig,
        term: Term,
        provider: NodeProvider,
        credentials: Credentials,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.nodes: dict[str, HeldNode] = {}
        self.provisioning_error = ""  # why the latest request failed, until a node becomes ready or none is needed
        self.mirror = PrefixMirror(term.metadata, NODE_PREFIX, self._accept_registration)
        self._config = config
        self._provider = provider
        self._credentials = credentials
        self._tasks = tasks
        self._agents: dict[str, NodeRecord] = {}
        self.health = AgentHealth(self._agents.keys())
        self._zones = ZoneTracker(self.nodes, config.node_zones)
        self.allocations = AllocationStore(term)
        self._stopped_at_s: dict[str, float] = {}  # of released nodes whose agents are still registered
        self._request_permits = asyncio.Semaphore(MAX_CONCURRENT_AGENT_REQUESTS)
        self._is_growth_blocked = False
        self._used_node_ids: Collection[str] = ()
        self._failure_count = 0
        self._next_request_at_s = 0.0
        self._startup_delay_s = (
            config.provider.startup_delay_s if isinstance(config.provider, PoolProviderConfig) else 0.0
        )
        self._drained_addresses: dict[str, tuple[str, str]] = {}  # with instance IDs; of agents that a user has drained
        self._idle_releases: dict[str, asyncio.Task[None]] = {}  # by agent, since its latest registration

    async def load_allocations(self) -> None:
        await self.mirror.start()
        self._tasks.create_task(self._provider.watch_nodes())
        for node in await self.allocations.load_nodes():
            if node.allocation.state == "released":
                self._record_release(node)
            else:
                self.nodes[node.allocation.node_id] = node

    def get_capacity(self, node_id: str | None) -> NodeCapacity:
        """Return the capacity that the node's agent registered, or else the configured one."""
        if node_id in self._agents:
            return self._agents[node_id].capacity
        return build_node_capacity(self._config.node_size)

    def get_cluster_settings(self) -> ClusterSettings:
        config, next_node_id, max_nodes = self._config, None, self._config.max_nodes
        can_replace_nodes, max_slot_count = not self.provisioning_error, None
        if self._provider.is_pool and self._agents:
            idle_node_ids = self._list_idle_agents()
            next_node_id = next(iter(idle_node_ids or self._agents))
            held_node_ids = self._agents.keys() & self.nodes.keys()
            max_nodes = min(max_nodes, max(1, len(idle_node_ids) + len(held_node_ids)))
            node_ids = held_node_ids.union(idle_node_ids[: max(0, max_nodes - len(held_node_ids))])
            max_slot_count = sum(self._agents[node_id].capacity.slot_count for node_id in node_ids)
            can_replace_nodes &= any(map(self.health.is_healthy, self._agents.keys() - self._used_node_ids))
        return ClusterSettings(
            self.get_capacity(next_node_id),
            max_nodes,
            config.min_nodes,
            config.node_startup_s,
            config.min_billing_s,
            build_timing(config.time_scale),
            self._is_growth_blocked,
            config.min_spare_slots,
            can_replace_nodes,
            max_slot_count,
            self._failure_count > 0,
        )

    def get_views(self) -> list[NodeView]:
        views, now_s = [], time.time()
        # A flapping node is better than none.
        is_replaceable = any(map(self.health.is_flapping, self.nodes)) and self.get_cluster_settings().can_replace_nodes
        for node_id, node in self.nodes.items():
            if node.state in ("lost", "releasing"):
                continue
            agent = self._agents.get(node_id)
            remaining_s = math.inf if agent is None or agent.exit_at_s is None else agent.exit_at_s - now_s
            is_leaving = remaining_s < math.inf or (is_replaceable and self.health.is_flapping(node_id))
            views.append(
                NodeView(
                    node_id,
                    self.get_capacity(node_id),
                    agent is not None and (node.allocation.state == "ready" or not self._provider.is_pool),
                    node.allocation.requested_at_s,
                    node.allocation.is_draining or is_leaving,
                    self.health.has_partial_failure(node_id) or remaining_s <= URGENT_DRAIN_S,
                    node.allocation.zone,
                )
            )
        return views

    def get_ledger(self) -> list[NodeLedgerEntry]:
        return self.allocations.build_ledger(self.nodes.values())

    def request_nodes(self, count: int, used_node_ids: Collection[str], now_s: float) -> None:
        if now_s < self._next_request_at_s:
            return
        if count <= 0:
            if all(node.allocation.state == "ready" for node in self.nodes.values()):
                self.provisioning_error = ""
            return
        available_count = self._config.max_nodes - len(self.nodes)
        if count > available_count:
            self.release_nodes([key for key in self.nodes.keys() - used_node_ids if self.nodes[key].state == "lost"])
        idle_node_ids = self._list_idle_agents()
        for index in range(min(count, available_count)):
            node_id = self._provider.choose_node_id(idle_node_ids[index:])
            if node_id is None:
                self.provisioning_error = "the pool has no idle agent; start one with `streamscale agent`"
                return
            choice = (
                ZoneChoice(self._agents[node_id].zone) if self._provider.is_pool else self._zones.choose_zone(now_s)
            )
            self.nodes[node_id] = node = HeldNode(Allocation(node_id, now_s, zone=choice.zone))
            node.operation = self._tasks.create_task(self._start_node(node, choice))

    def release_nodes(self, node_ids: Collection[str]) -> None:
        for node_id in self.nodes.keys() & node_ids:
            node = self.nodes[node_id]
            view = NodeView(node_id, self.get_capacity(node_id), False, node.allocation.requested_at_s)
            if self._is_awaiting_agent(node) and is_request_overdue(view, self.get_cluster_settings(), time.time()):
                self._record_start_failure(node, f"the agent of node {node_id} did not register in time")
            node.is_release_requested = True

    def suspect_nodes(self, node_ids: Collection[str], now_s: float) -> None:
        """Treat nodes as lost before their registrations expire, so that replacements are requested at once."""
        for node_id in self.nodes.keys() & node_ids:
            self.nodes[node_id].suspected_until_s = now_s + SUSPICION_TIMEOUT_S

    async def drain_node(self, node_id: str) -> None:
        """Have the control loop move everything off the node, and release it."""
        while (node := self.nodes.get(node_id)) and node.operation and not node.operation.done():
            await asyncio.wait([node.operation])
        if node is None:
            raise NotFoundError(f"the cluster holds no node {node_id!r}")
        instance_id = self._agents[node_id].instance_id if node_id in self._agents else None
        node.operation = self._tasks.create_task(
            self.allocations.save_allocation(node, is_draining=True, drained_instance_id=instance_id)
        )
        await asyncio.shield(node.operation)

    def reconcile_nodes(self, used_node_ids: Collection[str], now_s: float) -> None:
        """Adopt agents that no allocation covers, and start each node's next operation."""
        for node_id in [key for key, time_s in self._stopped_at_s.items() if now_s - time_s > LOST_NODE_TIMEOUT_S]:
            logger.warning("a stopped node is still registered", node_id=node_id)
            self._accept_registration(NODE_PREFIX + node_id, self.mirror.entries[NODE_PREFIX + node_id])
            self.nodes.setdefault(node_id, HeldNode(Allocation(node_id, now_s), is_release_requested=True))
        for node_id in self._agents.keys() - self.nodes.keys():
            if node_id in used_node_ids or not self._provider.is_pool:
                self._adopt_node(node_id, now_s)
        for node_id in set(self._provider.list_node_ids()) - self.nodes.keys():
            self._adopt_node(node_id, now_s)
        for node_id in self._list_withheld_agents() - self._idle_releases.keys():
            if node_id not in used_node_ids and (node_id not in self.nodes or self.nodes[node_id].state == "starting"):
                self._idle_releases[node_id] = self._tasks.create_task(self._release_idle_agent(self._agents[node_id]))
        for node_id, node in self.nodes.items():
            if node.operation and not node.operation.done():
                continue
            if node_id in self._agents and now_s >= node.suspected_until_s:
                if node.lost_since_s is not None:
                    self._zones.record_working_node(node.allocation.zone)
                node.lost_since_s = None
            elif self._provider.is_node_stopped(node_id):
                if self._is_awaiting_agent(node):
                    self._record_start_failure(node, f"node {node_id} stopped before its agent registered")
                self._agents.pop(node_id, None)
                node.is_release_requested = True
            elif node.allocation.state == "ready":
                node.lost_since_s = node.lost_since_s or now_s
                if now_s - node.lost_since_s > LOST_NODE_TIMEOUT_S and node_id not in used_node_ids:
                    node.is_release_requested = True
            elif self._provider.is_pool and self._is_awaiting_agent(node) and node_id not in used_node_ids:
                node.is_release_requested = True  # Its agent was still registered after it had failed.
            if node.state == "releasing":
                node.releasing_since_s = node.releasing_since_s or now_s
                node.operation = self._tasks.create_task(self._release_node(node))
            elif node.allocation.state == "starting" and node_id not in self._agents:
                self.provisioning_error = self._provider.get_start_problem(node_id) or self.provisioning_error
            elif node.allocation.state == "starting" and (
                node_id in used_node_ids or abs(now_s - node.allocation.requested_at_s) >= self._startup_delay_s
            ):
                self._failure_count, self.provisioning_error = 0, ""
                node.operation = self._tasks.create_task(self._admit_node(node, self._agents[node_id]))
        for node_id in self._provider.select_nodes_to_drain(self._config.node_startup_s, now_s):
            if (held := self.nodes.get(node_id)) and (not held.operation or held.operation.done()):
                held.operation = self._tasks.create_task(self.allocations.save_allocation(held, is_draining=True))
        self._zones.observe_losses(now_s)
        self._used_node_ids = used_node_ids
        self._is_growth_blocked = self._compute_is_growth_blocked(used_node_ids, now_s)

    def _adopt_node(self, node_id: str, now_s: float) -> None:
        """A machine that returns after the provider was told to stop it can stop at any time, so it is drained."""
        is_stopping = not self._provider.is_pool and self.allocations.was_released(node_id)
        logger.info("adopting node", node_id=node_id, is_stopping=is_stopping)
        self.nodes[node_id] = HeldNode(Allocation(node_id, now_s, is_draining=is_stopping))

    def _list_idle_agents(self) -> list[str]:
        node_ids = self._agents.keys() - self.nodes.keys()
        ranks = self.health.rank_agents({key: self._agents[key].capacity.slot_count for key in node_ids})
        return self._zones.sort_idle_agents({key: self._agents[key].zone for key in ranks}, ranks, time.time())

    def _list_withheld_agents(self) -> set[str]:
        """Return the agents that a coordinator must not take for a recovery while they are idle."""
        if self._startup_delay_s:
            return set(self._agents)
        # One more than max_nodes leaves, since it replaces the lost node.
        return set(self._list_idle_agents()[max(0, self._config.max_nodes - len(self.nodes)) + 1 :])

    def _compute_is_growth_blocked(self, used_node_ids: Collection[str], now_s: float) -> bool:
        """Return whether the cluster is at its limit with unusable nodes, none of which is about to be replaced."""
        if len(self.nodes) < self.get_cluster_settings().max_nodes:
            return False
        unusable = {key: node for key, node in self.nodes.items() if node.state not in ("ready", "draining")}
        return bool(unusable) and all(
            (node.state == "lost" and node_id in used_node_ids)
            or now_s - (node.releasing_since_s or now_s) > SLOW_RELEASE_S
            for node_id, node in unusable.items()
        )

    async def _start_node(self, node: HeldNode, choice: ZoneChoice) -> None:
        await self.allocations.save_allocation(node)
        try:
            await self._provider.start_node(node.allocation.node_id, choice)
        except (ProviderError, OSError) as error:
            self._record_start_failure(node, str(error))

    def _is_awaiting_agent(self, node: HeldNode) -> bool:
        """Return whether node was requested, not adopted, and its agent has yet to register."""
        is_requested = node.state == "starting" and node.revision != ABSENT_REVISION
        return is_requested and node.allocation.node_id not in self._agents

    def _record_start_failure(self, node: HeldNode, error: str) -> None:
        error = self._provider.get_start_problem(node.allocation.node_id) or error
        logger.warning("node request failed", node_id=node.allocation.node_id, error=error)
        node.is_release_requested, self.provisioning_error = True, error
        self._zones.record_start_failure(node.allocation.zone, time.time())
        if time.time() >= self._next_request_at_s:  # the failures of one batch of requests count once
            self._failure_count += 1
            backoff_s = compute_backoff_s(self._failure_count, 2.0, MAX_REQUEST_BACKOFF_S) / self._config.time_scale
            self._next_request_at_s = time.time() + backoff_s

    async def _release_idle_agent(self, agent: NodeRecord) -> None:
        """A new agent accepts workers, so a recovery would use it without the start-up delay, or beyond max_nodes."""
        try:
            async with self._request_permits:
                await request_release(agent.address, self._credentials, agent.node_id)
        except OSError:
            await asyncio.sleep(RELEASE_RETRY_DELAY_S)
            self._idle_releases.pop(agent.node_id, None)

    async def _admit_node(self, node: HeldNode, agent: NodeRecord) -> None:
        if release := self._idle_releases.get(agent.node_id):
            await release
        with suppress(OSError):  # the next cycle tries again
            if self._provider.is_pool:
                async with self._request_permits:
                    await cancel_release(agent.address, self._credentials, agent.node_id)
            await self.allocations.save_allocation(node, state="ready", zone=agent.zone or node.allocation.zone)
            self._zones.record_working_node(node.allocation.zone)

    async def _release_node(self, node: HeldNode) -> None:
        node_id = node.allocation.node_id
        await self.allocations.save_allocation(node, state="releasing")
        try:
            async with self._request_permits:
                agent = self._agents.get(node_id)
                has_workers = agent and not await request_release(agent.address, self._credentials, node_id)
            if has_workers:
                await self.allocations.save_allocation(node, state="ready")
                node.is_release_requested, node.releasing_since_s = False, None
                await asyncio.sleep(RELEASE_RETRY_DELAY_S)
                return
        except OSError as error:
            # Only the agent knows that it is empty. Retry until it answers or its registration expires.
            logger.info("agent did not answer a release request", node_id=node_id, error=str(error))
            await asyncio.sleep(RELEASE_RETRY_DELAY_S)
            return
        try:
            await self._provider.stop_node(node_id)
        except (ProviderError, OSError) as error:
            logger.error("cannot stop node", node_id=node_id, error=str(error))
            await asyncio.sleep(STOP_RETRY_DELAY_S)
            return
        await self.allocations.save_allocation(node, state="released", released_at_s=time.time())
        self._record_release(self.nodes.pop(node_id))

    def _record_release(self, node: HeldNode) -> None:
        self.allocations.record_release(node)
        # A stopped agent stays registered until its lease expires. Only a later registration is a running agent.
        registration = self.mirror.entries.get(NODE_PREFIX + node.allocation.node_id)
        agent = self._agents.get(node.allocation.node_id)
        has_restarted = agent is not None and node.allocation.drained_instance_id not in (None, agent.instance_id)
        is_reusable = self._provider.is_pool and (has_restarted or not node.allocation.is_draining)
        if registration and registration.revision < node.revision and not is_reusable:
            self._agents.pop(node.allocation.node_id, None)
            if not self._provider.is_pool:
                self._stopped_at_s[node.allocation.node_id] = time.time()
            elif agent:
                self._drained_addresses[agent.node_id] = agent.address, agent.instance_id

    def _accept_registration(self, key: str, entry: Entry | None) -> None:
        node_id = key.removeprefix(NODE_PREFIX)
        self._stopped_at_s.pop(node_id, None)
        self._idle_releases.pop(node_id, None)
        if entry is None:
            self._agents.pop(node_id, None)
            self._drained_addresses.pop(node_id, None)
            self.health.remove_agent(node_id)
            return
        agent = decode_record(entry.value, NodeRecord)
        if (agent.address, agent.instance_id) != self._drained_addresses.get(node_id):
            self._agents[node_id] = agent
