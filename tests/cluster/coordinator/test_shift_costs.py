import numpy as np

from streamscale.cluster.coordinator.shifting.costs import WorkerCosts
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.work_samples import WorkSample, encode_sample


def test_loads_fall_after_the_input_has_ended():
    """Empty epochs still take some time, which is no cost of the last records."""
    slots = (Slot("node", 0), Slot("node", 1))
    costs = WorkerCosts(Assignment(1, {"count": slots}, {"count": np.arange(2, dtype="<u2").tobytes()}), 0.0)
    loads = []
    for epoch in range(1, 600):
        busy_s, record_count = (0.04, 100) if epoch <= 100 else (0.001, 0)
        for worker in range(2):
            costs.add_samples(encode_sample(WorkSample(1, 0, worker, epoch, busy_s, record_count, 0, 0, 0, 0, 0)))
        costs.update_averages(epoch / 10)
        loads.append(costs.estimate_group_loads()[1].max() / 2)
    assert 0.39 < loads[99] < 0.41
    assert max(loads) < 0.5 and loads[-1] < 0.1
