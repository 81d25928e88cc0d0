import asyncio
from unittest import mock

import pytest

from streamscale.checkpoint.references import OutputInfo, SegmentInfo
from streamscale.cluster.agent import bundler
from streamscale.protocol.worker import EpochDone
from streamscale.storage.base import StoreUnavailableError
from streamscale.storage.directory import DirectoryStore
from tests.support.waiting import wait_until_async


async def test_checkpoint_does_not_wait_for_the_same_jobs_next_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(bundler, "MAX_DELAY_S", 3600)
    events = []
    async with asyncio.TaskGroup() as tasks:
        node_bundler = bundler.Bundler(DirectoryStore(tmp_path).initialize(), tasks, events.append, lambda *_: True)
        for epoch in (1, 2):
            node_bundler.expect_checkpoint("job", 0, epoch)
        node_bundler.add_event("job", 0, EpochDone(1, 1, pending_segments=[(SegmentInfo("count", 0, 1, b""), b"rows")]))
    assert [(relayed.event.epoch, len(relayed.event.segments)) for relayed in events] == [(1, 1)]


async def test_upload_that_failed_but_applied_leaves_no_second_bundle(object_store, monkeypatch):
    put, events = object_store.put, []

    def put_and_fail(path, data):
        monkeypatch.undo()
        put(path, data)
        raise StoreUnavailableError("no reply")

    monkeypatch.setattr(object_store, "put", put_and_fail)
    event = EpochDone(1, 1, pending_outputs=[(OutputInfo("sink", 1, 0, 1, 0), bytes(5000))])
    async with asyncio.TaskGroup() as tasks:
        bundler.Bundler(object_store, tasks, events.append, lambda *_: True).add_event("job", 0, event)
    assert [info.path for info in object_store.list_objects("output")] == [event.outputs[0].content.path]


async def test_checkpoints_share_the_next_bundle_while_the_store_throttles(object_store, monkeypatch):
    monkeypatch.setattr(object_store, "is_throttling", lambda: True)
    events, segment = [], (SegmentInfo("count", 0, 1, b""), b"rows")
    async with asyncio.TaskGroup() as tasks:
        node_bundler = bundler.Bundler(object_store, tasks, events.append, lambda *_: True)
        for epoch in range(1, 6):
            node_bundler.add_event("job", 0, EpochDone(1, epoch, pending_segments=[segment]))
        await wait_until_async(lambda: len(events) == 5)
    assert len(object_store.list_objects("state")) == 2


@pytest.mark.parametrize(
    ("state_bytes", "output_bytes", "expected_kinds"),
    [
        (500_000, 100, ["state"]),
        (100, 5000, ["output", "state"]),
        (500_000, 500_000, ["output", "state"]),
        (500_000, 5000, ["output", "state"]),
    ],
)
async def test_state_never_shares_a_bundle_with_output(tmp_path, state_bytes, output_bytes, expected_kinds):
    store, events = DirectoryStore(tmp_path).initialize(), []
    contents = [(bytes([index]) * state_bytes, bytes([index + 2]) * output_bytes) for index in range(2)]
    async with asyncio.TaskGroup() as tasks:
        node_bundler = bundler.Bundler(store, tasks, events.append, lambda *_: True)
        for slot_index in range(2):
            node_bundler.expect_checkpoint("job", slot_index, 1)
        for slot_index, (state, output) in enumerate(contents):
            segments, outputs = [(SegmentInfo("count", 0, 1, b""), state)], [(OutputInfo("sink", 1, 0, 1, 0), output)]
            node_bundler.add_event(
                "job", slot_index, EpochDone(1, 1, pending_segments=segments, pending_outputs=outputs)
            )

    def read_content(content):
        return content if isinstance(content, bytes) else store.get_range(content.path, content.offset, content.length)

    references = [(each.event.segments[0].location, each.event.outputs[0].content) for each in events]
    assert [tuple(map(read_content, pair)) for pair in references] == contents
    assert [kind for kind in ("output", "state") for _ in store.list_objects(kind)] == expected_kinds


