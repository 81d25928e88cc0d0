"""A real agent and real forked processes, between a scripted coordinator and scripted workers."""

import asyncio
import itertools
import os
import signal
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from unittest import mock

import msgspec
import psutil
import pytest

from streamscale.cluster import node_protocol as protocol
from streamscale.cluster import records
from streamscale.cluster.agent import bundler, oom_kills
from streamscale.cluster.agent.forking import ForkClient
from streamscale.cluster.agent.release import cancel_release, request_release
from streamscale.cluster.agent.service import run_agent
from streamscale.cluster.agent.worker_process import WorkerProcess
from streamscale.cluster.config import AgentConfig, ClusterAccess, NodeSize
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import Assignment
from streamscale.protocol.worker import Deploy, EpochDone, Failed, JobProgram, MetricsReport, Stalled, StartEpoch
from streamscale.storage.factory import open_store as open_object_store
from streamscale.transport.credentials import create_credentials
from streamscale.transport.endpoints import listen
from streamscale.versions import PROTOCOL_VERSION
from tests.support import scripted_worker
from tests.support.metadata import open_store
from tests.support.waiting import wait_until_async


class ScriptedCoordinator:
    def __init__(self, directory):
        self.store = open_object_store(str(directory / "store")).initialize()
        self.credentials = create_credentials(directory / "credentials")
        self.connection = None
        self.events, self.status = [], None
        self._request_ids = itertools.count(1)
        self._slot_indexes = {}

    def handle_frame(self, connection, frame):
        if connection is not self.connection:
            self.connection, self.hello = connection, msgspec.msgpack.decode(frame, type=protocol.AgentHello)
        else:
            report = msgspec.msgpack.decode(frame, type=protocol.NodeReport)
            self.events += report.events
            self.status = report.status or self.status

    def send_commands(self, *commands):
        self.connection.send([msgspec.msgpack.encode(protocol.NodeCommands(list(commands)))])

    async def set_workers(
        self, job, slots=(0,), action="checkpoint", attempt=1, min_attempt=0, overcommit=False, **use
    ):
        program, content = records.encode_program(JobProgram("job.py", action))
        self.store.put(program.path, content)
        workers = dict.fromkeys(slots, protocol.WorkerSpec(protocol.Reservation(**use), min_attempt))
        self._slot_indexes[job] = list(slots)
        request_id = next(self._request_ids)
        self.send_commands(protocol.SetWorkers(job, attempt, workers, program, request_id, overcommit))
        return await wait_until_async(
            lambda: next((event for event in self.events if getattr(event, "request_id", 0) == request_id), None)
        )

    def start_checkpoint(self, *jobs):
        commands = [Deploy(1, Assignment(1, {}, {}), [], 0, {}, {}, [], [], {}), StartEpoch(1, 1, 1, True)]
        relays = [protocol.Relay(job, 1, self._slot_indexes[job], command) for command in commands for job in jobs]
        self.send_commands(*relays)

    def list_events(self, job, event_type):
        relayed = [item.event for item in self.events if isinstance(item, protocol.RelayedEvent) and item.job == job]
        return [event for event in relayed if isinstance(event, event_type)]

    async def wait_for_event(self, job, event_type):
        return (await wait_until_async(lambda: self.list_events(job, event_type)))[0]


@pytest.fixture
def start_agent(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath), prepend=os.pathsep)

    @asynccontextmanager
    async def run_with_coordinator(**options):
        coordinator = ScriptedCoordinator(tmp_path)
        access = ClusterAccess(
            metadata_url=str(tmp_path / "metadata.db"),
            store_url=coordinator.store.url,
            credentials_directory=str(tmp_path / "credentials"),
        )
        coordinator.config = AgentConfig(
            access=access, node_id="node", data_directory=str(tmp_path / "node"), **options
        )
        listener = await listen(coordinator.credentials, coordinator.handle_frame, lambda _: None)
        agent = coordinator.agent = asyncio.create_task(run_agent(coordinator.config, scripted_worker.__name__))
        try:
            async with open_store(access.metadata_url) as metadata:
                record = records.CoordinatorRecord("coordinator", listener.address, PROTOCOL_VERSION)
                await metadata.put(records.COORDINATOR_PREFIX + "coordinator", records.encode_record(record))
                await wait_until_async(lambda: coordinator.connection)
                while not (entry := await metadata.get(records.NODE_PREFIX + "node")):
                    await asyncio.sleep(0.02)
                coordinator.node_address = records.decode_record(entry.value, records.NodeRecord).address
            yield coordinator
        finally:
            listener.close()
            agent.cancel()
            with suppress(asyncio.CancelledError):
                await agent

    return run_with_coordinator


