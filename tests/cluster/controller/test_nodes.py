"""Fenced writes and node management, on a real metadata store with a provider that records its calls."""

import asyncio
import time
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.config import ControllerConfig, PoolProviderConfig
from streamscale.cluster.controller import agent_health, allocations, nodes
from streamscale.cluster.controller.election import Election, LeadershipLostError
from streamscale.cluster.metadata.base import ABSENT_REVISION, MetadataUnavailableError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.providers.base import NodeProvider, ProviderError
from streamscale.cluster.providers.pool import PoolProvider
from streamscale.cluster.records import NODE_PREFIX, NodeRecord, encode_record
from streamscale.control.loop import ControlLoop
from streamscale.control.views import JobView
from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import GroupDemand, NodeCapacity
from tests.support.reported_jobs import GRAPH
from tests.support.waiting import wait_until_async


class RecordingProvider(NodeProvider):
    def __init__(self):
        self.running = set()
        self.error = None

    async def start_node(self, node_id, choice):
        assert await self.metadata.list_entries(allocations.ALLOCATION_PREFIX + node_id)
        self.running.add(node_id)
        if self.error:
            raise ProviderError(self.error)

    async def stop_node(self, node_id):
        self.running.discard(node_id)


@asynccontextmanager
async def acquire_term(directory):
    metadata = open_metadata_store(str(directory / "metadata.db"))
    term = await Election(metadata, "controller").acquire_leadership("url")
    yield term
    await term.lease.revoke()
    await metadata.close()


@asynccontextmanager
async def start_manager(directory, provider, max_nodes=3, startup_delay_s=0):
    async with acquire_term(directory) as term, asyncio.TaskGroup() as tasks:
        provider.metadata = term.metadata
        config = ControllerConfig(
            access=None,
            controller_id="controller",
            max_nodes=max_nodes,
            provider=PoolProviderConfig(startup_delay_s=startup_delay_s),
        )
        manager = nodes.NodeManager(config, term, provider, None, tasks)
        await manager.load_allocations()
        yield manager
        manager.mirror.close()


async def register_agent(provider, node_id, slot_count=2, **fields):
    await provider.metadata.put(
        NODE_PREFIX + node_id, encode_record(NodeRecord(node_id, "", NodeCapacity(slot_count, 1, 1), **fields))
    )


def get_states(manager, used_node_ids=(), elapsed_s=0):
    manager.reconcile_nodes(used_node_ids, time.time() + elapsed_s)
    return {node_id: node.state for node_id, node in manager.nodes.items()}


async def test_deposed_leader_cannot_write(tmp_path):
    async with acquire_term(tmp_path) as deposed:
        await deposed.metadata.revoke_lease(deposed.lease.id)
        async with acquire_term(tmp_path) as leader:
            with pytest.raises(LeadershipLostError):
                await deposed.compare_and_swap("key", ABSENT_REVISION, b"deposed")
            assert (await leader.compare_and_swap("key", ABSENT_REVISION, b"leader")).value == b"leader"


async def test_write_that_timed_out_and_applied_is_not_applied_again(tmp_path, monkeypatch):
    async with acquire_term(tmp_path) as term:

        async def apply_then_time_out(*arguments, **options):
            monkeypatch.undo()
            await term.metadata.compare_and_swap(*arguments, **options)
            await term.metadata.put("key", b"cleared by the coordinator")
            raise MetadataUnavailableError

        monkeypatch.setattr(term.metadata, "compare_and_swap", apply_then_time_out)
        assert (await term.compare_and_swap("key", ABSENT_REVISION, b"request")).value == b"cleared by the coordinator"


async def test_pool_replaces_a_requested_agent_at_once_if_its_registration_expires(tmp_path):
    provider = PoolProvider()
    async with start_manager(tmp_path, provider, startup_delay_s=3600) as manager:
        for node_id in ("a1", "a2", "b1"):
            await register_agent(provider, node_id, zone=node_id[0])
        await wait_until_async(lambda: len(manager.mirror.entries) == 3)
        manager.request_nodes(2, (), time.time())
        assert {key: node.allocation.zone for key, node in manager.nodes.items()} == {"a1": "a", "b1": "b"}
        for entry in await provider.metadata.list_entries(NODE_PREFIX):
            await provider.metadata.delete(entry.key, entry.revision)
        await wait_until_async(lambda: not manager.mirror.entries)
        await wait_until_async(lambda: not get_states(manager))


