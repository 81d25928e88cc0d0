"""A running attempt: deploys its workers, starts epochs, commits checkpoints and orders their publication."""

import math
from collections import deque
from collections.abc import Collection

import msgspec

from streamscale.api.sink_repair import DEFERRAL_REASON
from streamscale.checkpoint.manifest import Checkpoint, Deployment, RescaleRecord
from streamscale.checkpoint.receipts import select_unpublished
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.epochs import attempt_phases as phases
from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft, EpochTracker
from streamscale.cluster.coordinator.epochs.long_epochs import MAX_POLLING_S, LongEpochSchedule, is_small_fleet_job
from streamscale.cluster.coordinator.epochs.publication import (
    PublicationQueue,
    distribute_parts,
)
from streamscale.cluster.coordinator.measurements import LOAD_REPORT_INTERVAL_S
from streamscale.cluster.coordinator.recovery.deploys import Deployer, PreviousAttempt, build_deploy
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from streamscale.cluster.coordinator.workers import compute_reservations, group_by_node
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.shifts import Shift
from streamscale.protocol.worker import (
    CancelPrefetch,
    Commit,
    EpochDone,
    PartPublished,
    SourceBacklog,
    SourcesPolled,
    StartEpoch,
)

STALL_REPORT_DELAY_S = 10.0
# An urgent shift gets an early checkpoint, unless so many wait for a slow store.
_MAX_SHIFT_CHECKPOINT_COUNT = 8


