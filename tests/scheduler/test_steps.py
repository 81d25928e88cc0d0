import pytest

from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement
from streamscale.scheduler.objective import Objective
from streamscale.scheduler.steps import plan_steps


@pytest.mark.parametrize(("subtask_bytes", "has_steps"), [(2**20, False), (2**28, True)])
def test_slow_rescale_is_divided_only_if_workers_receive_much_state(subtask_bytes, has_steps):
    current, target = (
        WeightedPlacement({"count": tuple(Slot(f"node{index // 40}", index % 40) for index in range(count))})
        for count in (200, 280)
    )
    objective = Objective({"count": GroupDemand(280, 280, 280 * subtask_bytes)}, 0.9, 1.05, transfer_slowdown=20)
    assert (len(plan_steps(objective, current, target, 16384)) > 1) == has_steps
