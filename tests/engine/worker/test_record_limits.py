import numpy as np
from msgspec.structs import replace

from streamscale import Job
from tests.engine.operators.test_keyed_state import run_checkpoint
from tests.support.workers import ListSource


def test_worker_with_two_partitions_reads_each_as_fast_as_the_others(start_workers):
    def build_job():
        job = Job("job", key_groups=4)
        job.source("events", ListSource({f"p{index}": [(index, 0, 0)] * 1000 for index in range(4)})).sink("output")
        return job

    harness = start_workers(build_job, parallelism=3)
    harness.deploy(replace(harness.build_assignment(3), owners={"events": np.array([0, 0, 1, 2], "<u2").tobytes()}))
    run_checkpoint(harness, record_limit=100)
    assert min(map(len, harness.output["output"].values())) == 3 * 100 // 4
