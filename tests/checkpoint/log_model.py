"""Model-checks the real log writer and reader by switching between them at every store request.

    python -m tests.checkpoint.log_model seeds COUNT
    python -m tests.checkpoint.log_model schedules MAX_PREEMPTION_COUNT

The store is as weak as MinIO: a write can time out and be applied at any later time, unconditionally. A listing is
not atomic: it includes only the objects that exist throughout, and any subset of the others.
"""

import sys
from contextlib import suppress
from functools import partial
from random import Random
from unittest import mock

from greenlet import getcurrent, greenlet

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import FencedError
from streamscale.checkpoint.manifest import Checkpoint, JobCommit
from streamscale.checkpoint.reader import CommitReader
from streamscale.storage.base import StoreUnavailableError
from tests.cluster.coordinator.simulation.runtime import MemoryStore, Scheduler
from tests.support.manifest_log import take_over_log

# A slow reader's single pass over the log can span a whole takeover.
RELATIVE_SPEEDS = (0.1, 1, 1, 4, 20)


class RandomSchedule:
    def __init__(self, seed):
        self.random = Random(seed)
        self._speeds = {}

    def choose_task(self, tasks):
        for task in tasks:
            if task not in self._speeds or self.random.random() < 0.02:
                self._speeds[task] = self.random.choice(RELATIVE_SPEEDS)
        return self.random.choices(tasks, [self._speeds[task] for task in tasks])[0]

    def draw_fault(self, probability):
        return self.random.random() < probability


class ScriptedSchedule:
    """Runs each task to its end without a fault, except at the decisions that deviations maps to another option."""

    def __init__(self, deviations):
        self.option_counts = []
        self._deviations = deviations
        self._task = None

    def choose_task(self, tasks):
        options = sorted(tasks, key=lambda task: task is not self._task)
        self._task = options[self._decide(len(options))]
        return self._task

    def draw_fault(self, _probability):
        return self._decide(2) == 1

    def _decide(self, option_count):
        self.option_counts.append(option_count)
        return self._deviations.get(len(self.option_counts) - 1, 0)


class WeakStore(MemoryStore):
    read_thread_count = 1

    def __init__(self, schedule):
        super().__init__(Scheduler(0))
        self._schedule = schedule
        self._tasks = []
        self._awaited_tasks = {}
        self._root = getcurrent()

    def start_task(self, function):
        self._tasks.append(greenlet(function, self._root))
        return self._tasks[-1]

    def run_tasks(self):
        while tasks := [task for task in self._tasks if self._awaited_tasks.get(task) not in self._tasks]:
            task = self._schedule.choose_task(tasks)
            task.switch()
            if task.dead:
                self._tasks.remove(task)

    def yield_control(self, awaited_task=None):
        if self._tasks:
            self._awaited_tasks[getcurrent()] = awaited_task
            self._root.switch()

    def _translate_errors(self):
        self.yield_control()  # before every request
        return super()._translate_errors()

    def _put(self, path, buffers):
        self._inject_timeout(path, buffers)
        super()._put(path, buffers)

    def _create(self, path, buffers):
        self._inject_timeout(path, buffers)
        return super()._create(path, buffers)

    def _inject_timeout(self, path, buffers):
        if self._tasks and self._schedule.draw_fault(0.1):
            self.start_task(partial(super()._put, path, buffers))
            raise TimeoutError("injected timeout")

    def _list_objects(self, prefix, start_after):
        before = {info.path: info for info in super()._list_objects(prefix, start_after)}
        self.yield_control()
        after = {info.path: info for info in super()._list_objects(prefix, start_after)}
        stable_paths = before.keys() & after.keys()
        items = sorted((before | after).items())
        return [info for path, info in items if path in stable_paths or not self._schedule.draw_fault(0.5)]


def retry_request(request, *arguments):
    while True:
        with suppress(StoreUnavailableError):
            return request(*arguments)


