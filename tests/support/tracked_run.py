"""Runs real workers under the coordinator's own watermark logic, with random rescales and rollbacks."""

import itertools

import msgspec

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.epochs.acknowledgements import EpochTracker
from streamscale.cluster.coordinator.epochs.table_loading import LOADED_INDEX
from streamscale.graph.shifts import describe_moves, get_owning_workers
from streamscale.protocol.worker import EpochAbandoned, EpochDone


class TrackedRun:
    """Connects a WorkerHarness to an EpochTracker. cuts are those that it has committed."""

    def __init__(self, harness, record_limits):
        self._record_limits, self.time_s = record_limits, 0.0
        self.harness, self.random, self.cuts = harness, harness.random, []
        self._table_states = {}
        self._start_attempt()

    def run_until_watermark(self, watermark):
        self.commit_checkpoint()
        while min(self.cuts[-1].watermarks.values()) < watermark:
            assert self.harness.epoch < 2000, "the watermarks stopped advancing"
            self.inject_event()
            for _ in range(self.random.randint(1, 5)):
                self.start_epoch()
            self.commit_checkpoint()

    def run_until_drained(self):
        """Run a job of bounded sources to its end, with shifts too. Return its output by sink and key."""
        self.commit_checkpoint()
        while not self._tracker.watermarks.is_drained:
            assert self.harness.epoch < 2000, "the job does not finish"
            self.random.choice([self.inject_event, self.inject_shift])()
            for _ in range(self.random.randint(2, 6)):
                self.random.choice([self.start_epoch, self.commit_checkpoint])()
            self.commit_checkpoint()
        return self.harness.output

    def run_until_unchanged(self):
        """Run without faults until the sources are read and the watermarks are final."""
        unchanged_count = 0
        while unchanged_count < 3:
            cut_count = len(self.cuts)
            self.commit_checkpoint()
            unchanged_count = (unchanged_count + 1) * (len(self.cuts) == cut_count)

    def get_hold_delay_s(self, now_s):
        return self._tracker.watermarks.get_hold_delay_s(now_s)

    def has_partial_firing(self):
        return any(each.complete_time_ms < each.time_ms for cut in self.cuts for each in cut.watermarks.values())

    def start_epoch(self, **fields):
        # Background threads vary the draws of a seed, so random limits alone would not always split a firing.
        firing_limits = [2, 10, 100] if self.has_partial_firing() else [2]
        running_count = self._tracker.started_epoch - self._tracker.processed_epoch
        watermarks = self._tracker.watermarks.plan_epoch(
            lambda _: self.random.choice(firing_limits), 0.0, running_count
        )
        fields["paused_sources"] = self._tracker.tables.get_paused_sources()
        start = self.harness.start_epoch(
            watermarks=watermarks, record_limit=self.random.choice(self._record_limits), **fields
        )
        self._tracker.open_epoch(start, map(str, range(len(self.harness.assignment.get_slots()))), 0.0)
        self.harness.run_steps(self.random.choice([0, 20, 150]))
        self._collect_reports()

    def commit_checkpoint(self, **fields):
        self.start_epoch(is_checkpoint=True, **fields)
        harness = self.harness
        harness.run_until(lambda: self._collect_reports() == harness.epoch or harness.get_events(EpochAbandoned))
        assert not harness.get_events(EpochAbandoned)
        self.harness.commit_epochs(self.harness.epoch)
        self.cuts += [cut for draft in self._drafts for cut in draft.cuts]
        for draft in self._drafts:
            self._table_states |= {name: each for name, each in draft.partition_states.items() if LOADED_INDEX in each}
        self.harness.events.clear()
        self._drafts.clear()

    def inject_event(self):
        harness, action = self.harness, self.random.choice(["rescale", "rescale", "abort", "crash", "restart"])
        old, new = harness.assignment, harness.build_assignment(range(1, 4), slot_count=4)
        if action in ("rescale", "abort"):
            harness.prefetch(new, is_peer_copy=self.random.random() < 0.5)
        for _ in range(self.random.randrange(3)):
            self.start_epoch()
        self.start_epoch(is_checkpoint=True)
        if action in ("rescale", "abort"):
            harness.assignment = new
            self.start_epoch(handover_since_epoch=harness.committed_epoch)
        if action != "rescale":
            harness.kill_worker(self.random.choice(list(harness.workers)))
            harness.deploy(new if action == "restart" else old)
            self._start_attempt()

    def inject_shift(self):
        """Lend random key groups. Then return them, or lose a worker."""
        harness, loans, returns = self.harness, {}, {}
        for group, slots in harness.assignment.placement.items():
            holders = (owners := get_owning_workers(harness.assignment, group)).copy()
            for key_group in self.random.sample(range(len(owners)), len(owners) // 2):
                holders[key_group] = self.random.randrange(len(set(slots)))
            loans[group], returns[group] = describe_moves(owners, holders), describe_moves(holders, owners)
        self.start_epoch(shift=loans)
        self.commit_checkpoint()
        if self.random.random() < 0.7:
            return self.commit_checkpoint(shift=returns)
        self.start_epoch()
        self.restart_attempt()

    def restart_attempt(self):
        self.harness.kill_worker(self.random.choice(list(self.harness.workers)))
        self.harness.deploy(self.harness.assignment)
        self._start_attempt()

    def _start_attempt(self):
        watermarks = self.cuts[-1].watermarks if self.cuts else {}
        committed = CommittedJob(
            epoch=self.harness.committed_epoch, watermarks=watermarks, partition_states=self._table_states
        )
        self._tracker, self._drafts = EpochTracker(self.harness.graph, committed, 0.0), []

    def _collect_reports(self):
        """Return the epoch of the latest complete checkpoint."""
        reports = sorted(self.harness.get_events(EpochDone), key=lambda report: report.epoch)
        for _, epoch_reports in itertools.groupby(reports, lambda report: report.epoch):
            for index, report in enumerate(epoch_reports):
                stored = msgspec.structs.replace(report, pending_segments=[], pending_outputs=[])
                self._tracker.add_report(str(index), stored, 0.0)
        self._drafts += iter(self._tracker.take_checkpoint, None)
        return self._drafts[-1].epoch if self._drafts else None
