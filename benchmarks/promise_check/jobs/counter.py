"""Counts events per account with the batch API. Each event costs cost_ms, and rotates its key's preloaded payload.

Two forward-linked operators add their process IDs to each record, which also makes the output non-deterministic.
"""

import os
import random
import time
import zlib

import numpy as np

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource

parameters = get_context().parameters
job = Job("counter", key_groups=int(parameters["key_groups"]))


def initialize_payloads(state):
    state["payload"] = [random.Random(key).randbytes(int(parameters["payload_bytes"])) for key in state.keys.tolist()]


def count_events(batch, state):
    time.sleep(len(batch) * float(parameters["cost_ms"]) / 1000)
    previous_counts = state["count"]
    state["count"] = previous_counts + state.record_counts
    counts = previous_counts[state.key_indexes] + state.occurrences + 1
    payloads, digests = list(state["payload"]), []
    for key_index in state.key_indexes.tolist():
        payloads[key_index] = payloads[key_index][1:] + payloads[key_index][:1]
        digests.append(zlib.crc32(payloads[key_index]))
    state["payload"] = payloads
    rows = zip(batch.keys.tolist(), batch["id"].tolist(), counts.tolist(), digests, strict=True)
    fields = ("key", "id", "count", "digest")
    return batch.with_records([dict(zip(fields, row, strict=True), worker_pids=[os.getpid()]) for row in rows])


def add_worker_pid(record):
    return {**record, "worker_pids": [*record["worker_pids"], os.getpid()]}


events = job.source("events", JsonLinesSource(parameters["input"], key="account"), max_parallelism=4)
events.process_batches(
    "counts",
    count_events,
    state={"count": "int64", "payload": bytes},
    initial_keys=lambda: [np.arange(int(parameters["account_count"]))],
    initialize=initialize_payloads,
    max_parallelism=4,
    initial_parallelism=int(parameters["parallelism"]),
).map("stamps", add_worker_pid).sink("count-output")
