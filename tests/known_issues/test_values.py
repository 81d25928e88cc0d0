import time

import pytest

from streamscale.engine.worker import epoch_guard
from tests.engine.operators.test_operators import define_job
from tests.engine.worker.test_epoch_bounds import run_guarded_epoch
from tests.support.workers import WorkerHarness


@pytest.mark.xfail(reason="A batch function's sudden cost gets its worker killed", strict=True, raises=AssertionError)
def test_memory_growth_in_a_batch_function_abandons_its_epoch(start_workers, monkeypatch):
    allocations = []
    monkeypatch.setattr(epoch_guard, "read_anonymous_bytes", lambda _: sum(allocations))

    def allocate_memory(batch):
        for _ in range(len(batch)):
            allocations.append(WorkerHarness.memory_budget.max_growth_bytes)
            time.sleep(0.02)
        return batch

    job = define_job([("a", 0, 0)] * 20, lambda stream: stream.map_batches("allocate", allocate_memory))
    assert run_guarded_epoch(start_workers(job, 1)) and len(allocations) < 20