class Attempt:
    """Create it once the attempt is committed and all of its workers listen."""

    def __init__(self, context: JobContext, previous: PreviousAttempt, lazy_restore: bool, now_s: float) -> None:
        committed, history = context.committed, context.shift_history
        self.assignment = context.deployment.assignment  # of the latest epoch
        self.epochs = EpochTracker(context.record.graph, committed, now_s)
        self.shifts = ShiftPlanner(context, self.assignment, now_s)
        self.started_at_s = self._last_checkpoint_s = now_s
        self.restored_epoch = committed.epoch
        self._initial_epoch = committed.epoch + 1 if committed.needs_initial_state else 1  # it loads the initial state
        # The latest checkpoint that is committed, or that needed no commit because nothing changed.
        self.durable_epoch = committed.epoch
        self.last_checkpoint_epoch = committed.epoch  # the latest that was started
        self.load_report_epoch = 0  # the latest whose key group loads and sizes have arrived
        self.phase: phases.Phase = phases.Steady()
        self.long_epochs = LongEpochSchedule()
        self.buffering_slots: set[Slot] = set()  # see OutputBuffered
        self._is_interim_switch = False  # from its scheduling to its commit; see rescaling/interim.py
        self._stall_reasons: dict[Slot, str] = {}
        self._context = context
        self._publications = PublicationQueue(committed.receipts)
        self._announced_parts: dict[str, int | None] = {}  # see PublicationQueue.get_unpublished_parts
        self._logged_published_epoch = 0
        self._logged_state_bytes = committed.state_bytes
        self._logged_key_group_bytes = dict(committed.key_group_bytes)
        self._committed_epoch = self._logged_epoch = committed.epoch
        self._unconfirmed: deque[tuple[int | None, CheckpointDraft]] = deque()
        self._uncommitted_checkpoint_count = 0
        self._loads_due_s = now_s
        self._deployed_partition_counts: dict[str, int] = {}  # by source, in the Deploy of a rescale's new workers
        self._backlogs: dict[str, SourceBacklog] = {}  # by node ID
        self._adopt_assignment(self.assignment)
        self._committed_assignment, self._committed_slots = self.assignment, self.slots
        is_small = is_small_fleet_job(sum(context.measurements.busy_slots.values()), context.nodes.count_hosted_jobs())
        context.pacer.start_attempt(is_small and len(self.slots) == 1)
        context.pacer.catch_up.record_rollback(context.freshness.get_freshness_s(now_s))

        parts = distribute_parts(committed.unpublished, context.record.graph, self.assignment.placement)
        deploy = build_deploy(context, self.assignment, self.epochs.partitions)
        deploy.lazy_restore = lazy_restore
        if history:
            holders = previous.list_loan_holders(context.workers, history)
            deploy.continued_loans = self.shifts.resume_from(history, holders, committed.epoch, now_s)
        self._deployer: Deployer | None = Deployer(context, deploy, parts)  # until the first checkpoint
        self._deployer.deploy_workers(previous)
        self._publications.add_parts(parts)
        if parts or any(receipt.is_needed_by_workers() for receipt in committed.receipts.values()):
            self._announce_commit()

    @property
    def has_checkpoint(self) -> bool:
        return self.durable_epoch > self.restored_epoch

    @property
    def is_stopping(self) -> bool:
        return isinstance(self.phase, phases.Draining)

    def is_stopped(self) -> bool:
        return self.is_stopping and self.durable_epoch == self.epochs.started_epoch

    def has_unpublished_output(self) -> bool:
        return bool(self._publications)

    def has_unconfirmed_checkpoint(self) -> bool:
        return bool(self._unconfirmed)

    def list_unpublished_sinks(self) -> set[str]:
        outputs = select_unpublished(self._context.committed.unpublished, self._publications.receipts)
        return {output.info.sink for output in outputs}

    def get_oldest_unpublished_epoch(self) -> int | None:
        return self._publications.get_oldest_epoch()

    def get_node_ids(self) -> Collection[str]:
        return self._recipients.keys()

    def is_ready_for_rescale(self) -> bool:
        return self.has_checkpoint and isinstance(self.phase, phases.Steady)

    def allows_prefetch(self) -> bool:
        return not self._is_interim_switch and self._committed_epoch >= self.shifts.get_prefetch_epoch()

    def is_stalled(self) -> bool:
        """Return whether a worker is retrying a request to a store or a sink."""
        return bool(self._stall_reasons)

    def request_load_report(self) -> int:
        """Have the next epoch start without delay and report the key groups' loads and sizes. Return that epoch."""
        self._loads_due_s = -math.inf
        return self.epochs.started_epoch + 1

    def stop_after_checkpoint(self) -> None:
        self.phase = phases.Draining()

    def prepare_rescale(self, target: Assignment) -> None:
        self.phase = phases.Preparing()
        self._deployed_partition_counts = {source: len(names) for source, names in self.epochs.partitions.items()}
        if new_slots := target.get_slots() - self.slots:
            deploy = build_deploy(self._context, self.assignment, self.epochs.partitions)
            self._context.workers.send_segments(deploy, {slot: [] for slot in new_slots})

    def cancel_rescale(self) -> None:
        """Undo prepare_rescale."""
        self._context.workers.broadcast_command(self._recipients, CancelPrefetch(self._context.attempt))
        self._context.download_pacer.finish_prefetch()
        self.phase = phases.Steady()
        self._stall_reasons = {slot: reason for slot, reason in self._stall_reasons.items() if slot in self.slots}

    def schedule_switch(self, switch: phases.SwitchScheduled, is_interim: bool) -> None:
        self.phase, self._is_interim_switch = switch, is_interim

    def commit_switch(self, deployment: Deployment, rescale: RescaleRecord, now_s: float) -> None:
        """Submit the new generation's first checkpoint in one commit with deployment and rescale."""
        assert isinstance(self.phase, phases.SwitchComplete)
        draft, self.phase = self.phase.checkpoint, phases.Committing()
        self._unconfirmed.append((self._submit_checkpoint(draft, now_s, deployment, rescale), draft))
        self._submit_checkpoints(now_s)

    def start_epochs(self, now_s: float) -> float:
        """Start the epochs that are due. Return when the next is due, or infinity if that depends on an event."""
        context, schedule = self._context, self.long_epochs
        context.download_pacer.announce_limit(context.attempt)
        is_steady = len(self.slots) == 1 and self.is_ready_for_rescale() and not self._is_urgent()
        is_steady = is_steady and not (self._stall_reasons or context.pacer.is_backlogged)
        is_steady = is_steady and not (self.epochs.watermarks.is_flushing or self.epochs.tables.get_paused_sources())
        busy_slots = sum(context.measurements.busy_slots.values())
        schedule.update_period(context.record, busy_slots, context.nodes.count_hosted_jobs(), is_steady)
        decisions = self.shifts.decide_deferred_shifts(self.epochs.processed_epoch, self._allows_shifts(), now_s)
        for recipients, decision in decisions:
            context.workers.broadcast_command(recipients, decision)
        while (start_s := self._get_next_start_s()) <= now_s:
            if schedule.can_poll(now_s, self._is_settled()):
                context.workers.broadcast_command(self._recipients, schedule.start_poll(context.attempt, now_s))
            else:
                self._start_epoch(now_s)
        return start_s

    def handle_sources_polled(self, reply: SourcesPolled, now_s: float) -> None:
        if (covered_until_s := self.long_epochs.finish_poll(reply)) is not None:
            draft = CheckpointDraft(self.durable_epoch, cut_time_s=covered_until_s)
            self._context.freshness.record_checkpoint(draft, is_first_of_attempt=False)
            self._context.measurements.record_checkpoint(now_s)
            self.epochs.record_progress(now_s)

    def handle_deploy_request(self, slot: Slot) -> None:
        if self._deployer:
            self._deployer.send_full_deploy(slot)

    def handle_backlog(self, node_id: str, backlog: SourceBacklog) -> None:
        if node_id in self._recipients:
            self._backlogs[node_id] = backlog
            self._update_backlog()

    def handle_epoch_done(self, node_id: str, report: EpochDone, now_s: float) -> None:
        if report.upload_s:
            self._context.download_pacer.record_upload(report.upload_s, now_s)
        if report.work_samples:
            self.shifts.add_samples(report.work_samples)
        context, epoch = self._context, self.epochs.add_report(node_id, report, now_s)
        if epoch is None or (total := epoch.total) is None:
            return
        context.measurements.add_processed_records(epoch.start, total)
        if total.epoch == self.epochs.started_epoch and len(self.slots) == 1:
            self.long_epochs.record_epoch(epoch, total, context.record)
        # After a switch has started, old owners may already report the key groups that they gave up as empty.
        if epoch.start.generation == self.assignment.generation:
            # The first epoch's work includes loading state, so it says nothing about the cost of records.
            if total.epoch > self.restored_epoch + 1 and any(epoch.start.record_limits.values()):
                context.pacer.record_epoch(total, epoch.span_s)
            key_group_count = context.record.graph.key_group_count
            if epoch.start.reports_loads:
                context.measurements.add_loads(total.loads, key_group_count, self._disk_bytes)
                self.shifts.expire_fractions()
                self.load_report_epoch = max(self.load_report_epoch, total.epoch)
            elif total.epoch > self.load_report_epoch:  # An upload can delay a checkpoint past a later load report.
                context.measurements.add_size_changes(total.loads, key_group_count, self._disk_bytes)
        self._submit_checkpoints(now_s)

    def handle_stall(self, slot: Slot, reason: str) -> None:
        """An empty reason ends the stall."""
        if reason and slot in self._context.workers:
            self._stall_reasons[slot] = reason
            self._announce_published_sinks()
        else:
            self._stall_reasons.pop(slot, None)

    def take_durable_checkpoint(self) -> CheckpointDraft | None:
        """Call confirm_checkpoint, and count the result in the job's freshness."""
        if draft := self.confirm_checkpoint():
            self._context.freshness.record_checkpoint(draft, draft.epoch == self.restored_epoch + 1)
        return draft

    def confirm_checkpoint(self) -> CheckpointDraft | None:
        """Announce the next checkpoint that the log has confirmed, and return it."""
        if not self._unconfirmed or not self._context.is_confirmed(self._unconfirmed[0][0] or 0):
            return None
        commit_number, draft = self._unconfirmed.popleft()
        self.durable_epoch, self._deployer = draft.epoch, None
        self._uncommitted_checkpoint_count -= 1
        if commit_number is not None:
            if draft.generation != self._committed_assignment.generation:
                assert draft.generation == self.assignment.generation  # the next rescale waits for this commit
                self._committed_assignment, self._committed_slots = self.assignment, self.slots
                if isinstance(self.phase, phases.Committing):
                    self.phase = phases.Steady() if self._is_interim_switch else phases.Releasing()
                if not self._is_interim_switch:
                    self.shifts.end_rescale()
                self._is_interim_switch = False
            self._committed_epoch = draft.epoch
            if sinks := self._context.deployment.publishing_sinks:
                writers = self._committed_assignment.list_subtask_slots()
                outputs = (output for output in draft.outputs if output.info.sink in sinks)
                self._publications.add_parts((writers[output.info.part_index], output) for output in outputs)
            self._announce_commit()
            self._release_leaving_workers()
        return draft

    def allow_checkpoint(self) -> None:
        self._publications.allow_checkpoint()

    def handle_part_published(self, event: PartPublished) -> None:
        self._context.unlogged_receipts[event.sink] = self._publications.add_receipt(event.sink, event.receipt)
        self._announce_published_sinks()

    def handle_published(self, slot: Slot, epoch: int) -> None:
        if self._publications.record_published(slot, epoch):
            if self._publications:
                self._announce_commit()
            self._release_leaving_workers()

    def describe_stall(self, now_s: float) -> str:
        """Return why the attempt makes no progress, or an empty string if it does."""
        for slot, reason in sorted(self._stall_reasons.items(), key=lambda item: item[1].endswith(DEFERRAL_REASON)):
            return f"node {slot.node_id}: {reason}"
        if now_s - self.epochs.progress_at_s < STALL_REPORT_DELAY_S or not self.has_checkpoint:
            return ""
        if epoch := self.epochs.get_oldest_epoch():
            node_ids = sorted(epoch.unreported_node_ids)
            return f"epoch {epoch.start.epoch} waits for workers on {', '.join(node_ids[:5])}"
        return "a sink is still publishing earlier output" if self._publications else ""

    def _adopt_assignment(self, assignment: Assignment) -> None:
        context, graph = self._context, self._context.record.graph
        self.assignment = assignment
        self.slots = frozenset(assignment.get_slots())
        self._recipients = group_by_node(self.slots)
        self._disk_bytes = context.nodes.get_max_disk_bytes(self._recipients)
        self._backlogs = {node_id: each for node_id, each in self._backlogs.items() if node_id in self._recipients}
        self._worker_counts = {name: len(set(assignment.placement[group])) for name, group in graph.group_names.items()}
        reader_counts = {source: self._worker_counts[source] for source in graph.sources}
        interval_s = context.record.checkpoint_interval_s
        subtasks_per_worker = sum(map(len, assignment.placement.values())) / len(self.slots)
        workers_per_core = len(self.slots) / context.nodes.count_cores(self._recipients)
        context.pacer.configure(
            interval_s,
            graph.depth,
            reader_counts,
            len(self.slots),
            subtasks_per_worker,
            len(self._recipients),
            workers_per_core,
        )
        self._update_backlog()

    def _update_backlog(self) -> None:
        backlogs = self._backlogs.values()
        max_unread_count = max([each.max_unread_count for each in backlogs], default=0)
        self._context.pacer.record_backlog(sum([each.worker_count for each in backlogs]), max_unread_count)

    def _get_next_start_s(self) -> float:
        epochs, pacer = self.epochs, self._context.pacer
        running_count = epochs.started_epoch - epochs.processed_epoch
        if (
            (self.is_stopping and epochs.started_epoch == self.last_checkpoint_epoch)
            or (running_count and epochs.processed_epoch < self._initial_epoch)
            or (running_count and self.long_epochs.spacing_s > 1)  # An overloaded node lengthens its epochs.
            or (pacer.has_small_backlog and epochs.started_epoch > self.restored_epoch and not self.has_checkpoint)
            or self.durable_epoch < epochs.start_offsets_epoch
            or self._publications.is_full()
            or not pacer.can_admit_epoch(running_count, self._uncommitted_checkpoint_count)
        ):
            return math.inf
        if self._is_urgent():
            return -math.inf
        return self.long_epochs.get_next_start_s(pacer.get_next_start_s(running_count), self._is_settled())

    def _is_urgent(self) -> bool:
        return self._needs_checkpoint() or self._loads_due_s == -math.inf

    def _is_settled(self) -> bool:
        """Return whether the log has everything that the job has done."""
        is_logged = self._publications.published_epoch <= self._logged_published_epoch
        return self.durable_epoch == self.epochs.started_epoch and is_logged and not self._publications

    def _needs_checkpoint(self) -> bool:
        is_first_epoch = self.epochs.started_epoch == self.restored_epoch
        is_ending = isinstance(self.phase, phases.Draining | phases.SwitchScheduled)
        starts_source = self._allows_partitions() and self.epochs.has_first_partitions()
        return is_first_epoch or starts_source or is_ending or self._publications.needs_empty_checkpoint

    def _allows_partitions(self) -> bool:
        """A worker adds a partition at once, so it must have received the partition's series."""
        return self.phase.allows_partitions and self.epochs.processed_epoch >= self.shifts.last_source_epoch

    def _allows_shifts(self) -> bool:
        return self.has_checkpoint and self.phase.allows_shifts

    def _needs_checkpoint_for_shift(self, now_s: float) -> bool:
        if not self._allows_shifts() or self._uncommitted_checkpoint_count >= _MAX_SHIFT_CHECKPOINT_COUNT:
            return False
        delays_rescale = self.last_checkpoint_epoch < self.shifts.get_prefetch_epoch()
        return self.shifts.needs_checkpoint(self._last_checkpoint_s, now_s, delays_rescale)

    def _start_epoch(self, now_s: float) -> None:
        context, epoch = self._context, self.epochs.started_epoch + 1
        running_count = self.epochs.started_epoch - self.epochs.processed_epoch
        watermarks = self.epochs.watermarks.plan_epoch(
            lambda name: self._get_firing_limit(name, epoch), now_s, running_count
        )
        suspended_limits = dict.fromkeys(self.epochs.watermarks.get_suspended_sources(), 1)
        record_limits = context.pacer.get_record_limits(epoch, self.long_epochs.spacing_s) | suspended_limits
        undurable_count = self.epochs.processed_epoch - self.durable_epoch
        is_checkpoint = context.pacer.start_epoch(now_s, undurable_count)
        is_checkpoint = self.long_epochs.start_epoch(now_s, is_checkpoint) or self._needs_checkpoint()
        if self._publications.needs_empty_checkpoint:
            record_limits, self._publications.needs_empty_checkpoint = dict.fromkeys(record_limits, 0), False
        previous_slots, handover_since_epoch = self.slots, 0
        shift: Shift = {}
        deferred_groups: list[str] = []
        moving_loans: Shift = {}
        continued_loans: Shift = {}
        follows_checkpoint = self.last_checkpoint_epoch == epoch - 1
        if follows_checkpoint and self._allows_shifts():
            shift, deferred_groups = self.shifts.plan_shift(
                epoch, self.epochs.processed_epoch, not self.epochs.has_discovered_partitions(), now_s
            )
        elif (
            isinstance(switch := self.phase, phases.SwitchScheduled)
            and follows_checkpoint
            and not (shift := self.shifts.renew_kept_loans(epoch))
        ):
            shift, moving_loans, continued_loans = self.shifts.switch_assignment(
                epoch, switch.assignment, switch.has_peer_copies, now_s
            )
            handover_since_epoch, self.phase = switch.handover_since_epoch, phases.Switched()
            self._adopt_assignment(switch.assignment)
            is_checkpoint |= self._is_interim_switch  # The next epoch can then lend to the new workers.
        is_checkpoint = is_checkpoint or self._needs_checkpoint_for_shift(now_s)
        start = StartEpoch(
            attempt=context.attempt,
            epoch=epoch,
            generation=self.assignment.generation,
            is_checkpoint=is_checkpoint,
            initial_epoch=self._initial_epoch,
            watermarks=watermarks,
            idle_rules=self.epochs.watermarks.get_idle_rules(),
            record_limits=record_limits,
            paused_sources=self.epochs.tables.get_paused_sources(),
            new_partitions=self.epochs.admit_partitions() if self._allows_partitions() else {},
            allow_new_bases=self.phase.allows_bases,
            # Every worker has reported its restore before it finishes the epoch after the first checkpoint.
            has_restores=context.download_pacer.has_restores() or self.durable_epoch <= self.restored_epoch + 1,
            defers_compaction=context.download_pacer.is_congested,
            handover_since_epoch=handover_since_epoch,
            reports_loads=now_s >= self._loads_due_s,
            max_unread_count=context.pacer.max_unread_count,
            max_work_s=context.pacer.max_work_s,
            # now_s is from SteadyClock, which stays ahead of the system clock after a corrected forward step.
            coordinator_time_ms=round(min(now_s, context.get_system_time_s()) * 1000),
            shift=shift,
            deferred_groups=deferred_groups,
            moving_loans=moving_loans,
            continued_loans=continued_loans,
            spacing_s=self.long_epochs.spacing_s,
        )
        if start.reports_loads:
            self._loads_due_s = now_s + (MAX_POLLING_S if start.spacing_s else LOAD_REPORT_INTERVAL_S)
        if is_checkpoint:
            self.last_checkpoint_epoch, self._last_checkpoint_s = epoch, now_s
            self._uncommitted_checkpoint_count += 1
        self.epochs.open_epoch(start, self._recipients, now_s)
        if previous_slots is self.slots:
            context.workers.broadcast_command(self._recipients, start)
        else:
            self._announce_switch(start, previous_slots - self.slots)

    def _announce_switch(self, start: StartEpoch, leaving_slots: frozenset[Slot]) -> None:
        """Repeat the partitions that were added since the Deploy of the workers that join."""
        partitions = {
            source: names[self._deployed_partition_counts.get(source, 0) :]
            for source, names in self.epochs.partitions.items()
        }
        workers = self._context.workers
        workers.broadcast_command(self._recipients, msgspec.structs.replace(start, new_partitions=partitions))
        workers.broadcast_command(group_by_node(leaving_slots), msgspec.structs.replace(start, is_leaving=True))

    def _get_firing_limit(self, operator: str, epoch: int) -> int:
        worker_count = self._worker_counts[operator]
        return worker_count * self._context.pacer.get_limit(operator, epoch, worker_count)

    def _submit_checkpoints(self, now_s: float) -> None:
        while not isinstance(self.phase, phases.SwitchComplete) and (draft := self.epochs.take_checkpoint()):
            self._context.download_pacer.record_checkpoint(now_s)
            if isinstance(self.phase, phases.Switched) and draft.generation == self.assignment.generation:
                self.phase = phases.SwitchComplete(draft)
            else:
                self._unconfirmed.append((self._submit_checkpoint(draft, now_s), draft))

    def _submit_checkpoint(
        self,
        draft: CheckpointDraft,
        now_s: float,
        deployment: Deployment | None = None,
        rescale: RescaleRecord | None = None,
    ) -> int | None:
        """Return the commit's number, or None if the checkpoint needs no commit."""
        published_epoch = self._publications.published_epoch
        state_bytes = self._context.measurements.get_operator_bytes(self._context.record.graph)
        key_group_bytes = self._context.measurements.encode_changed_key_groups(
            self._context.record.graph, self._logged_key_group_bytes
        )
        self._logged_key_group_bytes |= key_group_bytes
        if not (
            draft.has_changes()
            or key_group_bytes
            or state_bytes != self._logged_state_bytes
            or rescale
            # Only a commit lets workers forget how to undo a shift.
            or self._logged_epoch < self.shifts.last_epoch
            or draft.epoch == self._initial_epoch
            or published_epoch > self._logged_published_epoch
        ):
            self.epochs.carry_over(draft)
            return None
        self._logged_published_epoch, self._logged_state_bytes = published_epoch, state_bytes
        self._logged_epoch = draft.epoch
        outputs = sorted(draft.outputs, key=lambda each: (each.info.sink, each.info.part_index))
        checkpoint = Checkpoint(
            epoch=draft.epoch,
            generation=draft.generation,
            cut_time_s=draft.cut_time_s,
            cuts=draft.cuts,
            new_partitions=draft.new_partitions,
            partition_states=draft.partition_states,
            outputs=outputs,
            segments=draft.segments,
            state_bytes=state_bytes,
            key_group_bytes=key_group_bytes,
            covered_until_s=self._context.freshness.covered_until_s,
        )
        return self._context.submit_commit(
            now_s, checkpoint=checkpoint, deployment=deployment, rescale=rescale, published_epoch=published_epoch
        )

    def _announce_published_sinks(self) -> None:
        """A sink that rejects records needs the other sinks' receipts, and a stall can prevent the next commit."""
        parts = self._publications.get_unpublished_parts() if self._stall_reasons else {}
        if parts and parts.keys() != self._announced_parts.keys():
            self._announce_commit()

    def _announce_commit(self) -> None:
        self._announced_parts = self._publications.get_unpublished_parts()
        recipients = self._recipients
        if self.phase.has_leaving_workers:
            recipients = group_by_node(self._committed_slots | self._publications.get_holders())
        publish_epoch = self._publications.get_publish_epoch(self._committed_epoch)
        generation = self._committed_assignment.generation
        receipts = {sink: each for sink, each in self._publications.receipts.items() if each.is_needed_by_workers()}
        commit = Commit(
            self._context.attempt, self._committed_epoch, generation, publish_epoch, receipts, self._announced_parts
        )
        self._context.workers.broadcast_command(recipients, commit)

    def _release_leaving_workers(self) -> None:
        """Stop the workers that a committed rescale removed, except those that still have output to publish."""
        if not isinstance(self.phase, phases.Releasing):
            return
        workers = self._context.workers
        reservations = compute_reservations(self.assignment, self._context.loads)
        publishers = self._publications.get_holders() - self.slots
        for slot in publishers:
            reservations.setdefault(slot.node_id, {})[slot.index] = workers.reservations[slot.node_id][slot.index]
        workers.retain_workers(self._context.attempt, reservations)
        self._stall_reasons = {slot: reason for slot, reason in self._stall_reasons.items() if slot in workers}
        if not publishers:
            self.phase = phases.Steady()