async def test_jobs_share_one_bundle_and_metrics_are_merged(start_agent, monkeypatch):
    monkeypatch.setattr(bundler, "MAX_DELAY_S", 3600)  # Only the last worker's report can trigger the write.
    async with start_agent() as coordinator:
        for job in "abc":
            await coordinator.set_workers(job, (0, 1))
        coordinator.start_checkpoint(*"abc")
        await wait_until_async(lambda: all(len(coordinator.list_events(job, EpochDone)) == 1 for job in "abc"))
        store = coordinator.store
        assert len(store.list_objects("state") + store.list_objects("output")) == 1
        for item in coordinator.events:
            if isinstance(done := getattr(item, "event", None), EpochDone):
                segments = [store.get_range(*msgspec.structs.astuple(each.location)) for each in done.segments]
                outputs = [each.content for each in done.outputs]  # small parts are inlined
                assert sorted(segments) == [f"{item.job}/{slot_index}".encode() for slot_index in (0, 1)]
                assert outputs == [content.upper() for content in segments]
                assert done.pending_segments == done.pending_outputs == []
        await wait_until_async(
            lambda: any(
                (report.operators["map"].subtask_count, report.operators["map"].records_in) == (2, 20)
                for report in coordinator.list_events("a", MetricsReport)
            )
        )


async def test_reservations_cannot_exceed_the_node(start_agent):
    async with start_agent(size=NodeSize(slot_count=1, memory_mb=1000, disk_mb=1000)) as coordinator:
        held = {"cpu": 0.6, "memory_bytes": 600 << 20, "disk_bytes": 600 << 20}
        assert not (await coordinator.set_workers("first", **held)).refusal
        for resource in ("memory_bytes", "disk_bytes"):
            assert resource in (await coordinator.set_workers("second", **{resource: held[resource]})).refusal
        assert "1 slots" in (await coordinator.set_workers("second", (1,))).refusal
        assert (await coordinator.set_workers("second", overcommit=True, **held)).refusal
        assert not (await coordinator.set_workers("second", cpu=0.6)).refusal
        await coordinator.set_workers("first", ())
        assert not (await coordinator.set_workers("second", **held)).refusal


async def test_unused_reservation_does_not_keep_another_job_from_restarting(start_agent):
    async with start_agent(size=NodeSize(slot_count=1, memory_mb=1000)) as coordinator:
        await coordinator.set_workers("leaked-earlier", memory_bytes=1000 << 20)
        assert "memory_bytes" in (await coordinator.set_workers("moving", memory_bytes=64 << 20)).refusal
        assert not (await coordinator.set_workers("restarting", overcommit=True, memory_bytes=64 << 20)).refusal


