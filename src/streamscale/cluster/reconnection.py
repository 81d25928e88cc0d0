"""Keeps a connection task running for each address of a changing set."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any


async def keep_connected(
    list_addresses: Callable[[], Iterable[str]],
    run_connection: Callable[[str], Coroutine[Any, Any, None]],
    interval_s: float,
) -> None:
    """Every interval_s, start run_connection for each listed address that has none. One that runs is never stopped."""
    running: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            running = {address: task for address, task in running.items() if not task.done()}
            for address in set(list_addresses()) - running.keys():
                running[address] = tasks.create_task(run_connection(address))
            await asyncio.sleep(interval_s)
