"""Publishes committed output to external systems. See journal/sink-cursors.md."""

import dataclasses
import inspect
import math
import secrets
import sys
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np

from streamscale.api.connectors import (
    CursorsLostError,
    DeadLetter,
    OutputPart,
    PreviousOutput,
    RejectedRecordsError,
    RestorePendingError,
    Sink,
    SinkBehindError,
    Source,
)
from streamscale.api.context import get_context
from streamscale.api.custom_publication import CustomPublication, RepetitionProgress
from streamscale.api.record_indexes import attach_record_indexes
from streamscale.api.sink_repair import (
    DEFERRAL_REASON,
    KEEP_PREFIX,
    LEGACY_TERM_NAME,
    WITHDRAW_PREFIX,
    RepairRequiredError,
    format_rewind_command,
    get_dead_letter_variable,
    list_rewind_names,
)
from streamscale.backoff import compute_backoff_s
from streamscale.checkpoint.identity import load_cluster_id
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.reader import read_output
from streamscale.checkpoint.receipts import DestinationPeriod, SinkReceipt
from streamscale.checkpoint.recent_output import RecentOutput, find_output
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors.atomic_sink import AtomicSink, register_active_part
from streamscale.connectors.postgres.errors import EmptyTableError
from streamscale.connectors.postgres.sink import PostgresSink, find_database_id
from streamscale.connectors.rejections import InvalidValuesError
from streamscale.engine.publishing.call_buffer import CallBuffer, UnidentifiedRecordError
from streamscale.engine.publishing.destination_monitor import DestinationMonitor, find_loss, start_thread
from streamscale.engine.publishing.moved_output import (
    must_skip_moved_output,
    require_move_consent,
    require_refill_consent,
)
from streamscale.engine.publishing.rejection_history import RejectedIndexes, find_rejected_indexes, format_part_name
from streamscale.engine.publishing.rewind_plan import find_unrepeated_terms
from streamscale.engine.worker.dead_letters import complete_dead_letter
from streamscale.error_messages import get_error_message
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.batch import Array, Batch
from streamscale.records.encoding import decode_batch
from streamscale.redaction import mark_private, reveal_text
from streamscale.storage.base import ObjectNotFoundError, ObjectStore
from streamscale.submission.program import format_job_traceback

_FIRST_RETRY_DELAY_S = 0.25
_MAX_RETRY_DELAY_S = 4.0
# Bounds the time of one search for rejected records. A part with more takes several checkpoints.
_MAX_REJECTION_COUNT = 2000
_SEARCH_WAIT_S = 2.0
# A report during a publication separates its busy time from its records in the metrics, so only a long one sends any.
_PROGRESS_DELAY_S = 15.0
# Of a queued part without content, at which the repetition for a sink without new output starts and ends.
_PLACEHOLDER_INDEX = -1


class _SearchFailedError(Exception):
    """It fails the attempt, so that a new worker verifies the destination again."""


class Repetition(NamedTuple):
    """Output that a sink has asked for again. The sink asks only once, so this outlives the attempt."""

    error: SinkBehindError
    last_epoch: int
    is_refill: bool = False  # of an empty table


