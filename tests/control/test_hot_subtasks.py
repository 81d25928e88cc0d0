import numpy as np

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.work import GroupWork
from streamscale.control.hot_subtasks import HotSubtaskTracker
from streamscale.control.views import JobView
from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import KeyGroupStats, build_assignment
from tests.support.fake_cluster import GRAPH

SLOTS = tuple(Slot(node_id, 0) for node_id in "abc")
VIEW = JobView("job", GRAPH, JobSettings(), {"events": SLOTS})


def add_samples(tracker, generation, key_group_slots, rates=(80, 10, 10)):
    """Add a sample for each of key_group_slots, and yield the hot slots after it."""
    for elapsed_s, slots in enumerate(key_group_slots):
        counts = {slot: rate * elapsed_s for slot, rate in zip(SLOTS, rates, strict=True)}
        work = [GroupWork(slot, "events", elapsed_s, count, count / 100, 0, 0) for slot, count in counts.items()]
        operators = {"events": OperatorMetrics(max_key_group_busy_fraction=slots)}
        tracker.add_sample(JobMetrics(100 * generation + elapsed_s, 1, generation, operators, work), VIEW)
        yield [slot for slot, _ in tracker.hot_shares.get("events", ())]


def test_hot_subtask_stays_known_while_the_gauges_of_a_new_generation_rise():
    tracker = HotSubtaskTracker()
    assert list(add_samples(tracker, 1, [0.8] * 5))[-1] == [SLOTS[0]]
    assert list(add_samples(tracker, 2, [0.0, 0.1, 0.3, 0.3, 0.4, 0.6, 0.8])) == [[SLOTS[0]]] * 7
    assert list(add_samples(tracker, 3, [0.0] * 5, rates=(30, 30, 30)))[-1] == []


def test_balancing_leaves_a_hot_key_group_on_the_worker_that_is_reserved_for_it():
    previous = build_assignment(1, {"events": SLOTS}, 6)
    stats = {"events": KeyGroupStats(np.array([90, 2, 2, 2, 2, 2]), np.array([1, 10, 10, 10, 10, 10]))}
    assignment = build_assignment(2, {"events": (*SLOTS, Slot("d", 0))}, 6, previous, stats)
    assert assignment.get_owners("events")[0] == 0
