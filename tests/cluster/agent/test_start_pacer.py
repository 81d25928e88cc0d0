import asyncio

import pytest

from streamscale.cluster.agent import start_pacer
from streamscale.cluster.agent.start_pacer import StartPacer, WorkerStart


@pytest.fixture
def disable_timeout(monkeypatch):
    monkeypatch.setattr(start_pacer, "MAX_START_INTERVAL_S", 3600)


def create_start(is_urgent=False, cpu=0.0, is_cancelled=False):
    return WorkerStart(is_urgent, cpu, asyncio.Event(), lambda: is_cancelled)


async def test_start_waits_for_the_previous_one_and_for_the_epochs(disable_timeout):
    busy, first = asyncio.Event(), create_start()
    pacer = StartPacer(lambda _: busy.is_set(), 1)
    await pacer.wait_for_turn(first)
    turn = asyncio.create_task(pacer.wait_for_turn(create_start()))
    for change in (busy.set, first.finished.set, busy.clear):
        await asyncio.sleep(0.05)
        assert not turn.done()
        change()
    await turn
    await pacer.wait_for_turn(create_start(is_cancelled=True))


async def test_idle_node_starts_several_workers_at_once(disable_timeout):
    pacer, starts = StartPacer(lambda _: False, max_start_count=3), [create_start() for _ in range(4)]
    for start in starts[:3]:
        await pacer.wait_for_turn(start)
    turn = asyncio.create_task(pacer.wait_for_turn(starts[3]))
    await asyncio.sleep(0.05)
    assert not turn.done()
    starts[0].finished.set()
    await turn


async def test_urgent_starts_go_first_and_then_those_with_the_highest_load(disable_timeout):
    pacer, order = StartPacer(lambda _: False, 1), []
    starts = [create_start(*each) for each in [(False, 0.01), (True, 0.01), (False, 0.9), (True, 0.2), (True, 0.01)]]

    async def start_worker(index):
        await pacer.wait_for_turn(starts[index])
        order.append(index)
        starts[index].finished.set()

    await pacer.wait_for_turn(running := create_start())
    tasks = asyncio.gather(*map(start_worker, range(len(starts))))
    await asyncio.sleep(0)
    running.finished.set()
    await tasks
    assert order == [3, 1, 4, 2, 0]


async def test_saturated_node_still_starts_workers():
    pacer = StartPacer(lambda _: True, 1)
    async with asyncio.timeout(60):
        await asyncio.gather(*(pacer.wait_for_turn(create_start()) for _ in range(3)))
