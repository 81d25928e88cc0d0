import random

import pytest

from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement, get_footprints
from tests.scheduler.test_placement import CAPACITY, create_ledger, find_placement
from tests.support.worker_slots import get_worker_slots


@pytest.mark.xfail(reason="Reservations can exceed a slot by 1%", strict=True, raises=AssertionError)
@pytest.mark.parametrize("seed", range(10))
def test_random_rescales_never_exceed_a_worker_or_a_node(seed):
    generator, ledger, placements, placed_count = random.Random(seed), create_ledger(16), {}, 0
    state_bytes = {(job, name): generator.choice((0, 60, 400)) for job in "uvwxyz" for name in "abc"}
    for _ in range(150):
        job = generator.choice("uvwxyz")
        counts = {name: generator.randint(1, 5) for name in "abc"}
        demand = {
            name: GroupDemand(count, count * generator.random(), state_bytes[job, name])
            for name, count in counts.items()
        }
        result = find_placement(ledger, job, demand, placements.get(job, WeightedPlacement({})))
        if result is None:
            continue
        assert {name: len(slots) for name, slots in result.placement.items()} == counts
        assert max(get_worker_slots(result, demand).values()) <= 1 + 1e-6
        ledger.set_footprints(job, get_footprints(placements.get(job, result), result, demand))
        assert max(node.total.state_bytes for node in ledger.nodes.values()) <= CAPACITY.disk_bytes * DISK_FILL_LIMIT
        placements[job], placed_count = result, placed_count + 1
        ledger.set_footprints(job, get_footprints(result, result, demand))
        assert min(node.free_slots for node in ledger.nodes.values()) >= -1e-6
        assert max(node.total.worker_count for node in ledger.nodes.values()) <= 8
    assert placed_count > 100