async def test_requests_that_outlive_their_controller_are_adopted_or_released(tmp_path):
    provider = RecordingProvider()
    async with start_manager(tmp_path, provider) as manager:
        manager.request_nodes(5, (), time.time())
        ledger = manager.get_ledger()
    booted, *never_booted = sorted(provider.running)
    assert len(never_booted) == 2

    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, booted)
        await wait_until_async(lambda: get_states(manager)[booted] == "ready")
        views = [view for view in manager.get_views() if not view.is_ready]
        plan = ControlLoop(manager.get_cluster_settings()).plan_cycle(views, time.time() + 3600)
        manager.release_nodes(plan.released_node_ids)
        await wait_until_async(lambda: get_states(manager) == {booted: "ready"})
        assert [entry.requested_at_s for entry in manager.get_ledger()] == [entry.requested_at_s for entry in ledger]
    assert provider.running == {booted}


async def test_failed_request_is_stopped_and_delays_the_next(tmp_path):
    provider = RecordingProvider()
    provider.error = "quota exceeded"
    async with start_manager(tmp_path, provider) as manager:
        requested_at_s = time.time()
        manager.request_nodes(1, (), requested_at_s)
        await wait_until_async(lambda: not get_states(manager))
        manager.request_nodes(1, (), requested_at_s + 1)
        assert (manager.nodes, provider.running, manager.provisioning_error) == ({}, set(), "quota exceeded")


async def test_unknown_agent_is_adopted_and_stopped_only_with_its_consent(tmp_path, monkeypatch):
    provider, replies = RecordingProvider(), [True, ConnectionError(), False]
    provider.running.add("unknown")

    async def reply_to_release(*_):
        assert provider.running == {"unknown"}
        if isinstance(reply := replies.pop(), Exception):
            raise reply
        return reply

    monkeypatch.setattr(nodes, "request_release", reply_to_release)
    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, "unknown")
        for _ in range(2):
            await wait_until_async(lambda: get_states(manager) == {"unknown": "ready"})
            manager.release_nodes(["unknown"])
        await wait_until_async(lambda: not get_states(manager))
    assert (replies, provider.running) == ([], set())


async def test_lost_node_is_stopped_after_a_timeout_unless_a_job_still_uses_it(tmp_path):
    provider = RecordingProvider()
    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, "node")
        await wait_until_async(lambda: get_states(manager) == {"node": "ready"})
        [entry] = await provider.metadata.list_entries(NODE_PREFIX)
        await provider.metadata.delete(entry.key, entry.revision)
        await wait_until_async(lambda: get_states(manager) == {"node": "lost"})
        assert not manager.get_views()
        assert get_states(manager, ["node"], 3600) == {"node": "lost"}
        await wait_until_async(lambda: not get_states(manager, [], 3600))


async def test_suspected_node_is_not_offered_until_its_registration_has_proved_current(tmp_path):
    provider = RecordingProvider()
    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, "node")
        await wait_until_async(lambda: get_states(manager) == {"node": "ready"})
        manager.suspect_nodes(["node"], time.time())
        assert get_states(manager) == {"node": "lost"}
        assert get_states(manager, elapsed_s=nodes.SUSPICION_TIMEOUT_S) == {"node": "ready"}


async def test_node_that_survives_its_stop_command_is_stopped_again(tmp_path, monkeypatch):
    provider = RecordingProvider()
    monkeypatch.setattr(nodes, "request_release", AsyncMock(return_value=True))
    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, "node")
        await wait_until_async(lambda: get_states(manager))
        manager.release_nodes(["node"])
        await wait_until_async(lambda: not get_states(manager))
        provider.running.add("node")
        assert get_states(manager, elapsed_s=3600) == {"node": "releasing"}
    assert not provider.running


async def test_job_starts_on_ready_nodes_while_an_unreachable_node_blocks_the_next_request(tmp_path, monkeypatch):
    provider = RecordingProvider()
    monkeypatch.setattr(nodes, "request_release", AsyncMock(side_effect=TimeoutError))
    async with start_manager(tmp_path, provider) as manager:
        for node_id in ("first", "second", "unreachable"):
            await register_agent(provider, node_id)
        await wait_until_async(lambda: list(get_states(manager).values()) == ["ready"] * 3)
        manager.release_nodes(["unreachable"])
        start_counts = []
        for elapsed_s in (0, 2 * nodes.SLOW_RELEASE_S):
            get_states(manager, elapsed_s=elapsed_s)
            loop = ControlLoop(manager.get_cluster_settings())
            demand = dict.fromkeys(GRAPH.groups, GroupDemand(6, 5.5 / len(GRAPH.groups)))
            loop.update_job(JobView("job", GRAPH, JobSettings(), initial_demand=demand), time.time())
            start_counts.append(len(loop.plan_cycle(manager.get_views(), time.time()).starts))
        assert start_counts == [0, 1]


