import pytest

from streamscale.cluster.coordinator.shifting.costs import UNMEASURED_COST_FACTOR, WorkerCosts
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.work_samples import WorkSample, encode_sample


@pytest.mark.parametrize("loads_with_records", [False, True])
def test_long_first_epoch_does_not_hide_the_load(loads_with_records):
    costs = WorkerCosts(Assignment(1, {"count": (Slot("node", 0),)}, {"count": bytes(2)}), 0.0)

    def add_sample(busy_s, record_count, now_s):
        costs.add_samples(encode_sample(WorkSample(1, 0, 0, 1, busy_s, record_count, 0, 0, 0, 0, 0)))
        return costs.update_averages(now_s)

    assert add_sample(0.0, int(loads_with_records), 150.0) == loads_with_records
    for index in range(1, 21):
        add_sample(0.09, 100, 150.0 + index / 10)
    assert costs.get_max_busy_fraction() > 0.7


def test_samples_of_epochs_before_a_switch_count_after_it():
    first, second, added = (Slot(f"node-{index}", 0) for index in range(3))
    previous = WorkerCosts(Assignment(1, {"count": (first, second)}, {"count": bytes(2)}), 0.0)
    costs = WorkerCosts(Assignment(2, {"count": (second, added)}, {"count": bytes(2)}), 0.0)
    costs.inherit_averages(previous)
    for worker, busy_s in enumerate([0.1, 0.5]):
        costs.add_samples(encode_sample(WorkSample(1, 0, worker, 1, busy_s, 100, 0, 0, 0, 0, 0)))
    assert costs.update_averages(1.0)
    recent_loads, worst_loads = costs.estimate_group_loads()
    assert recent_loads == pytest.approx([1.0, 1.0])
    assert worst_loads == pytest.approx([1.0, UNMEASURED_COST_FACTOR])
