"""Calls Sink.flush_output for the sinks that buffer their output, in the worker of each one's first subtask."""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from functools import cached_property, partial

import numpy as np

from streamscale.api.connectors import OutputPart, Sink
from streamscale.api.context import get_context
from streamscale.checkpoint.identity import load_cluster_id
from streamscale.checkpoint.lineage import Lineage
from streamscale.engine.publishing.destination_monitor import start_thread
from streamscale.error_messages import get_error_message
from streamscale.records.batch import Batch
from streamscale.storage.base import ObjectStore

_POLL_INTERVAL_S = 0.5
_FINAL_POLL_INTERVAL_S = 0.05
_RETRY_DELAY_S = 2.0


class SinkFlusher:
    """report_buffering gets True when this worker becomes responsible for a sink, and False after the final flush."""

    def __init__(
        self,
        job_name: str,
        sinks: Mapping[str, Sink],
        store: ObjectStore,
        lineage: Lineage,
        report_buffering: Callable[[bool], None],
    ) -> None:
        self._sinks = {name: sink for name, sink in sinks.items() if sink.buffers_output}
        self._job_name, self._store, self._lineage = job_name, store, lineage
        self._report_buffering = report_buffering
        self._has_reported = False
        self._final_sinks: set[str] | None = None  # those whose final flush has not succeeded yet
        self._flushes: dict[str, tuple[Future[None], bool]] = {}  # by sink, with whether it is the final one
        self._due_times_s = dict.fromkeys(self._sinks, 0.0)
        self._failures: dict[str, str] = {}

    @property
    def stall_reason(self) -> str:
        return min(self._failures.values(), default="")

    @cached_property
    def _cluster_id(self) -> str:
        return self._lineage.job_id or load_cluster_id(self._store)

    def start_final_flush(self) -> None:
        self._final_sinks, self._due_times_s = set(self._sinks), dict.fromkeys(self._sinks, 0.0)
        if not self._sinks:
            self._report_buffering(False)

    def poll_flushes(self) -> float:
        """Start and finish the flushes that are due. Return the monotonic time of the next call."""
        now_s, is_final = time.monotonic(), self._final_sinks is not None
        for name in [name for name, due_s in self._due_times_s.items() if due_s <= now_s]:
            self._due_times_s[name] = now_s + (_FINAL_POLL_INTERVAL_S if is_final else _POLL_INTERVAL_S)
            if name in self._flushes:
                self._finish_flush(name, now_s)
            elif name in self._final_sinks if self._final_sinks is not None else self._is_responsible(name):
                self._flushes[name] = start_thread(partial(self._flush_sink, name, is_final)), is_final
                if not self._has_reported:
                    self._has_reported = True
                    self._report_buffering(True)
            else:
                self._failures.pop(name, None)
        return min(self._due_times_s.values(), default=float("inf"))

    def _is_responsible(self, name: str) -> bool:
        return 0 in get_context().subtask_indexes.get(name, ())

    def _flush_sink(self, name: str, is_final: bool) -> None:
        batch = Batch.from_records([], 0, [])
        part = OutputPart(self._job_name, name, 0, 0, batch, np.empty(0, np.int64), self._cluster_id)
        self._sinks[name].flush_output(part, is_final)

    def _finish_flush(self, name: str, now_s: float) -> None:
        if not self._flushes[name][0].done():
            return
        flush, is_final = self._flushes.pop(name)
        if error := flush.exception():
            self._failures[name] = f"sink {name!r} cannot flush its output: {get_error_message(error)}"
            self._due_times_s[name] = now_s + _RETRY_DELAY_S
            return
        self._failures.pop(name, None)
        if is_final and self._final_sinks:
            self._final_sinks.discard(name)
            if not self._final_sinks:
                self._report_buffering(False)