class LogModel:
    def __init__(self, schedule):
        self.store = WeakStore(schedule)
        self._objects = ShardObjects(self.store, "shard")
        self._follower = CommitReader(self.store, "shard")
        self._acknowledged, self._followed = [], []
        self._attempt = 0

    def start_writer(self, entry_counts, delay_count=0, has_taken_over=False):
        """Each of entry_counts is a number of entries that are written concurrently."""
        log = take_over_log(self._objects) if has_taken_over else None
        self.store.start_task(partial(self._run_writer, log, entry_counts, delay_count))

    def start_follower(self, poll_count):
        self.store.start_task(lambda: [self._followed.extend(self._follower.read_commits()) for _ in range(poll_count)])

    def verify_log(self):
        self.store.run_tasks()
        log = take_over_log(self._objects)
        commits = list(CommitReader(self.store, "shard").read_commits())
        assert [commit.checkpoint.epoch for commit in commits] == list(range(1, len(commits) + 1)), "epochs repeat"
        assert log.state.get_job("job").epoch == len(commits), "the writer and the reader disagree"
        assert all(commit in commits for commit in self._acknowledged), "an acknowledged commit is lost"
        assert [*self._followed, *self._follower.read_commits()] == commits, "the follower read other commits"

    def _run_writer(self, log, entry_counts, delay_count):
        for _ in range(delay_count):
            self.store.yield_control()
        attempt = self._attempt = self._attempt + 1
        with suppress(FencedError):
            log = log or retry_request(take_over_log, self._objects)
            for entry_count in entry_counts:
                self._write_entries(log, attempt, entry_count)
                retry_request(log.write_folds)

    def _write_entries(self, log, attempt, entry_count):
        def write_entry(entry):
            with suppress(FencedError):
                retry_request(log.write_entry, entry)
                written_entries.append(entry)

        first_epoch, written_entries = log.state.get_job("job").epoch + 1, []
        checkpoints = (Checkpoint(epoch, 1, 0.0) for epoch in range(first_epoch, first_epoch + entry_count))
        entries = [log.create_entry([JobCommit("job", attempt, 0.0, checkpoint)]) for checkpoint in checkpoints]
        tasks = [self.store.start_task(partial(write_entry, entry)) for entry in entries]
        for entry, task in zip(entries, tasks, strict=True):
            self.store.yield_control(task)
            if entry not in written_entries:
                raise FencedError
            log.apply_entry(entry)
            self._acknowledged += entry.commits


def verify_seed(seed):
    schedule = RandomSchedule(seed)
    model, random = LogModel(schedule), schedule.random
    with mock.patch.object(ShardObjects, "snapshot_interval", random.choice([2, 4, 100])):
        for index in range(random.randint(2, 4)):
            entry_counts = [random.randint(1, 3) for _ in range(random.randrange(5))]
            model.start_writer(entry_counts, random.randrange(random.choice([1, 60])), index == 0 and seed % 4 > 0)
        model.start_follower(15)
        model.verify_log()


def verify_schedules(max_preemption_count, deviations=None):
    """Verify a writer, two successors and a follower under every schedule with that many preemptions and faults.

    Return the number of schedules.
    """
    schedule = ScriptedSchedule(deviations := deviations or {})
    model = LogModel(schedule)
    with mock.patch.object(ShardObjects, "snapshot_interval", 2):
        model.start_writer([2], has_taken_over=True)
        model.start_writer([1])
        model.start_writer([1])
        model.start_follower(2)
        try:
            model.verify_log()
        except Exception as error:
            error.add_note(f"deviations {deviations}")
            raise
    first_index = max(deviations, default=-1) + 1
    return 1 + sum(
        verify_schedules(max_preemption_count - 1, deviations | {index: option})
        for index in range(first_index, len(schedule.option_counts) if max_preemption_count else 0)
        for option in range(1, schedule.option_counts[index])
    )


def verify_seeds(seed_count):
    for seed in range(seed_count):
        try:
            verify_seed(seed)
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    return seed_count


if __name__ == "__main__":
    verify = {"seeds": verify_seeds, "schedules": verify_schedules}[sys.argv[1]]
    print(f"{verify(int(sys.argv[2]))} {sys.argv[1]} without a violation")
