import asyncio

from streamscale.cluster.agent import start_pacer
from streamscale.cluster.agent.start_pacer import StartPacer


async def test_start_waits_for_the_previous_one_and_for_the_epochs(monkeypatch):
    monkeypatch.setattr(start_pacer, "MAX_START_INTERVAL_S", 3600)
    busy, first, second = asyncio.Event(), asyncio.Event(), asyncio.Event()
    pacer = StartPacer(busy.is_set)
    await pacer.wait_for_turn(first, lambda: False)
    turn = asyncio.create_task(pacer.wait_for_turn(second, lambda: False))
    for change in (busy.set, first.set, busy.clear):
        await asyncio.sleep(0.05)
        assert not turn.done()
        change()
    await turn
    await pacer.wait_for_turn(asyncio.Event(), is_cancelled=lambda: True)


async def test_idle_node_starts_several_workers_at_once(monkeypatch):
    monkeypatch.setattr(start_pacer, "MAX_START_INTERVAL_S", 3600)
    pacer, starts = StartPacer(lambda: False, max_start_count=3), [asyncio.Event() for _ in range(4)]
    for start in starts[:3]:
        await pacer.wait_for_turn(start, lambda: False)
    turn = asyncio.create_task(pacer.wait_for_turn(starts[3], lambda: False))
    await asyncio.sleep(0.05)
    assert not turn.done()
    starts[0].set()
    await turn


async def test_saturated_node_still_starts_workers():
    pacer = StartPacer(lambda: True)
    async with asyncio.timeout(60):
        await asyncio.gather(*(pacer.wait_for_turn(asyncio.Event(), lambda: False) for _ in range(3)))
