"""A job file that numbers each key's events. tests.support.cluster.EventLog controls its input.

Parameters: `log`, the EventLog's path; `cost_us`, the time that `count` blocks per record; `label`, copied
to each output record; `key_groups`; `payload_bytes`, of a value that each key keeps and verifies.
While the variable `error` is set, `count` raises it.
"""

import json
import time

import numpy as np

from streamscale import Batch, Job, Source, SourceBatch, get_context

PARTITION_COUNT = 4
KEY_COUNT = 1000

context = get_context()
PAYLOAD_BYTES = int(context.parameters.get("payload_bytes", 0))


def count_events(log, now_s):
    return int(log["count"] + log["rate"] * max(0.0, now_s - log["time_s"]))


def read_first_line(path):
    with open(path) as file:
        return file.readline()


class EventSource(Source):
    """Event n is at offset n // PARTITION_COUNT of partition n % PARTITION_COUNT."""

    def list_partitions(self):
        return [str(index) for index in range(PARTITION_COUNT)]

    def get_end_offsets(self, partitions):
        now_s = time.time()
        while not (line := read_first_line(context.parameters["log"])):
            time.sleep(0.001)
        event_count = count_events(json.loads(line), now_s)
        return [len(range(int(partition), event_count, PARTITION_COUNT)) for partition in partitions]

    def read(self, ranges):
        offsets = [np.arange(item.start, item.end) for item in ranges]
        events = np.concatenate(
            [part * PARTITION_COUNT + int(item.partition) for part, item in zip(offsets, ranges, strict=True)]
        )
        batch = Batch.from_columns(events % KEY_COUNT, 0, event=events)
        next_offsets = [max(item.start, item.end) for item in ranges]
        return SourceBatch(batch, np.concatenate(offsets), [len(part) for part in offsets], next_offsets)


def verify_payloads(batch, state):
    keys = dict(zip(state.key_indexes.tolist(), batch.keys.tolist(), strict=True))
    expected = [str(keys[index]).encode().ljust(PAYLOAD_BYTES) for index in range(len(keys))]
    for payload, count, value in zip(state["payload"], state["count"], expected, strict=True):
        assert payload == (value if count else b"")
    if not state["count"].all():
        state["payload"] = expected


def count_batch(batch, state):
    if error := context.variables.get("error"):
        raise RuntimeError(error)
    time.sleep(len(batch) * float(context.parameters.get("cost_us", 0)) / 1e6)
    if PAYLOAD_BYTES:
        verify_payloads(batch, state)
    totals, counts = state["count"], []
    for index in state.key_indexes.tolist():
        totals[index] += 1
        counts.append(totals[index])
    state["count"] = totals
    return batch.with_columns(count=counts, label=[context.parameters.get("label", "")] * len(batch))


job = Job("counter", key_groups=int(context.parameters.get("key_groups", 64)))
columns = {"count": np.int64} | ({"payload": bytes} if PAYLOAD_BYTES else {})
job.source("events", EventSource()).process_batches("count", count_batch, state=columns).sink("output")
