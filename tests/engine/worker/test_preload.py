"""A survivor downloads a lost worker's state before the Deploy that gives it that state."""

from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.engine.worker.memory import MemoryBudget
from streamscale.engine.worker.restores import compute_restore_priorities
from streamscale.graph.assignment import Slot
from streamscale.graph.assignment_change import describe_change
from streamscale.protocol.worker import EpochDone, Preload, RestoreProgress
from streamscale.storage.base import StoreUnavailableError
from tests.engine.operators.test_operators import define_job
from tests.engine.worker.test_lookahead import KEY_COUNT, keep_document
from tests.support.workers import WorkerHarness

SURVIVOR, LOST = Slot("node", 0), Slot("node", 1)


def run_checkpoint(harness, record_limit):
    harness.start_epoch(is_checkpoint=True, record_limit=record_limit)
    harness.run_until(lambda: len(harness.get_events(EpochDone, epoch=harness.epoch)) == len(harness.workers))
    harness.commit_epochs(harness.epoch)


def start_job(start_workers):
    """Every key gets its value in the first checkpoint, and is verified by the later ones."""
    events = [(key, 0, 0) for key in [*range(KEY_COUNT)] * 3]
    harness = start_workers(define_job(events, lambda each: each.process("state", keep_document, state=bytes)), 2)
    run_checkpoint(harness, KEY_COUNT)
    placement = {group: (SURVIVOR,) * len(slots) for group, slots in harness.assignment.placement.items()}
    return harness, replace(harness.assignment, generation=9, placement=placement)


def run_preload(harness, target):
    command = Preload(
        harness.attempt, harness.assignment.generation, describe_change(harness.assignment, target), False
    )
    with mock.patch("streamscale.engine.state.preloading.ThreadPoolExecutor") as executor_type:
        executor_type.return_value.submit = lambda function, *arguments: function(*arguments)
        harness.workers[SURVIVOR][0].handle_message(replace(command, segments=harness.segments))


def finish_recovery(harness, target):
    harness.kill_worker(LOST)
    harness.deploy(target)
    harness.checkpoint()
    harness.run_until(lambda: harness.get_events(RestoreProgress, is_complete=True))
    assert harness.output["output"] == {key: [True, True] for key in range(KEY_COUNT)}
    return harness.get_events(RestoreProgress)[-1]


@pytest.fixture(autouse=True)
def keep_preloads(monkeypatch):
    monkeypatch.setattr("streamscale.engine.state.preloading.RETENTION_S", 3600)


def test_restore_after_a_preload_reads_nothing_from_the_store(start_workers):
    harness, target = start_job(start_workers)
    run_preload(harness, target)
    progress = finish_recovery(harness, target)
    assert progress.request_count == 0 and progress.preloaded_bytes > 0


def test_preload_in_blocks_covers_every_block_of_the_restore(start_workers, monkeypatch):
    for module, name, value in [("values", "COPY_BYTES", 50_000), ("loading", "STEP_ROW_COUNT", 70)]:
        monkeypatch.setattr(f"streamscale.engine.state.{module}.{name}", value)
        monkeypatch.setattr(f"streamscale.engine.state.preloading.{name}", value)
    harness, target = start_job(start_workers)
    with mock.patch.object(harness.store, "get_ranges", wraps=harness.store.get_ranges) as get_ranges:
        run_preload(harness, target)
        assert get_ranges.call_count > 10
        get_ranges.reset_mock()
        harness.kill_worker(LOST)
        harness.deploy(target)
        harness.run_until(lambda: harness.get_events(RestoreProgress, is_complete=True))
        assert get_ranges.call_count == 0


def test_later_stages_restore_with_a_lower_priority():
    def add_stages(stream):
        stream.process("side", keep_document, state=bytes).sink("side-output")
        for index in range(5):
            stream = stream.process(f"stage{index}", keep_document, state=bytes)
        return stream

    priorities = compute_restore_priorities(define_job([], add_stages)().build_topology())
    assert [priorities[f"stage{index}"] for index in range(5)] == [1, 1 / 2, 1 / 4, 1 / 8, 1 / 8]
    assert priorities["side"] == 1


def test_restore_includes_checkpoints_after_the_preload(start_workers):
    harness, target = start_job(start_workers)
    run_preload(harness, target)
    run_checkpoint(harness, KEY_COUNT)
    assert finish_recovery(harness, target).preloaded_bytes > 0


def test_failed_preload_leaves_the_reads_to_the_restore(start_workers):
    harness, target = start_job(start_workers)
    with mock.patch.object(harness.store, "get_ranges", side_effect=StoreUnavailableError("down")):
        run_preload(harness, target)
    assert finish_recovery(harness, target).preloaded_bytes == 0


def test_preload_stays_within_the_memory_budget(start_workers, monkeypatch):
    monkeypatch.setattr(WorkerHarness, "memory_budget", budget := MemoryBudget(16 << 20))
    harness, target = start_job(start_workers)
    run_preload(harness, target)
    progress = finish_recovery(harness, target)
    assert 0 < progress.preloaded_bytes <= budget.epoch_bytes and progress.request_count > 0
