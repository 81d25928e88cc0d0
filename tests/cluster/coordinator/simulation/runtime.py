"""Virtual time, processes that can pause and crash, ordered channels, and an object store in memory."""

import heapq
import itertools
import random
from contextlib import nullcontext

from streamscale.storage.base import ObjectInfo, ObjectStore


class Scheduler:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.now_s = 1000.0
        self.has_faults = False
        self._queue = []
        self._order = itertools.count()

    def call_later(self, delay_s, function, *arguments):
        self.call_at(self.now_s + delay_s, function, *arguments)

    def call_at(self, time_s, function, *arguments):
        heapq.heappush(self._queue, (time_s, next(self._order), function, arguments))

    def run_for(self, duration_s):
        end_s = self.now_s + duration_s
        while self._queue and self._queue[0][0] <= end_s:
            self.now_s, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)
        self.now_s = end_s

    def draw_fault(self, probability):
        return self.has_faults and self.random.random() < probability

    def draw_delay_s(self):
        return self.random.uniform(0, 0.8) if self.draw_fault(0.03) else self.random.uniform(0.001, 0.02)


class Process:
    """Steps wait, in order, while the process is paused, and are dropped once it has crashed."""

    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.is_alive = True
        self._held_steps = None

    def run_step(self, function, *arguments):
        if self._held_steps is not None:
            self._held_steps.append((function, arguments))
        elif self.is_alive:
            function(*arguments)
            self.finish_step()

    def finish_step(self):
        """Called after each step."""

    def schedule_step(self, delay_s, function, *arguments):
        self.scheduler.call_later(delay_s, self.run_step, function, *arguments)

    def pause(self, duration_s):
        if self._held_steps is None:
            self._held_steps = []
            self.scheduler.call_later(duration_s, self._resume)

    def _resume(self):
        steps, self._held_steps = self._held_steps, None
        for function, arguments in steps:
            self.run_step(function, *arguments)


class Channel:
    """One direction of a connection."""

    def __init__(self, receiver):
        self._receiver = receiver
        self._arrival_s = 0.0

    def send(self, function, *arguments):
        scheduler = self._receiver.scheduler
        self._arrival_s = max(self._arrival_s, scheduler.now_s + scheduler.draw_delay_s())
        scheduler.call_at(self._arrival_s, self._receiver.run_step, function, *arguments)


class MemoryStore(ObjectStore):
    """While the scheduler has faults, a conditional write can time out, and apply never, at once or much later."""

    read_thread_count = 1

    def __init__(self, scheduler):
        super().__init__("memory")
        self._scheduler = scheduler
        self._objects = {}

    def _translate_errors(self):
        return nullcontext()

    def _put(self, path, buffers):
        self._objects[path] = b"".join(buffers)

    def _create(self, path, buffers):
        data, scheduler = b"".join(buffers), self._scheduler
        if scheduler.draw_fault(0.05):
            delay_s = scheduler.random.choice([0, scheduler.random.uniform(0, 10), float("inf")])
            scheduler.call_later(delay_s, self._objects.setdefault, path, data)
            raise TimeoutError("injected timeout")
        is_new = path not in self._objects
        self._objects.setdefault(path, data)
        return is_new

    def _get(self, path, max_length):
        if path not in self._objects:
            raise FileNotFoundError(path)
        return self._objects[path][:max_length]

    def _get_ranges(self, path, ranges):
        return [self._get(path, offset + length)[offset:] for offset, length in ranges]

    def _list_objects(self, prefix, start_after):
        paths = sorted(path for path in self._objects if path.startswith(f"{prefix}/") and path > start_after)
        return [ObjectInfo(path, len(self._objects[path])) for path in paths]

    def _delete(self, paths):
        for path in paths:
            self._objects.pop(path, None)
