"""Long epochs and polls: their schedule, and the promises under random faults."""

import math
from collections import Counter
from itertools import pairwise
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.agent.epoch_queue import EpochQueue
from streamscale.cluster.coordinator.epochs import long_epochs
from streamscale.cluster.coordinator.epochs.acknowledgements import OpenEpoch
from streamscale.cluster.coordinator.epochs.long_epochs import MAX_POLLING_S, LongEpochSchedule
from streamscale.cluster.records import JobRecord, ProgramRef
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import (
    Commit,
    DueRange,
    EpochDone,
    EpochWatermark,
    OriginReport,
    SourcesPolled,
    SourceTime,
    StartEpoch,
)
from tests.cluster.coordinator.simulation import processes
from tests.cluster.coordinator.simulation.cluster import NODE_IDS, SimulatedCluster, parse_placement
from tests.cluster.coordinator.simulation.faults import RandomRun
from tests.cluster.coordinator.simulation.processes import JOB
from tests.cluster.coordinator.simulation.worker import ModelWorker

GRAPH = JobGraph((OperatorSpec("events", "source"), OperatorSpec("timed", "keyed", (Edge("events", "hash"),))), 8)
RECORD = JobRecord("job", GRAPH, ProgramRef(""), "shard")
IDLE_TIMEOUT_S = 30


def run_schedule(build_report, duration_s=60, record=RECORD, busy_slots=0.01, job_count=100, checkpoint_times_s=None):
    """Return the start times of the epochs and of the polls. build_report(now_s) gives an epoch's EpochDone."""
    schedule, epoch_times_s, poll_times_s, now_s = LongEpochSchedule(), [], [], 0.0
    checkpoint_times_s = [] if checkpoint_times_s is None else checkpoint_times_s
    while now_s < duration_s:
        schedule.update_period(record, busy_slots, job_count, is_steady=True)
        if schedule.can_poll(now_s, is_settled=True):
            poll_times_s.append(now_s)
            assert schedule.finish_poll(SourcesPolled(0, schedule.start_poll(0, now_s).poll_number)) == now_s
        else:
            epoch_times_s.append(now_s)
            is_checkpoint = schedule.start_epoch(now_s, is_checkpoint_due=True)
            checkpoint_times_s += [now_s] * is_checkpoint
            report = build_report(now_s)
            input_ms = min([each.latest_ms for each in report.source_times.values()], default=0)
            start = StartEpoch(0, 0, 0, is_checkpoint, {"timed": EpochWatermark(input_ms=input_ms)})
            schedule.record_epoch(OpenEpoch(start, now_s, 0.0, set(), None), report, record)
        now_s = max(now_s + 0.01, schedule.get_next_start_s(math.floor(now_s) + 1.0, is_settled=True))
    return epoch_times_s, poll_times_s


def list_gaps_s(times_s):
    return [round(later - earlier, 2) for earlier, later in pairwise(times_s[1:])]


def report_records(_now_s):
    return EpochDone(0, 0, total_records_read=5)


@pytest.mark.parametrize(
    ("options", "expected_gap_s"),
    [
        ({}, 3),
        ({"record": replace(RECORD, settings=JobSettings(freshness_target_s=60))}, 3),
        ({"record": replace(RECORD, settings=JobSettings(freshness_target_s=4.5))}, 2),
        ({"record": replace(RECORD, settings=JobSettings(freshness_target_s=2))}, 1),
        ({"record": replace(RECORD, is_interval_chosen=True)}, 1),
        ({"record": replace(RECORD, checkpoint_interval_s=10)}, 1),
        ({"busy_slots": 0.1}, 1),
        ({"job_count": 3}, 1),
    ],
)
def test_epoch_length_follows_the_freshness_target(options, expected_gap_s):
    epoch_times_s, poll_times_s = run_schedule(report_records, **options)
    assert set(list_gaps_s(epoch_times_s)) == {expected_gap_s}
    assert not poll_times_s


def test_jobs_are_spread_over_phases():
    records = [replace(RECORD, name=f"job-{index}") for index in range(300)]
    counts = Counter(run_schedule(report_records, 10, record)[0][-1] % 3 for record in records)
    assert len(counts) == 3 and min(counts.values()) > 75


def test_unread_input_is_read_at_the_next_second():
    epoch_times_s, _ = run_schedule(lambda now_s: EpochDone(0, 0, unread_since_s=now_s - 3))
    assert set(list_gaps_s(epoch_times_s)) == {1}


