"""A failing sink does not block the parts of another sink."""

import math

import pytest
import xxhash

from streamscale import Batch, Job, Sink, get_context
from streamscale.api.connectors import RejectedRecordsError
from streamscale.api.sink_repair import get_dead_letter_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.engine.publishing.publisher import Publisher
from streamscale.engine.publishing.publisher_group import PublisherGroup
from streamscale.protocol.worker import Commit, Published
from streamscale.records.encoding import encode_batch
from tests.support.workers import ListSource


class TableSink(Sink):
    def __init__(self, parent=None):
        self.parent, self.rows, self.call_count = parent, [], 0

    def publish(self, part):
        self.call_count += 1
        rows = part.batch.to_records()
        if self.parent and not set(rows) <= set(self.parent.rows):
            raise RejectedRecordsError({0: "foreign key violation"})
        self.rows += rows


def create_sinks():
    orders = TableSink(customers := TableSink())
    return {"payments": TableSink(orders), "orders": orders, "customers": customers}


def create_group(sinks):
    lineage = Lineage("id")
    return PublisherGroup(
        {name: Publisher("job", 1, {name: sink}, None, lineage, lambda: None, {}) for name, sink in sinks.items()}
    )


def commit_parts(group, sinks, epoch):
    content = encode_batch(Batch.from_records([0], 0, [epoch]))
    for name in sinks:
        group.add_part(OutputRef(OutputInfo(name, epoch, 0, 1, xxhash.xxh3_64_intdigest(content)), content))
    group.apply_commit(Commit(1, epoch, 1, epoch))


def publish_parts(group, max_call_count=20):
    """Return the completed epochs."""
    calls = range(max_call_count)
    epochs = [group.publish_next(group.select_publisher()) for _ in calls if group.due_time_s < math.inf]
    return [epoch for epoch in epochs if epoch is not None]


def test_worker_publishes_a_parent_table_that_is_declared_last(start_workers):
    sinks = create_sinks()

    def build_job():
        job = Job("job", key_groups=8)
        events = job.source("events", ListSource({"p0": [("a", 0, 1)]}))
        for name, sink in sinks.items():
            events.sink(name, sink)
        return job

    harness = start_workers(build_job, parallelism=1)
    harness.checkpoint()
    harness.run_until(lambda: harness.get_events(Published) or sinks["payments"].call_count > 3)
    assert [sink.rows for sink in sinks.values()] == [[1]] * 3


def test_later_checkpoints_use_the_order_that_succeeded():
    group = create_group(sinks := create_sinks())
    commit_parts(group, sinks, 1)
    assert publish_parts(group) == [1]
    commit_parts(group, sinks, 2)
    assert (publish_parts(group, len(sinks)), group.stall_reason) == ([2], "")


def test_epoch_is_complete_only_after_the_earlier_parts_of_all_sinks():
    group = create_group(sinks := {"failing": TableSink(parent := TableSink()), "working": TableSink()})
    commit_parts(group, sinks, 1)
    commit_parts(group, sinks, 2)
    commit_parts(group, ["working"], 3)
    parent.rows.append(2)
    assert publish_parts(group) == []
    assert [sink.rows for sink in sinks.values()] == [[], [1, 2, 3]]
    assert "sink 'failing'" in group.stall_reason and group.due_time_s > 0
    parent.rows.append(1)
    assert (publish_parts(group), sinks["failing"].rows) == ([1, 3], [1, 2])


@pytest.mark.parametrize("sink_name", ["payments", "orders"])
def test_row_is_no_dead_letter_if_its_parent_is_in_the_same_checkpoint(monkeypatch, sink_name):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable(sink_name): "1"})
    group = create_group(sinks := create_sinks())
    commit_parts(group, sinks, 1)
    assert (publish_parts(group), group.take_dead_letters(2)) == ([1], [])


def test_failing_sinks_are_retried_in_turn_whatever_their_epochs():
    group = create_group(sinks := {name: TableSink(TableSink()) for name in ("first", "second")})
    commit_parts(group, ["first"], 1)
    commit_parts(group, ["second"], 2)
    assert (publish_parts(group, 6), [sink.call_count for sink in sinks.values()]) == ([], [3, 3])


class CheckedSink(TableSink):
    """Rejects negative rows."""

    def publish(self, part):
        if reasons := {index: "check violation" for index, row in enumerate(part.batch.to_records()) if row < 0}:
            raise RejectedRecordsError(reasons)
        super().publish(part)


def commit_invalid_order(group, epoch):
    for name, rows in {"orders": [-1, epoch], "items": [epoch]}.items():
        content = encode_batch(Batch.from_records([0] * len(rows), 0, rows))
        group.add_part(OutputRef(OutputInfo(name, epoch, 0, len(rows), xxhash.xxh3_64_intdigest(content)), content))
    group.apply_commit(Commit(1, epoch, 1, epoch))


@pytest.mark.parametrize(
    ("names", "has_earlier_checkpoint"),
    [
        (["orders", "items"], False),
        (["items", "orders"], True),
    ],
)
def test_child_waits_while_its_parent_commits_dead_letters(monkeypatch, names, has_earlier_checkpoint):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable(name): "2" for name in names})
    sinks = {"orders": (orders := CheckedSink()), "items": TableSink(orders)}
    group = create_group({name: sinks[name] for name in names})
    if has_earlier_checkpoint:
        commit_parts(group, sinks, 1)
        assert publish_parts(group) == [1]
    commit_invalid_order(group, 2)
    assert publish_parts(group) == []
    assert [letter.operator for letter in group.take_dead_letters(3)] == ["orders"]
    group.apply_commit(Commit(1, 3, 1, 2))
    assert (publish_parts(group), sinks["items"].rows[-1]) == ([2], 2)


def test_child_waits_while_its_parent_needs_a_repair(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "1"})
    group = create_group({"orders": (orders := CheckedSink()), "items": TableSink(orders)})
    commit_invalid_order(group, 1)
    assert (publish_parts(group), group.take_dead_letters(2)) == ([], [])
    assert "repair-sink job orders" in group.stall_reason


@pytest.mark.parametrize("failure_count", range(1, 6))
def test_outage_does_not_change_the_order_of_sinks(failure_count):
    calls = []

    class RestartingSink(Sink):
        def publish(self, part):
            calls.append(part.sink)
            if len(calls) <= failure_count:
                raise ConnectionError

    group = create_group(sinks := {"orders": RestartingSink(), "items": RestartingSink()})
    commit_parts(group, sinks, 1)
    while group.due_time_s < math.inf:
        is_delayed = group.due_time_s > 0
        publish_parts(group, 1)
        assert calls[-1] == "orders" or not is_delayed
    commit_parts(group, sinks, 2)
    assert (publish_parts(group), calls[-2:]) == ([2], ["orders", "items"])