@pytest.fixture
def start_pool(tmp_path, monkeypatch):
    monkeypatch.setattr(nodes, "request_release", AsyncMock(return_value=True))
    monkeypatch.setattr(nodes, "cancel_release", AsyncMock())

    @asynccontextmanager
    async def start_with_agents(startup_delay_s=0, max_nodes=20):
        """Agent a is in use, and y and z are idle."""
        async with start_manager(tmp_path, provider := PoolProvider(), max_nodes, startup_delay_s) as manager:
            for node_id in "yza":
                await register_agent(provider, node_id)
            await wait_until_async(lambda: get_states(manager, "a") == {"a": "ready"})
            yield manager

    return start_with_agents


@pytest.mark.parametrize(("is_drained_by_user", "expected_ids"), [(False, ["y", "z", "a"]), (True, ["y", "z"])])
async def test_agent_with_a_partial_failure_is_drained_and_chosen_last(
    start_pool, monkeypatch, is_drained_by_user, expected_ids
):
    async with start_pool() as manager:
        manager.health.record_partial_failures(["a"], time.time())
        assert [view.is_terminating for view in manager.get_views()] == [True]
        if is_drained_by_user:
            await manager.drain_node("a")
        manager.release_nodes(["a"])
        await wait_until_async(lambda: not get_states(manager))
        manager.request_nodes(3, (), time.time())
        assert (list(manager.nodes), manager.get_cluster_settings().max_nodes) == (["y", "z"], 2)
        monkeypatch.setattr(agent_health, "PARTIAL_FAILURE_TIMEOUT_S", -1)
        manager.health.record_partial_failures(["a"], time.time())
        manager.request_nodes(1, (), time.time())
        assert list(manager.nodes) == expected_ids


async def test_slow_node_is_not_replaced_by_an_agent_that_was_slow_itself(start_pool):
    async with start_pool() as manager:
        for node_id, can_replace in (("y", True), ("z", False)):
            manager.health.record_unhealthy_nodes([node_id], time.time())
            assert manager.get_cluster_settings().can_replace_nodes == can_replace


async def test_idle_agent_becomes_a_node_after_the_startup_delay(start_pool):
    async with start_pool(startup_delay_s=3600) as manager:
        manager.request_nodes(1, (), time.time())
        for elapsed_s, expected_state in ((0, "starting"), (1800, "starting"), (3600, "ready")):
            get_states(manager, elapsed_s=elapsed_s)
            await manager.nodes["y"].operation
            assert manager.nodes["y"].state == expected_state


async def test_idle_agents_refuse_workers_if_the_pool_has_a_startup_delay(start_pool):
    async with start_pool(startup_delay_s=3600):
        await wait_until_async(lambda: nodes.request_release.await_count >= 2)
        assert sorted(call.args[2] for call in nodes.request_release.await_args_list) == ["y", "z"]


@pytest.mark.parametrize(("max_nodes", "expected_ids"), [(1, ["z"]), (2, [])])
async def test_recovery_finds_only_as_many_idle_agents_as_max_nodes_allows(start_pool, max_nodes, expected_ids):
    async with start_pool(max_nodes=max_nodes) as manager:
        get_states(manager, "a")
    assert [call.args[2] for call in nodes.request_release.await_args_list] == expected_ids


@pytest.mark.parametrize("has_exited", [True, False])
async def test_node_whose_agent_never_registers_is_a_failed_request(tmp_path, has_exited):
    provider = RecordingProvider()
    provider.is_node_stopped = lambda node_id: has_exited
    async with start_manager(tmp_path, provider) as manager:
        now_s = time.time()
        manager.request_nodes(1, (), now_s if has_exited else now_s - 3600)
        await wait_until_async(lambda: provider.running)
        manager.release_nodes(() if has_exited else list(manager.nodes))
        await wait_until_async(lambda: not get_states(manager))
        manager.request_nodes(1, (), now_s)
        assert not manager.nodes
        assert "agent" in manager.provisioning_error


