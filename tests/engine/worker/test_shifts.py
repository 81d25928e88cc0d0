"""Output must not depend on shifts, whatever rescales and rollbacks they meet."""

import math
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale import Job
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from streamscale.engine.exchange import relay
from streamscale.engine.exchange.messages import Transfer
from streamscale.engine.state.loading import SegmentLoader
from streamscale.engine.state.loan_downloads import LoanDownloader
from streamscale.engine.state.store import StateStore
from streamscale.engine.worker.executor import Executor
from streamscale.engine.worker.tasks import AcceptTransfersTask, ProcessTask, TaskQueue
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.shifts import describe_moves, get_owning_workers
from streamscale.protocol import worker as protocol
from tests.engine.worker import test_determinism as base
from tests.engine.worker.test_determinism import EPOCH_COUNT, get_watermark_ms, run_to_end


def append_value(record, context):
    context.state = [*(context.state or [10**12] * 3)[-20:], record["value"]]
    yield {"value": sum(context.state)}


async def double_value(record):
    return {"value": 2 * record["value"]}


def build_job():
    job = base.build_job()
    values = job.source("values", base.build_source(3, int)).key_by().map("doubled", double_value)
    values.process("lists", append_value, state=list[int]).sink("lists-sink")
    return job


class RandomShifts:
    """Runs the coordinator's planner with random decisions."""

    def __init__(self, harness):
        self.harness, self.random = harness, np.random.default_rng(harness.random.randrange(1000))
        self.counts = Counter()
        self.context = SimpleNamespace(log_message=print, record=SimpleNamespace(graph=harness.graph))
        self.create_planner(harness.assignment)

    def roll_back(self, assignment):
        """assignment is that of the last commit."""
        harness, history = self.harness, self.context.shift_history
        survivors = set(harness.workers) if history.assignment is assignment else set()
        self.create_planner(assignment)
        continued_loans = self.planner.resume_from(history, survivors, harness.committed_epoch, 0.0)
        harness.deploy(assignment, continued_loans=continued_loans)
        self.context.attempt = harness.attempt
        self.counts.update(f"continued {group}" for group in continued_loans)

    def create_planner(self, assignment):
        self.context.attempt = self.harness.attempt
        self.planner = ShiftPlanner(self.context, assignment, 0.0)
        self.planner._log_moves = lambda now_s: None
        self.planner._update_estimates = lambda now_s: True
        self.planner._balance_groups = lambda groups: {
            group: self.draw_holders(group, loans) for group, loans in self.planner._loans.items() if group in groups
        }

    def draw_holders(self, group, loans):
        drawn = self.random.integers(loans.worker_count, size=len(loans.owners)).astype(np.uint16)
        drawn = np.where((loans.holders != loans.owners) | (drawn == loans.excluded_borrowers), loans.owners, drawn)
        if loans.is_filling:
            drawn = np.where(loans.select_fill_candidates(), loans.next_owners, drawn)
        holders = np.where(self.random.random(len(drawn)) < 0.4, drawn, loans.holders)
        if self.planner.rescale:
            self.planner.rescale.adjust_holders(group, holders)
        return holders

    def shift(self):
        harness = self.harness
        harness.start_epoch(get_watermark_ms(harness), is_checkpoint=True)
        # Most shifts defer groups, which are then decided one by one while the workers run.
        processed_epoch = harness.epoch if harness.random.random() < 0.3 else -10
        deferral = self.planner._deferral
        deferral._finished_epochs[:] = -10
        shift, deferred_groups = self.planner.plan_shift(harness.epoch + 1, processed_epoch, True, 0.0)
        harness.start_epoch(get_watermark_ms(harness), shift=shift, deferred_groups=deferred_groups)
        if deferred_groups and harness.random.random() < 0.3:
            harness.start_epoch(get_watermark_ms(harness))
        for index in self.random.permutation(len(deferral._finished_epochs)):
            harness.run_steps(harness.random.randrange(30))
            deferral._finished_epochs[index] = harness.epoch
            for recipients, decision in self.planner.decide_deferred_shifts(-10, True, 0.0):
                slots = [Slot(node_id, index) for node_id, indexes in recipients.items() for index in indexes]
                harness._broadcast(decision, slots)
        harness.run_steps(harness.random.randrange(300))

    def rescale(self, target):
        harness, planner = self.harness, self.planner
        planner.prepare_rescale(target, 0.0)
        if planner.rescale.is_filling:
            self.shift()
            harness.checkpoint(get_watermark_ms(harness))
            # The downloads may be incomplete, which must cost only time.
            planner.rescale._downloads.clear()
            planner.rescale.finish_filling_if_due(math.inf)
        while harness.committed_epoch < planner.get_prefetch_epoch():
            self.shift()
            harness.checkpoint(get_watermark_ms(harness))
        is_peer_copy, kept_loans = harness.random.random() < 0.5, planner.rescale.get_kept_loans()
        harness.prefetch(target, is_peer_copy, kept_loans=kept_loans)
        since_epoch = harness.committed_epoch
        self.shift()
        if harness.random.random() < 0.2:
            planner.end_rescale()
            return harness.cancel_prefetch()
        harness.start_epoch(get_watermark_ms(harness), is_checkpoint=True)
        if shift := planner.renew_kept_loans(harness.epoch + 1):
            harness.start_epoch(get_watermark_ms(harness), is_checkpoint=True, shift=shift)
        harness.assignment = target
        shifts = planner.switch_assignment(harness.epoch + 1, target, is_peer_copy, 0.0)
        fields = dict(zip(["shift", "moving_loans", "continued_loans"], shifts, strict=True))
        harness.start_epoch(get_watermark_ms(harness), handover_since_epoch=since_epoch, **fields)
        self.counts.update(kept=len(kept_loans), moving=len(fields["moving_loans"]))
        self.shift()


