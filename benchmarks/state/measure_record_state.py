"""Measures what a per-record function's state costs: uploaded bytes per changed key, and CPU time per record.

python -m benchmarks.state.measure_record_state

Only the keyed operator and its store run, so the CPU time excludes the source, the exchange and the upload.
"""

import random
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import ALL_KEY_GROUPS, CountingJob
from streamscale import Batch
from streamscale.engine.operators.key_states import StateType
from streamscale.engine.operators.keyed import RecordKeyedOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.operators.value_codec import VALUE_SCHEMA
from streamscale.protocol.worker import EpochWatermark
from streamscale.records.ordering import order_fired_records

CHECKPOINT_COUNT = 60


@dataclass
class Profile:
    document: bytes
    count: int = 0
    scores: dict[str, int] = field(default_factory=dict)
    pages: list[str] = field(default_factory=list)


def read_profile(profile, number):
    pass


def update_count(profile, number):
    profile.count += number


def update_score(profile, number):
    profile.scores[f"item-{number % 50}"] = number


def append_page(profile, number):
    profile.pages.append(f"/products/category/item-{number:020}")
    del profile.pages[:-100]


# The change, the bytes of the document, the keys, and the records of each key in an epoch.
CASES = [
    (read_profile, 7000, 500, 1),
    (update_count, 7000, 500, 1),
    (update_score, 7000, 500, 1),
    (append_page, 7000, 500, 1),
    (update_count, 200, 2000, 1),
    (update_count, 200, 20, 100),
    (append_page, 7000, 5, 100),
]


def measure_case(directory, on_error, change, document_bytes, key_count, repeat_count):
    def update_profile(event, context):
        context.state = context.state or Profile(generator.randbytes(document_bytes))
        change(context.state, event["number"])
        yield event

    job, generator = CountingJob(directory, 0, 0.0), random.Random(0)
    job.store.close()
    job.schema, operator = VALUE_SCHEMA, RecordKeyedOperator(update_profile, StateType(Profile), on_error)
    job.store = operator.store = job.create_store()
    job.store.restore(0, ALL_KEY_GROUPS, [], True)
    keys = np.tile(np.arange(key_count), repeat_count)
    for index in range(CHECKPOINT_COUNT + 1):
        if index == 1:
            job.cpu_s = job.uploaded_bytes = 0
        events = [{"number": generator.randrange(10**6)} for _ in keys]
        records, start_s = order_fired_records(Batch.from_records(keys, 0, events), 0), time.thread_time()
        job.store.begin_epoch(job.epoch)
        operator.process_records(records, OperatorStep(0, EpochWatermark(), lambda *_: None, lambda: None))
        job.cpu_s += time.thread_time() - start_s
        job.commit_checkpoint()
    job.store.close()
    return job.uploaded_bytes / CHECKPOINT_COUNT / key_count, 1e6 * job.cpu_s / CHECKPOINT_COUNT / len(keys)


if __name__ == "__main__":
    for case in CASES:
        with tempfile.TemporaryDirectory() as path:
            size_bytes, default_us = measure_case(Path(path), "fail", *case)
            _, dead_letter_us = measure_case(Path(path), "dead_letter", *case)
        print(
            f"{case[0].__name__}, {case[1]} B, {case[3]} records per key: {size_bytes:.0f} B per key, "
            f"{default_us:.1f} µs per record, {dead_letter_us:.1f} µs with dead letters"
        )
