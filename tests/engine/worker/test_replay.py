"""Input that arrives in time order gives one output: live and in a replay, at any parallelism and epoch boundaries."""

import math
import random
from collections import Counter, defaultdict
from functools import partial
from typing import NamedTuple

import pytest

from streamscale import Job, KeyContext
from streamscale.engine.exchange import relay
from streamscale.graph.watermark import Watermark
from tests.engine.worker.random_jobs import expire_state, fold_value, get_firing_order
from tests.support.tracked_run import TrackedRun
from tests.support.workers import ListSource

# By source: the relative rate of each partition.
RATES = {"prices": [3, 0.05], "orders": [10, 5, 1]}
RECORD_COUNT = 200
FINAL_TIME_MS = 1_000_000
WINDOW_MS = 700


class Record(NamedTuple):
    watermark_ms: int
    key: int
    time_ms: int
    value: int


def find_lowest_time_ms(rows, time_ms):
    """Return the lowest time that a partition has reached at time_ms."""
    return min({index: each for each, _, index in sorted(rows) if each <= time_ms}.values())


class Traffic:
    """Records in time order. Some more arrive before each poll, so also between the polls of one epoch."""

    def __init__(self, seed, max_delay_ms, has_ties):
        self._generator = generator = random.Random(seed)
        names = [(source, f"p{index}") for source, rates in RATES.items() for index in range(len(rates))]
        weights, time_ms, ranks, rows = [rate for rates in RATES.values() for rate in rates], 5000, Counter(), []
        # An empty partition holds the watermark only in a live run, so each starts with a record.
        rows += [(time_ms - 1, 0, index) for index in range(len(names))]
        for name in generator.choices(names, weights, k=RECORD_COUNT):
            time_ms += generator.choice([0] * 20 * has_ties + [1, 1, 10, 50, 100, 900])
            ranks[name, time_ms] += 1
            rows.append((time_ms, ranks[name, time_ms], names.index(name)))
        rows += [(FINAL_TIME_MS + max_delay_ms + index, 0, index) for index in range(len(names))]
        self.names = [names[index] for _, _, index in sorted(rows)]
        self.records = [
            Record(
                find_lowest_time_ms(rows, time_ms) - max_delay_ms,
                generator.randrange(6),
                time_ms,
                generator.randrange(1000),
            )
            for time_ms, _, _ in sorted(rows)
        ]
        self.partitions = {source: {name: [] for each, name in names if each == source} for source in RATES}
        self._arrived_count = 0
        self.append_records(len(names))

    def append_records(self, record_count=None):
        start, self._arrived_count = self._arrived_count, self._arrived_count + (record_count or self._draw_count())
        for index in range(start, min(self._arrived_count, len(self.records))):
            source, name = self.names[index]
            self.partitions[source][name].append(self.records[index][1:])

    def _draw_count(self):
        return self._generator.choice([0, 0, 0, 0, 1, 1, 2])


class TrafficSource(ListSource):
    merges_by_event_time = True
    idle_timeout_s = math.inf

    def __init__(self, traffic, name, max_delay_ms):
        super().__init__(traffic.partitions[name])
        self.max_delay_s, self._traffic = max_delay_ms / 1000, traffic

    def get_end_offsets(self, partitions):
        return [self._traffic.append_records() or len(self.partitions[name]) for name in partitions]


def fold_with_timer(value, context):
    context.state, context.timer_ms = fold_value(context.state, value), context.time_ms + value % 4 * 250
    yield context.state


def drop_repeat(value, context):
    if context.state is None:
        context.state, context.timer_ms = value, context.time_ms + 200
        yield value


def clear_state(context):
    context.state = None


def fold_in_order(value, context):
    context.state = fold_value(context.state, value)
    yield context.state


def get_new_key(value):
    return value % 3


def build_job(traffic, max_delay_ms):
    job = Job("job", key_groups=16)
    prices, orders = (job.source(name, TrafficSource(traffic, name, max_delay_ms)) for name in RATES)
    timer = {"function": fold_with_timer, "state": int, "on_timer": expire_state}
    merged = prices.union(orders)
    sessions = merged.process("sessions", **timer)
    unique = merged.process("unique", drop_repeat, state=int, on_timer=clear_state)
    windows = merged.window(
        "windows", size_s=WINDOW_MS / 1000, state=int, add=fold_value, result=lambda _, state: state
    )
    for stream in (
        sessions,
        windows,
        merged.key_by(get_new_key).process("enriched", fold_in_order, state=int),
        sessions.process("after-sessions", **timer),
        unique.key_by(get_new_key).process("after-unique", **timer),
        windows.key_by(get_new_key).process("after-windows", **timer),
    ):
        stream.sink(f"{stream.inputs[0].upstream}-sink")
    return job


