import random

import msgspec
import numpy as np
import pytest

from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import describe_change, find_involved_slots

SLOTS = [Slot(node_id, index) for node_id in "abc" for index in range(2)]


def draw_assignment(generator, generation):
    groups = generator.sample("xyz", 3) if generator.random() < 0.3 else "xyz"
    placement = {group: tuple(generator.choices(SLOTS, k=generator.randint(1, 4))) for group in groups}
    owners = {
        group: np.array(generator.choices(range(len(slots)), k=4), "<u2").tobytes()
        for group, slots in placement.items()
    }
    shares = {group: tuple(generator.random() for _ in placement[group]) for group in generator.sample(groups, 1)}
    return Assignment(generation, placement, owners, shares)


@pytest.mark.parametrize("seed", range(3))
def test_applied_change_gives_the_target_and_involves_exactly_the_changed_slots(seed):
    def describe_work(assignment, slot):
        return [(slot in assignment.placement[each], assignment.get_owned_mask(each, slot).tolist()) for each in "xyz"]

    generator = random.Random(seed)
    for _ in range(100):
        current, target = draw_assignment(generator, 1), draw_assignment(generator, 2)
        result = describe_change(current, target).apply_to(current)
        assert result == target and result.list_subtask_slots() == target.list_subtask_slots()
        expected = {slot for slot in SLOTS if describe_work(current, slot) != describe_work(target, slot)}
        assert find_involved_slots(current, target) == expected


def test_small_move_of_a_wide_job_is_a_small_message():
    slots = tuple(Slot(f"node-{index // 4}", index % 4) for index in range(3000))
    owners = np.arange(16384, dtype="<u2") % 3000
    current = Assignment(1, {"count": slots}, {"count": owners.tobytes()})
    owners[owners < 4] += 4
    target = Assignment(2, current.placement, {"count": owners.tobytes()})
    assert len(msgspec.msgpack.encode(describe_change(current, target))) < 200
    assert find_involved_slots(current, target) == set(slots[:8])
