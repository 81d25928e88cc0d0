import msgspec
import numpy as np
import pytest

from streamscale import Job, Sink
from streamscale.protocol.worker import Published
from tests.support.workers import ListSource, WorkerFailedError


def define_job(events, add_operators, connector=None):
    def build_job():
        job = Job("job", key_groups=8)
        add_operators(job.source("events", ListSource({"p0": events}))).sink("output", connector)
        return job

    return build_job


def test_diamond_orders_by_offset_then_input_then_emission(start_workers):
    def add_operators(events):
        left = events.rebalance().flat_map("left", lambda record: [f"{record}-left-0", f"{record}-left-1"])
        return left.union(events.map("right", "{}-right".format))

    harness = start_workers(define_job([("k", 0, "a"), ("k", 0, "b")], add_operators), parallelism=3)
    harness.checkpoint()
    assert harness.output["output"] == {"k": ["a-left-0", "a-left-1", "a-right", "b-left-0", "b-left-1", "b-right"]}


class Total(msgspec.Struct):
    total: int = 0


def add_to_total(record, context):
    context.state = context.state or Total()
    context.state.total += record
    yield context.state


def test_emitted_state_keeps_the_value_that_it_had(start_workers):
    events = [("a", 0, 1), (1, 0, 10), ("a", 0, 2), ("1", 0, 100)]
    harness = start_workers(define_job(events, lambda stream: stream.process("sum", add_to_total, state=Total)))
    harness.checkpoint()
    assert harness.output["output"] == {"a": [{"total": 1}, {"total": 3}], 1: [{"total": 10}], "1": [{"total": 100}]}


def test_timer_fires_at_the_watermark_and_expires_state(start_workers):
    def count_record(record, context):
        context.state, context.timer_ms = (context.state or 0) + 1, context.time_ms + 100

    def emit_count(context):
        yield [context.time_ms, context.state]
        context.state = None

    events = [("a", 0, None), ("a", 50, None)]
    harness = start_workers(
        define_job(events, lambda stream: stream.process("count", count_record, state=int, on_timer=emit_count))
    )
    harness.checkpoint(watermark_ms=149)
    assert not harness.output
    harness.checkpoint(watermark_ms=150)
    events.append(("a", 500, None))
    harness.checkpoint(watermark_ms=600)
    assert harness.output["output"] == {"a": [[150, 2], [600, 1]]}


def test_windows_close_in_order_and_late_records_become_dead_letters(start_workers):
    def add_window(stream):
        return stream.window("sum", size_s=1, state=int, add=int.__add__, result=lambda window, total: [*window, total])

    events = [(5, 1000, 1), (5, 999, 2), (5, -1, 4), (5, 0, 8), (5, 2000, 16)]
    harness = start_workers(define_job(events, add_window))
    harness.checkpoint(watermark_ms=2000)
    events.append((5, 1999, 32))
    harness.checkpoint(watermark_ms=2999)
    assert harness.output["output"] == {5: [[5, -1000, 0, 4], [5, 0, 1000, 10], [5, 1000, 2000, 1]]}
    assert harness.output["dead-letters"]["sum"] == [
        {"reason": "late record: its window closed at 2000 ms", "record": 32, "operator": "sum"}
    ]


def test_batch_state_starts_from_initial_state_and_can_be_deleted(start_workers):
    def initialize(state):
        state["label"] = [b"key %d" % key for key in state.keys]

    def take_label(batch, state):
        labels = state["label"]
        state.delete(slice(None))
        return batch.with_records([labels[index] for index in state.key_indexes])

    def add_operator(stream):
        return stream.process_batches(
            "labels", take_label, state={"label": bytes}, initial_keys=lambda: [np.arange(10)], initialize=initialize
        )

    events = [(3, 0, None), (11, 0, None)]
    harness = start_workers(define_job(events, add_operator))
    harness.checkpoint()
    events.append((3, 0, None))
    harness.checkpoint()
    assert harness.output["output"] == {3: [b"key 3", b""], 11: [b""]}


def test_sink_publishes_only_committed_output_and_retries(start_workers):
    class FlakySink(Sink):
        def __init__(self):
            self.calls = []

        def publish(self, part):
            self.calls.append((part.epoch, part.batch.to_records()))
            if len(self.calls) == 1:
                raise ConnectionError("database is down")

    sink = FlakySink()
    harness = start_workers(define_job([("a", 0, "x")], lambda stream: stream, sink))
    harness.checkpoint()
    assert sink.calls == []
    harness.run_until(lambda: harness.get_events(Published, epoch=1))
    assert sink.calls == [(1, ["x"]), (1, ["x"])]


def test_sink_counts_records_when_it_publishes_them(start_workers):
    class UnavailableSink(Sink):
        is_available = False

        def publish(self, part):
            if not self.is_available:
                raise ConnectionError("database is down")

    def wait_for_record_count():
        return harness.wait_for_metrics()["output"].records_in

    sink = UnavailableSink()
    harness = start_workers(define_job([("a", 0, "x"), ("b", 0, "y")], lambda stream: stream, sink), parallelism=1)
    harness.checkpoint()
    assert wait_for_record_count() == 0
    sink.is_available = True
    harness.run_until(lambda: harness.get_events(Published, epoch=1))
    assert wait_for_record_count() == 2


@pytest.mark.parametrize(
    ("add_operator", "message"),
    [
        (lambda stream: stream.map("bad", lambda record: 1 / 0), "operator 'bad' raised ZeroDivisionError"),
        (lambda stream: stream.flat_map("bad", lambda record: {"a": 1}), "yield it or return a list"),
        (lambda stream: stream.key_by(lambda record: 1.5), "key 1.5 has type float"),
        (lambda stream: stream.map("bad", lambda record: object()), "cannot serialize"),
        (lambda stream: stream.map_batches("bad", lambda batch: {}), "returned dict; expected Batch"),
        (lambda stream: stream.map_batches("bad", lambda batch: batch.with_columns(a=[1, 2])), "expected 1 rows"),
        (
            lambda stream: stream.process("bad", lambda _, context: setattr(context, "state", "text"), state=int),
            "does not match the operator's state type",
        ),
        (
            lambda stream: stream.process("bad", lambda _, context: setattr(context, "timer_ms", 1), state=int),
            "no on_timer function",
        ),
    ],
)
def test_invalid_user_code_fails_the_attempt_with_its_cause(start_workers, add_operator, message):
    harness = start_workers(define_job([("a", 0, "x")], add_operator))
    with pytest.raises(WorkerFailedError, match=message):
        harness.checkpoint()


@pytest.mark.parametrize("shared", [{"count": 0}, {"count": 0, "items": []}])
def test_records_share_nothing_after_a_shuffle_within_one_worker(start_workers, shared):
    def modify_record(record):
        record["count"] += 1
        record.setdefault("items", []).append(0)
        return record

    def add_operators(stream):
        return stream.map("share", lambda _: shared).key_by().map("modify", modify_record)

    harness = start_workers(define_job([("a", 0, 0)] * 2, add_operators), parallelism=1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [{"count": 1, "items": [0]}] * 2}
