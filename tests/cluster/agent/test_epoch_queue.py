import asyncio
import random
from unittest import mock

import pytest

from streamscale.cluster.agent import epoch_queue
from streamscale.cluster.agent.epoch_queue import EpochQueue
from streamscale.protocol.worker import CancelPrefetch, Commit, EpochDone, PollSources, StartEpoch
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


async def test_epoch_is_overdue_by_the_time_since_the_previous_checkpoint_or_poll():
    queue, first, second = EpochQueue(1), FakeProcess(), FakeProcess()
    loop = queue._loop = mock.Mock(time=mock.Mock(return_value=100.0))
    for process in (second, first):
        start_epoch(queue, process, 1)
    drain_queue(queue, [first, second])
    loop.time.return_value = 103.0
    for process in (first, second):
        start_epoch(queue, process, 2)
    assert queue.has_waiting_epochs() and not queue.has_overdue_epochs()
    loop.time.return_value = 103.7
    assert queue.has_overdue_epochs()
    drain_queue(queue, [first, second])
    assert queue.get_write_deadline_s(second) == pytest.approx(104.2) and not queue.has_overdue_epochs()
    loop.time.return_value = 120.0
    queue.send_command(second, poll := PollSources(1, 1, 3), poll)
    start_epoch(queue, second, 3)
    assert queue.get_write_deadline_s(second) == pytest.approx(124.2)


@pytest.mark.parametrize("seed", range(100))
async def test_queue_loses_no_turn_while_workers_block_hang_and_exit(seed, monkeypatch):
    """Like a coordinator, the test keeps one long epoch open for each worker."""
    monkeypatch.setattr(epoch_queue, "MAX_TURN_S", 1.0)
    generator, is_exhausted, timers, now_s = random.Random(seed), asyncio.Event(), [], 0.0
    queue = EpochQueue(2, is_exhausted.is_set)
    queue._loop = mock.Mock(time=lambda: now_s, call_later=lambda _, callback: timers.append(callback) or callback)
    processes, exited = [FakeProcess() for _ in range(8)], []
    open_epochs, sent_at_s, started_at_s = {}, {}, {}
    were_blocked = set()  # during their open epoch

    def check_invariants():
        for process, command in open_epochs.items():
            if command in process.commands:
                started_at_s.setdefault(process, now_s)
        computing = [each for each, time_s in started_at_s.items() if now_s - time_s < 1 and each not in were_blocked]
        assert len(computing) <= 2
        if open_epochs.keys() - started_at_s.keys():
            assert len(started_at_s) >= 2 and len(timers) == 1 and queue.has_waiting_epochs()
        assert not any(each.commands for each in exited) and 0 <= queue.get_occupancy() <= 1

    def run_timer(elapsed_s):
        nonlocal now_s
        now_s += elapsed_s
        were_blocked.update(each for each in processes if each.is_blocked)
        if timers:
            timers.pop()()

    for epoch in range(400):
        process, action = generator.choice(processes), generator.random()
        if action < 0.35 and process not in open_epochs:
            were_blocked.discard(process)
            open_epochs[process] = start_epoch(queue, process, epoch, is_checkpoint=generator.random() < 0.8)
            sent_at_s[process] = now_s
        elif action < 0.6 and process in started_at_s:
            assert process.commands == [open_epochs.pop(process)]
            expected_delay_s = started_at_s.pop(process) - sent_at_s[process]
            assert finish_epoch(queue, process).start_delay_s == pytest.approx(expected_delay_s)
        elif action < 0.7:
            queue.send_command(process, commit := Commit(1, epoch, 1), commit)
            assert process.commands.pop() is commit
        elif action < 0.75:
            process.is_blocked = not process.is_blocked
        elif action < 0.78:
            is_exhausted.clear() if is_exhausted.is_set() else is_exhausted.set()
        elif action < 0.81:
            process.commands.clear()
            open_epochs.pop(process, None), started_at_s.pop(process, None)
            processes[processes.index(process)] = FakeProcess()
            exited.append(process)
            queue.remove_worker(process)
        else:
            run_timer(generator.choice([0.015625, 0.25]))
        check_invariants()
    for _ in processes:  # No worker finishes any more.
        run_timer(1.0)
        check_invariants()
    assert started_at_s.keys() == open_epochs.keys()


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
