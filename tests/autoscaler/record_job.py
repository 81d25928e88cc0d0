"""A model of a source and one keyed operator that processes single records, driven by a JobAutoscaler."""

import random
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise

from msgspec.structs import replace

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.metrics import LARGE_KEY_GROUP_SLOTS, JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec

GRAPH = JobGraph((OperatorSpec("events", "source"), OperatorSpec("work", "keyed", (Edge("events", "hash"),))), 128)
TICK_S = 0.1
IN_FLIGHT_S = 2.0  # of input; a slow record blocks the admission of later ones
GAUGE_WINDOW_S = 5
RESCALE_DURATION_S = 2


@dataclass
class Subtask:
    queue: deque = field(default_factory=deque)  # of (record index, key)
    cache: set = field(default_factory=set)
    cost_s: float | None = None  # of the first record of queue
    spent_s: float = 0.0


@dataclass
class RecordJob:
    """Tests change the fields between calls of run_for."""

    rate: float
    draw_cost_s: Callable  # of a random.Random
    key_count: int = 10_000
    has_random_keys: bool = True  # otherwise they cycle
    miss_s: float = 0.0  # the additional cost of a key that is not in the subtask's cache
    cache_key_count: int | None = None  # keys that are equal modulo this share a cache entry
    restarts_to_rescale: bool = False  # which clears every cache
    batch_interval_s: float = TICK_S
    settings: JobSettings = field(default_factory=JobSettings)
    slot_limit: int = 32
    seed: int = 0

    def __post_init__(self):
        self.autoscaler = JobAutoscaler(GRAPH, self.settings, Environment())
        self.time_s, self.sizes, self.lags_s = 0, [1], []
        self._random = random.Random(self.seed)
        self._subtasks, self._owners = [Subtask()], [0] * min(self.key_count, GRAPH.key_group_count)
        self._arrived_count = self._read_count = 0
        self._attempt = self._generation = 1
        self._pending = None
        self._reset_counters()

    def count_reversals(self):
        return sum(first != second for first, second in pairwise(old < new for old, new in pairwise(self.sizes)))

    def run_for(self, duration_s):
        for _ in range(duration_s):
            self._recent_work.append(Counter())
            for tick in range(round(self.time_s / TICK_S), round((self.time_s + 1) / TICK_S)):
                self._read_records(tick)
                for subtask in self._subtasks:
                    self._process_records(subtask)
            self.time_s += 1
            parallelism = {"events": 1, "work": len(self._subtasks)}
            self.autoscaler.observe_metrics(self._build_metrics(), parallelism)
            self.decision = self.autoscaler.make_decision(
                self.time_s, parallelism, bool(self._pending), self.slot_limit
            )
            if self.decision.action == "rescale":
                self._pending = (self.time_s + RESCALE_DURATION_S, self.decision.groups["work"].parallelism)
            elif self._pending and self.time_s >= self._pending[0]:
                self._complete_rescale(self._pending[1])
        return self

    def _reset_counters(self):
        self._source, self._work = OperatorMetrics(1, partition_count=1), OperatorMetrics(len(self._subtasks))
        self._recent_work = deque(maxlen=GAUGE_WINDOW_S)  # busy seconds by subtask, in each second
        self._key_group_counts = Counter()

    def _get_oldest_index(self):
        return min([each.queue[0][0] for each in self._subtasks if each.queue], default=self._read_count)

    def _get_owner(self, key):
        return self._owners[key % len(self._owners)]

    def _read_records(self, tick):
        if tick % round(self.batch_interval_s / TICK_S) == 0:
            self._arrived_count += self.rate * self.batch_interval_s
            self._source.records_arrived += self.rate * self.batch_interval_s
        while self._read_count + 1 <= min(self._arrived_count, self._get_oldest_index() + IN_FLIGHT_S * self.rate):
            key = self._random.randrange(self.key_count) if self.has_random_keys else self._read_count % self.key_count
            self._subtasks[self._get_owner(key)].queue.append((self._read_count, key))
            self._read_count += 1
            self._source.records_in += 1
            self._source.records_out += 1
        self._source.backpressured_s += TICK_S * (self._read_count + 1 <= self._arrived_count)

    def _process_records(self, subtask):
        subtask.spent_s += TICK_S
        while subtask.queue:
            key = subtask.queue[0][1]
            if subtask.cost_s is None:
                cache_key = key % (self.cache_key_count or self.key_count)
                subtask.cost_s = self.draw_cost_s(self._random) + self.miss_s * (cache_key not in subtask.cache)
                subtask.cache.add(cache_key)
            if subtask.spent_s < subtask.cost_s:
                return
            subtask.queue.popleft()
            self._work.records_in += 1
            self._work.busy_s += subtask.cost_s
            self._recent_work[-1][self._get_owner(key)] += subtask.cost_s
            self._key_group_counts[key % len(self._owners)] += 1
            subtask.spent_s, subtask.cost_s = subtask.spent_s - subtask.cost_s, None
        subtask.spent_s = 0.0

    def _build_metrics(self):
        source, work, counts = self._source, self._work, Counter()
        source.elapsed_s += 1
        work.elapsed_s += len(self._subtasks)
        source.backlog = int(self._arrived_count) - self._get_oldest_index()
        self.lags_s.append(source.backlog / self.rate)
        busy_s, window_s = sum(self._recent_work, Counter()), len(self._recent_work)
        for key_group, count in self._key_group_counts.items():
            counts[self._owners[key_group]] += count
        key_group_loads = [
            busy_s[self._owners[key_group]] / window_s * count / counts[self._owners[key_group]]
            for key_group, count in self._key_group_counts.items()
        ]
        work.max_busy_fraction = min(max(busy_s.values(), default=0) / window_s, 1.0)
        work.max_key_group_busy_fraction = max(key_group_loads, default=0.0)
        large_loads = [
            load
            for load, count in zip(key_group_loads, self._key_group_counts.values(), strict=True)
            if load >= LARGE_KEY_GROUP_SLOTS and count >= 4
        ]
        work.large_key_group_count, work.large_key_group_slots = len(large_loads), sum(large_loads)
        operators = {"events": replace(source), "work": replace(work)}
        return JobMetrics(self.time_s, self._attempt, self._generation, operators, freshness_s=self.lags_s[-1] + 1)

    def _complete_rescale(self, count):
        """Move as few key groups as an even assignment allows."""
        self._pending = None
        if count == len(self._subtasks):
            return
        records = sorted(record for subtask in self._subtasks for record in subtask.queue)
        caches = [] if self.restarts_to_rescale else [subtask.cache for subtask in self._subtasks[:count]]
        self._subtasks = [Subtask(cache=cache) for cache in caches] + [Subtask() for _ in range(count - len(caches))]
        quotas, moved = Counter(index % count for index in range(len(self._owners))), []
        for key_group, owner in enumerate(self._owners):
            quotas[owner] -= 1
            if quotas[owner] < 0:
                moved.append(key_group)
        self._random.shuffle(moved)
        for key_group, owner in zip(moved, quotas.elements(), strict=True):
            self._owners[key_group] = owner
        for record in records:
            self._subtasks[self._get_owner(record[1])].queue.append(record)
        self._attempt += self.restarts_to_rescale
        self._generation += 1
        self.sizes.append(count)
        self._reset_counters()
