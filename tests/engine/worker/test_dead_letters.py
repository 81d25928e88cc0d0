import numpy as np

from streamscale import Job
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.worker import EpochDone
from tests.support.workers import ListSource, WorkerHarness


def build_job():
    job = Job("job", key_groups=4)
    events = job.source("events", ListSource({"0": [(1, 0, "late")]}))
    windows = events.window("windows", size_s=1, state=int, add=lambda count, _: count + 1, result=lambda _, n: n)
    windows.rebalance().map("slow", str).key_by().sink("output")
    return job


def build_assignment(generation, **slot_indexes):
    placement = {group: (Slot("node", index),) for group, index in slot_indexes.items()}
    return Assignment(generation, placement, dict.fromkeys(placement, np.zeros(4, "<u2").tobytes()))


def test_dead_letter_stays_in_its_checkpoint_when_the_next_one_finishes_first(tmp_path):
    harness = WorkerHarness(build_job, tmp_path)
    harness.watermarks[0] = watermark_ms = 5000
    harness.deploy(build_assignment(1, events=0, windows=0, slow=1, output=0))
    target = build_assignment(2, events=0, windows=0, slow=1, output=1)
    harness.prefetch(target)
    harness.start_epoch(watermark_ms, is_checkpoint=True)
    harness.assignment = target
    harness.start_epoch(watermark_ms, is_checkpoint=True, handover_since_epoch=0)

    # Worker 0 needs worker 1's records in epoch 1, but no longer in epoch 2.
    paused_worker = harness.workers.pop(Slot("node", 1))
    harness.run_until(lambda: harness.get_events(EpochDone, epoch=2))
    assert not harness.get_events(EpochDone, epoch=1)
    harness.workers[Slot("node", 1)] = paused_worker
    harness.run_until(lambda: len(harness.get_events(EpochDone)) == 4)
    harness.close()

    parts = [info for done in harness.get_events(EpochDone) for info, _ in done.pending_outputs]
    assert [(info.sink, info.epoch, info.record_count) for info in parts] == [(DEAD_LETTER_OUTPUT, 1, 1)]
