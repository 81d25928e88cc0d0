"""One attempt of a job in one worker: turns the coordinator's commands into tasks, and runs them."""

import math
import time
from collections.abc import Callable

from streamscale.api.connectors import DeadLetter, Source
from streamscale.api.context import get_context
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.engine.exchange.messages import StateCopy
from streamscale.engine.exchange.peers import MessagesLost
from streamscale.engine.operators.asynchronous import get_call_thread
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.publishing.flusher import SinkFlusher
from streamscale.engine.publishing.publisher import Publisher
from streamscale.engine.publishing.publisher_group import PublisherGroup
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.worker.cycle_collection import defer_cycle_collection, resume_cycle_collection
from streamscale.engine.worker.deferred_epochs import DeferredEpochs
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.executor import Executor
from streamscale.engine.worker.in_band_state import InBandState
from streamscale.engine.worker.lookahead import list_blocked_operators
from streamscale.engine.worker.meter import Meter
from streamscale.engine.worker.next_generation import NextGeneration
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.engine.worker.polls import has_new_input
from streamscale.engine.worker.restores import restore_store
from streamscale.engine.worker.shifts import Shifter
from streamscale.engine.worker.tasks import (
    AcceptHandoverTask,
    AcceptTransfersTask,
    ConfirmCutTask,
    CutTask,
    Epoch,
    FinishCallsTask,
    ProcessOwnTask,
    ProcessTask,
    ProposeCutTask,
    SendHandoverTask,
    SendTransfersTask,
    TaskQueue,
)
from streamscale.engine.worker.uploads import Uploader
from streamscale.engine.worker.work_sampler import WorkSampler
from streamscale.engine.worker.work_timer import WorkTimer
from streamscale.protocol.worker import (
    CheckpointRequest,
    Commit,
    Deploy,
    EpochDone,
    OutputBuffered,
    OutputLost,
    PartPublished,
    Prefetch,
    Published,
    ShiftDecision,
    StartEpoch,
)

_LONG_TASK_S = 1.0


