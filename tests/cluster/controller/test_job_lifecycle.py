"""What a leader does with outdated and deleted job records. The tests act as the coordinator."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import DefinitionChange
from streamscale.cluster.api import RescaleRequest
from streamscale.cluster.config import ControllerConfig
from streamscale.cluster.controller import endpoints, upgrades
from streamscale.cluster.controller.job_changes import MAX_VERSION_COUNT
from streamscale.cluster.controller.leader import start_leader
from streamscale.cluster.logged_records import build_definition, is_outdated, record_change
from streamscale.cluster.records import JOB_PREFIX
from streamscale.cluster.submission import SubmitRequest
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.storage.base import StoreUnavailableError
from tests.cluster.controller.test_nodes import acquire_term
from tests.support.manifest_log import take_over_log
from tests.support.reported_jobs import GRAPH
from tests.support.waiting import wait_until_async

CONFIG = ControllerConfig(access=None, controller_id="controller")


@pytest.fixture(autouse=True)
def skip_waiting_for_summaries(monkeypatch):
    monkeypatch.setattr("streamscale.cluster.controller.leader.SUMMARY_TIMEOUT_S", 0)


async def submit_job(leader, name="job", code=""):
    await endpoints.create_change_token(leader, name)
    await endpoints.submit_job(leader, name, SubmitRequest(graph=GRAPH, program=JobProgram("job.py", code)))
    return leader.table.jobs[name].record


def log_record(store, record):
    log = take_over_log(ShardObjects(store, record.shard))
    log.commit_entry(log.create_entry([], [DefinitionChange(0, 0.0, build_definition(record))]))


@pytest.mark.parametrize("desired_state", ["running", "deleted"])
async def test_change_applies_to_the_logged_record_if_the_metadata_is_older(tmp_path, object_store, desired_state):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        logged = record_change(replace(await submit_job(leader), retention_s=60.0, desired_state=desired_state))
        log_record(object_store, logged)
        if desired_state == "deleted":
            with pytest.raises(InvalidInputError, match="being deleted"):
                await submit_job(leader, code="second")
        else:
            record = await submit_job(leader, code="second")
            assert (record.retention_s, is_outdated(record, build_definition(logged))) == (60, False)


async def remove_record(term, name="job"):
    await term.metadata.delete(JOB_PREFIX + name, (await term.read_entry(JOB_PREFIX + name)).revision)


def list_stored_names(store):
    objects = [*store.list_objects("controller"), *store.list_objects("programs")]
    return {info.path.partition("@")[0] for info in objects} - {"controller/_fleet"}


async def test_next_leader_deletes_code_and_history_only_if_the_log_has_the_deletion(tmp_path, object_store):
    async with acquire_term(tmp_path) as term:
        async with start_leader(CONFIG, term, object_store, None) as leader:
            for name in ("job", "lost"):
                log_record(object_store, await submit_job(leader, name))
                await leader.archive.save_record(name)
            await endpoints.delete_job(leader, "job")
        log_record(object_store, leader.table.jobs["job"].record)
        for name in ("job", "lost"):
            await remove_record(term, name)
        async with start_leader(CONFIG, term, object_store, None):
            await wait_until_async(lambda: list_stored_names(object_store) == {"controller/lost", "programs/lost"})


async def test_deletion_outlasts_a_store_outage_and_spares_the_next_job(tmp_path, object_store, monkeypatch):
    def fail_deletion(_):
        raise StoreUnavailableError("outage")

    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader, code="first")
        with monkeypatch.context() as patch:
            patch.setattr(object_store, "delete", fail_deletion)
            await endpoints.delete_job(leader, "job")
            await remove_record(term)
            await wait_until_async(lambda: not leader.table.jobs)
            record = await submit_job(leader, code="second")
        await wait_until_async(lambda: len(object_store.list_objects("programs")) == 1)
        assert object_store.list_objects("programs")[0].path == record.program.path
        assert [entry.action for entry in leader.archive.get_history("job")] == ["submit"]


async def test_next_job_of_a_name_does_not_inherit_a_stored_history(tmp_path, object_store):
    async with acquire_term(tmp_path) as term:
        async with start_leader(CONFIG, term, object_store, None) as leader:
            record = await submit_job(leader)
            await leader.archive.save_record("job")
        await leader.table.compare_and_swap(leader.table.jobs["job"].revision, replace(record, job_id="next"))
        async with start_leader(CONFIG, term, object_store, None) as successor:
            await successor.archive.load_records()
            assert successor.archive.get_history("job") == []


@pytest.mark.parametrize("change_job", [endpoints.cancel_job, submit_job])
async def test_dropped_manual_rescale_gets_one_history_entry(tmp_path, object_store, change_job):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader)
        await endpoints.rescale_job(leader, "job", RescaleRequest({"count": 2}))
        for _ in range(2):
            await change_job(leader, "job")
        entries = [entry for entry in leader.archive.get_history("job") if "manual rescale" in entry.reason]
        assert [entry.action for entry in entries] == ["refuse"]


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_job_whose_record_was_removed_is_forgotten(tmp_path, object_store, is_deleted):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        record = await submit_job(leader)
        log_record(object_store, record_change(replace(record, desired_state="deleted")) if is_deleted else record)
        await remove_record(term)
        await wait_until_async(lambda: not leader.table.jobs, timeout_s=20)
        await wait_until_async(lambda: ("programs/job" in list_stored_names(object_store)) != is_deleted)
        assert ((await submit_job(leader)).job_id != record.job_id) == is_deleted


async def test_removed_record_that_the_watch_never_saw_is_found(tmp_path, object_store):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        leader.table.mirror.close()
        await submit_job(leader)
        await remove_record(term)
        await wait_until_async(lambda: not leader.table.jobs, timeout_s=20)


async def test_submission_is_checked_against_the_agents_capacity_before_the_first_cycle(tmp_path, object_store):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        capacity = replace(leader.nodes.get_capacity(None), disk_bytes=12345)
        leader.nodes.get_capacity = lambda _: capacity
        assert leader.upgrades._get_node_capacity() == capacity


@pytest.mark.parametrize("deletes_job", [False, True])
async def test_delayed_deletion_spares_the_same_code_submitted_again(tmp_path, object_store, deletes_job):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        first = await submit_job(leader, code="first")
        assert (await submit_job(leader, code="first")).program == first.program
        if deletes_job:
            await endpoints.delete_job(leader, "job")
            await remove_record(term)
            await wait_until_async(lambda: not leader.table.jobs)
        else:
            for index in range(MAX_VERSION_COUNT + 1):
                await submit_job(leader, code=str(index))
        await wait_until_async(
            lambda: first.program.path not in {e.path for e in object_store.list_objects("programs")}
        )
        record = await submit_job(leader, code="first")
        object_store.delete([first.program.path])
        assert (await leader.upgrades.read_submission(record, record.version)).require_program().source_code == "first"


async def test_repeated_request_joins_the_read_of_a_log_that_outlasts_a_request(tmp_path, object_store, monkeypatch):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        logged = record_change(replace(await submit_job(leader), name="lost"))
        log_record(object_store, logged)
        may_finish, searched_names, search_logs = threading.Event(), [], upgrades.search_logs

        def search_slowly(store, record, search):
            searched_names.append(record.name)
            assert may_finish.wait(60)
            return search_logs(store, record, search)

        monkeypatch.setattr(upgrades, "search_logs", search_slowly)
        while not searched_names:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(leader.upgrades.find_record("lost"), 0.05)

        async def read_record(name):
            asyncio.get_running_loop().call_soon(may_finish.set)  # once the request waits for the log

        monkeypatch.setattr(leader.table, "read_record", read_record)
        assert (await leader.upgrades.find_record("lost"), searched_names) == (logged, ["lost"])
        assert (await leader.upgrades.find_record("lost"), searched_names) == (logged, ["lost", "lost"])