def add_empty_subtasks(harness):
    old, slots = harness.assignment, [Slot("node", index) for index in range(7)]
    placement = {
        group: (*each, harness.random.choice([slot for slot in slots if slot not in each] or slots))
        for group, each in old.placement.items()
    }
    harness.generation += 1
    return Assignment(harness.generation, placement, old.owners)


def build_similar_assignment(harness):
    """Most key groups keep their owner, so that some loans continue through the switch."""
    old, new = harness.assignment, harness.build_assignment(range(1, 7), slot_count=6)
    for group in harness.random.sample(list(old.placement), len(old.placement) // 2):
        new.placement[group] = (*old.placement[group], *new.placement[group][:1])
        owners = old.get_owners(group).copy()
        owners[harness.random.sample(range(len(owners)), 3)] = len(old.placement[group])
        new.owners[group] = owners.tobytes()
    return new


def delay_transfers(monkeypatch):
    """Each is accepted only after the worker has processed its own keys of all epochs that can start early."""
    is_ready = TaskQueue._is_ready

    def is_ready_late(tasks, task, now_s):
        queue = tasks._queues[task.operator_index]
        precedes_records = len(queue) > 1 and isinstance(queue[1], ProcessTask)  # and not a switch's handover
        if isinstance(task, AcceptTransfersTask) and task.kept_key_groups is not None and precedes_records:
            has_started = tasks.inboxes[task.epoch.command.epoch, task.operator_index].own_result is not None
            if not has_started or tasks._find_own_task(queue):
                return False
        return is_ready(tasks, task, now_s)

    monkeypatch.setattr(TaskQueue, "_is_ready", is_ready_late)


@pytest.mark.parametrize("seed", range(9))
def test_output_with_shifts_equals_that_of_one_worker(start_workers, monkeypatch, seed):
    expected = run_to_end(start_workers(build_job, parallelism=1))
    if seed % 2:
        monkeypatch.setattr(relay, "MIN_RELAYED_WORKER_COUNT", 2)
        monkeypatch.setattr(relay, "RECEIVERS_PER_RELAY", 1)
    served_counts, read_lent_values = [], StateStore.read_lent_values

    def count_served_values(store, field_name, rows):
        served_counts.append(len(rows))
        return read_lent_values(store, field_name, rows)

    early_operators, process_own_records = set(), Executor.process_own_records

    def record_operator(executor, task):
        early_operators.add(task.operator_index)
        process_own_records(executor, task)

    monkeypatch.setattr(StateStore, "read_lent_values", count_served_values)
    monkeypatch.setattr(Executor, "process_own_records", record_operator)
    if has_late_transfers := seed >= 6:
        delay_transfers(monkeypatch)
    harness = start_workers(build_job, range(2, 7), seed)
    harness.checkpoint(get_watermark_ms(harness))
    shifts = RandomShifts(harness)
    while harness.epoch < EPOCH_COUNT:
        action, old = harness.random.choice(["shift", "rescale", "abort", "kill"]), harness.assignment
        for _ in range(harness.random.randint(1, 2)):
            shifts.shift()
        if action in ("rescale", "abort"):
            shifts.rescale(build_similar_assignment(harness))
        if action in ("abort", "kill"):
            harness.run_steps(harness.random.randrange(400))
            harness.kill_worker(harness.random.choice(list(harness.workers)))
            shifts.roll_back(old)
        harness.checkpoint(get_watermark_ms(harness))

    assert run_to_end(harness) == expected
    assert sum(served_counts) > 0
    assert len(early_operators) > 1 or not has_late_transfers


@pytest.mark.parametrize("seed", range(4))
def test_output_with_subtasks_that_keep_their_loans_equals_that_of_one_worker(start_workers, seed):
    expected = run_to_end(start_workers(build_job, parallelism=1))
    harness = start_workers(build_job, range(2, 4), seed)
    harness.checkpoint(get_watermark_ms(harness))
    harness.deploy(interim := add_empty_subtasks(harness))
    shifts = RandomShifts(harness)
    while not shifts.counts["kept"]:
        harness.checkpoint(get_watermark_ms(harness))
        target = harness.build_assignment(1)
        for group, slots in interim.placement.items():
            owners = np.array(harness.random.choices(range(len(slots)), k=harness.graph.key_group_count), "<u2")
            target.placement[group], target.owners[group] = slots, owners.tobytes()
        shifts.rescale(target)
    assert harness.get_events(protocol.LoanDownloads)
    if seed % 2:
        harness.checkpoint(get_watermark_ms(harness))
    harness.kill_worker(harness.random.choice(list(harness.workers)))
    harness.deploy(target if seed % 2 else interim)
    assert run_to_end(harness) == expected


@pytest.mark.parametrize("seed", range(4))
def test_added_subtasks_keep_their_loans_and_resume_their_downloads_after_a_rollback(start_workers, monkeypatch, seed):
    expected = run_to_end(start_workers(build_job, parallelism=1))
    harness = start_workers(build_job, range(2, 4), seed)
    harness.checkpoint(get_watermark_ms(harness))
    harness.deploy(interim := add_empty_subtasks(harness))
    harness.checkpoint(get_watermark_ms(harness))
    target, shifts = harness.build_assignment(1), RandomShifts(harness)
    for group, slots in interim.placement.items():
        owners = np.where(np.arange(harness.graph.key_group_count) % 2, len(slots) - 1, interim.get_owners(group))
        target.placement[group], target.owners[group] = slots, owners.astype("<u2").tobytes()
    shifts.planner.prepare_rescale(target, 0.0)
    with mock.patch.object(shifts, "draw_holders", lambda _, loans: loans.next_owners.copy()):
        shifts.shift()
    harness.checkpoint(get_watermark_ms(harness))
    filled_loans, copied = shifts.planner.describe_filled_loans(), defaultdict(list)
    add_key_groups = LoanDownloader.add_key_groups

    def record_key_groups(downloader, key_groups):
        copied[downloader] += np.flatnonzero(key_groups).tolist()
        add_key_groups(downloader, key_groups)

    monkeypatch.setattr(LoanDownloader, "add_key_groups", record_key_groups)
    shifts.roll_back(interim)
    assert shifts.planner.describe_filled_loans() == filled_loans
    harness.checkpoint(get_watermark_ms(harness))
    index = list(harness.graph.operators_by_name).index("lists")
    store = harness.workers[interim.placement["lists"][-1]][1].stores[index]
    assert sorted(copied[store._loan_downloader]) == list(range(1, harness.graph.key_group_count, 2))

    while not shifts.counts["kept"]:
        shifts.rescale(target)
        harness.checkpoint(get_watermark_ms(harness))
        target = replace(target, generation=harness.build_assignment(1).generation)
    assert run_to_end(harness) == expected


@pytest.mark.parametrize("seed", range(4))
def test_output_with_loans_that_continue_through_rollbacks_equals_that_of_one_worker(start_workers, seed):
    expected = run_to_end(start_workers(build_job, parallelism=1))
    harness = start_workers(build_job, range(3, 7), seed)
    harness.checkpoint(get_watermark_ms(harness))
    shifts = RandomShifts(harness)
    while harness.epoch < EPOCH_COUNT:
        shifts.shift()
        harness.checkpoint(get_watermark_ms(harness), is_announced=(is_announced := harness.random.random() < 0.7))
        if is_announced:
            shifts.shift()
        for _ in range(harness.random.randint(1, 2)):
            if harness.random.random() < 0.7:
                harness.kill_worker(harness.random.choice(list(harness.workers)))
            shifts.roll_back(harness.assignment)
        harness.checkpoint(get_watermark_ms(harness))

    assert run_to_end(harness) == expected
    assert not any(isinstance(event, protocol.LoansLost) for event in harness.events)
    assert {"continued values", "continued lists"} <= shifts.counts.keys()


def test_borrower_processes_its_own_keys_up_to_the_next_checkpoint_before_the_loan_arrives(start_workers, monkeypatch):
    expected = run_to_end(start_workers(build_list_job, parallelism=1))
    harness = start_workers(build_list_job, parallelism=2)
    harness.checkpoint(get_watermark_ms(harness))
    owners, loan_epoch = get_owning_workers(harness.assignment, "lists"), harness.epoch + 1
    holders, own_epochs, process_own_records = owners.copy(), [], Executor.process_own_records
    holders[np.flatnonzero(owners == 0)[:3]] = 1

    def record_epoch(executor, task):
        own_epochs.append(task.epoch.command.epoch)
        process_own_records(executor, task)

    delayed, receive_message = [], TaskQueue.receive_message

    def delay_transfer(tasks, message):
        delayed.append((tasks, message)) if isinstance(message, Transfer) else receive_message(tasks, message)

    monkeypatch.setattr(Executor, "process_own_records", record_epoch)
    with monkeypatch.context() as context:
        context.setattr(TaskQueue, "receive_message", delay_transfer)
        harness.start_epoch(get_watermark_ms(harness), shift={"lists": describe_moves(owners, holders)})
        for is_checkpoint in (False, True, False):
            harness.start_epoch(get_watermark_ms(harness), is_checkpoint)
        harness.run_until(lambda: delayed and len(own_epochs) >= 3)
        harness.run_steps(300)
    assert own_epochs == [loan_epoch, loan_epoch + 1, loan_epoch + 2]
    for arguments in delayed:
        receive_message(*arguments)
    harness.checkpoint(get_watermark_ms(harness))
    harness.kill_worker(harness.assignment.placement["lists"][1])
    harness.deploy(harness.assignment)
    assert run_to_end(harness) == expected


def build_list_job():
    job = Job("job", key_groups=16)
    job.source("values", base.build_source(3, int)).process("lists", append_value, state=list[int]).sink("sink")
    return job


def test_rollback_with_continued_loans_reads_nothing_from_the_checkpoint_store(start_workers, monkeypatch):
    expected = run_to_end(start_workers(build_list_job, parallelism=1))
    harness = start_workers(build_list_job, parallelism=2)
    harness.checkpoint(get_watermark_ms(harness))
    (shifts := RandomShifts(harness)).shift()
    harness.checkpoint(get_watermark_ms(harness))
    monkeypatch.setattr(harness.store, "get_ranges", None)
    shifts.roll_back(harness.assignment)
    assert run_to_end(harness) == expected
    assert shifts.counts["continued lists"]


def test_worker_that_lacks_a_continued_loan_reports_it_and_keeps_its_stores(start_workers):
    expected = run_to_end(start_workers(build_list_job, parallelism=1))
    harness = start_workers(build_list_job, parallelism=2)
    harness.checkpoint(get_watermark_ms(harness))
    (shifts := RandomShifts(harness)).shift()
    harness.checkpoint(get_watermark_ms(harness))
    (_, intact), (_, emptied) = harness.workers.values()
    stores = dict(intact.stores)
    emptied.close_stores()
    shifts.roll_back(harness.assignment)
    harness.run_until(lambda: harness.get_events(protocol.LoansLost))

    harness.deploy(harness.assignment)
    assert run_to_end(harness) == expected
    assert intact.stores == stores


def test_lender_that_missed_the_last_commit_loads_only_the_changes_of_its_borrowers(start_workers, monkeypatch):
    expected = run_to_end(start_workers(build_list_job, parallelism=1))
    harness = start_workers(build_list_job, parallelism=2)
    harness.checkpoint(get_watermark_ms(harness))
    loan_epoch = harness.epoch + 1
    RandomShifts(harness).shift()
    harness.checkpoint(get_watermark_ms(harness), is_announced=False)
    loaded_epochs, load_segments = [], SegmentLoader.load_segments

    def record_segments(loader, segments, is_limited):
        loaded_epochs.extend(segment.info.epoch for segment, _ in segments)
        return load_segments(loader, segments, is_limited)

    monkeypatch.setattr(SegmentLoader, "load_segments", record_segments)
    harness.deploy(harness.assignment)
    assert run_to_end(harness) == expected
    assert min(loaded_epochs) > loan_epoch


def test_borrower_of_a_lost_lender_fails_the_attempt_and_keeps_its_own_state(start_workers):
    expected = run_to_end(start_workers(build_list_job, parallelism=1))
    harness = start_workers(build_list_job, parallelism=2)
    harness.checkpoint(get_watermark_ms(harness))
    shifts, stores = RandomShifts(harness), [dict(environment.stores) for _, environment in harness.workers.values()]
    for _, environment in harness.workers.values():
        environment.read_lent_values = lambda *_: {}["the lender is lost"]
    with pytest.raises(Exception, match="cannot read state from worker"):
        shifts.shift()
        harness.checkpoint(get_watermark_ms(harness))
    assert not any(failure.is_persistent for failure in harness.get_events(protocol.Failed))

    harness.deploy(harness.assignment)
    assert run_to_end(harness) == expected
    assert [environment.stores for _, environment in harness.workers.values()] == stores