@pytest.mark.parametrize(
    ("job_count", "interval_s", "expected_delay_s"), [(20, 1.0, 0.8), (20, 3.0, 0.8), (20, 0.3, 0.25), (3, 1.0, 0.25)]
)
async def test_scheduled_checkpoints_of_a_fleet_wait_longer_for_their_tick(job_count, interval_s, expected_delay_s):
    node_bundler = bundler.Bundler(mock.Mock(), mock.Mock(), mock.Mock(), lambda *_: True)
    loop = node_bundler._loop = mock.Mock()
    for epoch in (1, 2):
        loop.time.return_value = 100 + epoch * interval_s
        for index in range(job_count):
            node_bundler.expect_checkpoint(f"job-{index}", 0, epoch)
    node_bundler.add_event("job-0", 0, EpochDone(1, 2, pending_segments=[(SegmentInfo("count", 0, 1, b""), b"rows")]))
    assert loop.call_at.call_args.args[0] - loop.time() == pytest.approx(expected_delay_s)


async def test_checkpoints_that_start_at_any_time_share_bundles():
    tasks = mock.Mock(create_task=mock.Mock(side_effect=lambda coroutine: coroutine.close()))
    node_bundler = bundler.Bundler(mock.Mock(is_throttling=lambda: False), tasks, mock.Mock(), lambda *_: True)
    loop, segment = mock.Mock(), (SegmentInfo("count", 0, 1, b""), b"rows")
    node_bundler._loop = loop
    # The intervals differ, so no start is predicted. Each of the last 20 is finished before the next begins.
    for epoch, start_s in enumerate((100, 110, 111)):
        tasks.create_task.reset_mock()
        for index in range(20):
            loop.time.return_value = start_s + index / 100
            node_bundler.expect_checkpoint(f"job-{index}", 0, epoch)
            node_bundler.add_event(f"job-{index}", 0, EpochDone(1, epoch, pending_segments=[segment] * (epoch == 2)))
    assert tasks.create_task.call_count == 1
    loop.call_at.call_args.args[1]()
    assert tasks.create_task.call_count == 2 and not node_bundler._queued


@pytest.mark.parametrize(
    ("start_delay_s", "finish_s", "deadline_s", "expected_due_s"),
    [
        (0.6, 0.7, 9, 0.8),
        (0.85, 0.9, 9, 1.8),
        (2.1, 2.2, 9, 2.8),
        (0, 0.9, 9, 1.15),
        (0.85, 0.9, 1.3, 1.3),
        (2.1, 2.2, 1.3, 2.45),
    ],
)
async def test_epoch_that_waited_in_the_queue_joins_a_later_tick(start_delay_s, finish_s, deadline_s, expected_due_s):
    tasks = mock.Mock()
    node_bundler = bundler.Bundler(mock.Mock(), tasks, mock.Mock(), lambda *_: True)
    loop = node_bundler._loop = mock.Mock()
    for tick_s in range(95, 101):
        loop.time.return_value = tick_s
        for index in range((100 - tick_s) % 3, 21, 3):
            node_bundler.expect_checkpoint(f"job-{index}", 0, tick_s)
    loop.time.return_value += finish_s
    segments = [(SegmentInfo("count", 0, 1, b""), b"rows")]
    event = EpochDone(1, 100, pending_segments=segments, start_delay_s=start_delay_s)
    node_bundler.add_event("job-0", 0, event, 100 + deadline_s)
    assert loop.call_at.call_args.args[0] == pytest.approx(100 + expected_due_s)
    assert not tasks.create_task.called


@pytest.mark.parametrize(("job_count", "part_bytes", "expected_count"), [(20, 4000, 0), (20, 4200, 1), (3, 4000, 1)])
async def test_small_output_of_a_fleet_needs_no_bundle(tmp_path, job_count, part_bytes, expected_count):
    store, events = DirectoryStore(tmp_path).initialize(), []
    async with asyncio.TaskGroup() as tasks:
        node_bundler = bundler.Bundler(store, tasks, events.append, lambda *_: True)
        node_bundler._loop = mock.Mock(time=lambda: 100)
        for index in range(job_count):
            node_bundler.expect_checkpoint(f"job-{index}", 0, 1)
        for index in range(job_count):
            outputs = [(OutputInfo("sink", 1, 0, 1, 0), bytes(part_bytes))]
            node_bundler.add_event(f"job-{index}", 0, EpochDone(1, 1, pending_outputs=outputs))
    assert (len(events), len(store.list_objects("output"))) == (job_count, expected_count)
