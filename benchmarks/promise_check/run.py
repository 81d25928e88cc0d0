"""One run: steady load, overlapping faults and requests, steady load again, isolated faults, and the final reads."""

import time
from contextlib import ExitStack

from benchmarks.promise_check.administrator import Administrator
from benchmarks.promise_check.background import repeat_in_background
from benchmarks.promise_check.backups import BackupOperator
from benchmarks.promise_check.deployment import start_deployment
from benchmarks.promise_check.faults import FaultInjector
from benchmarks.promise_check.network import SHIFT_LOG_PATH
from benchmarks.promise_check.observers import Observer
from benchmarks.promise_check.recording import Recording, Request, get_event_outputs
from benchmarks.promise_check.shifts import ShiftLog
from benchmarks.promise_check.targets import TargetCatalog
from benchmarks.promise_check.timing_checks import FRESHNESS_TARGET_S, has_caught_up
from benchmarks.promise_check.workload import JOBS, Producer
from tests.support.waiting import wait_until

STEADY_PERIOD_S = 20
RECOVERY_TIMEOUT_S = 90
# Covers the last windows, timers and publications. P4 allows 5 s.
FINAL_OUTPUT_DELAY_S = 8


def record_run(directory, seed, steady_rate, overlapping_count, isolated_count, fault_interval_s):
    recording = Recording(steady_rate)

    def expect_condition(condition, description):
        try:
            wait_until(condition, RECOVERY_TIMEOUT_S, description, interval_s=0.25)
        except AssertionError as error:
            states = {sample.job: (sample.state, sample.reason) for sample in recording.samples}
            recording.liveness_failures.append(f"{error}; job states: {states}")

    def count_output_events():
        return min(len(output.followed) for output in get_event_outputs(recording).values())

    def wait_for_catch_up():
        earlier_count = len(recording.events)

        def have_all_caught_up():
            return has_caught_up(count_output_events(), len(recording.events), earlier_count, steady_rate)

        if not recording.liveness_failures:
            expect_condition(have_all_caught_up, "all jobs to catch up")

    def wait_for_backlog():
        previous_count = -1
        while previous_count < (count := count_output_events()) < len(recording.events):
            expect_condition(lambda: count_output_events() >= len(recording.events), "the output of all events")
            previous_count = count

    def run_steady_period():
        start_s = time.time()
        wait_for_catch_up()
        time.sleep(STEADY_PERIOD_S)
        recording.steady_periods.append((start_s, time.time()))
        time.sleep(FRESHNESS_TARGET_S)  # so that the next fault delays no output of this period

    with start_deployment(directory) as deployment:
        cluster, observer = deployment.cluster, Observer(deployment, recording)
        producer = Producer(deployment.input_directory, recording, seed, deployment.kafka)
        administrator = Administrator(deployment, recording, seed)
        backups = BackupOperator(deployment, recording, observer, administrator)
        shift_log = ShiftLog(SHIFT_LOG_PATH)
        catalog = TargetCatalog(deployment, producer, backups, administrator, shift_log, seed)
        injector = FaultInjector(deployment, catalog, recording, seed)
        with ExitStack() as observers:
            for name, job in JOBS.items():
                administrator.submit_job(name)
                for sink in job.sinks:
                    observers.enter_context(observer.follow_output(name, sink))
            observers.enter_context(repeat_in_background(observer.sample_jobs, 0.5))
            observers.enter_context(repeat_in_background(observer.sample_sinks, 2))
            observers.enter_context(repeat_in_background(observer.sample_history, 5))
            observers.enter_context(repeat_in_background(administrator.rewind_sinks, 1))
            with repeat_in_background(producer.append_due_events, 0.1):
                run_steady_period()
                producer.is_steady = False
                with repeat_in_background(administrator.send_random_request, 0.4):
                    injector.inject_overlapping_faults(overlapping_count, fault_interval_s)
                producer.is_steady = True
                administrator.resume_cancelled_jobs()
                run_steady_period()
                for index in range(seed * isolated_count, (seed + 1) * isolated_count):
                    injector.inject_isolated_fault(index)
                    wait_for_catch_up()
            producer.append_final_events()
            if recording.liveness_failures:  # the run has failed; this keeps a backlog from also counting as lost
                wait_for_backlog()
            time.sleep(FINAL_OUTPUT_DELAY_S)
            expect_condition(observer.read_rolled_files, "the last roll of the archive job")
            expect_condition(administrator.are_bounds_in_effect, "the last requested bounds to take effect")
        for process in cluster.controllers + cluster.coordinators:
            if not process.is_running():
                recording.liveness_failures.append(f"{process.name} exited without a fault")
        for name in JOBS:
            recording.requests.append(Request(time.time(), name, "cancel", {}, "accepted"))
            cluster.create_client().cancel_job(name)
        observer.read_final_state()
        observer.read_history()
        recording.shifts = shift_log.read_entries()
        expect_condition(lambda: not cluster.get_agents(), "the release of all nodes after all jobs were cancelled")
    return recording
