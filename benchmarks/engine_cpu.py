"""Measure the CPU time per event of a scenario's first job, with its workers in this process. Prints one JSON line.

It omits sockets, agents and the check of the output, so it needs one core and is easy to profile.
`streamscale bench scenarios/deep/deep-rate.toml` measures a whole cluster.
"""

import argparse
import json
import tempfile
import time
import tomllib
from pathlib import Path
from unittest import mock

import tomli_w

from streamscale import get_context
from streamscale.protocol.worker import EpochDone
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.definition import RunParameters, build_program
from streamscale.scenario.synthetic.job import build_submitted_job
from tests.support.workers import WorkerHarness

WARMUP_S = 3


class MeasuredWorkers(WorkerHarness):
    time_s = 0.0

    def run_checkpoint(self, epoch_count):
        """Process one second of input, and return its event count."""
        for index in range(epoch_count):
            self.time_s += 1 / epoch_count
            self.checkpoint() if index == epoch_count - 1 else self.start_epoch()
            self.run_until(lambda: len(self.get_events(EpochDone, epoch=self.epoch)) == len(self.workers))
        event_count = sum(report.total_records_read for report in self.get_events(EpochDone))
        self.events.clear()
        return event_count

    def run_steps(self, step_count):
        if not self.links and min(runtime.run_next_task() for runtime, _ in self.workers.values()) > 0:
            time.sleep(0.002)
        super().run_steps(1)

    def _commit_report(self, done):
        """Storing small writes is the agent's work."""


def read_scaled_job(path, fraction, directory):
    """Return the scenario's first job with fraction of its traffic and keys."""
    scenario = tomllib.loads(path.read_text())
    job = scenario["jobs"][0]
    for table in (job, *job["sources"], *job["operators"]):
        for name in table.keys() & {"peak_rate", "key_count", "partitions", "key_groups"}:
            table[name] = round(table[name] * fraction)
    (directory / path.name).write_text(tomli_w.dumps(scenario))
    return read_scenario(directory / path.name).jobs[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--fraction", type=float, default=0.25, help="of the scenario's traffic and keys")
    parser.add_argument("--parallelism", type=int, default=2)
    parser.add_argument("--epochs-per-checkpoint", type=int, default=8)
    parser.add_argument("--duration-s", type=int, default=8, help="of the input")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job = read_scaled_job(arguments.scenario, arguments.fraction, Path(directory))
        get_context().parameters = build_program(job, RunParameters(WARMUP_S + arguments.duration_s, 1.0)).parameters
        workers = MeasuredWorkers(build_submitted_job, Path(directory))
        with mock.patch.object(RunClock, "get_time_s", lambda _: workers.time_s):
            workers.deploy(workers.build_assignment(arguments.parallelism))
            workers.checkpoint()
            for _ in range(WARMUP_S):
                workers.run_checkpoint(arguments.epochs_per_checkpoint)
            start_s = time.process_time()
            event_count = sum(
                workers.run_checkpoint(arguments.epochs_per_checkpoint) for _ in range(arguments.duration_s)
            )
            cpu_s = time.process_time() - start_s
        workers.close()
    print(json.dumps({"event_count": event_count, "cpu_us_per_event": round(1e6 * cpu_s / event_count, 2)}))


if __name__ == "__main__":
    main()
