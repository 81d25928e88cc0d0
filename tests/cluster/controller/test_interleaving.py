import asyncio
import random
import threading
import time

import pytest

from streamscale.cluster.controller.interleaving import Interleaver
from streamscale.control.actions import CyclePlan


async def test_job_is_evaluated_while_a_cycle_runs_and_a_planned_one_after_it(monkeypatch):
    evaluated_names, is_requested = [], threading.Event()

    def plan_cycle(yield_control):
        is_requested.wait()
        assert not evaluated_names
        yield_control()
        assert evaluated_names == ["other"]
        return CyclePlan()

    def request_evaluations():
        for name in ("other", "planned", "planned"):
            interleaver.request_evaluation(name)
        is_requested.set()

    monkeypatch.setattr("streamscale.cluster.controller.interleaving.MAX_SUSPENSION_S", float("inf"))
    async with asyncio.TaskGroup() as tasks:
        interleaver = Interleaver(evaluated_names.append, lambda name: name == "planned", tasks)
        asyncio.get_running_loop().call_soon(request_evaluations)
        async with interleaver.run_cycle(plan_cycle):
            interleaver.request_evaluation("planned")
            assert evaluated_names == ["other"]
    assert evaluated_names == ["other", "planned"]


@pytest.mark.parametrize("seed", range(5))
async def test_evaluations_never_overlap_planning_and_none_is_lost(seed):
    generator, requested_names, planned_names, step_lock = random.Random(seed), set(), set(), threading.Lock()

    def evaluate_job(name):
        assert not step_lock.locked() and name not in planned_names
        requested_names.discard(name)

    def plan_cycle(yield_control):
        for name in step_names:
            with step_lock:
                planned_names.add(name)
                time.sleep(0.001)
            yield_control()
        return CyclePlan()

    async def request_evaluations():
        for name in names:
            requested_names.add(name)
            interleaver.request_evaluation(name)
            await asyncio.sleep(0.0005)

    names = [f"job-{generator.randrange(30)}" for _ in range(100)]
    async with asyncio.TaskGroup() as tasks:
        interleaver = Interleaver(evaluate_job, planned_names.__contains__, tasks)
        requests = tasks.create_task(request_evaluations())
        while not requests.done():
            step_names = generator.sample(names, generator.randrange(8))
            async with interleaver.run_cycle(plan_cycle):
                await asyncio.sleep(generator.choice([0, 0.002]))
            planned_names.clear()
            await asyncio.sleep(generator.choice([0, 0.002]))
    assert not requested_names
