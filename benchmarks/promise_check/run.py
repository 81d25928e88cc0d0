"""One run: steady load, faults and requests, recovery, steady load again, and the final reads."""

import time
from contextlib import ExitStack
from functools import partial

from benchmarks.promise_check.administrator import Administrator
from benchmarks.promise_check.deployment import repeat_in_background, start_deployment
from benchmarks.promise_check.faults import FaultInjector
from benchmarks.promise_check.observers import Observer
from benchmarks.promise_check.recording import Recording
from benchmarks.promise_check.workload import JOBS, STEADY_RATE, Producer
from tests.support.waiting import wait_until

STEADY_PERIOD_S = 10
RECOVERY_TIMEOUT_S = 90
CAUGHT_UP_LAG_S = 3
# Covers the last windows, timers and publications. P4 allows 5 s.
FINAL_OUTPUT_DELAY_S = 8


def record_run(directory, seed, fault_count):
    recording = Recording()

    def expect_condition(condition, description):
        try:
            wait_until(condition, RECOVERY_TIMEOUT_S, description, interval_s=0.25)
        except AssertionError as error:
            states = {sample.job: (sample.state, sample.reason) for sample in recording.samples}
            recording.liveness_failures.append(f"{error}; job states: {states}")

    def count_output_events():
        """Return the lowest record count of the sinks that emit one record per event."""
        names = [name for name in recording.outputs if name.endswith(("count-output", "user-output"))]
        return min(len(recording.outputs[name].followed) for name in names)

    def has_caught_up(earlier_count):
        """earlier_count excludes a job that stopped a moment ago, and so has no backlog yet."""
        return count_output_events() > max(earlier_count, len(recording.events) - CAUGHT_UP_LAG_S * STEADY_RATE)

    def run_steady_period():
        expect_condition(partial(has_caught_up, len(recording.events)), "all jobs to catch up")
        recording.steady_periods.append((time.time(), time.time() + STEADY_PERIOD_S))
        time.sleep(STEADY_PERIOD_S)
        event_count = len(recording.events)
        if not recording.liveness_failures:
            expect_condition(lambda: count_output_events() >= event_count, "the output of the steady period")

    with start_deployment(directory, seed) as deployment:
        cluster, observer = deployment.cluster, Observer(deployment, recording)
        producer = Producer(deployment.input_directory, recording, seed)
        administrator = Administrator(deployment, recording, seed)
        with ExitStack() as observers:
            for name, job in JOBS.items():
                administrator.submit_job(name)
                for sink in job.sinks:
                    observers.enter_context(observer.follow_output(name, sink))
            observers.enter_context(repeat_in_background(observer.sample_jobs, 0.5))
            observers.enter_context(repeat_in_background(observer.sample_sinks, 1))
            with repeat_in_background(producer.append_due_events, 0.1):
                run_steady_period()
                producer.is_steady = False
                with repeat_in_background(administrator.send_random_request, 0.4):
                    FaultInjector(deployment, recording, seed).inject_faults(fault_count)
                producer.is_steady = True
                administrator.resume_cancelled_jobs()
                administrator.release_reservations()
                run_steady_period()
            producer.append_final_events()
            time.sleep(FINAL_OUTPUT_DELAY_S)
            expect_condition(administrator.are_bounds_in_effect, "the last requested bounds to take effect")
        for process in cluster.controllers + cluster.coordinators:
            if not process.is_running():
                recording.liveness_failures.append(f"{process.name} exited without a fault")
        for name in JOBS:
            cluster.create_client().cancel_job(name)
        observer.read_final_state()
        expect_condition(lambda: not cluster.get_agents(), "the release of all nodes after all jobs were cancelled")
    return recording