def fire_timers(context, watermark_ms, on_timer):
    while (time_ms := context.timer_ms) is not None and time_ms <= watermark_ms:
        context.time_ms, context.timer_ms = time_ms, None
        yield from (Record(time_ms - 1, context.key, time_ms, value) for value in on_timer(context) or ())


def run_function(records, function, on_timer=None):
    """Yield the output of a process operator that gets one record at a time. It is in order for each key."""
    contexts = {}
    for record in records:
        context = contexts.setdefault(record.key, KeyContext(record.key, None))
        yield from fire_timers(context, record.watermark_ms, on_timer)
        context.time_ms = record.time_ms
        yield from (record._replace(value=value) for value in function(record.value, context))
        for result in fire_timers(context, record.watermark_ms, on_timer):
            yield result._replace(watermark_ms=record.watermark_ms)
    for context in contexts.values():
        yield from fire_timers(context, FINAL_TIME_MS, on_timer)


def run_window(records):
    states = {}
    for record in records:
        window = (record.time_ms // WINDOW_MS + 1) * WINDOW_MS - 1, get_firing_order(record.key), record.key
        states[window] = fold_value(states.get(window), record.value)
    return [
        Record(last - 1, key, last, state) for (last, _, key), state in sorted(states.items()) if last < FINAL_TIME_MS
    ]


def replace_keys(records):
    return [record._replace(key=get_new_key(record.value)) for record in records]


def compute_expected_output(records):
    run_timers = partial(run_function, function=fold_with_timer, on_timer=expire_state)
    streams = {
        "sessions": run_timers(records),
        "windows": run_window(records),
        "enriched": run_function(replace_keys(records), fold_in_order),
        "after-sessions": run_timers(run_timers(records)),
        "after-unique": run_timers(replace_keys(run_function(records, drop_repeat, clear_state))),
        "after-windows": run_timers(replace_keys(run_window(records))),
    }
    output = defaultdict(lambda: defaultdict(list))
    for name, stream in streams.items():
        for record in stream:
            output[f"{name}-sink"][record.key].append(record.value)
    return output


@pytest.mark.usefixtures("immediate_confirmation")
@pytest.mark.parametrize(("seed", "mode"), list(enumerate(["live", "replay", "replay with equal times"] * 2)))
def test_output_equals_that_of_one_record_at_a_time(start_workers, monkeypatch, seed, mode):
    if seed % 4 >= 2:
        monkeypatch.setattr(relay, "MIN_RELAYED_WORKER_COUNT", 2)
    max_delay_ms = seed % 2 * 300
    traffic = Traffic(seed, max_delay_ms, has_ties=mode == "replay with equal times")
    if mode != "live":
        traffic.append_records(len(traffic.records))
    harness = start_workers(partial(build_job, traffic, max_delay_ms), range(1, 4), seed)
    run = TrackedRun(harness, record_limits=[40, 100] if mode == "live" else [1, 2, 5, 10, 60])
    run.run_until_watermark(Watermark(FINAL_TIME_MS))
    assert harness.output == compute_expected_output(traffic.records)


def fold_times(_value, context):
    """Records with equal times can have either order, so only the times are folded."""
    return fold_in_order(context.time_ms, context)


def build_merging_job(traffic, sorts):
    job = Job("job", key_groups=16)
    prices, orders = (job.source(name, TrafficSource(traffic, name, 300)) for name in RATES)
    merged = prices.union(orders)
    sessions = merged.process("sessions", fold_with_timer, state=int, on_timer=expire_state)
    windows = merged.window(
        "windows", size_s=WINDOW_MS / 1000, state=int, add=fold_value, result=lambda _, state: state
    )
    for name, stream in {"merged": merged.union(windows), "rekeyed": sessions.key_by(get_new_key)}.items():
        ordered = stream.sort_by_time(f"{name}-sorted") if sorts else stream
        ordered.process(name, fold_times, state=int).sink(f"{name}-sink")
    return job


@pytest.mark.usefixtures("immediate_confirmation")
@pytest.mark.parametrize(("seed", "is_live"), list(enumerate([True, False, False])))
def test_sort_by_time_orders_window_and_timer_results_among_other_records(start_workers, seed, is_live):
    traffic = Traffic(seed, 300, has_ties=False)
    if not is_live:
        traffic.append_records(len(traffic.records))
    harness = start_workers(partial(build_merging_job, traffic, sorts=True), range(1, 4), seed)
    TrackedRun(harness, record_limits=[40, 100]).run_until_watermark(Watermark(FINAL_TIME_MS))
    streams = {
        "merged": traffic.records + run_window(traffic.records),
        "rekeyed": replace_keys(run_function(traffic.records, fold_with_timer, expire_state)),
    }
    for name, records in streams.items():
        expected, due = defaultdict(list), [each for each in records if each.time_ms <= FINAL_TIME_MS]
        for record in run_function(sorted(due, key=lambda each: each.time_ms), fold_times):
            expected[record.key].append(record.value)
        assert harness.output[f"{name}-sink"] == expected
