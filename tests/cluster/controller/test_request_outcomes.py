from types import SimpleNamespace

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import JobCommit, RescaleRecord
from streamscale.cluster.config import ControllerConfig
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.archive import Archive
from streamscale.cluster.controller.leader import start_leader
from streamscale.cluster.controller.request_outcomes import list_open_requests, restore_unsaved_entries
from streamscale.cluster.decision_history import describe_outcome, describe_request
from streamscale.cluster.submission import SubmitRequest
from streamscale.protocol.worker import JobProgram
from tests.checkpoint.logs import commit_entry, commit_epochs
from tests.cluster.controller.test_nodes import acquire_term
from tests.support.manifest_log import take_over_log
from tests.support.reported_jobs import GRAPH
from tests.support.waiting import wait_until_async


async def test_new_leader_gives_each_open_request_the_outcome_in_the_log(tmp_path, object_store, monkeypatch):
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 4)
    config = ControllerConfig(access=None, controller_id="controller")
    entries = [describe_request(time_s, "", {"count": 1}, {"count": 2}, []) for time_s in (1, 2, 3, 4)]
    async with acquire_term(tmp_path) as term:
        async with start_leader(config, term, object_store, None) as leader:
            await endpoints.submit_job(leader, "job", SubmitRequest(graph=GRAPH, program=JobProgram("job.py", "")))
        log = take_over_log(ShardObjects(object_store, leader.table.jobs["job"].record.shard))
        for entry, outcome in zip(entries, ["completed", None, "completed", None], strict=True):
            leader.archive.add_entry("job", entry)
            if outcome:
                rescale = RescaleRecord(entry.entry_id, "live", "", 1, {}, {}, entry.time_s, entry.time_s, outcome)
                commit_entry(log, [JobCommit("job", 1, entry.time_s, rescale=rescale)])
                commit_epochs(log, range(1, 10))
        await leader.archive.save_record("job")
        async with start_leader(config, term, object_store, None) as successor:
            archive = successor.archive
            await wait_until_async(lambda: archive.get_history("job") and not list_open_requests(archive, "job"))
    assert [archive.get_entry("job", entry.entry_id).outcome for entry in entries] == ["committed", "aborted"] * 2


async def test_rescales_that_a_crashed_leader_did_not_save_are_restored_from_the_log(object_store):
    archive, log = Archive(object_store, 0), take_over_log(ShardObjects(object_store, "shard"))
    rescales = [RescaleRecord(str(time_s), "live", "", 1, {}, {}, time_s, time_s, "completed") for time_s in range(5)]
    for rescale in rescales:
        commit_entry(log, [JobCommit("job", 1, rescale.started_at_s, rescale=rescale)])
    for rescale in (rescales[1], rescales[4]):
        archive.add_entry("job", describe_outcome(rescale, None))
    await restore_unsaved_entries(archive, object_store, SimpleNamespace(name="job", shard="shard"), end_s=4)
    assert [entry.entry_id for entry in archive.get_history("job")] == list("1234")
