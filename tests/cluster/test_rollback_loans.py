"""Loans that continue through rollbacks, on real processes."""

import os
import re
from contextlib import suppress

import psutil
import pytest

from benchmarks.promise_check.shifts import install_random_shifts
from benchmarks.promise_check.targets import list_workers
from streamscale.scenario.bench.wrapping import build_preload_environment
from tests.support.cluster import CountingJob, rescale_and_wait, start_cluster, wait_for_state
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

MIN_ROLLBACK_COUNT = 3


def test_output_is_right_when_loans_continue_after_lost_workers(tmp_path):
    with start_cluster(tmp_path, environment=build_preload_environment(install_random_shifts, os.getcwd())) as cluster:
        job = CountingJob(cluster)
        job.submit({"payload_bytes": "2000"}, settings_patch={"paused": True})
        wait_for_state(job.client, job.name)
        rescale_and_wait(job.client, job.name, {"count": 4})
        job.log.set_rate(200)

        def find_messages(pattern):
            paths = cluster.directory.logs.glob("coordinator*.log")
            return re.findall(pattern, "".join(path.read_text() for path in paths))

        def wait_for_checkpoints(count):
            for _ in range(count):
                record_count = len(job.output.read_records())
                wait_until(lambda earlier_count=record_count: len(job.output.read_records()) > earlier_count)

        def roll_back_job():
            wait_for_checkpoints(4)
            with suppress(psutil.NoSuchProcess):  # A migration may have just released it.
                [worker for agent in cluster.get_agents().values() for worker in list_workers(agent)][-1].kill()
            wait_for_checkpoints(2)
            return len(find_messages(r'"[1-9]\d* of \d+ lent key groups stay lent')) >= MIN_ROLLBACK_COUNT

        wait_until(roll_back_job, timeout_s=300)
        job.verify_output()
        assert not find_messages("lacks the state of its loans")
