from itertools import pairwise

import pytest

from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement
from streamscale.scheduler.objective import Objective, get_moved_bytes
from streamscale.scheduler.steps import MAX_STEP_S, divide_long_steps


def divide_move(old_count, new_count, state_bytes):
    current, target = (
        WeightedPlacement({"state": tuple(Slot(f"node-{index}", 0) for index in range(count))})
        for count in (old_count, new_count)
    )
    objective = Objective({"state": GroupDemand(new_count, 15.0, state_bytes, is_divisible=True)}, 0.75, 1.2)
    return objective, [current, *divide_long_steps(objective, current, [target], 4096)]


def test_long_scale_up_has_short_steps_that_move_no_more_bytes():
    objective, placements = divide_move(16, 20, 200 * 10**9)
    assert all(objective.estimate_move_s(*step) < 2 * MAX_STEP_S for step in pairwise(placements))
    received = [get_moved_bytes(*step, objective.demand)[0] for step in pairwise(placements)]
    assert sum(sum(each.values()) for each in received) == pytest.approx(40e9, rel=0.001)


@pytest.mark.parametrize("move", [(16, 20, 10**9), (20, 16, 200 * 10**9)], ids=["short", "scale_down"])
def test_other_moves_stay_whole(move):
    assert len(divide_move(*move)[1]) == 2
