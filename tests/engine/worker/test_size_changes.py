"""A checkpoint reports the sizes of state that has changed much since the last report."""

import numpy as np
import pytest

from streamscale import Job
from streamscale.protocol import worker as protocol
from tests.support.workers import ListSource

VALUE_SIZES = [10, 20, 3 << 20, (3 << 20) + 10, 10, 20]


def store_value(record, context):
    context.state = np.random.default_rng(0).bytes(record["size"])
    yield record["size"]


def build_job():
    job = Job("job", key_groups=16)
    source = ListSource({"0": [(1, offset, {"size": size}) for offset, size in enumerate(VALUE_SIZES)]}, 1)
    job.source("events", source).key_by().process("store", store_value, state=bytes).sink("output")
    return job


def test_checkpoint_reports_only_large_size_changes(start_workers):
    harness = start_workers(build_job, parallelism=2)
    for _ in VALUE_SIZES:
        harness.checkpoint()
    sizes = [
        (done.epoch, np.frombuffer(load.state_bytes, "<i8").sum())
        for done in harness.get_events(protocol.EpochDone)
        for load in done.loads.values()
    ]
    assert sizes == [(epoch, pytest.approx(VALUE_SIZES[epoch - 1], abs=1000)) for epoch in (3, 5)]