@pytest.mark.parametrize("record", [RECORD, replace(RECORD, is_interval_chosen=True)])
def test_idle_job_is_polled(record):
    epoch_times_s, poll_times_s = run_schedule(lambda _: EpochDone(0, 0), 200, record)
    assert all(MAX_POLLING_S <= gap_s <= MAX_POLLING_S + 3 for gap_s in list_gaps_s(epoch_times_s))
    assert set(list_gaps_s(sorted(epoch_times_s + poll_times_s))) == {1 if record.has_fixed_interval else 3}


@pytest.mark.parametrize("has_input", [True, False])
@pytest.mark.parametrize("due_s", [8.5, 21, 22.9, 47.01])
def test_timer_fires_within_one_period(has_input, due_s):
    """Event time follows the clock. An epoch fires what the previous one has reported as due."""
    reported_s, fired_at_s, checkpoint_times_s = [-1.0], [], []

    def build_report(now_s):
        report = EpochDone(0, 0, total_records_read=5 * has_input)
        report.source_times["events"] = SourceTime(IDLE_TIMEOUT_S, int(now_s * 1000), has_append_times=not has_input)
        if not fired_at_s and due_s <= reported_s[-1]:
            fired_at_s.append(now_s)
            report.origins["timed"] = OriginReport(total_count=1)
        is_reported = not fired_at_s and due_s <= now_s + 10
        report.due_ranges["timed"] = [DueRange(int(due_s * 1000), int(due_s * 1000), 1)] * is_reported
        reported_s.append(now_s)
        return report

    _, poll_times_s = run_schedule(build_report, checkpoint_times_s=checkpoint_times_s)
    assert fired_at_s[0] in checkpoint_times_s
    if has_input:
        assert all(2.9 < gap_s < 3.1 for gap_s in list_gaps_s(checkpoint_times_s))
    assert due_s <= fired_at_s[0] <= due_s + 3.02
    assert bool(poll_times_s) != has_input


@pytest.mark.parametrize("due_s", [8.5, 21, 47.01])
def test_processing_timer_ends_the_polls(due_s):
    def build_report(now_s):  # The epoch's coordinator_time_ms is 0.
        return EpochDone(0, 0, processing_due_ms=[round((due_s - now_s) * 1000)] * (now_s < due_s))

    epoch_times_s, poll_times_s = run_schedule(build_report)
    assert poll_times_s and any(due_s <= time_s <= due_s + 3.02 for time_s in epoch_times_s)


def test_checkpoint_follows_at_once_if_no_result_has_become_due():
    times = {"events": SourceTime(IDLE_TIMEOUT_S, latest_ms=5000)}
    ranges, checkpoint_times_s = {"timed": [DueRange(6000, 6000, 1)]}, []
    report = EpochDone(0, 0, total_records_read=5, source_times=times, due_ranges=ranges)
    run_schedule(lambda _: report, checkpoint_times_s=checkpoint_times_s)
    assert set(list_gaps_s(checkpoint_times_s)) == {3}


def test_held_back_timer_prevents_polls_until_the_idle_timeout_has_passed():
    times = {"events": SourceTime(IDLE_TIMEOUT_S, latest_ms=5000, active_ms=1000)}
    report = EpochDone(0, 0, source_times=times, due_ranges={"timed": [DueRange(3000, 3000, 1)]})
    _, poll_times_s = run_schedule(lambda _: report)
    assert IDLE_TIMEOUT_S + 6 < poll_times_s[0] < IDLE_TIMEOUT_S + 15


@pytest.mark.parametrize("start_s", [10.1, 11.1, 12.1])
def test_last_epoch_of_a_backlog_is_committed_at_the_next_second(start_s):
    schedule = LongEpochSchedule()
    schedule.update_period(RECORD, 0.01, 100, is_steady=False)
    assert not schedule.start_epoch(start_s, is_checkpoint_due=False)
    schedule.update_period(RECORD, 0.01, 100, is_steady=True)
    assert schedule.get_next_start_s(math.ceil(start_s), is_settled=False) == math.ceil(start_s)


def test_unanswered_poll_is_followed_by_an_epoch():
    schedule = LongEpochSchedule()
    schedule.update_period(RECORD, 0.0, 100, is_steady=True)
    schedule.record_epoch(OpenEpoch(StartEpoch(0, 1, 0, True), 0.0, 0.0, set(), None), EpochDone(0, 1), RECORD)
    poll = schedule.start_poll(0, 3.0)
    assert schedule.finish_poll(SourcesPolled(0, poll.poll_number - 1)) is None
    assert schedule.get_next_start_s(1.0, is_settled=True) == 6.0
    assert not schedule.can_poll(6.0, is_settled=True)
    schedule.start_epoch(6.0, is_checkpoint_due=True)
    assert schedule.finish_poll(SourcesPolled(0, poll.poll_number)) is None


