"""Measures the CPU time and the uploaded bytes per record for collections of 100 to a million elements.

python -m benchmarks.state.measure_collections

All cases have two million elements in total. Only the keyed operator, its store and its checkpoints run.
"""

import gc
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import ALL_KEY_GROUPS, CountingJob
from streamscale import Batch, ListState, MapState
from streamscale.engine.operators.key_states import StateType
from streamscale.engine.operators.keyed import RecordKeyedOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.protocol.worker import EpochWatermark
from streamscale.records.ordering import order_fired_records

ELEMENT_COUNT, CHECKPOINT_COUNT, RECORD_COUNT = 2_000_000, 20, 5000


def update_map(record, context):
    number, length = record
    if not context.state:
        context.state.update((f"title-{index:06}", 100_000) for index in range(length))
    context.state[f"title-{number % length:06}"] += number


def rotate_list(record, context):
    number, length = record
    if not context.state:
        context.state.extend([f"title-{number:06}"] * length)
    context.state.append(context.state.pop(0))


def measure_case(directory, function, state_type, length):
    job, generator, key_count = CountingJob(directory, 0, 0.0), np.random.default_rng(0), ELEMENT_COUNT // length
    job.store.close()
    operator = RecordKeyedOperator(function, StateType(state_type), "fail")
    job.schema = operator.schema
    job.store = operator.store = job.create_store()
    job.store.restore(0, ALL_KEY_GROUPS, [], True)
    for index in range(CHECKPOINT_COUNT + 1):
        if index == 1:
            start_s, job.uploaded_bytes = time.process_time(), 0
        keys = generator.integers(key_count, size=RECORD_COUNT) if index else np.arange(key_count)
        records = [(number, length) for number in generator.integers(10**6, size=len(keys)).tolist()]
        job.store.begin_epoch(job.epoch)
        step = OperatorStep(0, EpochWatermark(), lambda *_: None, lambda: None)
        operator.process_records(order_fired_records(Batch.from_records(keys, 0, records), 0), step)
        job.commit_checkpoint()
    cpu_s, record_count = time.process_time() - start_s, CHECKPOINT_COUNT * RECORD_COUNT
    job.store.close()
    return f"{1e6 * cpu_s / record_count:.1f} µs, {job.uploaded_bytes / record_count:.0f} B"


if __name__ == "__main__":
    gc.disable()  # as a worker does during an epoch
    for case in ((update_map, MapState[str, int]), (rotate_list, ListState[str])):
        for length in (100, 10_000, 1_000_000):
            with tempfile.TemporaryDirectory() as path:
                print(f"{case[0].__name__}, {length} elements: {measure_case(Path(path), *case, length)}", flush=True)
