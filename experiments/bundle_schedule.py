"""Simulate one node's Bundler with late coordinators, against one that knows each job's exact schedule.

Run `python -m experiments.bundle_schedule`. The results are in journal/node-bundles.md.
"""

import asyncio
import sched
from collections import defaultdict
from contextlib import suppress
from types import SimpleNamespace

import numpy as np

from streamscale.cluster.agent.bundler import Bundler
from streamscale.protocol.worker import EpochDone

TICK_COUNT = 3000  # one per second
JOBS = ("a", "b", "c", "d")  # each has its own coordinator


class SimulatedLoop:
    def __init__(self):
        self.time_s = 0.0
        self.scheduler = sched.scheduler(self.time, self.advance_time)

    def time(self):
        return self.time_s

    def advance_time(self, duration_s):
        self.time_s += duration_s

    def call_later(self, delay_s, callback):
        def cancel_timer():
            with suppress(ValueError):
                self.scheduler.cancel(event)

        event = self.scheduler.enter(delay_s, 0, callback)
        return SimpleNamespace(cancel=cancel_timer)


class CurrentBundler(Bundler):
    def __init__(self, loop):
        super().__init__(None, SimpleNamespace(create_task=lambda _: None), None, None)
        self._loop = loop
        self.bundle_count, self.flush_times_s, self.started_epochs = 0, defaultdict(list), {}

    def run_checkpoint(self, job, epoch):
        self.started_epochs[job] = epoch
        self.expect_checkpoint(job, 0, epoch)
        self.add_event(job, 0, EpochDone(1, epoch, pending_segments=[(None, b"rows")]))

    def _store_uploads(self, uploads):
        self.bundle_count += 1
        for upload in uploads:
            self.flush_times_s[upload.job].append(self._loop.time())


class ExactBundler(CurrentBundler):
    def _is_tick_complete(self):
        return min(self.started_epochs.values()) >= self._queued[0].event.epoch


def simulate_node(bundler_class, delays_s):
    bundler = bundler_class(loop := SimulatedLoop())
    starts_s = np.arange(1, TICK_COUNT + 1) + delays_s
    for (job_index, epoch), start_s in np.ndenumerate(starts_s):
        loop.scheduler.enterabs(start_s, 0, bundler.run_checkpoint, (JOBS[job_index], epoch))
    loop.scheduler.run()
    flush_times_s = np.array([bundler.flush_times_s[job] for job in JOBS])
    return (
        f"{bundler.bundle_count / TICK_COUNT:.2f} bundles/s, mean wait {np.mean(flush_times_s - starts_s):.3f} s, "
        f"p99 gap {np.percentile(np.diff(flush_times_s), 99):.2f} s"
    )


async def main():
    fractions = np.random.default_rng(0).random((len(JOBS), TICK_COUNT))
    cases = {f"delays up to {max_delay_s} s": max_delay_s * fractions for max_delay_s in (0.05, 0.1, 0.2, 0.4, 0.8)}
    cases["one clock 0.4 s late"] = 0.01 * fractions + [[0], [0], [0], [0.4]]
    for name, delays_s in cases.items():
        for bundler_class in (CurrentBundler, ExactBundler):
            print(f"{name}, {bundler_class.__name__}: {simulate_node(bundler_class, delays_s)}")


if __name__ == "__main__":
    asyncio.run(main())
