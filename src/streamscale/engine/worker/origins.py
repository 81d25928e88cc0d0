"""Creates an epoch's records, from a source or from due windows and timers, and reports what is left."""

import math
import time
from collections.abc import Mapping

from streamscale.engine.operators.joins import JoinOperator
from streamscale.engine.operators.sessions import SessionOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.operators.timed import TimedOperator, build_due_ranges
from streamscale.engine.operators.window import WindowOperator
from streamscale.engine.sources.cut import CombinedCut
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.worker.plan import OperatorPlan
from streamscale.engine.worker.tasks import (
    Epoch,
)
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.protocol.worker import IdleRule
from streamscale.records.ordering import (
    OrderedBatch,
)

# With this fraction of the record limit, a source still keeps up while another has a far larger backlog.
_MIN_RECORD_LIMIT_FRACTION = 0.85


def fire_due(operator: TimedOperator, epoch: Epoch, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
    name, counters = epoch.plan.operators[step.operator_index].name, epoch.meter.counters[step.operator_index]
    previous_count, input_ms = counters.fired_count, step.watermark.input_ms

    def count_fired(count: int) -> None:
        counters.fired_count = previous_count + step.fired_count + count

    step.count_calls = count_fired
    start_s = time.monotonic()
    output = operator.fire_due(step, max_part_bytes)
    fired_at_s = time.monotonic()
    if output and step.marks_results:
        output.mark_results(slice(None), step.operator_index)
    step.firing_s += fired_at_s - start_s - step.search_s
    step.count_calls = None
    count_fired(0)
    due_times_ms, last_times_ms, counts = due_counts = operator.count_by_due_time(input_ms, step.watermark.lookahead_ms)
    epoch.done.due_ranges[name] = build_due_ranges(due_counts)
    step.search_s += time.monotonic() - fired_at_s
    next_index = int(due_times_ms.searchsorted(input_ms, "right"))
    origin = epoch.get_origin_report(name)
    origin.record_count = origin.total_count = step.fired_count
    origin.backlog_count = due_count = int(counts[:next_index].sum())
    if step.read_ahead_ms:
        firing_rate = epoch.meter.firing_rates[step.operator_index]
        firing_rate.add_epoch(step.fired_count, step.watermark.current.time_ms - step.watermark.previous_ms)
        if (end_index := int(due_times_ms.searchsorted(step.read_ahead_ms, "right"))) > next_index:
            timer_count, span_ms = int(counts[next_index:end_index].sum()), int(last_times_ms[end_index - 1]) - input_ms
            due_count += firing_rate.estimate_fired_count(timer_count, span_ms)
    counters.due_count = due_count
    if isinstance(operator, WindowOperator | SessionOperator | JoinOperator):
        epoch.done.window_inputs[name] = step.window_record_count, step.late_count
    if isinstance(operator, WindowOperator):
        has_next = next_index < len(counts) and input_ms != NO_WATERMARK_MS
        counters.window_s = operator.slide_ms / 1000
        counters.next_firing_in_s = (int(due_times_ms[next_index]) - input_ms) / 1000 if has_next else None
        counters.next_firing_count = int(counts[next_index]) if has_next else 0
    return output


def start_reading(readers: Mapping[int, SourceReader], epoch: Epoch, operator_index: int) -> None:
    reader, plan = readers[operator_index], epoch.plan.operators[operator_index]
    record_limit = max(1, round(epoch.command.record_limits[plan.name] * _compute_load_weight(reader, epoch, plan)))
    if max_unread_count := epoch.command.max_unread_count:
        # With equal limits, the source with the most traffic would catch up last (journal/wide-catch-up.md).
        fraction = sum(map(_count_unread_records, readers.values())) / max_unread_count
        record_limit = math.ceil(record_limit * min(1.0, max(_MIN_RECORD_LIMIT_FRACTION, fraction)))
    if plan.name in epoch.command.paused_sources:
        record_limit = 0
    reader.defers_decoding = bool(plan.chain_indexes)
    reader.set_coordinator_time_ms(epoch.command.coordinator_time_ms)
    reader.start_epoch(epoch.command.epoch, record_limit, epoch.command.idle_rules.get(plan.name, IdleRule()))
    discover_partitions(reader, epoch, operator_index)


def discover_partitions(reader: SourceReader, epoch: Epoch, operator_index: int) -> None:
    plan = epoch.plan.operators[operator_index]
    if names := reader.discover_partitions(bool(plan.owned[0])):
        epoch.done.discovered_partitions[plan.name] = names


def read_source(
    reader: SourceReader, epoch: Epoch, step: OperatorStep, combined: CombinedCut | None
) -> OrderedBatch | None:
    done, plan, cut = epoch.done, epoch.plan.operators[step.operator_index], reader.cut_epoch(combined)
    step.dead_letters += cut.dead_letters
    if cut.offsets:
        done.offsets[plan.name] = cut.offsets
    read_count = len(cut.records or ()) + len(cut.dead_letters)
    done.total_records_read += read_count
    origin = epoch.get_origin_report(plan.name)
    origin.record_count, origin.total_count = (
        math.ceil(read_count / _compute_load_weight(reader, epoch, plan)),
        read_count,
    )
    if cut.is_limited:
        origin.backlog_count = max(1, _count_unread_records(reader))
        done.unread_count += origin.backlog_count
        epoch.meter.counters[step.operator_index].backpressured_s += epoch.duration_s * len(plan.subtask_indexes)
    done.source_times[plan.name] = reader.report_time()
    if epoch.command.is_checkpoint and (states := reader.take_states()):
        done.partition_states[plan.name] = states
    if (since_s := reader.get_unread_since_s()) is not None:
        done.unread_since_s = since_s if done.unread_since_s is None else min(since_s, done.unread_since_s)
    return cut.records


def _compute_load_weight(reader: SourceReader, epoch: Epoch, plan: OperatorPlan) -> float:
    """Partitions are indivisible, so a worker can own far more than its share: one of 15 workers reads 2 of 16."""
    weight = plan.load_weight * (1.0 if plan.owned is plan.assigned else reader.compare_partition_count(plan.assigned))
    return max(weight, reader.get_partition_fraction() * epoch.plan.count_workers(plan.group)) or 1.0


def _count_unread_records(reader: SourceReader) -> int:
    return round(sum(map(reader.get_backlog, reader.partitions)))