@pytest.mark.parametrize(("idle_slot_counts", "expected_limit"), [({"x": 1}, 7), ({"x": 1, "y": 4}, 10)])
async def test_slot_limit_of_a_pool_counts_each_agent_at_its_own_size(tmp_path, idle_slot_counts, expected_limit):
    async with start_manager(tmp_path, provider := PoolProvider(), max_nodes=2) as manager:
        for node_id, slot_count in (idle_slot_counts | {"a": 6}).items():
            await register_agent(provider, node_id, slot_count)
        await wait_until_async(lambda: manager.get_capacity("a").slot_count == 6)
        manager.nodes["a"] = allocations.HeldNode(allocations.Allocation("a", 0))
        loop = ControlLoop(manager.get_cluster_settings())
    loop.update_job(JobView("job", GRAPH, JobSettings(), dict.fromkeys(GRAPH.groups, (Slot("a", 0),))), 0)
    autoscaler = loop.jobs["job"].autoscaler = Mock(wraps=loop.jobs["job"].autoscaler)
    loop.evaluate_job("job", None, 0)
    assert autoscaler.make_decision.call_args.args[-1] == expected_limit


@pytest.mark.parametrize(("instance_id", "expected_ids"), [("", "byz"), ("restarted", "abyz")])
async def test_drained_agent_rejoins_at_its_address_only_after_a_restart(start_pool, instance_id, expected_ids):
    async with start_pool() as manager:
        await manager.drain_node("a")
        manager.release_nodes(["a"])
        await wait_until_async(lambda: not get_states(manager))
        record = NodeRecord("a", "", NodeCapacity(2, 1, 1), instance_id=instance_id)
        await manager._provider.metadata.put(NODE_PREFIX + "a", encode_record(record))
        await register_agent(manager._provider, "b")
        await wait_until_async(lambda: NODE_PREFIX + "b" in manager.mirror.entries)
        manager.request_nodes(4, (), time.time())
        assert sorted(manager.nodes) == list(expected_ids)


@pytest.mark.parametrize(("instance_id", "expected_ids"), [("", "yz"), ("restarted", "ayz")])
async def test_drained_agent_that_restarts_before_its_release_rejoins(start_pool, instance_id, expected_ids):
    async with start_pool() as manager:
        await manager.drain_node("a")
        value = encode_record(NodeRecord("a", "new", NodeCapacity(2, 1, 1), instance_id=instance_id))
        await manager._provider.metadata.put(NODE_PREFIX + "a", value)
        await wait_until_async(lambda: manager.mirror.entries[NODE_PREFIX + "a"].value == value)
        manager.release_nodes(["a"])
        await wait_until_async(lambda: not get_states(manager))
        manager.request_nodes(3, (), time.time())
        assert sorted(manager.nodes) == list(expected_ids)


async def test_machine_that_returns_after_its_stop_command_is_drained(tmp_path):
    provider = RecordingProvider()
    async with start_manager(tmp_path, provider) as manager:
        await register_agent(provider, "node")
        await wait_until_async(lambda: get_states(manager) == {"node": "ready"})
        [entry] = await provider.metadata.list_entries(NODE_PREFIX)
        await provider.metadata.delete(entry.key, entry.revision)
        await wait_until_async(lambda: get_states(manager) == {"node": "lost"})
        await wait_until_async(lambda: not get_states(manager, [], 3600))
        await register_agent(provider, "node")
        await wait_until_async(lambda: get_states(manager) == {"node": "draining"})
        assert [view.is_draining for view in manager.get_views()] == [True]


@pytest.mark.parametrize(("notice_s", "is_urgent"), [(3600, False), (20, True)])
async def test_drain_is_urgent_only_shortly_before_the_agent_exits(start_pool, notice_s, is_urgent):
    async with start_pool() as manager:
        await register_agent(manager._provider, "a", exit_at_s=time.time() + notice_s)
        await wait_until_async(lambda: manager.get_views()[0].is_draining)
        assert manager.get_views()[0].is_terminating == is_urgent


@pytest.mark.parametrize(("flapping_ids", "is_drained"), [("a", True), ("ayz", False)])
async def test_flapping_node_is_drained_only_if_a_better_one_exists(start_pool, monkeypatch, flapping_ids, is_drained):
    monkeypatch.setattr(agent_health, "PARTIAL_FAILURE_TIMEOUT_S", 3600)
    async with start_pool() as manager:
        manager.health.record_flapping_nodes(flapping_ids, time.time())
        assert [(view.is_draining, view.is_terminating) for view in manager.get_views()] == [(is_drained, False)]