class Attempt:
    def __init__(
        self,
        environment: WorkerEnvironment,
        deploy: Deploy,
        timer: WorkTimer,
        report_progress: Callable[[], None],
    ) -> None:
        job, graph = environment.job, environment.graph
        self.number = deploy.attempt
        self.committed_epoch = deploy.epoch
        self.tasks = TaskQueue()
        # They can arrive before the Prefetch of their round.
        self.received_copies: list[StateCopy] = []
        self._environment = environment
        self._timer = timer
        self._epoch_started_at_s = time.monotonic()
        self._publishing_s: dict[str, float] = {}  # by sink, since the previous EpochDone
        self._processed_at_s: float | None = None  # the end of the previous step, if it was a ProcessTask
        self._dead_letters: list[DeadLetter] = []
        self._committed_generation = deploy.assignment.generation
        self._next_generation: NextGeneration | None = None
        self._partitions = {source: list(deploy.partitions.get(source, ())) for source in graph.sources}
        self._shifted_plan: WorkerPlan  # of the latest epoch that has its tasks
        self._deferred_epochs = DeferredEpochs()
        self._activate_plan(WorkerPlan(job, graph, environment.slot, deploy.assignment, dict(deploy.addresses)))
        self._shifted_plan = plan = self.plan.apply_shift(deploy.continued_loans)
        environment.open_links(self.plan.get_peer_addresses(), 0.0)
        environment.setups.start_setups(self.plan.operators)

        get_context().job_name = environment.job.name
        self.readers: dict[int, SourceReader] = {}
        sources, sinks = {}, {}
        for index, vertex in enumerate(job.vertices):
            name, operator, owned = vertex.spec.name, vertex.implementation, plan.get_owned_key_groups(index)
            if isinstance(operator, Source):
                sources[name] = operator
                names, offsets = deploy.partitions.get(name, []), deploy.offsets.get(name, {})
                states = deploy.partition_states.get(name, {})
                self.readers[index] = SourceReader(operator, graph.sources.index(name), names, offsets, owned, states)
            elif isinstance(operator, SinkOperator):
                operator.discard_output()
                if operator.connector is not None:
                    sinks[name] = operator.connector
            elif vertex.spec.is_stateful and (index in self.plan.operators or index in environment.stores):
                restore_store(environment, deploy, plan, index)
        self._uploader = Uploader(job.name, environment.object_store, environment.emit, report_progress)
        publishers = {
            name: Publisher(
                job.name,
                graph.key_group_count,
                {name: sink},
                environment.object_store,
                deploy.lineage,
                lambda: environment.emit(CheckpointRequest(deploy.attempt)),
                environment.repetitions,
                report_progress,
                {source: sources[source] for source in sorted(graph.find_upstream_names(name) & sources.keys())},
            )
            for name, sink in sinks.items()
        }
        self._publisher = PublisherGroup(publishers)
        self.flusher = SinkFlusher(
            job.name,
            sinks,
            environment.object_store,
            deploy.lineage,
            lambda is_buffered: environment.emit(OutputBuffered(deploy.attempt, is_buffered)),
        )
        for part in deploy.unpublished:
            if part.info.sink not in sinks:
                raise ValueError(f"sink {part.info.sink!r} has unpublished output, but the job has no such connector")
            publishers[part.info.sink].add_inherited_part(part)
        in_band = InBandState()
        self._shifter = Shifter(environment, self.readers, self.tasks, in_band)
        self._executor = Executor(
            environment,
            self.readers,
            self._partitions,
            self.tasks,
            self._uploader,
            self._publisher,
            timer,
            report_progress,
            in_band,
        )

    def start_epoch(self, command: StartEpoch) -> None:
        old_plan, handovers = self._shifted_plan, {}
        for index, reader in self.readers.items():
            reader.expect_epoch()
            source = self._environment.graph.operators[index].name
            if (names := command.new_partitions.get(source)) and names != self._partitions[source][-len(names) :]:
                reader.add_partitions(names, old_plan.get_owned_key_groups(index), command.epoch)
                self._partitions[source] += names
        if is_switch := command.generation != old_plan.assignment.generation:
            assert self._next_generation is not None and self._next_generation.generation == command.generation
            handovers = self._next_generation.plan_switch(self._partitions, command.moving_loans)
            self._activate_plan(self._next_generation.plan)
            self._shifted_plan = self.plan.apply_shift(command.continued_loans)
            self._next_generation = None
            self.received_copies.clear()  # those of aborted rescales
        now_s = time.monotonic()
        done = EpochDone(self.number, command.epoch)
        duration_s = now_s - self._epoch_started_at_s
        epoch = Epoch(
            command,
            duration_s,
            self._shifted_plan,
            self.meter,
            self._sampler,
            self.meter.unreported_counts,
            self._dead_letters,
            done,
            len(self.plan.operators),
        )
        if command.is_checkpoint:
            if not command.is_leaving:
                self._dead_letters += self._publisher.take_dead_letters(command.epoch)
            self._dead_letters = []
        self._publisher.verify_idle_sinks()
        if command.is_checkpoint:
            self._report_lost_output()
        if command.reports_loads:
            self.meter.end_load_interval(self.readers)
        self._epoch_started_at_s = now_s
        if not is_switch:
            self._deferred_epochs.add_epoch(epoch)
            self._queue_decided_epochs()
            return
        self._shifter.queue_tasks(old_plan, old_plan.apply_shift(command.shift), epoch)
        for index, handover in handovers.items():
            if handover.moved:
                self.tasks.add_task(SendHandoverTask(index, epoch, handover.moved))
            if handover.sender_count or (index in self._environment.stores and handover.kept.any()):
                gained = handover.added | handover.kept
                self.tasks.add_task(AcceptHandoverTask(index, epoch, gained, handover.sender_count))
        self._queue_processing(epoch)

    def apply_decision(self, decision: ShiftDecision) -> None:
        self._deferred_epochs.add_decision(decision)
        self._queue_decided_epochs()

    def poll_sources(self) -> bool:
        """Return whether the next epoch would find anything to do."""
        had_lost_output = self._publisher.lost_since_s < math.inf
        self._publisher.verify_idle_sinks()
        needs_epoch = had_lost_output or min(self._publisher.lost_since_s, self._publisher.due_time_s) < math.inf
        for index, reader in self.readers.items():
            self._environment.marker.set_operator(self._environment.graph.operators[index].name)
            needs_epoch = needs_epoch or has_new_input(reader)
        self._environment.marker.set_operator("")
        return needs_epoch

    def apply_commit(self, command: Commit) -> None:
        self.committed_epoch = command.epoch
        self._publisher.apply_commit(command)
        for reader in self.readers.values():
            reader.apply_commit(command.epoch)
        for store in self._environment.stores.values():
            store.commit(command.epoch)
        if command.generation != self._committed_generation:
            self._committed_generation = command.generation
            self._environment.close_idle_links((self.number, command.epoch))
            for index, store in self._environment.stores.items():
                store.drop_unowned(self.plan.get_owned_key_groups(index))

    def start_prefetch(self, command: Prefetch) -> None:
        if self._next_generation is None or self._next_generation.generation != command.generation:
            self.cancel_prefetch()
            self._next_generation = NextGeneration(
                self._environment, self.plan, command, self._partitions, self.committed_epoch
            )
        self._next_generation.start_round(command)

    def cancel_prefetch(self) -> None:
        if self._next_generation is not None:
            self._next_generation.cancel_prefetch()
            self._next_generation = None

    def report_lost_copies(self, loss: MessagesLost) -> None:
        if self._next_generation is not None:
            self._next_generation.report_lost_copies(loss)

    def run_next_task(self) -> float:
        """Do one step of work, and return the monotonic time of the next unless a message arrives first."""
        background_due_s = self._run_background_work()
        start_s = time.monotonic()
        processed_at_s, self._processed_at_s = self._processed_at_s, None
        if start_s < self._timer.resume_at_s:
            return min(background_due_s, self._timer.resume_at_s)
        if not self._environment.setups.are_finished(self.plan.operators):
            return background_due_s
        blocked_indexes, borrowing_indexes = list_blocked_operators(self._environment, self.tasks)
        if start_s >= self._publisher.due_time_s:
            self._publish_next(start_s)
        elif (task := self.tasks.pop_ready(start_s, blocked_indexes, borrowing_indexes)) is None:
            return min(background_due_s, self._publisher.due_time_s)
        elif isinstance(task, SendTransfersTask):
            self._shifter.send_transfers(task)
        elif isinstance(task, AcceptTransfersTask):
            self._shifter.accept_transfers(task)
        elif isinstance(task, SendHandoverTask):
            self._executor.send_handover(task)
        elif isinstance(task, AcceptHandoverTask):
            self._executor.accept_handover(task)
        else:
            # Commits, metrics and messages between two tasks also limit the rate of a worker that is never idle.
            self._process_task(task, start_s if processed_at_s is None else processed_at_s)
            self._processed_at_s = time.monotonic()
        return 0.0

    def measure_running_tasks(self) -> str:
        """Add their work so far to the metrics. Return the operator of one that is long and makes progress, if any."""
        long_running_operator, deadline_s = "", time.monotonic() - _LONG_TASK_S
        for task in self.tasks.list_call_tasks():
            if task.count_completed_calls() and task.started_at_s < deadline_s:
                long_running_operator = task.epoch.plan.operators[task.operator_index].name
        if self._environment.marker.operator:
            self._timer.update_counters()
            if self._timer.started_at_s < deadline_s and not self.get_stall_reason():
                long_running_operator = self._environment.marker.operator
        return long_running_operator

    def find_blocked_operator(self) -> str:
        """Return the async operator with the oldest unfinished calls if their event loop is blocked, or else ""."""
        tasks = [task for task in self.tasks.list_call_tasks() if task.calls and not task.calls.future.done()]
        if not tasks or get_call_thread().probe_loop():
            return ""
        oldest = min(tasks, key=lambda task: task.started_at_s)
        return oldest.epoch.plan.operators[oldest.operator_index].name

    def get_stall_reason(self) -> str:
        store_reasons = [store.stall_reason for store in self._environment.stores.values()]
        sink_reason = self._publisher.stall_reason or self.flusher.stall_reason
        return self._uploader.stall_reason or sink_reason or max(store_reasons, default="")

    def close(self) -> None:
        resume_cycle_collection()
        self._uploader.cancel()
        for task in self.tasks.list_call_tasks():
            if task.calls:
                task.calls.future.cancel()

    def _activate_plan(self, plan: WorkerPlan) -> None:
        self.plan: WorkerPlan = plan  # without loans
        self._shifted_plan = plan
        self._sampler: WorkSampler = WorkSampler(plan)
        self.meter: Meter = Meter(plan, self._environment.graph.key_group_count)
        self._update_context(plan)

    def _queue_decided_epochs(self) -> None:
        for epoch, shift in self._deferred_epochs.take_decided_epochs():
            old_plan = self._shifted_plan
            self._shifted_plan = epoch.plan = old_plan.apply_shift(shift)
            self._shifter.queue_tasks(old_plan, epoch.plan, epoch)
            self._queue_processing(epoch)

    def _queue_processing(self, epoch: Epoch) -> None:
        for index, operator in epoch.plan.operators.items():
            if operator.proposal_edges:
                self.tasks.add_task(ProposeCutTask(index, epoch))
                self.tasks.add_task(ConfirmCutTask(index, epoch))
            self.tasks.add_task(ProcessTask(index, epoch))

    def _update_context(self, plan: WorkerPlan) -> None:
        graph, context = self._environment.graph, get_context()
        context.attempt, context.generation = self.number, plan.assignment.generation
        context.parallelism = {name: len(plan.assignment.placement[group]) for name, group in graph.group_names.items()}
        context.subtask_indexes = {operator.name: operator.subtask_indexes for operator in plan.operators.values()}

    def _run_background_work(self) -> float:
        """Return the monotonic time at which there is more."""
        has_more = False
        for store in self._environment.stores.values():
            has_more |= store.poll()
        due_s = self._next_generation.advance_round(self.received_copies) if self._next_generation else math.inf
        due_s = min(due_s, self.flusher.poll_flushes())
        return 0.0 if has_more else due_s

    def _process_task(self, task: ProcessTask | ProcessOwnTask | CutTask | FinishCallsTask, start_s: float) -> None:
        epoch = task.epoch
        plan = epoch.plan.operators[task.operator_index]
        # Loading the initial state is not a cost of processing records.
        is_measured = epoch.command.epoch != epoch.command.initial_epoch
        counters = epoch.meter.counters[task.operator_index] if is_measured else OperatorMetrics()
        previous_busy_s, previous_count = counters.busy_s, counters.records_in
        self._start_task(plan.name, counters, start_s)
        # Epochs of the previous generation can still be queued after a switch.
        if get_context().generation != epoch.plan.assignment.generation:
            self._update_context(epoch.plan)
        defer_cycle_collection()
        if isinstance(task, FinishCallsTask):
            self._executor.finish_calls(task)
            calls_s = task.counted.get_busy_s(task.calls.concurrency) if task.calls else 0.0
            epoch.add_work(self._timer.finish_task(task.counted.cpu_s) + calls_s, plan.origin_shares)
        elif isinstance(task, CutTask):
            if isinstance(task, ProposeCutTask):
                self._executor.propose_cut(task)
            else:
                self._executor.confirm_cut(task)
            epoch.add_work(self._timer.finish_task() if is_measured else 0.0, plan.origin_shares)
        elif isinstance(task, ProcessOwnTask):
            self._executor.process_own_records(task)
            epoch.add_work(self._timer.finish_task(), plan.origin_shares)
        else:
            step = self._executor.process_task(task)
            work_s = self._timer.finish_task() if is_measured else 0.0
            if self._timer.download_wait_s and not task.lacks_borrowed_values:
                epoch.done.download_wait_s += self._timer.download_wait_s
            elapsed_s = max(time.monotonic() - start_s, 1e-9)
            firing_fraction, search_fraction = step.firing_s / elapsed_s, step.search_s / elapsed_s
            epoch.add_work((1 - firing_fraction - search_fraction) * work_s, plan.origin_shares)
            if step.search_s:
                epoch.add_work(firing_fraction * work_s, {plan.name: 1.0})
                epoch.add_work(search_fraction * work_s, {})
                epoch.get_origin_report(plan.name).search_s = search_fraction * work_s
            counters.large_value_busy_s += step.large_value_s / elapsed_s * (counters.busy_s - previous_busy_s)
            if step.fired_count:
                counters.firing_busy_s += (firing_fraction + search_fraction) * (counters.busy_s - previous_busy_s)
        self._environment.marker.set_operator("")
        if is_measured:
            self._sample_task(epoch.sampler, task.operator_index, counters.records_in - previous_count)
        # Records that were passed on without a copy stay alive until the next operator has run.
        if all(edge.shuffle for edge in plan.outputs) and not isinstance(task, CutTask):
            resume_cycle_collection()
        if epoch.unprocessed_count == 0:
            for each in epoch.plan.operators.values() if self._publishing_s else ():
                epoch.add_work(self._publishing_s.get(each.name, 0.0), each.origin_shares)
            epoch.done.checkpoint_s += sum(self._publishing_s.values())
            self._publishing_s.clear()
            if epoch.command.is_checkpoint:
                self._shifter.report_downloads(epoch)
            self._executor.finish_epoch(epoch)

    def _sample_task(self, sampler: WorkSampler, operator_index: int, record_count: int) -> None:
        """A wait for the slot budget is part of the task that has just ended, and one for values is not."""
        timer, graph, store = self._timer, self._environment.graph, self._environment.stores.get(operator_index)
        group, value_bytes = (
            graph.group_names[graph.operators[operator_index].name],
            store.take_value_bytes() if store else (0, 0),
        )
        busy_s = max(time.monotonic(), timer.resume_at_s) - timer.started_at_s - timer.download_wait_s
        sampler.add_work(group, max(0.0, busy_s), record_count, timer.download_wait_s, value_bytes)

    def _report_lost_output(self) -> None:
        if self._publisher.lost_since_s < math.inf:
            self._environment.emit(OutputLost(self.number, self._publisher.lost_since_s))

    def _publish_next(self, start_s: float) -> None:
        publisher = self._publisher.select_publisher()
        info = publisher.get_next_part_info()
        index = list(self._environment.graph.operators_by_name).index(info.sink)
        counters, operator = (
            self.meter.counters.get(index, OperatorMetrics()),
            self._environment.job.vertices[index].implementation,
        )
        self._start_task(info.sink, counters, start_s)
        completed_epoch = self._publisher.publish_next(publisher)
        self._report_lost_output()
        if publisher.new_receipt:
            self._environment.emit(PartPublished(self.number, *publisher.new_receipt))
        if completed_epoch is not None:
            self._environment.emit(Published(self.number, completed_epoch))
        self._environment.marker.set_operator("")
        if not publisher.stall_reason:
            self._publishing_s[info.sink] = self._publishing_s.get(info.sink, 0.0) + self._timer.finish_task()
            self._sample_task(self._sampler, index, 0)
            if isinstance(operator, SinkOperator) and operator.counts_published_records:
                counters.records_in += info.record_count

    def _start_task(self, operator: str, counters: OperatorMetrics, start_s: float) -> None:
        self._environment.marker.set_operator(operator)
        self._timer.start_task(counters, start_s)
