import asyncio
import random

import pytest

from streamscale.cluster.agent import epoch_queue
from streamscale.cluster.agent.epoch_queue import EpochQueue
from streamscale.protocol.worker import CancelPrefetch, Commit, EpochDone, StartEpoch
from tests.support.waiting import wait_until_async


class FakeProcess:
    def __init__(self):
        self.commands, self.is_blocked = [], False
        self.send_frame = self.commands.append

    def is_runnable(self):
        return not self.is_blocked


@pytest.fixture(autouse=True)
def disable_turn_timeout(monkeypatch):
    monkeypatch.setattr(epoch_queue, "MAX_TURN_S", 3600)


def start_epoch(queue, process, epoch, spacing_s=3, is_checkpoint=True):
    command = StartEpoch(1, epoch, 1, is_checkpoint, spacing_s=spacing_s)
    queue.send_command(process, command, command)
    return command


def finish_epoch(queue, process):
    queue.finish_epoch(process, event := EpochDone(1, process.commands.pop(0).epoch))
    return event


def drain_queue(queue, processes):
    """Return the processes in the order of their turns."""
    order = []
    while running := [each for each in processes if each.commands]:
        (process,) = running
        finish_epoch(queue, process)
        order.append(process)
    return order


async def test_workers_keep_their_order_whatever_the_order_of_their_commands():
    queue, processes = EpochQueue(1), [FakeProcess() for _ in range(5)]
    for process in processes:
        start_epoch(queue, process, 1)
    assert drain_queue(queue, processes) == processes
    for process in [processes[0], *reversed(processes[1:])]:
        start_epoch(queue, process, 2)
    assert drain_queue(queue, processes) == processes


async def test_epoch_that_completes_a_deferred_checkpoint_goes_first():
    queue, processes = EpochQueue(1), [FakeProcess() for _ in range(3)]
    for process in processes:
        start_epoch(queue, process, 1)
    drain_queue(queue, processes)
    for process in processes:
        start_epoch(queue, process, 2, is_checkpoint=process is not processes[0])
    finish_epoch(queue, processes[0])
    start_epoch(queue, processes[0], 3)
    assert drain_queue(queue, processes) == [processes[1], processes[0], processes[2]]


async def test_only_long_epochs_wait_and_a_commit_overtakes_them():
    queue, running, waiting, other = EpochQueue(1), FakeProcess(), FakeProcess(), FakeProcess()
    start_epoch(queue, running, 1)
    long_epoch, commit = start_epoch(queue, waiting, 2), Commit(1, 1, 1)
    assert [start_epoch(queue, other, 1, spacing_s=0)] == other.commands
    queue.send_command(waiting, commit, commit)
    assert waiting.commands == [commit]
    urgent_epoch = start_epoch(queue, waiting, 3, spacing_s=0)
    assert waiting.commands == [commit, long_epoch, urgent_epoch]


@pytest.mark.parametrize("cause", ["blocked", "timeout", "exit"])
async def test_worker_that_does_not_finish_delays_no_other(cause, monkeypatch):
    queue, first, second = EpochQueue(1), FakeProcess(), FakeProcess()
    start_epoch(queue, first, 1)
    start_epoch(queue, second, 1)
    await asyncio.sleep(0.05)
    assert not second.commands
    assert queue.get_occupancy() > 0 and queue.get_total_delay_s(second) > 0
    if cause == "timeout":
        monkeypatch.setattr(epoch_queue, "MAX_TURN_S", 0)
    elif cause == "exit":
        queue.remove_worker(first)
    first.is_blocked = cause == "blocked"
    await wait_until_async(lambda: second.commands)
    assert finish_epoch(queue, second).start_delay_s == queue.get_total_delay_s(second) > 0.04
    queue.reset_occupancy()
    assert queue.get_occupancy() == 0


async def test_worker_that_waits_for_the_slot_budget_keeps_its_turn():
    is_exhausted, first, second = asyncio.Event(), FakeProcess(), FakeProcess()
    queue, first.is_blocked = EpochQueue(1, is_exhausted.is_set), True
    is_exhausted.set()
    start_epoch(queue, first, 1)
    start_epoch(queue, second, 1)
    await asyncio.sleep(0.05)
    assert not second.commands
    is_exhausted.clear()
    await wait_until_async(lambda: second.commands)


@pytest.mark.parametrize("seed", range(20))
async def test_every_command_arrives_once_and_in_order(seed):
    generator, queue = random.Random(seed), EpochQueue(2)
    sent = {FakeProcess(): [] for _ in range(6)}
    finished_counts = dict.fromkeys(sent, 0)

    def finish_next_epoch(process):
        epochs = [each for each in process.commands if isinstance(each, StartEpoch)][finished_counts[process] :]
        for command in epochs[:1]:
            finished_counts[process] += 1
            queue.finish_epoch(process, EpochDone(1, command.epoch))
        return bool(epochs)

    for epoch in range(300):
        process, action = generator.choice(list(sent)), generator.random()
        if action < 0.5:
            sent[process].append(start_epoch(queue, process, epoch, spacing_s=3 * (action < 0.4)))
        elif action < 0.55:
            sent[process].append(command := CancelPrefetch(1))
            queue.send_command(process, command, command)
        else:
            finish_next_epoch(process)
    while any(map(finish_next_epoch, sent)):
        pass
    assert all(process.commands == commands for process, commands in sent.items())
    assert not queue.has_waiting_epochs()