async def test_required_workers_of_a_crowded_node_start_one_at_a_time(start_agent, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.agent.node.CROWDED_WORKERS_PER_SLOT", 0)
    monkeypatch.setattr("streamscale.cluster.agent.start_pacer.MAX_START_INTERVAL_S", 3600)
    run_process, processes, starting_counts = WorkerProcess.run, [], []

    async def count_and_run(process, *arguments):
        processes.append(process)
        starting_counts.append(sum(not each.start_finished.is_set() for each in processes))
        return await run_process(process, *arguments)

    monkeypatch.setattr(WorkerProcess, "run", count_and_run)
    async with start_agent(size=NodeSize(slot_count=1)) as coordinator:
        await asyncio.gather(*(coordinator.set_workers(name, overcommit=True) for name in "abc"))
    assert starting_counts == [1, 1, 1]


@pytest.mark.parametrize(("is_required", "method"), [(True, "has_overdue_epochs"), (False, "has_waiting_epochs")])
async def test_start_on_a_crowded_node_yields_to_the_epochs_of_other_jobs(
    start_agent, monkeypatch, is_required, method
):
    monkeypatch.setattr("streamscale.cluster.agent.node.CROWDED_WORKERS_PER_SLOT", 0)
    monkeypatch.setattr("streamscale.cluster.agent.start_pacer.MAX_START_INTERVAL_S", 3600)
    has_epochs = mock.Mock(return_value=True)
    monkeypatch.setattr(f"streamscale.cluster.agent.node.EpochQueue.{method}", has_epochs)
    async with start_agent(size=NodeSize(slot_count=1)) as coordinator:
        reply = asyncio.create_task(coordinator.set_workers("job", overcommit=is_required))
        await wait_until_async(lambda: has_epochs.call_count > 3)
        assert not reply.done()
        has_epochs.return_value = False
        assert (await reply).addresses


async def test_only_an_empty_node_is_released(start_agent):
    async with start_agent() as coordinator:
        node = (coordinator.node_address, coordinator.credentials, "node")
        await coordinator.set_workers("job")
        assert not await request_release(*node)
        await coordinator.set_workers("job", ())
        with pytest.raises(ConnectionError):
            await request_release(*node[:2], "another-node")
        assert await request_release(*node)
        assert "released" in (await coordinator.set_workers("job")).refusal
        await cancel_release(*node)
        assert (await coordinator.set_workers("job")).addresses


async def test_workers_survive_a_reconnection_and_stale_commands(start_agent):
    async with start_agent() as coordinator:
        addresses = (await coordinator.set_workers("job", attempt=2)).addresses
        coordinator.connection.close()
        await wait_until_async(lambda: not coordinator.connection.is_closed)
        assert coordinator.hello.status.jobs["job"].attempt == 2
        coordinator.send_commands(protocol.SetWorkers("job", 1, {}))
        assert (await coordinator.set_workers("job", attempt=3, min_attempt=2)).addresses == addresses
        assert (await coordinator.set_workers("job", attempt=4, min_attempt=3)).addresses != addresses
        await wait_until_async(lambda: not psutil.pid_exists(int(addresses[0])))
        assert coordinator.list_events("job", Failed) == []


async def test_late_failure_replaces_a_worker_only_in_the_next_attempt(start_agent):
    async with start_agent() as coordinator:
        first_reply = await coordinator.set_workers("job", action="fail")
        assert first_reply.deployed_attempts == {}
        coordinator.start_checkpoint("job")
        await coordinator.wait_for_event("job", Failed)
        rescale_reply = await coordinator.set_workers("job", (0, 1), action="fail")
        assert (rescale_reply.addresses[0], rescale_reply.deployed_attempts) == (first_reply.addresses[0], {0: 1})
        next_reply = await coordinator.set_workers("job", action="fail", attempt=2)
        assert next_reply.addresses != first_reply.addresses and next_reply.deployed_attempts == {}


@pytest.mark.parametrize(
    ("action", "options", "expected_texts"),
    [
        ("exit", {}, ["exited with status 3"]),
        ("hang", {"hang_timeout_s": 5}, ["made no progress", "in hang_forever"]),
        ("leak", {"size": NodeSize(memory_mb=256)}, ["exhausted the node's memory", "in exhaust_memory"]),
    ],
)
async def test_faulty_worker_is_reported_and_others_continue(start_agent, monkeypatch, action, options, expected_texts):
    # The agent runs inside pytest, whose memory must not count towards the node's.
    monkeypatch.setattr("streamscale.cluster.agent.watchdog.getpid", lambda: 0)
    async with start_agent(**options) as coordinator:
        healthy_addresses = (await coordinator.set_workers("healthy")).addresses
        await coordinator.set_workers("faulty", action=action)
        coordinator.start_checkpoint("faulty")
        failure = await coordinator.wait_for_event("faulty", Failed)
        assert failure.is_persistent and not failure.is_node_fault
        assert all(text in failure.reason for text in expected_texts), failure.reason
        coordinator.start_checkpoint("healthy")
        await coordinator.wait_for_event("healthy", EpochDone)
        assert (await coordinator.set_workers("healthy")).addresses == healthy_addresses


async def test_stopped_worker_is_killed_without_a_back_off(start_agent):
    async with start_agent() as coordinator:
        worker = psutil.Process(int((await coordinator.set_workers("job")).addresses[0]))
        scores = [int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in (os.getpid(), worker.pid)]
        assert scores[1] == min(1000, scores[0] + 500)
        worker.suspend()
        failure = await coordinator.wait_for_event("job", Failed)
        assert failure.is_node_fault and not failure.is_persistent and "stopped by a signal" in failure.reason


async def test_unavailable_store_stalls_the_checkpoint_until_it_returns(start_agent, tmp_path):
    async with start_agent() as coordinator:
        await coordinator.set_workers("job")
        (tmp_path / "store").rename(tmp_path / "unmounted")
        coordinator.start_checkpoint("job")
        assert "unavailable" in (await coordinator.wait_for_event("job", Stalled)).reason
        assert coordinator.list_events("job", EpochDone) == []
        (tmp_path / "unmounted").rename(tmp_path / "store")
        await coordinator.wait_for_event("job", EpochDone)
        assert coordinator.list_events("job", Stalled)[-1].reason == ""


async def test_agent_starts_empty_and_leaves_no_worker(start_agent, tmp_path):
    stale_state = tmp_path / "node" / "streamscale-workers" / "old"
    stale_state.mkdir(parents=True)
    async with start_agent() as coordinator:
        assert not stale_state.exists()
        with pytest.raises(InvalidInputError, match="another agent"):
            await run_agent(coordinator.config)
        reply = await coordinator.set_workers("hanging", action="hang")
        await coordinator.set_workers("healthy")
        coordinator.start_checkpoint("hanging", "healthy")
        await coordinator.wait_for_event("healthy", EpochDone)
    assert not psutil.pid_exists(int(reply.addresses[0]))


async def test_agent_reconnects_after_every_registration_has_expired(start_agent):
    async with start_agent() as coordinator, open_store(coordinator.config.access.metadata_url) as metadata:
        (entry,) = await metadata.list_entries(records.COORDINATOR_PREFIX)
        await metadata.delete(entry.key, entry.revision)
        for _ in range(3):
            coordinator.connection.close()
            await wait_until_async(lambda: not coordinator.connection.is_closed)
        assert (await coordinator.set_workers("job")).addresses


async def test_hang_timeout_doubles_after_each_kill(start_agent):
    async with start_agent(hang_timeout_s=1) as coordinator:
        for expected_text in ("no progress for 1 s", "no progress for 2 s"):
            await coordinator.set_workers("job", action="hang")
            coordinator.start_checkpoint("job")
            assert expected_text in (await coordinator.wait_for_event("job", Failed)).reason
            coordinator.events.clear()


@pytest.mark.parametrize("drain_timeout_s", [3600, 0.1])
async def test_terminated_agent_exits_once_it_is_drained_or_at_its_timeout(start_agent, drain_timeout_s):
    async with (
        start_agent(drain_timeout_s=drain_timeout_s) as coordinator,
        open_store(coordinator.config.access.metadata_url) as metadata,
    ):
        addresses = (await coordinator.set_workers("job")).addresses
        signal.raise_signal(signal.SIGTERM)
        if drain_timeout_s == 3600:
            key = records.NODE_PREFIX + "node"
            while not records.decode_record((await metadata.get(key)).value, records.NodeRecord).exit_at_s:
                await asyncio.sleep(0.02)
            assert "terminating" in (await coordinator.set_workers("other")).refusal
            assert (await coordinator.set_workers("job")).addresses == addresses
            coordinator.send_commands(protocol.SetWorkers("job", 1, {}))
        await asyncio.wait_for(coordinator.agent, 60)


async def test_agent_asks_jobs_to_leave_before_its_drain_ends(start_agent, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.agent.condition.VACATING_S", 3599.5)
    async with start_agent(drain_timeout_s=3600) as coordinator:
        await coordinator.set_workers("job")
        signal.raise_signal(signal.SIGTERM)
        await wait_until_async(lambda: coordinator.status and coordinator.status.is_vacating)
        coordinator.send_commands(protocol.SetWorkers("job", 1, {}))
        await asyncio.wait_for(coordinator.agent, 60)


async def test_stalled_disk_is_reported_while_a_worker_waits_for_it(start_agent, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.agent.disk_monitor.STALL_TIMEOUT_S", 0.5)
    monkeypatch.setattr("streamscale.cluster.agent.condition._BLOCKED_WORKER_SILENCE_S", 0.5)
    async with start_agent() as coordinator:
        await coordinator.set_workers("job", action="hang")
        monkeypatch.setattr("streamscale.cluster.agent.disk_monitor.DiskMonitor._write_probe", lambda *_: None)
        coordinator.start_checkpoint("job")
        await wait_until_async(lambda: coordinator.status and coordinator.status.disk_error)
        assert not coordinator.status.is_accepting


async def test_failure_on_a_full_disk_is_a_fault_of_the_node(start_agent, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.agent.launcher.MIN_FREE_DISK_BYTES", 1 << 60)
    async with start_agent() as coordinator:
        await coordinator.set_workers("job", action="exit")
        coordinator.start_checkpoint("job")
        assert (await coordinator.wait_for_event("job", Failed)).is_node_fault


@pytest.mark.parametrize(
    ("initial_vmstat", "final_vmstat", "expected"),
    [("oom_kill 3", "oom_kill 3", True), ("oom_kill 3", "oom_kill 4", False), ("", "", False)],
)
async def test_kill_is_from_user_space_if_the_oom_kill_count_is_unchanged(
    start_agent, tmp_path, monkeypatch, initial_vmstat, final_vmstat, expected
):
    async def record_process(*arguments):
        processes.append(await fork_process(*arguments))
        return processes[-1]

    processes, fork_process = [], ForkClient.fork_process
    monkeypatch.setattr(ForkClient, "fork_process", record_process)
    monkeypatch.setattr(oom_kills, "_VMSTAT_PATH", path := tmp_path / "vmstat")
    path.write_text(f"pgfault 1\n{initial_vmstat}\n")
    async with start_agent() as coordinator:
        await coordinator.set_workers("job")
        path.write_text(f"pgfault 2\n{final_vmstat}\n")
        processes[-1].send_signal(signal.SIGKILL)
        assert (await coordinator.wait_for_event("job", Failed)).is_user_space_kill == expected
