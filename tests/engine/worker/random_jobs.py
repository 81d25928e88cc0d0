"""Random job graphs, and a record-at-a-time run of them that shares no code with the engine's operators."""

import functools
import random
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from streamscale import Job, KeyContext
from streamscale.graph.key_groups import hash_keys
from streamscale.graph.watermark import Watermark
from streamscale.records.branch_ranks import compute_branch_ranks
from tests.support.workers import ListSource

SOURCES = ("numbers", "names")
FINAL_TIME_MS = 100_000


class Step(NamedTuple):
    name: str
    kind: str
    inputs: list[str]
    key_modulus: int  # of the new key, or 0 to keep the key
    size_ms: int  # of a window, or the delay of a timer


class Record(NamedTuple):
    position: tuple
    ranks: tuple  # for each source and step in order: which of its emissions the record derives from, then which branch
    key: int | str
    time_ms: int
    value: int


def copy_value(value):
    return [value + index for index in range(value % 3)]


def fold_value(state, value):
    return ((state or 1) * 31 + value) % 1_000_003


def fold_record(delay_ms, value, context):
    context.state = fold_value(context.state, value)
    if delay_ms:
        # Many keys get the same time, and some timers are set in the past.
        context.timer_ms = context.time_ms // 200 * 200 + delay_ms * (value % 4 - 1)
    return [context.state]


def expire_state(context):
    state = context.state = fold_value(context.state, context.time_ms)
    if state % 3:
        context.state = None
    else:
        context.timer_ms = context.time_ms + 300
    return [state, 7][: 1 + state % 2]


@functools.cache
def get_firing_order(key):
    (key_hash,), (tag,) = (values.tolist() for values in hash_keys(np.array([key], object)))
    return key_hash % 2**32, key_hash >> 32, tag


class RandomJob:
    def __init__(self, seed):
        generator = random.Random(seed)
        self.partitions = {
            source: {
                f"p{index}": [
                    (
                        build_key(generator.randrange(30)),
                        offset * 100 - generator.choice([0, 0, 250, 900]),
                        offset + index,
                    )
                    for offset in range(60)
                ]
                + [(build_key(0), FINAL_TIME_MS, 1)]
                for index in range(generator.randint(1, 3))
            }
            for source, build_key in zip(SOURCES, (int, "key-{}".format), strict=True)
        }
        kinds = ["window", "timer", *generator.choices(["window", "timer", "keyed", "flat_map"], k=3)]
        generator.shuffle(kinds)
        self.steps = []
        for index, kind in enumerate(kinds):
            inputs = generator.sample([*SOURCES, *(step.name for step in self.steps)], generator.randint(1, 2))
            self.steps.append(
                Step(f"{kind}-{index}", kind, inputs, generator.choice([0, 0, 3, 40]), generator.choice([300, 1000]))
            )

    def build_job(self):
        job = Job("job", key_groups=16)
        streams = {name: job.source(name, ListSource(partitions)) for name, partitions in self.partitions.items()}
        for name, kind, (first_input, *other_inputs), key_modulus, size_ms in self.steps:
            stream = streams[first_input].union(*map(streams.get, other_inputs))
            stream = stream.key_by(key_modulus.__rmod__) if key_modulus else stream.rebalance()
            if kind == "flat_map":
                streams[name] = stream.flat_map(name, copy_value)
            elif kind == "window":
                streams[name] = stream.window(
                    name, size_s=size_ms / 1000, state=int, add=fold_value, result=lambda _, state: state
                )
            else:
                delay_ms, on_timer = (size_ms, expire_state) if kind == "timer" else (0, None)
                streams[name] = stream.process(
                    name, functools.partial(fold_record, delay_ms), state=int, on_timer=on_timer
                )
            streams[name].sink(f"{name}-sink")
        return job


