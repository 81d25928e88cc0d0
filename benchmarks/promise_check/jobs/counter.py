"""Counts events per account with the batch API. cost_ms adds busy time, and payload_bytes preloaded state per key."""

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
    digests = np.array([zlib.crc32(payload) for payload in state["payload"]])[state.key_indexes]
    rows = zip(batch.keys.tolist(), batch["id"].tolist(), counts.tolist(), digests.tolist(), strict=True)
    return batch.with_records([dict(zip(("key", "id", "count", "digest"), row, strict=True)) for row in rows])


events = job.source("events", JsonLinesSource(parameters["input"], key="account"), max_parallelism=4)
events.process_batches(
    "counts",
    count_events,
    state={"count": "int64", "payload": bytes},
    initial_keys=lambda: [np.arange(int(parameters["account_count"]))],
    initialize=initialize_payloads,
    max_parallelism=4,
    initial_parallelism=int(parameters["parallelism"]),
).sink("count-output")
