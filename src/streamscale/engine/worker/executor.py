"""Runs one operator for one epoch: input, user code, output and checkpoint."""

import time
from collections.abc import Callable
from functools import partial

import xxhash

from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT, OutputInfo, OutputRef
from streamscale.engine.event_time.in_band import find_source_ceilings_ms
from streamscale.engine.exchange.messages import Handover, decode_chunks, encode_message
from streamscale.engine.operators.asynchronous import AsyncMapOperator
from streamscale.engine.operators.base import Operator, StatefulOperator
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.operators.state_parts import split_by_ownership, split_by_state_size
from streamscale.engine.operators.stateless import RecordMapOperator
from streamscale.engine.operators.step import OperatorStep, SourceLocation
from streamscale.engine.operators.tables import LookupOperator, TableOperator
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.publishing.publisher_group import PublisherGroup
from streamscale.engine.sources.cut import (
    CombinedCut,
    CutConfirmation,
    combine_proposals,
    decode_confirmation,
    decode_proposal,
    find_ceiling_horizon,
)
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.epoch_guard import EpochGuard
from streamscale.engine.worker.in_band_state import InBandState
from streamscale.engine.worker.origins import discover_partitions, fire_due, read_source, start_reading
from streamscale.engine.worker.output_sender import OutputSender
from streamscale.engine.worker.size_changes import SizeChangeFilter
from streamscale.engine.worker.source_chain import ChainLink, run_source_chain
from streamscale.engine.worker.table_broadcasts import TableBroadcasts
from streamscale.engine.worker.tasks import (
    AcceptHandoverTask,
    ConfirmCutTask,
    Epoch,
    FinishCallsTask,
    Inbox,
    ProcessOwnTask,
    ProcessTask,
    ProposeCutTask,
    SendHandoverTask,
    TaskQueue,
    get_proposal_index,
)
from streamscale.engine.worker.uploads import Uploader
from streamscale.engine.worker.work_timer import WorkTimer
from streamscale.protocol.worker import EpochWatermark, PartitionNames
from streamscale.records.batch import Batch, fan_out_check
from streamscale.records.encoding import encode_batch
from streamscale.records.ordering import (
    OrderedBatch,
    append_fired_records,
    concatenate_ordered,
    count_fired_records,
    count_source_records,
)
from streamscale.records.output_blocks import EncodedOutput
from streamscale.records.result_copies import copy_result_batch
from streamscale.records.sizes import estimate_batch_bytes


