import msgspec

from streamscale.cluster.controller.archive import MAX_HISTORY_LENGTH, Archive
from streamscale.cluster.decision_history import create_entry
from streamscale.cluster.records import JobEvent
from streamscale.storage.base import StoreUnavailableError


async def load_archive(store, term_revision):
    archive = Archive(store, term_revision)
    await archive.load_records()
    return archive


async def test_successor_inherits_the_state_of_the_newest_term(object_store):
    deposed = await load_archive(object_store, 9)
    for index in range(MAX_HISTORY_LENGTH + 5):
        deposed.add_entry("job", create_entry(index, "defer", ""))
    await deposed.save_record("job")
    leader = await load_archive(object_store, 10)
    leader.records["job"].policy_state = b"learned"
    await leader.save_record("job")
    await deposed.save_record("job")

    successor = await load_archive(object_store, 11)
    assert successor.records["job"].policy_state == b"learned"
    assert [entry.time_s for entry in successor.get_history("job")] == list(range(5, MAX_HISTORY_LENGTH + 5))
    await successor.save_record("job")
    assert len(object_store.list_objects("controller")) == 1


async def test_corrupt_record_affects_no_other_job(object_store):
    archive = await load_archive(object_store, 1)
    archive.add_entry("intact", create_entry(1, "submit", ""))
    await archive.save_record("intact")
    object_store.put("controller/corrupt@1-1", b"not an archive record")
    successor = await load_archive(object_store, 2)
    assert (len(successor.get_history("intact")), successor.get_history("corrupt")) == (1, [])


async def test_loading_continues_after_a_failed_batch(object_store, monkeypatch):
    archive = await load_archive(object_store, 1)
    for name in "abcde":
        archive.add_entry(name, create_entry(1, "submit", ""))
        await archive.save_record(name)
    get_object, paths = object_store.get, []

    def fail_third_read(path):
        paths.append(path)
        if len(paths) == 3:
            raise StoreUnavailableError("injected")
        return get_object(path)

    monkeypatch.setattr(object_store, "get", fail_third_read)
    monkeypatch.setattr("streamscale.cluster.controller.archive.LOAD_BATCH_SIZE", 2)
    monkeypatch.setattr("streamscale.cluster.controller.archive.RETRY_INTERVAL_S", 0)
    successor = await load_archive(object_store, 2)
    assert ([len(successor.get_history(name)) for name in "abcde"], len(paths)) == ([1] * 5, 6)


def encode_events(*events):
    return [msgspec.msgpack.encode(JobEvent(*event)) for event in events]


async def test_repeated_events_are_kept_once_and_output_displaces_no_crash(object_store):
    archive = await load_archive(object_store, 1)
    crashes = [(time_s, "crash", f"Attempt {time_s:.0f} ended: KeyError\ntraceback") for time_s in (1.0, 2.0, 5.0)]
    crashes.insert(2, (4.0, "recovery", "running briefly"))
    for count in (1, 3, 4, 4):
        archive.add_events("job", encode_events(*crashes[:count]))
    archive.add_events("job", encode_events((6.0, "recovery", "running")))
    archive.add_events("job", encode_events(*((7.0 + index, "output", "x" * 100) for index in range(5000))))
    await archive.save_record("job")
    successor = await load_archive(object_store, 2)
    history = [(entry.action, entry.reason, entry.outcome_reason) for entry in successor.get_history("job")]
    assert history == [("crash", "KeyError", "repeated for 4 s"), ("recovery", "running", "")]
    log = successor.get_log("job")
    assert [line.time_s for line in (*log[:5], log[-1])] == [1, 2, 4, 5, 6, 5006]
    assert len(log) < 1000
    await successor.delete_record("job")
    assert not object_store.list_objects("controller")
