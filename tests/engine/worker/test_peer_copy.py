"""A prefetch round in which old owners send their state in parts."""

import numpy as np
import pytest

from streamscale.engine.exchange.messages import StateCopy
from streamscale.engine.exchange.peers import MessagesLost
from streamscale.engine.worker import next_generation
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol import worker as protocol
from tests.engine.worker.test_switch import build_counting_job

OLD_SLOT, NEW_SLOT = Slot("node", 0), Slot("node", 1)


@pytest.fixture
def held_copy(start_workers, monkeypatch):
    """Start to move all state to NEW_SLOT. Return the harness, the new assignment and the undelivered parts."""
    monkeypatch.setattr(next_generation, "COPY_PART_BYTES", 1)
    harness = start_workers(build_counting_job, parallelism=1)
    harness.checkpoint()
    groups, owners, parts = harness.graph.groups, np.zeros(harness.graph.key_group_count, "<u2").tobytes(), []
    target = Assignment(2, dict.fromkeys(groups, (NEW_SLOT,)), dict.fromkeys(groups, owners))
    run_until = harness.run_until
    with monkeypatch.context() as patch:
        patch.setattr(harness.workers[OLD_SLOT][1], "send", lambda messages: parts.extend(each for _, each in messages))
        patch.setattr(harness, "run_until", lambda _: None)
        harness.prefetch(target, is_peer_copy=True)
        run_until(lambda: harness.get_events(protocol.Prefetched) and not harness.links)
    assert [type(part) for part in parts] == [StateCopy] * 3
    return harness, target, parts


def deliver_parts(harness, parts):
    runtime, environment = harness.workers[NEW_SLOT]
    for part in parts:
        runtime.handle_message(part)
    runtime.run_next_task()
    (store,) = environment.stores.values()
    harness.run_until(lambda: store.prefetched_bytes and not store._steps.tasks)
    runtime.run_next_task()


@pytest.mark.parametrize("late_index", range(3))
def test_parts_are_loaded_on_arrival_and_the_round_needs_all_of_them(held_copy, late_index):
    harness, target, parts = held_copy
    late_part = parts.pop(late_index)
    deliver_parts(harness, parts)
    assert len(harness.get_events(protocol.Prefetched)) == 1
    deliver_parts(harness, [late_part])
    assert len(harness.get_events(protocol.Prefetched)) == 2
    harness.assignment = target
    harness.start_epoch(handover_since_epoch=harness.committed_epoch)
    harness.checkpoint()
    assert len(harness.output["output"]) == 7
    assert all(counts == list(range(1, len(counts) + 1)) for counts in harness.output["output"].values())


def test_sender_reports_a_lost_copy_without_failing_the_attempt(held_copy):
    harness, target, parts = held_copy
    for address in (str(NEW_SLOT.index), "another worker"):
        harness.workers[OLD_SLOT][0].handle_message(MessagesLost(harness.attempt, parts[0].epoch, address, "reset"))
    failures = [reply.failure for reply in harness.get_events(protocol.Prefetched, generation=target.generation)]
    assert failures == ["", "a state copy to worker 1 was lost: reset"]
    assert not harness.get_events(protocol.Failed)
