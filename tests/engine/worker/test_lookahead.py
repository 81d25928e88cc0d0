import random
import threading

from streamscale.engine.state.copies import ValueCopy
from streamscale.protocol.worker import EpochDone, RestoreProgress
from tests.engine.operators.test_keyed_state import run_checkpoint
from tests.engine.operators.test_operators import define_job

KEY_COUNT, VALUE_BYTES = 100, 20_000


def keep_document(_, context):
    if context.state is None:
        context.state = random.Random(context.key).randbytes(VALUE_BYTES)
    else:
        yield context.state == random.Random(context.key).randbytes(VALUE_BYTES)


def test_restoring_worker_requests_later_epochs_while_the_first_waits(start_workers, monkeypatch):
    events = [(key, 0, 0) for key in [*range(KEY_COUNT), 0, 10, 50, 90]]
    harness = start_workers(define_job(events, lambda each: each.process("state", keep_document, state=bytes)), 1)
    run_checkpoint(harness, KEY_COUNT)
    harness.kill_worker(*harness.workers)
    monkeypatch.setattr("streamscale.engine.state.values._MAX_QUEUED_COPY_COUNT", 0)
    harness.store.read_thread_count = 16  # as on S3
    harness.deploy(harness.assignment)
    run_checkpoint(harness, 1)
    requests, is_available, get_ranges = [], threading.Event(), harness.store.get_ranges

    def get_ranges_once_available(path, ranges):
        requests.append(ranges)
        assert is_available.wait(120)
        return get_ranges(path, ranges)

    monkeypatch.setattr(harness.store, "get_ranges", get_ranges_once_available)
    for _ in range(3):
        harness.start_epoch(record_limit=1)
    # The harness and the worker share one thread, so a blocking read would prevent the later requests.
    harness.run_until(lambda: len(requests) == 3)
    assert not harness.get_events(EpochDone, epoch=harness.epoch - 2)
    is_available.set()
    harness.checkpoint()
    assert harness.output["output"] == {key: [True] for key in (0, 10, 50, 90)} and len(requests) == 3


def test_only_a_worker_that_reads_segments_reports_its_restore(start_workers, monkeypatch):
    events = [(key, 0, 0) for key in range(KEY_COUNT)]
    harness = start_workers(define_job(events, lambda each: each.process("state", keep_document, state=bytes)), 1)
    run_checkpoint(harness, KEY_COUNT)
    harness.deploy(harness.assignment)
    harness.checkpoint()
    assert not harness.get_events(RestoreProgress)
    harness.kill_worker(*harness.workers)
    are_rows_reported, run_paced_copy = threading.Event(), ValueCopy.run_paced_copy

    def copy_after_first_report(copy, background):
        assert are_rows_reported.wait(120)
        run_paced_copy(copy, background)

    # If the values arrive within the step that loads the rows, one report covers both.
    monkeypatch.setattr(ValueCopy, "run_paced_copy", copy_after_first_report)
    harness.deploy(harness.assignment)
    harness.run_until(lambda: harness.get_events(RestoreProgress, is_complete=False))
    are_rows_reported.set()
    harness.run_until(lambda: harness.get_events(RestoreProgress, is_complete=True))
    rows, values = harness.get_events(RestoreProgress)
    assert 0 < rows.request_count <= values.request_count
    assert rows.duration_s < values.duration_s and values.read_bytes > KEY_COUNT * VALUE_BYTES