class SporadicCluster(SimulatedCluster):
    """Its input pauses often, and no coordinator may report an event as covered before it is committed."""

    def __init__(self, seed):
        self.arrival_times_s = []
        super().__init__(seed)
        self._verify_freshness()

    def _append_events(self):
        if self._is_appending:
            generator = self.scheduler.random
            self.data.end_offsets[generator.randrange(2)] += 1
            self.arrival_times_s.append(self.scheduler.now_s)
            self.scheduler.call_later(generator.choice([0.3, 1, 15]) * generator.random(), self._append_events)

    def _verify_freshness(self):
        for coordinator in self.list_coordinators():
            if (job := coordinator.core.jobs.get(JOB)) and (offsets := job.context.committed.offsets.get("events")):
                uncommitted_s = self.arrival_times_s[sum(offsets.values()) :]
                assert job.context.freshness.covered_until_s <= min(uncommitted_s, default=math.inf)
        self.scheduler.call_later(0.2, self._verify_freshness)


class SingleWorkerRun(RandomRun):
    def _draw_request(self):
        slot = f"{self._random.choice(NODE_IDS)}0"
        other_slot = self._random.choice([slot, slot, slot, "a1"])
        return self.cluster.build_request(parse_placement(slot, other_slot))


class QueuedWorker(ModelWorker):
    """Its long epochs wait in an EpochQueue, behind another job that blocks its node for up to 5 s at a time."""

    scheduler, delays_s = None, []

    def __init__(self, data, slot, program, attempt, emit):
        def emit_with_delay(event):
            if isinstance(event, EpochDone):
                self._queue.finish_epoch(self, event)
                self.delays_s.append(event.start_delay_s)
            emit(event)

        super().__init__(data, slot, program, attempt, emit_with_delay)
        scheduler = self.scheduler
        loop = SimpleNamespace(time=lambda: scheduler.now_s, call_later=lambda *_: None)
        with mock.patch("asyncio.get_running_loop", lambda: loop):
            self._queue = EpochQueue(1)

    def handle_command(self, command):
        if isinstance(command, StartEpoch) and command.spacing_s and not self._queue.has_waiting_epochs():
            self._queue.send_command(other_process := mock.Mock(), command, b"")
            self.scheduler.call_later(self.scheduler.random.uniform(0, 5), self._queue.remove_worker, other_process)
        self._queue.send_command(self, command, command)

    def send_frame(self, command):
        super().handle_command(command)


def test_promises_and_freshness_hold_while_epochs_are_queued(monkeypatch):
    monkeypatch.setattr(long_epochs, "MIN_FLEET_JOB_COUNT", 1)
    monkeypatch.setattr(processes, "ModelWorker", QueuedWorker)
    for seed in range(30):
        print(f"seed {seed}")
        run = SingleWorkerRun(seed, SporadicCluster)
        monkeypatch.setattr(QueuedWorker, "scheduler", run.cluster.scheduler)
        run.run()
    assert sum(delay_s > 3 for delay_s in QueuedWorker.delays_s) > 30


def test_promises_hold_under_random_faults(monkeypatch):
    monkeypatch.setattr(long_epochs, "MIN_FLEET_JOB_COUNT", 1)
    poll_count = 0
    for seed in range(60):
        print(f"seed {seed}")
        run = SingleWorkerRun(seed, SporadicCluster)
        run.run()
        poll_count += run.cluster.data.poll_count
    assert poll_count > 100


@pytest.mark.parametrize("is_in_fleet", [True, False])
def test_restarted_small_job_reads_its_backlog_in_one_epoch(monkeypatch, is_in_fleet):
    monkeypatch.setattr(long_epochs, "MIN_FLEET_JOB_COUNT", 0 if is_in_fleet else 10)
    cluster = SimulatedCluster(0)
    cluster.run_rescale(parse_placement("a0", "a0"))
    cluster.scheduler.run_for(20)
    commands, handle_command = [], ModelWorker.handle_command
    monkeypatch.setattr(ModelWorker, "handle_command", lambda *each: (commands.append(each[1]), handle_command(*each)))
    (job,) = (each.core.jobs[JOB] for each in cluster.list_coordinators() if JOB in each.core.jobs)
    previous_attempt, usual_limit = job.context.attempt, job.context.pacer.get_record_limits(1)["events"]
    cluster.restart_agent("a")
    cluster.scheduler.run_for(30)
    first, second, *_ = (
        each for each in commands if each.attempt > previous_attempt and isinstance(each, StartEpoch | Commit)
    )
    assert (first.record_limits["events"] >= usual_limit) == is_in_fleet
    assert isinstance(second, Commit) or not is_in_fleet
    cluster.verify_promises()
