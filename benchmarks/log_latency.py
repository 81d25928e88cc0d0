"""Measure commits, `read` and `read --follow` on MinIO behind a proxy that delays every request.

    python -m benchmarks.log_latency commit|read|follow

commit  From the submission of a commit to its acknowledgement, for 20 jobs that commit at random times.
read    The duration of `read` for 300 checkpoints of one job.
follow  The age of each event when `read --follow` prints it.

The delays are those of S3: log-normal around 70 ms for a PUT and 30 ms otherwise, plus 1.5 s for 0.2% of requests.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from unittest import mock

import numpy as np

from streamscale.checkpoint.manifest import JobCommit
from streamscale.cluster.coordinator.service.shard_runner import ShardEnvironment, ShardRunner
from streamscale.storage.factory import open_store
from streamscale.transport.proxy import TcpProxy
from tests.support.cluster import CountingJob, run_command, start_cluster, start_command, verify_counts, wait_for_state
from tests.support.services import MinioServer
from tests.support.tools import extend_path

JOB_COUNT = 20
FOLLOWED_EVENTS_PER_S = 1000
READ_EVENTS_PER_S = 10_000
WARMUP_S = 5


class RequestDelay:
    def __init__(self, max_uniform_delay_s):
        self.is_enabled = False
        self._max_uniform_delay_s = max_uniform_delay_s

    def delay_chunk(self, chunk):
        if self.is_enabled and chunk.startswith((b"GET ", b"PUT ", b"POST")):
            median_s = 0.03 if chunk.startswith(b"GET ") else 0.07
            delay_s = median_s * random.lognormvariate(0, 0.45) + 1.5 * (random.random() < 0.002)
            time.sleep(random.uniform(0, self._max_uniform_delay_s) or delay_s)
        return False


def print_percentiles(name, values_s):
    median_s, p99_s, longest_s = np.percentile(values_s, [50, 99, 100])
    print(f"{name}: median {median_s:.3f} s, p99 {p99_s:.3f} s, longest {longest_s:.3f} s, of {len(values_s)}")


async def measure_commits(store_url, delay, duration_s):
    """The shard's runner is real, and its jobs are stubs."""
    names, latencies_s = [f"job-{index}" for index in range(JOB_COUNT)], []
    records = {name: (mock.Mock(retention_s=None), 0) for name in names}
    core = mock.MagicMock(job_names={"shard": names}, records=records, store_errors={})
    core.instructions.commits = defaultdict(list)
    core.handle_entry = lambda entry: latencies_s.extend(time.time() - commit.time_s for commit in entry.commits)
    environment = ShardEnvironment(
        "coordinator", core, open_store(store_url), mock.MagicMock(), time.time, lambda: None
    )
    runner, delay.is_enabled = ShardRunner(environment, "shard"), True
    task, end_s = asyncio.create_task(runner.run()), time.time() + WARMUP_S + duration_s
    while time.time() < end_s:
        await asyncio.sleep(random.expovariate(JOB_COUNT))
        core.instructions.commits["shard"].append(JobCommit(random.choice(names), 1, time.time()))
        runner.has_commits.set()
    task.cancel()
    print_percentiles("commit latency", latencies_s[WARMUP_S * JOB_COUNT :])


def measure_read(cluster, delay):
    job = CountingJob(cluster)
    job.submit(checkpoint_interval_s=0.1)
    wait_for_state(job.client, job.name)
    job.log.set_rate(READ_EVENTS_PER_S)
    time.sleep(30)
    job.verify_output()
    for delay.is_enabled in (False, True):
        started_s = time.monotonic()
        lines = run_command("read", job.name, "--directory", cluster.directory.root, check=True).stdout.splitlines()
        print(f"read {'with' if delay.is_enabled else 'without'} delays: {time.monotonic() - started_s:.2f} s")
        verify_counts(list(map(json.loads, lines)), job.log.count_events())


def measure_follower(cluster, delay, duration_s):
    job, ages_s, records = CountingJob(cluster), [], []
    job.submit()
    wait_for_state(job.client, job.name)
    with start_command(".", "read", job.name, "--follow", "--directory", str(cluster.directory.root)) as follower:
        delay.is_enabled, started_s = True, time.time()
        job.log.set_rate(FOLLOWED_EVENTS_PER_S)
        while (elapsed_s := time.time() - started_s) < WARMUP_S + duration_s:
            records.append(json.loads(follower.stdout.readline()))
            if elapsed_s > 2 * WARMUP_S:
                ages_s.append(time.time() - started_s - records[-1]["event"] / FOLLOWED_EVENTS_PER_S)
        job.log.set_rate(0)
        delay.is_enabled = False
        while len(records) < job.log.count_events():
            records.append(json.loads(follower.stdout.readline()))
    verify_counts(records, job.log.count_events())
    print_percentiles("age when printed", ages_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("subject", choices=["commit", "read", "follow"])
    parser.add_argument("--duration-s", type=float, default=60, help="of commit and follow")
    parser.add_argument("--max-uniform-delay-s", type=float, default=0, help="draw each delay uniformly instead")
    arguments = parser.parse_args()
    extend_path()
    with tempfile.TemporaryDirectory() as directory:
        server, delay = MinioServer(Path(directory)), RequestDelay(arguments.max_uniform_delay_s)
        server.start()
        try:
            proxy = TcpProxy(server.port, lambda: delay.delay_chunk)
            os.environ.update(server.environment, AWS_ENDPOINT_URL=f"http://127.0.0.1:{proxy.port}")
            if arguments.subject == "commit":
                return asyncio.run(measure_commits(server.create_url(), delay, arguments.duration_s))
            with start_cluster(Path(directory), store_url=server.create_url(), max_nodes=1) as cluster:
                if arguments.subject == "read":
                    return measure_read(cluster, delay)
                return measure_follower(cluster, delay, arguments.duration_s)
        finally:
            server.stop()


if __name__ == "__main__":
    main()