class Executor:
    def __init__(
        self,
        environment: WorkerEnvironment,
        readers: dict[int, SourceReader],
        partitions: PartitionNames,
        tasks: TaskQueue,
        uploader: Uploader,
        publisher: PublisherGroup,
        timer: WorkTimer,
        report_progress: Callable[[], None],
        in_band: InBandState,
    ) -> None:
        self._environment = environment
        self._readers = readers
        self._partitions = partitions
        self._tasks = tasks
        self._size_changes = SizeChangeFilter()
        self._uploader = uploader
        self._publisher = publisher
        self._timer = timer
        self._report_progress = report_progress
        self._counted_generations: dict[int, int] = {}  # by operator index: see TimedOperator.reset_counts
        self._in_band = in_band
        self._tables = TableBroadcasts()
        self._sender = OutputSender(environment, tasks)

    def send_handover(self, task: SendHandoverTask) -> None:
        command, index = task.epoch.command, task.operator_index
        for address, moved in task.moved.items():
            chunks = []
            if index in self._readers:
                chunks = self._readers[index].export_handover(moved)
            elif index in self._environment.stores:
                chunks = self._environment.stores[index].export_handover(moved, command.handover_since_epoch)
            handover = Handover(command.attempt, command.epoch, index, chunks, self._in_band.get_watermark(index))
            self._environment.send([(address, handover)])

    def accept_handover(self, task: AcceptHandoverTask) -> None:
        done, index = task.epoch.done, task.operator_index
        wait_start_s = task.input_complete_at_s or time.monotonic()
        chunks = self._tasks.inboxes[done.epoch, index].handover_chunks
        self._in_band.accept_handover(index, self._tasks.inboxes[done.epoch, index].handover_watermark)
        if index in self._readers:
            self._readers[index].accept_handover(chunks)
        elif index in self._environment.stores:
            self._environment.stores[index].accept_handover(task.added, done.epoch - 1, chunks)
            done.handover_bytes += sum(map(len, chunks))
        done.handover_wait_s = max(done.handover_wait_s, time.monotonic() - wait_start_s)

    def propose_cut(self, task: ProposeCutTask) -> None:
        command, index = task.epoch.command, task.operator_index
        start_reading(self._readers, task.epoch, index)
        plan, reader = task.epoch.plan.operators[index], self._readers[index]
        content = encode_message(reader.propose_cut(bool(plan.step_edges)))
        for edge in plan.proposal_edges:
            inbox_index = get_proposal_index(edge.operator_index)
            self._sender.send_messages(
                edge.build_broadcast(command.attempt, command.epoch, inbox_index, content), task.epoch
            )

    def confirm_cut(self, task: ConfirmCutTask) -> None:
        command, index = task.epoch.command, task.operator_index
        reader, chunks = (
            self._readers[index],
            self._tasks.inboxes.pop((command.epoch, get_proposal_index(index))).broadcasts,
        )
        cut = combine_proposals([decode_proposal(chunk.layout) for chunk in chunks])
        self._tasks.inboxes[command.epoch, index].cut = cut
        reader.record_proposals(cut)
        plan, crossings = task.epoch.plan.operators[index], None
        if cut.needs_confirmation:
            discover_partitions(reader, task.epoch, index)
        if plan.step_edges:
            ceilings_ms = find_source_ceilings_ms(task.epoch.plan.in_band_operators, plan.name, command.watermarks)
            crossings = reader.find_crossings(cut, ceilings_ms)
        if cut.needs_confirmation or crossings:
            content = encode_message(CutConfirmation(reader.get_discovery_horizon(), crossings))
            for edge in plan.proposal_edges:
                messages = edge.build_broadcast(command.attempt, command.epoch, edge.operator_index, content)
                self._sender.send_messages(messages, task.epoch)

    def process_own_records(self, task: ProcessOwnTask) -> None:
        epoch, index = task.epoch, task.operator_index
        operator, step = self._environment.job.vertices[index].implementation, self._create_step(index, epoch)
        assert isinstance(operator, StatefulOperator)
        inbox = self._tasks.inboxes[epoch.command.epoch, index]
        records = self._read_input(inbox, epoch, index)
        own, other = split_by_ownership(records, index, task.key_groups) if records else (None, None)
        output = self._call_operator(operator, own, ProcessTask(index, epoch), step)
        inbox.chunks, inbox.local_batches, inbox.uncopied_count = [], [other] if other else [], 0
        inbox.own_result = _detach_output(operator, output), step

    def process_task(self, task: ProcessTask) -> OperatorStep:
        epoch, index = task.epoch, task.operator_index
        plan, counters = epoch.plan.operators[index], epoch.meter.counters[index]
        operator = self._environment.job.vertices[index].implementation
        step = self._create_step(index, epoch)
        if epoch.plan.is_in_band(index):
            self._in_band.advance_watermark(epoch, step, self._tasks.inboxes[epoch.command.epoch, index].broadcasts)
        if isinstance(operator, LookupOperator):
            self._tables.apply_messages(
                operator, index, epoch, self._tasks.inboxes[epoch.command.epoch, index].broadcasts
            )
        inbox = self._tasks.inboxes[epoch.command.epoch, index]
        records = None if index in self._readers else self._take_input(task)
        counters.epoch_count += 1
        if isinstance(operator, AsyncMapOperator):
            self._create_guard(epoch, step, time.monotonic, records)
            calls = operator.start_calls(records, step, len(plan.subtask_indexes)) if records else None
            if calls:
                calls.future.add_done_callback(lambda _: self._environment.wake())
            self._tasks.add_task(FinishCallsTask(index, epoch, calls))
            return step
        if inbox.chain_result:
            output, step.dead_letters = inbox.chain_result[0], inbox.chain_result[1].dead_letters
        elif isinstance(operator, Operator):
            output = self._call_operator(operator, records, task, step)
            if inbox.own_result:
                output = concatenate_ordered([inbox.own_result[0], output])
                step.add_results(inbox.own_result[1])
        else:
            self._create_guard(epoch, step, self._timer.measure_busy_s)
            output = read_source(self._readers[index], epoch, step, self._prepare_cut(task))
            self._send_steps(epoch, index)
        del records, inbox  # See are_exclusive.
        if output:
            self._record_memory(estimate_batch_bytes(output.batch), epoch, index)
        if output and plan.chain_indexes:
            self._run_chain(output, epoch, step)
            output = None
        elif index in self._readers:
            counters.records_in += len(output or ())
        budget = self._environment.memory_budget
        if isinstance(operator, TimedOperator) and (fired := fire_due(operator, epoch, step, budget.state_part_bytes)):
            epoch.record_memory_load(estimate_batch_bytes(fired.batch) / budget.epoch_bytes, {plan.name: 1.0})
            if step.watermark_steps:
                step.watermark_steps.position_results(fired)
                output = concatenate_ordered([output, fired])
            else:
                output = append_fired_records(output, fired, index)
        if isinstance(operator, TimerOperator) and operator.state_type.has_processing_timers:
            if fired := operator.fire_processing_timers(step, budget.state_part_bytes):
                output = append_fired_records(output, fired, index)
            epoch.done.processing_due_ms += operator.find_next_processing_ms(step.processing_time_ms)
        if isinstance(operator, TableOperator):
            self._sender.send_messages(self._tables.build_messages(operator, index, epoch), epoch)
        self._sender.send_output(output, epoch, step)
        if epoch.command.is_checkpoint:
            start_s = time.monotonic()
            if isinstance(operator, StatefulOperator):
                upload_compaction = partial(self._uploader.upload_compaction, epoch.done.attempt)
                if not epoch.command.has_restores:
                    operator.store.end_lender_restores()
                allow_new_bases, may_compact = epoch.command.allow_new_bases, not epoch.command.defers_compaction
                for info, content in operator.store.checkpoint(allow_new_bases, upload_compaction, may_compact):
                    self._uploader.add_segment(epoch.done, info, content)
            elif isinstance(operator, SinkOperator) and (part := operator.take_output()):
                self._write_output(plan.name, part, epoch)
            epoch.done.checkpoint_s += time.monotonic() - start_s
        return step

    def finish_calls(self, task: FinishCallsTask) -> None:
        operator = self._environment.job.vertices[task.operator_index].implementation
        assert isinstance(operator, AsyncMapOperator)
        task.count_completed_calls()
        if task.calls:
            output = operator.finish_calls(task.calls)
            self._record_memory(estimate_batch_bytes(output.batch), task.epoch, task.operator_index)
            self._sender.send_output(output, task.epoch, task.calls.step)
        else:
            self._sender.send_output(None, task.epoch, self._create_step(task.operator_index, task.epoch))

    def finish_epoch(self, epoch: Epoch) -> None:
        """Report an epoch that every operator has processed."""
        if epoch.command.is_checkpoint and (letters := epoch.dead_letters):
            batch = Batch.from_records([letter.operator for letter in letters], time.time_ns() // 10**6, letters)
            self._write_output(DEAD_LETTER_OUTPUT, EncodedOutput(len(batch), encode_batch(batch)), epoch)
        if epoch.command.reports_loads or epoch.command.is_checkpoint:
            loads = epoch.meter.build_loads(
                epoch.plan, epoch.unreported_counts, self._environment.stores, epoch.command.reports_loads
            )
            epoch.done.loads = loads if epoch.command.reports_loads else self._size_changes.select_changes(loads)
            self._size_changes.record_report(epoch.done.loads)
        epoch.done.work_samples = epoch.sampler.take_samples(epoch.command.epoch)
        self._uploader.finish_epoch(epoch.done)

    def _create_step(self, index: int, epoch: Epoch) -> OperatorStep:
        watermark = epoch.command.watermarks.get(epoch.plan.operators[index].watermark_name, EpochWatermark())
        operators, edges = self._environment.graph.operators, epoch.plan.operators[index].outputs
        feeds_sink = any(operators[edge.operator_index].kind == "sink" for edge in edges)
        step = OperatorStep(index, watermark, self._locate_record, self._report_progress, feeds_sink=feeds_sink)
        step.marks_results = epoch.plan.operators[index].marks_results
        step.processing_time_ms = epoch.command.coordinator_time_ms
        return step

    def _call_operator(
        self, operator: Operator, records: OrderedBatch | None, task: ProcessTask, step: OperatorStep
    ) -> OrderedBatch | None:
        guard = self._create_guard(task.epoch, step, self._timer.measure_busy_s, records)
        token = fan_out_check.set(partial(guard.check_fan_out, step) if guard else None)
        try:
            return self._run_operator(operator, records, task, step)
        finally:
            fan_out_check.reset(token)

    def _create_guard(
        self, epoch: Epoch, step: OperatorStep, get_busy_s: Callable[[], float], records: OrderedBatch | None = None
    ) -> EpochGuard | None:
        step.expected_call_count = len(records or ())
        if not epoch.command.max_work_s:
            return None
        guard = EpochGuard(epoch, self._tasks, self._environment.memory_budget, get_busy_s)
        step.check_budget = guard.check_budget
        if records:
            guard.set_records(records)
        return guard

    def _run_chain(self, encoded: OrderedBatch, epoch: Epoch, source_step: OperatorStep) -> None:
        """The task of each operator in the chain then only sends its results."""

        def switch_operator(index: int) -> None:
            self._environment.marker.set_operator(epoch.plan.operators[index].name)
            if epoch.command.epoch != epoch.command.initial_epoch:
                self._timer.switch_counters(epoch.meter.counters[index])

        links = []
        for index in epoch.plan.operators[source_step.operator_index].chain_indexes:
            operator, step = self._environment.job.vertices[index].implementation, self._create_step(index, epoch)
            assert isinstance(operator, RecordMapOperator)
            links.append(ChainLink(operator, step, self._create_guard(epoch, step, self._timer.measure_busy_s)))
        reader = self._readers[source_step.operator_index]
        output = run_source_chain(encoded, reader, source_step, links, epoch, switch_operator)
        for link in links:
            inbox = self._tasks.inboxes[epoch.command.epoch, link.step.operator_index]
            inbox.chain_result = output if link is links[-1] else None, link.step

    def _locate_record(self, records: OrderedBatch, index: int) -> SourceLocation | None:
        if (position := records.locate_record(index)) is None:
            return None
        source_index, partition_index, offset = position
        source = self._environment.graph.sources[source_index]
        reader = list(self._readers.values())[source_index]
        return SourceLocation(source, reader.describe_partition(self._partitions[source][partition_index]), offset)

    def _prepare_cut(self, task: ProcessTask) -> CombinedCut | None:
        """Return the cut of the related sources. A source without one starts to read only now."""
        inbox = self._tasks.inboxes.pop((task.epoch.command.epoch, task.operator_index))
        if inbox.cut:
            confirmations = [decode_confirmation(chunk.layout) for chunk in inbox.broadcasts]
            horizon = find_ceiling_horizon([each.crossings for each in confirmations if each.crossings], inbox.cut.end)
            return inbox.cut.apply_confirmations([horizon, *(each.discovery_horizon for each in confirmations)])
        start_reading(self._readers, task.epoch, task.operator_index)
        return None

    def _send_steps(self, epoch: Epoch, index: int) -> None:
        command, plan = epoch.command, epoch.plan.operators[index]
        if plan.step_edges:
            content = encode_message(self._readers[index].build_steps(plan.name))
            for edge in plan.step_edges:
                messages = edge.build_broadcast(command.attempt, command.epoch, edge.operator_index, content)
                self._sender.send_messages(messages, epoch)

    def _take_input(self, task: ProcessTask) -> OrderedBatch | None:
        inbox = self._tasks.inboxes.pop((task.epoch.command.epoch, task.operator_index))
        if inbox.own_result:
            return concatenate_ordered(inbox.local_batches)
        return self._read_input(inbox, task.epoch, task.operator_index)

    def _read_input(self, inbox: Inbox, epoch: Epoch, index: int) -> OrderedBatch | None:
        plan, graph = epoch.plan.operators[index], self._environment.graph
        records = concatenate_ordered([*inbox.local_batches, *decode_chunks(inbox.chunks)])
        if records and plan.is_routed_by_key:
            epoch.meter.count_keys(plan.group, records.batch.keys, epoch.unreported_counts)
        elif records and plan.is_routed_evenly:
            epoch.meter.count_evenly(plan, len(records.batch), epoch.unreported_counts)
        if records and len(plan.origin_shares) > 1:
            for origin in plan.origin_shares:
                if origin in graph.sources:
                    count = count_source_records(records, graph.sources.index(origin))
                else:
                    count = count_fired_records(records, list(graph.operators_by_name).index(origin))
                plan.origin_shares[origin] = count / len(records)
        if len(inbox.chunks) > 1:
            self._record_memory(sum([len(buffer) for chunk in inbox.chunks for buffer in chunk.buffers]), epoch, index)
        return records

    def _run_operator(
        self, operator: Operator, records: OrderedBatch | None, task: ProcessTask, step: OperatorStep
    ) -> OrderedBatch | None:
        index, epoch, generation = step.operator_index, task.epoch, task.epoch.command.generation
        if isinstance(operator, StatefulOperator):
            operator.store.begin_epoch(epoch.command.epoch)
            if epoch.command.epoch == epoch.command.initial_epoch:
                for _ in operator.load_initial_state(epoch.plan.operators[index].owned):
                    self._report_progress()
        if isinstance(operator, TimedOperator) and self._counted_generations.get(index) != generation:
            self._counted_generations[index] = generation
            operator.reset_counts()
        if not records:
            return None
        if self._environment.graph.operators[index].kind != "map":
            records = records.sort_records()
        counters, budget = epoch.meter.counters[index], self._environment.memory_budget
        if isinstance(operator, SinkOperator):
            previous_bytes = operator.buffered_bytes
            operator.process_records(records, step)
            epoch.done.output_load += (operator.buffered_bytes - previous_bytes) / budget.epoch_bytes
            counters.records_in += 0 if operator.counts_published_records else len(records)
            return None
        with step.count_records(counters, len(records)):
            if isinstance(operator, StatefulOperator):
                return self._process_in_parts(operator, records, task, step)
            return operator.process_records(records, step)

    def _process_in_parts(
        self, operator: StatefulOperator, records: OrderedBatch, task: ProcessTask, step: OperatorStep
    ) -> OrderedBatch | None:
        index, epoch, outputs = step.operator_index, task.epoch, list[OrderedBatch | None]()
        own_key_groups = epoch.plan.operators[index].assigned
        batches = split_by_ownership(records, index, own_key_groups) if task.lacks_borrowed_values else (records, None)
        max_bytes = self._environment.memory_budget.state_part_bytes
        operator.max_written_bytes = 0
        for part in (
            part for each in batches if each for part in split_by_state_size(operator, each, index, max_bytes)
        ):
            outputs[-1:] = [_detach_output(operator, output) for output in outputs[-1:]]
            outputs.append(operator.process_records(part, step))
            step.loop_start_count += len(part)
        if operator.max_written_bytes:
            # No part is smaller than one value, so that does not count against the epoch's size.
            self._record_memory(operator.max_written_bytes - operator.store.max_value_bytes, epoch, index)
        return concatenate_ordered(outputs)

    def _record_memory(self, size_bytes: int, epoch: Epoch, index: int) -> None:
        load = size_bytes / self._environment.memory_budget.epoch_bytes
        epoch.record_memory_load(load, epoch.plan.operators[index].origin_shares)

    def _write_output(self, sink: str, part: EncodedOutput, epoch: Epoch) -> None:
        record_count, content, block_index = part
        checksum = xxhash.xxh3_64_intdigest(content)
        info = OutputInfo(sink, epoch.command.epoch, epoch.plan.part_index, record_count, checksum, block_index)
        self._uploader.add_output(epoch.done, info, content)
        self._publisher.add_part(OutputRef(info, content))


def _detach_output(operator: Operator, output: OrderedBatch | None) -> OrderedBatch | None:
    """A batch function may reuse the arrays that it has returned in its next call."""
    if output and operator.has_batch_function:
        return OrderedBatch(copy_result_batch(output.batch), output.positions, output.paths)
    return output