class SequentialRun:
    """Replays committed cuts. output is by sink and then by key; late_values is by window operator."""

    def __init__(self, job):
        self.output = defaultdict(lambda: defaultdict(list))
        self.late_values = defaultdict(list)
        self._job = job
        self._branch_ranks = compute_branch_ranks(job.build_job().build_topology())
        self._offsets = defaultdict(int)
        self._watermarks = {}
        self._states = defaultdict(dict)

    def apply_cut(self, cut):
        streams = {source: list(self._read_source(source, cut.offsets.get(source, {}))) for source in SOURCES}
        for index, step in enumerate(self._job.steps):
            records = [
                record._replace(
                    ranks=replace_element(
                        record.ranks,
                        2 * list(streams).index(upstream) + 1,
                        self._branch_ranks.get((step.name, input_index), 0),
                    ),
                    key=record.value % step.key_modulus if step.key_modulus else record.key,
                )
                for input_index, upstream in enumerate(step.inputs)
                for record in streams[upstream]
            ]
            run_step = {"flat_map": self._run_flat_map, "window": self._run_window}.get(step.kind, self._run_keyed)
            streams[step.name] = list(run_step(step, index, sort_records(records), cut.watermarks.get(step.name)))
            for record in sort_records(streams[step.name]):
                self.output[f"{step.name}-sink"][record.key].append(record.value)
        self._watermarks = cut.watermarks

    def _create_record(self, position, key, time_ms, value):
        operator_count = len(SOURCES) + len(self._job.steps)
        return Record(position, (((), 0), 0) * operator_count, key, time_ms, value)

    def _read_source(self, source, end_offsets):
        for index, end_offset in end_offsets.items():
            for offset in range(self._offsets[source, index], end_offset):
                position = 0, SOURCES.index(source), index, offset
                yield self._create_record(position, *self._job.partitions[source][f"p{index}"][offset])
            self._offsets[source, index] = end_offset

    def _run_flat_map(self, step, index, records, watermark):
        for record in records:
            yield from derive_records(record, index, copy_value(record.value))

    def _run_keyed(self, step, index, records, watermark):
        contexts, last_outputs = self._states[step.name], {}
        for record in records:
            context = contexts.setdefault(record.key, KeyContext(record.key, None))
            context.time_ms = record.time_ms
            values = fold_record(step.size_ms * (step.kind == "timer"), record.value, context)
            outputs = [(record.time_ms, value) for value in values]
            for derived in derive_records(record, index, outputs):
                last_outputs[record.key] = derived
                yield derived._replace(time_ms=derived.value[0], value=derived.value[1])
        for key, context in contexts.items():
            while context.timer_ms is not None and (context.timer_ms, get_firing_order(key)[0]) < watermark:
                context.time_ms, context.timer_ms = context.timer_ms, None
                timer = self._create_record((1, context.time_ms), key, context.time_ms, 0)
                for result in derive_records(timer, index, expire_state(context), get_firing_order(key)):
                    if (last := last_outputs.get(key)) and last.position >= result.position:
                        rank_index = 2 * (len(SOURCES) + index)
                        ranks = replace_element(last.ranks, rank_index, ((), last.ranks[rank_index][1] + 1))
                        last_outputs[key] = result._replace(position=last.position, ranks=ranks)
                        yield last_outputs[key]
                    else:
                        yield result

    def _run_window(self, step, index, records, watermark):
        windows = self._states[step.name]
        for record in records:
            end_ms = (record.time_ms // step.size_ms + 1) * step.size_ms
            if end_ms <= self._watermarks.get(step.name, Watermark()).time_ms:
                self.late_values[step.name].append(record.value)
            else:
                windows[record.key, end_ms] = fold_value(windows.get((record.key, end_ms)), record.value)
        for key, end_ms in list(windows):
            if (end_ms, get_firing_order(key)[0]) < watermark:
                window = self._create_record((1, end_ms - 1), key, end_ms - 1, 0)
                yield from derive_records(window, index, [windows.pop((key, end_ms))], get_firing_order(key))


def replace_element(elements, index, element):
    replaced = list(elements)
    replaced[index] = element
    return tuple(replaced)


def derive_records(record, step_index, values, firing_order=()):
    for rank, value in enumerate(values):
        ranks = replace_element(record.ranks, 2 * (len(SOURCES) + step_index), (firing_order, rank))
        yield record._replace(ranks=ranks, value=value)


def sort_records(records):
    return sorted(records, key=lambda record: record[:2])
