"""Repeatedly kills a one-machine cluster and discards its unsynced writes, and checks that no visible output is lost.

sudo python -m benchmarks.promise_check.power_loss --output /tmp/power-loss --count 20

As with `streamscale up`, the stores are SQLite and a directory. They, the nodes and the file sink are on an ext4 image.
A copy of that image, taken while it is mounted, lacks the writes that are only in the page cache. The input and
PostgreSQL are outside the image, as if on other machines.
"""

import argparse
import random
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.promise_check.administrator import JOB_WEIGHTS, Administrator
from benchmarks.promise_check.background import repeat_in_background
from benchmarks.promise_check.deployment import NODE_SIZE, Deployment, create_tables
from benchmarks.promise_check.ledger_checks import LEDGER_CHECKS
from benchmarks.promise_check.observers import Observer
from benchmarks.promise_check.output_checks import OUTPUT_CHECKS
from benchmarks.promise_check.recording import Recording, get_event_outputs
from benchmarks.promise_check.report import PRINTED_VIOLATION_COUNT
from benchmarks.promise_check.run import FINAL_OUTPUT_DELAY_S, RECOVERY_TIMEOUT_S
from benchmarks.promise_check.workload import JOBS, Producer
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from tests.support.services import PostgresServer
from tests.support.tools import extend_path
from tests.support.waiting import wait_until

# The administrator resubmits these jobs, so they must exist. The others would only add load.
SUBMITTED_JOBS = [name for name in JOB_WEIGHTS if name != "relay"]  # which needs Kafka
# Each start reads all output again, which requires that none has expired.
CHECKED_JOBS = [name for name in SUBMITTED_JOBS if not JOBS[name].output_retention_s]
STEADY_RATE = 500
IMAGE_NAME = "disk.img"
UPTIME_RANGE_S = (0, 5)  # after all jobs have resumed


@contextmanager
def mount_image(image, mount_directory):
    # Without periodic journal commits, no metadata changes while the image is copied.
    subprocess.run(["mount", "--mkdir", "--options", "loop,commit=600", image, mount_directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_directory], check=True)


@contextmanager
def start_cluster(directory, postgres, dsn):
    options = LocalClusterOptions(node_size=NODE_SIZE, max_nodes=7)
    mount_directory = directory / "disk"
    with (
        mount_image(directory / IMAGE_NAME, mount_directory),
        LocalCluster(mount_directory / "cluster", options) as cluster,
    ):
        yield Deployment(cluster, None, None, postgres, dsn, directory / "input", mount_directory / "output")


def kill_processes(cluster):
    for process in [*cluster.coordinators, *cluster.controllers, *cluster.get_agents().values()]:
        process.kill()


@contextmanager
def run_clients(deployment, recording, seed):
    """Read each output from its start until it has a new event, send requests for a random time, and yield."""
    observer, administrator = Observer(deployment, recording), Administrator(deployment, recording, seed)
    if not recording.outputs:
        for name in SUBMITTED_JOBS:
            administrator.submit_job(name)
    event_count = len(recording.events)
    with ExitStack() as stack:
        for name in CHECKED_JOBS:
            for sink in JOBS[name].sinks:
                stack.enter_context(observer.follow_output(name, sink))
        stack.enter_context(repeat_in_background(observer.sample_sinks, 0.5))
        outputs = get_event_outputs(recording).values()
        wait_until(
            lambda: all(len(output.followed) > event_count for output in outputs), RECOVERY_TIMEOUT_S, "jobs to resume"
        )
        with repeat_in_background(administrator.send_random_request, 0.4):
            time.sleep(random.Random(seed).uniform(*UPTIME_RANGE_S))
        yield observer


def record_power_losses(directory, postgres, count, seed):
    """Return the recording of the last start, and the outputs that were visible before each power loss."""
    recording, earlier_outputs = Recording(STEADY_RATE), []
    image, image_copy = directory / IMAGE_NAME, directory / "copy.img"
    subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image, "8G"], check=True)
    dsn, producer = create_tables(postgres), Producer(directory / "input", recording, seed)
    with ExitStack() as production:
        production.enter_context(repeat_in_background(producer.append_due_events, 0.1))
        for index in range(count):
            with start_cluster(directory, postgres, dsn) as deployment:
                with run_clients(deployment, recording, f"{seed}-{index}"):
                    kill_processes(deployment.cluster)
                earlier_outputs += recording.outputs.items()
                subprocess.run(["cp", "--sparse=always", image, image_copy], check=True)
            image_copy.replace(image)
        with (
            start_cluster(directory, postgres, dsn) as deployment,
            run_clients(deployment, recording, seed) as observer,
        ):
            production.close()
            producer.append_final_events()
            time.sleep(FINAL_OUTPUT_DELAY_S)
            observer.read_final_state()
    return recording, earlier_outputs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    extend_path()
    arguments.output.mkdir(parents=True)
    postgres = PostgresServer()
    postgres.start()
    try:
        directory = arguments.output.resolve()
        recording, earlier_outputs = record_power_losses(directory, postgres, arguments.count, arguments.seed)
    finally:
        postgres.remove()
    checks = (*OUTPUT_CHECKS, *LEDGER_CHECKS)
    violations = [f"{promise}: {description}" for check in checks for promise, description in check(recording)]
    violations += recording.liveness_failures
    for name, output in earlier_outputs:
        if output.followed != recording.outputs[name].followed[: len(output.followed)]:
            violations.append(f"{name}: the first {len(output.followed)} records changed after a power loss")
    print(*violations[:PRINTED_VIOLATION_COUNT], sep="\n")
    print(f"power losses: {arguments.count}, events: {len(recording.events):,}, violations: {len(violations):,}")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