class Publisher:
    """One attempt's queue of output parts, in epoch order."""

    def __init__(
        self,
        job_name: str,
        key_group_count: int,
        sinks: Mapping[str, Sink],
        store: ObjectStore,
        lineage: Lineage,
        request_checkpoint: Callable[[], None],
        repetitions: dict[str, Repetition],
        report_progress: Callable[[], None] = lambda: None,
        sources: Mapping[str, Source] = {},
    ) -> None:
        """repetitions has the worker's unfinished ones, by sink."""
        self.stall_reason = ""
        # Why the latest publish_next call did not publish its part, if the cause was rejected records.
        self.is_rejecting = self.is_committing_dead_letters = False
        # Whether no other sink's output can end the failure of that call.
        self.has_independent_failure = False
        self._must_defer_dead_letters: Callable[[], bool] = lambda: False
        self._has_shared_database: Callable[[], bool] = lambda: False  # with another sink of the job
        self.receipts: Mapping[str, SinkReceipt] = {}  # see Commit
        # The results of the latest publish_next or verify_idle_sinks call, for PartPublished and OutputLost.
        self.new_receipt: tuple[str, SinkReceipt] | None = None
        self.lost_since_s = math.inf
        self._own_receipts: dict[str, SinkReceipt] = {}  # by sink: the latest new_receipt, which may be unannounced
        self._job_name = job_name
        self._key_group_count = key_group_count
        self._sinks = sinks
        self._sources = sources
        self._store = store
        self._lineage = lineage
        self._request_checkpoint = request_checkpoint
        self._report_progress = report_progress
        self.committed_epoch = self.publish_epoch = 0
        self._verified_sinks: set[str] = set()
        self._parts: list[OutputRef] = []
        self._repetitions = repetitions
        self._incidents: set[tuple[str, str]] = set()  # the sink and the ID of each SinkBehindError
        self._search: tuple[SinkBehindError, Future[RecentOutput]] | None = None  # for the parts to publish again
        self._inherited_infos: set[OutputInfo] = set()  # an earlier attempt may have started to publish these parts
        self._repeated_infos: set[OutputInfo] = set()  # the queued parts that a search found
        # By sink: the last epoch of its latest repetition, and what replaces its receipt up to that epoch.
        self._repetition_receipts: dict[str, tuple[int, SinkReceipt]] = {}
        self._repetition_progress: dict[str, RepetitionProgress] = {}  # by sink
        self._continued_sinks: set[str] = set()  # their destination had earlier output, possibly at another address
        self._stored_epochs: dict[str, int] = {}  # by sink; see DestinationPeriod
        self._departures: dict[str, DestinationPeriod | None] = {}  # by sink; see SinkReceipt.find_departure
        self._rejection_searches: dict[str, Future[RejectedIndexes]] = {}  # by sink
        self._first_output_searches: dict[str, Future[RecentOutput]] = {}  # by sink
        self._monitors: dict[str, DestinationMonitor] = {}  # by sink, since its latest part
        self._unavailable_epoch = 0  # the latest search has reported that output up to it may be gone
        # The records that are left out, once the checkpoint with their dead letters is committed.
        self._rejected_indexes_by_part: dict[OutputInfo, list[int]] = {}
        self._dead_letters: list[DeadLetter] = []
        self._dead_letter_epoch = 0
        self.retry_at_s = 0.0
        self._failure_count = 0

    @cached_property
    def _cluster_id(self) -> str:
        return self._lineage.job_id or load_cluster_id(self._store)

    @property
    def _rejected_indexes(self) -> list[int]:
        """Of the oldest part. A repetition can queue older ones before it is published."""
        return self._rejected_indexes_by_part.setdefault(self._parts[0].info, [])

    def add_part(self, part: OutputRef) -> None:
        if part.info.sink in self._sinks:
            self._monitors.pop(part.info.sink, None)
            self._parts.append(part)
            self._parts.sort(key=lambda queued: queued.info.epoch)

    def add_inherited_part(self, part: OutputRef) -> None:
        self._inherited_infos.add(part.info)
        self.add_part(part)

    def verify_idle_sinks(self) -> None:
        """Start a repetition for each sink that has lost output but has none to publish. One worker does it."""
        if not self._repeated_infos:
            self.lost_since_s = math.inf
        for name, receipt in self.receipts.items():
            is_responsible = 0 in get_context().subtask_indexes.get(name, ())
            is_idle = self.get_due_time_s() == math.inf and all(part.info.sink != name for part in self._parts)
            if not (is_responsible and is_idle and name in self._sinks):
                continue
            placeholder = OutputRef(OutputInfo(name, receipt.epoch, _PLACEHOLDER_INDEX, 0, 0), b"")
            verify = partial(self._verify_destination, placeholder, receipt)
            error = self._monitors.setdefault(name, DestinationMonitor()).poll_loss(verify)
            if not error or receipt.epoch > self.publish_epoch:
                continue
            if self._unavailable_epoch < self._get_receipt(name, receipt.epoch).epoch:
                self._add_repetition(name, error, receipt.epoch)
                self.add_part(placeholder)
        for name, monitor in self._monitors.items():
            if monitor.is_restore_pending and 0 in get_context().subtask_indexes.get(name, ()):
                self._report_total_loss(name)

    def find_database_id(self) -> str | None:
        """Return None unless the only sink is known to write to PostgreSQL."""
        with suppress(Exception):  # The sink reports its error when it publishes.
            (sink,) = self._sinks.values()
            return find_database_id(sink)
        return None

    def queue_lost_output(self) -> bool:
        """Verify the destinations at once, for another sink's rejected records. Return whether output is missing."""
        if self._search or self._repeated_infos:
            return bool(self._search)  # The epochs of queued parts order them among those of other sinks.
        is_missing = False
        for name, announced in self.receipts.items():
            own = self._own_receipts.get(name, announced)
            is_newer = own.epoch > announced.epoch and own.destination_id == announced.destination_id
            receipt = own if is_newer else announced
            if receipt.epoch > self.publish_epoch:
                continue
            placeholder = OutputRef(OutputInfo(name, receipt.epoch, _PLACEHOLDER_INDEX, 0, 0), b"")
            error = find_loss(partial(self._verify_needed_destination, placeholder, receipt))
            if error and self._unavailable_epoch < self._get_receipt(name, receipt.epoch).epoch:
                is_missing = True
                if isinstance(error, SinkBehindError) and self.get_due_time_s() == math.inf:
                    self._add_repetition(name, error, receipt.epoch)
                    self.add_part(placeholder)
            self._report_progress()
        return is_missing

    def take_dead_letters(self, checkpoint_epoch: int) -> list[DeadLetter]:
        """Return the dead letters that the caller must add to the checkpoint."""
        letters, self._dead_letters = self._dead_letters, []
        if letters:
            self._dead_letter_epoch = checkpoint_epoch
        return letters

    def get_due_time_s(self) -> float:
        """Return the monotonic time from which publish_next may be called."""
        return self.retry_at_s if self._parts and self._parts[0].info.epoch <= self.publish_epoch else math.inf

    def get_next_part_info(self) -> OutputInfo:
        return self._parts[0].info

    def publish_next(
        self,
        must_defer_dead_letters: Callable[[], bool] = lambda: False,
        has_shared_database: Callable[[], bool] = lambda: False,
    ) -> int | None:
        """Try to publish the oldest part. Return its epoch if that epoch is now complete."""
        info, self.new_receipt = self._parts[0].info, None
        self.is_rejecting = self.is_committing_dead_letters = False
        self.has_independent_failure = _is_builtin_sink(self._sinks[info.sink])
        self._must_defer_dead_letters, self._has_shared_database = must_defer_dead_letters, has_shared_database
        if not self._repeated_infos:
            self.lost_since_s = math.inf
        try:
            is_published = self._publish_oldest_part()
        except _SearchFailedError:
            raise
        except Exception as error:
            if isinstance(error, RestorePendingError):
                self._report_total_loss(info.sink)
            if isinstance(error, RepairRequiredError):
                self.stall_reason = f"sink {info.sink!r} {error}"
            else:
                details = f"{get_error_message(error)}\n{format_job_traceback(error)}"
                self.stall_reason = f"sink {info.sink!r} cannot publish: {details}"
            self._failure_count += 1
            delay_s = compute_backoff_s(self._failure_count, _FIRST_RETRY_DELAY_S, _MAX_RETRY_DELAY_S)
            self.retry_at_s = time.monotonic() + delay_s
            return None
        self._failure_count = 0
        if not is_published:
            self.is_committing_dead_letters = True
            self.stall_reason = f"sink {info.sink!r} is committing its rejected records as dead letters"
            self.retry_at_s = time.monotonic() + _FIRST_RETRY_DELAY_S
            self._request_checkpoint()
            return None
        self.stall_reason, self.has_independent_failure = "", False
        self._rejected_indexes_by_part.pop(self._parts[0].info, None)
        self._repeated_infos.discard(self._parts[0].info)
        epoch = self._parts.pop(0).info.epoch  # It precedes that of info if lost parts were queued.
        if self._parts and self._parts[0].info.epoch == epoch:
            return None
        for sink, (cause, last_epoch, _) in list(self._repetitions.items()):
            if last_epoch <= epoch and (sink, cause.incident_id) in self._incidents:
                del self._repetitions[sink]
        return epoch

    def _publish_oldest_part(self, are_parents_verified: bool = False) -> bool:
        """Return False if dead letters must be committed first: a published part does not report them again."""
        if self._search:
            self._queue_repeated_parts(*self._search)
        if self._dead_letters or self._dead_letter_epoch > self.committed_epoch:
            return False
        try:
            part = self._build_part(self._parts[0].info, self._load_batch(self._parts[0]))
        except ObjectNotFoundError:
            self._restart_repetition(self._parts[0].info)
            raise
        if self._dead_letters:
            return False
        sink = self._sinks[part.sink]
        destination_id = sink.get_receipt_destination_id()
        part.previous = self._get_previous_output(part, destination_id)
        if part.sink not in self._verified_sinks:
            self._verify_cursors(part)
            self._verified_sinks.add(part.sink)
            part.previous = self._get_previous_output(part, destination_id)  # The cursors may have shown a return.
        if (previous := part.previous) and not previous.is_same_destination and part.sink in self._continued_sinks:
            # A copy can be from before the previous destination's latest period.
            part.previous = previous._replace(first_epoch=min(previous.first_epoch, self._stored_epochs[part.sink]))
        repetition = self._repetitions.get(part.sink)
        if repetition and (part.sink, repetition.error.incident_id) not in self._incidents:
            if repetition.is_refill and part.part_index == _PLACEHOLDER_INDEX and not self._list_cursors(part):
                require_refill_consent(part, is_empty=True)
            self._start_search(part, repetition.error)
            return self._publish_oldest_part()
        if part.part_index == _PLACEHOLDER_INDEX:
            return True
        key_groups, buffer = np.unique(part.key_groups), None
        if not _is_builtin_sink(sink):
            if _allows_dead_letters(part.sink, part.epoch):
                self._omit_earlier_rejections(part)  # One of several destinations may accept a dead letter.
            part = dataclasses.replace(part, batch=attach_record_indexes(part.batch))
        indexes = np.delete(np.arange(len(part.batch)), self._rejected_indexes if len(part.batch) else [])
        if self._rejected_indexes:
            part = dataclasses.replace(part, batch=part.batch.take(indexes), key_groups=part.key_groups[indexes])
        try:
            if len(indexes) or destination_id:
                if _is_builtin_sink(sink):
                    sink.publish(part)
                else:
                    self._call_custom_sink(part, buffer := CallBuffer(part), key_groups)
                sink.record_publication(part)
        except RejectedRecordsError as error:
            if self._omit_earlier_rejections(part):
                return self._publish_oldest_part()
            if self._is_part_of_other_worker():
                return True  # That worker commits the dead letters.
            self.has_independent_failure = isinstance(error, InvalidValuesError)
            reasons = _convert_reasons(buffer, error.reasons)
            must_defer = self._must_defer_dead_letters()  # It also queues the lost output that the records may need.
            is_final = are_parents_verified or self.has_independent_failure or not self._has_shared_database()
            if _allows_dead_letters(part.sink, part.epoch) and not (must_defer or is_final):
                # Another worker may have repeated the parents between the rejection and their verification.
                self.has_independent_failure = _is_builtin_sink(sink)
                return self._publish_oldest_part(are_parents_verified=True)
            self._reject_records(part, indexes, reasons, must_defer)
            return False
        except SinkBehindError as error:
            if isinstance(error, CursorsLostError | EmptyTableError):
                if isinstance(error, EmptyTableError):
                    self._report_total_loss(part.sink)
                require_refill_consent(part, isinstance(error, EmptyTableError))
            if (part.sink, error.incident_id) in self._incidents:
                raise
            self._add_repetition(part.sink, error, part.epoch)
            return self._publish_oldest_part()
        self._record_receipt(part, destination_id)
        return True

    def _call_custom_sink(self, part: OutputPart, buffer: CallBuffer, key_groups: Array) -> None:
        sink, info = self._sinks[part.sink], self._parts[0].info
        is_repetition = part.epoch <= self._repetition_receipts.get(part.sink, (0, None))[0]
        publication = CustomPublication(
            part.part_index,
            key_groups,
            sink,
            sink.get_receipt_destination_id(),
            self._repetition_progress[part.sink] if is_repetition else None,
            info in self._inherited_infos or info in self._repeated_infos,
            buffer.add_call,
            [] if part.previous else None,
        )
        with register_active_part(part := dataclasses.replace(part, custom_publication=publication)):
            _require_synchronous_call(sink.publish, part)
        buffer.write_calls()
        for call in publication.deferred_calls or ():
            call()

    def _add_repetition(self, sink: str, error: SinkBehindError, last_epoch: int) -> None:
        previous = self._repetitions.get(sink, Repetition(error, 0))
        merged = SinkBehindError(min(error.first_epoch, previous.error.first_epoch), error.incident_id)
        self._repetitions[sink] = Repetition(
            merged, max(last_epoch, previous.last_epoch), isinstance(error, EmptyTableError)
        )
        self._verified_sinks.discard(sink)  # It may also have lost a rewind.

    def _report_total_loss(self, sink: str) -> None:
        """Lower lost_since_s to the destination's first output, once a thread has found that in the log."""
        if sink not in self._first_output_searches:
            receipt = self.receipts.get(sink, SinkReceipt())
            epochs = range(receipt.find_earliest_epoch(), receipt.epoch + 1)
            self._first_output_searches[sink] = start_thread(
                lambda: find_output(self._store, self._job_name, sink, epochs, stops_at_first=True)
            )
        if (search := self._first_output_searches[sink]).done():
            if search.exception():
                del self._first_output_searches[sink]
            else:
                self.lost_since_s = min(self.lost_since_s, search.result().covered_until_s)

    def _verify_destination(self, placeholder: OutputRef, receipt: SinkReceipt) -> None:
        part, sink = self._build_part(placeholder.info, None), self._sinks[placeholder.info.sink]
        part.previous = self._describe_receipt(receipt, destination_id := sink.get_receipt_destination_id())
        sink.verify_previous_output(part)
        if isinstance(sink, PostgresSink) and destination_id != receipt.destination_id:
            stored_epoch = max(PostgresSink.list_cursors(sink, part).values(), default=0)
            if (departure := receipt.find_departure(stored_epoch)) and departure.previous_part_indexes:
                returned = receipt.build_return_receipt(departure, destination_id, part.epoch)
                part.previous = self._describe_receipt(returned, destination_id)
                sink.verify_previous_output(part)

    def _verify_needed_destination(self, placeholder: OutputRef, receipt: SinkReceipt) -> None:
        """Unlike an idle sink's periodic verification, this one waits for a restore only as long as a write does."""
        try:
            self._verify_destination(placeholder, receipt)
        except RestorePendingError:
            if not isinstance(sink := self._sinks[placeholder.info.sink], PostgresSink):
                raise
            part = self._build_part(placeholder.info, None)
            part.previous = self._describe_receipt(receipt, sink.get_receipt_destination_id())
            sink.verify_before_write(part)

    def _restart_repetition(self, missing: OutputInfo) -> None:
        """Output retention can delete a repeated part after the search. The next search reports that."""
        if missing in self._repeated_infos:
            infos = {info for info in self._repeated_infos if info.sink == missing.sink}
            self._parts = [part for part in self._parts if part.info not in infos]
            self._repeated_infos -= infos
            last_epoch, receipt = self._repetition_receipts[missing.sink]
            error = SinkBehindError(receipt.epoch or receipt.first_epoch, secrets.token_hex(8))
            self._repetitions[missing.sink] = Repetition(error, last_epoch)

    def _get_receipt(self, sink: str, epoch: int) -> SinkReceipt:
        """Return the announced receipt or, until that shows a return in epoch, the one of the earlier destination."""
        if not (destination_id := self._sinks[sink].get_receipt_destination_id()):
            return SinkReceipt()
        receipt = self.receipts.get(sink, SinkReceipt())
        if destination_id != receipt.destination_id and (departure := self._departures.get(sink)):
            return_epoch = max(epoch, self._repetition_receipts.get(sink, (0, None))[0])
            return receipt.build_return_receipt(departure, destination_id, return_epoch)
        return receipt

    def _get_previous_output(self, part: OutputPart, destination_id: str) -> PreviousOutput | None:
        last_epoch, repeated = self._repetition_receipts.get(part.sink, (0, None))
        receipt = repeated if part.epoch <= last_epoch else self._get_receipt(part.sink, part.epoch)
        return self._describe_receipt(receipt, destination_id)

    def _describe_receipt(self, receipt: SinkReceipt | None, destination_id: str) -> PreviousOutput | None:
        if not destination_id:
            return None
        if not (receipt and receipt.destination_id):
            receipt = SinkReceipt(first_epoch=receipt.first_epoch if receipt else 0)
        term_id, is_same = self._lineage.get_term_id(receipt.epoch), receipt.destination_id == destination_id
        return PreviousOutput(term_id, receipt.epoch, receipt.part_indexes, receipt.first_epoch, is_same)

    def _record_receipt(self, part: OutputPart, destination_id: str) -> None:
        first_epoch, periods = part.epoch, list[DestinationPeriod]()
        announced = self.receipts.get(part.sink, SinkReceipt())
        if part.previous and (part.previous.is_same_destination or part.sink in self._continued_sinks):
            current = self._get_receipt(part.sink, part.epoch)
            first_epoch = current.first_epoch
            periods += current.periods[len(announced.periods) :]
        elif part.previous:
            periods.append(announced.build_next_period(part.epoch, self._stored_epochs[part.sink]))
            first_epoch = periods[0].first_whole_epoch
        table_id = _get_table_id(self._sinks[part.sink])
        receipt = SinkReceipt(part.epoch, (part.part_index,), destination_id, first_epoch, tuple(periods), table_id)
        if part.sink in self._repetition_receipts:
            last_epoch, repeated = self._repetition_receipts[part.sink]
            self._repetition_receipts[part.sink] = last_epoch, repeated.merge_receipt(receipt)
        # A repetition includes other workers' parts of the epoch that is being published, which have no receipt yet.
        infos = (each.info for each in self._parts if each.info.epoch == part.epoch)
        if any(info not in self._repeated_infos and info.part_index != _PLACEHOLDER_INDEX for info in infos):
            self.new_receipt = part.sink, receipt
            self._own_receipts[part.sink] = receipt

    def _is_part_of_other_worker(self) -> bool:
        """Return whether the oldest part is a repeated one of the epoch that workers are publishing."""
        info = self._parts[0].info
        if any(part.info.part_index == _PLACEHOLDER_INDEX for part in self._parts):
            receipt = self.receipts.get(info.sink, SinkReceipt())
            is_published = info.epoch != receipt.epoch or info.part_index in receipt.part_indexes
            if is_published or info.epoch != self.publish_epoch:
                return False
        return info in self._repeated_infos and info.epoch == self._repetition_receipts[info.sink][0]

    def _omit_earlier_rejections(self, part: OutputPart) -> bool:
        """Leave out the records of part that are dead letters already. Return whether there were any."""
        info = self._parts[0].info
        if info not in self._inherited_infos and info not in self._repeated_infos:
            return False
        if part.sink not in self._rejection_searches:
            self._rejection_searches[part.sink] = start_thread(
                lambda: find_rejected_indexes(self._store, part.job_name, part.sink, part.epoch)
            )
        if not wait([search := self._rejection_searches[part.sink]], _SEARCH_WAIT_S).done:
            raise TimeoutError("it rejects records, and the log is being searched for their dead letters")
        if search.exception():
            del self._rejection_searches[part.sink]
        indexes = search.result().get(format_part_name(part.epoch, part.part_index), set())
        self._rejected_indexes.extend(added := indexes.difference(self._rejected_indexes))
        return bool(added)

    def _start_search(self, part: OutputPart, error: SinkBehindError) -> None:
        sink, receipt = self._sinks[part.sink], self._get_receipt(part.sink, part.epoch)
        cursors = self._list_cursors(part).values()
        rewound_epoch = max(cursors, default=error.first_epoch) or receipt.first_epoch
        if not any(cursors) and rewound_epoch <= receipt.first_epoch:
            rewound_epoch = receipt.find_earliest_epoch()
        error = SinkBehindError(min(error.first_epoch, rewound_epoch), error.incident_id)
        self._incidents.add((part.sink, error.incident_id))
        # If a repetition is interrupted by another, part is an earlier one than the worker's own.
        last_epoch = max(part.epoch, self._repetition_receipts.get(part.sink, (0, None))[0])
        stored_epoch = error.first_epoch if any(cursors) or error.first_epoch > receipt.first_epoch else 0
        start = SinkReceipt(stored_epoch, (), sink.get_receipt_destination_id(), receipt.first_epoch)
        self._repetition_receipts[part.sink] = last_epoch, start
        self._repetition_progress[part.sink] = RepetitionProgress(stored_epoch, {})
        self._rejection_searches.pop(part.sink, None)
        epochs = range(error.first_epoch, part.epoch + 1)
        self._search = error, start_thread(lambda: find_output(self._store, part.job_name, part.sink, epochs))

    def _queue_repeated_parts(self, error: SinkBehindError, search: Future[RecentOutput]) -> None:
        if not wait([search], _SEARCH_WAIT_S).done:
            raise TimeoutError(f"{error}, and the log is being searched for it")
        sink, self._search = self._parts[0].info.sink, None
        if failure := search.exception():
            raise _SearchFailedError(f"sink {sink!r}: {error}, and the log cannot be read: {failure}") from failure
        parts, expired_epoch, self.lost_since_s, gaps = search.result()
        self._unavailable_epoch = max(expired_epoch, self._parts[0].info.epoch if gaps else 0)
        if gaps and not _allows_dead_letters(sink, self._parts[0].info.epoch):
            self._incidents.remove((sink, error.incident_id))  # The retry searches again.
            raise RepairRequiredError(
                f"cannot publish its output from epoch {error.first_epoch} again: {gaps[0]}. Restore that object, or "
                f"skip its output with {self._format_dead_letter_command(sink)}"
            )
        parts = self._get_receipt(sink, self._parts[0].info.epoch).select_own_output(parts, error.first_epoch)
        try:
            parts = self._remove_moved_output(sink, parts, error.first_epoch)
        except Exception:
            self._incidents.remove((sink, error.incident_id))
            raise
        self._dead_letters += [DeadLetter(f"{error}, and {gap}", None, operator=sink) for gap in gaps]
        queued_infos = {part.info for part in self._parts}
        parts = [part for part in parts if part.info not in queued_infos]
        self._repeated_infos.update(part.info for part in parts)
        self._parts = sorted(parts + self._parts, key=lambda part: part.info.epoch)
        if expired_epoch >= max(1, error.first_epoch):
            reason = f"{error}, and output retention has deleted it up to epoch {expired_epoch}"
            self._dead_letters.append(DeadLetter(reason, None, operator=sink))

    def _remove_moved_output(self, sink: str, parts: list[OutputRef], stored_epoch: int) -> list[OutputRef]:
        """Return the parts to repeat. The user decides on those that may have gone to another table or destination."""
        receipt, handover = self.receipts.get(sink, SinkReceipt()), self._lineage.sink_handovers.get(sink)
        table_id = "" if self._departures.get(sink) else _get_table_id(self._sinks[sink])
        if change := receipt.find_table_change(table_id):
            last_epoch, indexes = change
            moved = [
                each
                for each in parts
                if (info := each.info).epoch < last_epoch or (info.epoch == last_epoch and info.part_index in indexes)
            ]
            is_missing = bool(moved) and not self._has_parts(sink, last_epoch, indexes)
        elif handover and not receipt.is_needed_by_workers():  # After release 0.4, only another sink has published.
            last_epoch = handover.published_epoch
            moved = [each for each in parts if stored_epoch < each.info.epoch <= last_epoch]
            is_missing = bool(moved)
        else:
            return parts
        if not (is_missing and must_skip_moved_output(self._job_name, sink, last_epoch)):
            return parts
        self._unavailable_epoch = max(self._unavailable_epoch, last_epoch)
        moved_infos = {each.info for each in moved}
        return [each for each in parts if each.info not in moved_infos]

    def _has_parts(self, sink: str, epoch: int, part_indexes: tuple[int, ...]) -> bool:
        part = self._build_part(OutputInfo(sink, epoch, _PLACEHOLDER_INDEX, 0, 0), None)
        part.previous = PreviousOutput(part.term_id, epoch, part_indexes, 0, is_same_destination=True)
        try:
            self._sinks[sink].verify_previous_output(part)
        except (SinkBehindError, RestorePendingError):
            return False
        return True

    def _load_batch(self, reference: OutputRef) -> Batch | None:
        """Return None for a placeholder, and for a part that cannot be decoded and is replaced by a dead letter."""
        if (info := reference.info).part_index == _PLACEHOLDER_INDEX:
            return None
        content = read_output(self._store, reference)
        try:
            return decode_batch(content)
        except (TypeError, ValueError, RecursionError) as error:
            reason = f"cannot decode {info.record_count} records of epoch {info.epoch}: {error}"
        if not (self._rejected_indexes or self._omit_earlier_rejections(self._build_part(info, None))):
            if not _allows_dead_letters(info.sink, info.epoch):
                raise RepairRequiredError(f"{reason}. To skip them, run {self._format_dead_letter_command(info.sink)}")
            self._rejected_indexes.append(0)
            self._dead_letters.append(
                DeadLetter(reason, None, format_part_name(info.epoch, info.part_index), 0, info.sink)
            )
        return None

    def _format_dead_letter_command(self, sink: str) -> str:
        return f"`streamscale repair-sink {self._job_name} {sink} --dead-letter {self.committed_epoch}`"

    def _build_part(self, info: OutputInfo, batch: Batch | None) -> OutputPart:
        batch = Batch.from_records([], 0, []) if batch is None else batch
        return OutputPart(
            self._job_name,
            info.sink,
            info.epoch,
            info.part_index,
            batch,
            get_key_groups(hash_keys(batch.keys)[0], self._key_group_count),
            self._cluster_id,
            self._lineage.get_term_id(info.epoch),
            _MAX_REJECTION_COUNT if _allows_dead_letters(info.sink, info.epoch) else 1,
            report_progress=partial(self._report_late_progress, time.monotonic() + _PROGRESS_DELAY_S),
            known_term_ids=tuple(term.term_id for term in self._lineage.terms),
        )

    def _report_late_progress(self, first_report_s: float) -> None:
        if time.monotonic() >= first_report_s:
            self._report_progress()

    @cached_property
    def _last_epochs(self) -> dict[str, int]:
        """By term ID."""
        term_ends = [*(term.first_epoch - 1 for term in self._lineage.terms), sys.maxsize]
        return {self._lineage.get_term_id(epoch): epoch for epoch in term_ends}

    def _list_cursors(self, part: OutputPart) -> dict[str, int]:
        """Return the sink's cursors, without the lost commits whose output the user keeps."""
        cursors, names = dict(self._sinks[part.sink].list_cursors(part)), list_rewind_names(part.sink)
        kept_terms = [term for term in cursors if KEEP_PREFIX + (term or LEGACY_TERM_NAME) in names]
        return cursors | {term: min(cursors[term], self._last_epochs.get(term, 0)) for term in kept_terms}

    def _verify_cursors(self, part: OutputPart) -> None:
        """Raise if the sink has output that the job's log does not have, unless the user asked to rewind it."""
        sink, last_epochs = self._sinks[part.sink], self._last_epochs
        cursors = self._list_cursors(part)
        first_epoch = max(1, part.previous.first_epoch if part.previous else 0)
        stored_epoch = max((epoch for epoch in cursors.values() if epoch < part.epoch), default=0)
        self._stored_epochs[part.sink] = stored_epoch
        receipt = self.receipts.get(part.sink, SinkReceipt())
        if any(cursors.values()) or not isinstance(sink, PostgresSink):
            self._departures.setdefault(part.sink, receipt.find_departure(stored_epoch))
        else:
            self._departures.setdefault(part.sink, receipt.find_departure_by_id(sink.get_receipt_destination_id()))
        if first_epoch <= stored_epoch or receipt.has_own_epoch(stored_epoch):
            self._continued_sinks.add(part.sink)
        if ahead := {term: epoch for term, epoch in cursors.items() if epoch > last_epochs.get(term, 0)}:
            self._rewind_sink(part, ahead, last_epochs)
        handover = self._lineage.sink_handovers.get(part.sink)
        is_handed_over = handover and part.epoch <= handover.last_epoch and self._parts[0].info in self._inherited_infos
        if handover and is_handed_over and self._is_new_destination(part.sink, cursors, handover.published_epoch):
            require_move_consent(part, handover)
        sink.restore_withdrawn_output(part, {term: min(epoch, part.epoch) for term, epoch in last_epochs.items()})

    def _is_new_destination(self, name: str, cursors: Mapping[str, int], published_epoch: int) -> bool:
        """Return whether it is neither the destination that got published_epoch, nor a copy of that."""
        sink, stored_epoch = self._sinks[name], max(cursors.values(), default=0)
        if stored_epoch >= published_epoch:
            return False
        if destination_id := sink.get_receipt_destination_id():
            is_copy = name in self._continued_sinks and not self._departures.get(name)
            return destination_id != self.receipts.get(name, SinkReceipt()).destination_id and not is_copy
        # A custom sink need not write every part.
        return _is_builtin_sink(sink) or (not stored_epoch and type(sink).list_cursors is not Sink.list_cursors)

    def _rewind_sink(self, part: OutputPart, ahead: Mapping[str, int], last_epochs: Mapping[str, int]) -> None:
        given_names = list_rewind_names(part.sink)
        names = {term: term or LEGACY_TERM_NAME for term in ahead}
        names |= {term: forced for term, name in names.items() if (forced := WITHDRAW_PREFIX + name) in given_names}
        unforced_terms = [term for term, name in names.items() if not name.startswith(WITHDRAW_PREFIX)]
        reasons = find_unrepeated_terms(unforced_terms, part.sink, self._lineage, self._sources)

        def format_command(prefix: str) -> str:
            arguments = [prefix + name if term in reasons else name for term, name in names.items()]
            return format_rewind_command(part.job_name, part.sink, arguments)

        description = (
            "is ahead of the checkpoint store, which was probably restored from a backup: it has output up to "
            f"epoch {max(ahead.values())} from commits that the store lacks"
        )
        if reasons:
            raise RepairRequiredError(
                f"{description}. The job may not compute all of it again: {min(reasons.values())}. To keep that "
                f"output, run {format_command(KEEP_PREFIX)}; what the job does compute again is then repeated. To "
                f"withdraw it and lose the rest, run {format_command(WITHDRAW_PREFIX)}"
            )
        if not set(names.values()).issubset(given_names):
            raise RepairRequiredError(
                f"{description}. To publish that input again, run {format_command('')}. "
                "That withdraws the output of those commits, so copy it first if its input is gone"
            )
        rewound_epochs = {term: last_epochs.get(term, 0) for term in ahead}
        _require_synchronous_call(self._sinks[part.sink].rewind_cursors, part, rewound_epochs)

    def _reject_records(self, part: OutputPart, indexes: Array, reasons: Mapping[int, str], must_defer: bool) -> None:
        """indexes has the index in the committed part of each record of part."""
        if not _allows_dead_letters(part.sink, part.epoch):
            self.is_rejecting = True
            index, reason = min(reasons.items())
            raise RepairRequiredError(
                f"rejects the record with key {part.batch.keys.item(index)!r:.200} in epoch {part.epoch}. Fix the "
                f"destination, or run {self._format_dead_letter_command(part.sink)}. The cause: {mark_private(reason)}"
            )
        if must_defer:
            self.is_rejecting = True
            raise RepairRequiredError(DEFERRAL_REASON)
        records, part_name = part.batch.to_records(), format_part_name(part.epoch, part.part_index)
        for index, reason in sorted(reasons.items()):
            self._rejected_indexes.append(offset := int(indexes[index]))
            letter = DeadLetter(reveal_text(reason), records[index], part_name, offset)
            self._dead_letters.append(complete_dead_letter(letter, part.sink))


def _is_builtin_sink(sink: Sink) -> bool:
    return getattr(sink.publish, "__func__", None) is AtomicSink.publish


def _get_table_id(sink: Sink) -> str:
    return sink.get_table_id() if isinstance(sink, PostgresSink) else ""


def _convert_reasons(buffer: CallBuffer | None, reasons: Mapping[int, str]) -> Mapping[int, str]:
    try:
        return buffer.convert_reasons(reasons) if buffer else reasons
    except UnidentifiedRecordError as error:
        raise RepairRequiredError(
            "rejects a record of a batch that it has built, so its index in the part is unknown. Fix the destination, "
            f"or derive the batch from part.batch. The cause: {mark_private(str(error))}"
        ) from None


def _require_synchronous_call(method: Callable[..., object], *arguments: object) -> None:
    """Call a sink's method, and raise if its body has not run."""
    result = method(*arguments)
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        if inspect.iscoroutine(result):
            result.close()
        raise TypeError(
            f"a method of the sink returned an object of type {type(result).__name__} instead of doing its work. "
            "Define it without async and yield; asyncio.run calls async code"
        )


def _allows_dead_letters(sink: str, epoch: int) -> bool:
    return epoch <= int(get_context().variables.get(get_dead_letter_variable(sink), 0))
