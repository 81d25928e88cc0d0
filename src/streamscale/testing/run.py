"""The handle with which a test sends records to a job, advances its time and reads its output."""

import sys
import weakref
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Self

from streamscale.api.connectors import DeadLetter
from streamscale.api.job import Job
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.engine.operators.step import RecordError
from streamscale.engine.worker.setups import SetupError
from streamscale.errors import InvalidInputError
from streamscale.graph.watermark import END_OF_TIME_MS, NO_WATERMARK_MS, Watermark
from streamscale.protocol.worker import EpochDone, EpochWatermark
from streamscale.records.batch import Key
from streamscale.submission.program import load_job, read_program
from streamscale.testing.local_worker import LocalWorker


def start_job(job: Job | str | Path, parameters: Mapping[str, str] | None = None) -> "JobRun":
    """Start job, or the job file at that path with parameters. It has no state, and reads and writes no connector."""
    if isinstance(job, Job):
        if parameters:
            raise InvalidInputError("parameters apply while a job file loads; pass its path instead of a Job")
        return JobRun(job)
    return JobRun(_load_job_file(Path(job), dict(parameters or {})))


class JobRun:
    """Each method returns once the job has processed everything that it causes, or raises the job's own exception."""

    def __init__(self, job: Job) -> None:
        with ExitStack() as stack:
            self._worker = LocalWorker(job, Path(stack.enter_context(TemporaryDirectory(prefix="streamscale-"))))
            stack.callback(self._worker.close)
            self._close = weakref.finalize(self, stack.pop_all().close)
        self.sources = list(self._worker.sources)  # the names, with those of tables
        sinks = [each.name for each in self._worker.graph.operators if each.kind == "sink"]
        self._outputs: dict[str, list[Any]] = {name: [] for name in sinks}
        self._dead_letters: list[DeadLetter] = []
        self._watermark_ms, self._processing_time_ms = NO_WATERMARK_MS, 0

    def send(
        self,
        source: str,
        records: Iterable[Any],
        *,
        key: Key | Callable[[Any], Key] | None = None,
        time_ms: int | Callable[[Any], int] | None = None,
    ) -> None:
        """Process decoded records of a source or table, in order. They do not move the watermark.

        key and time_ms are values or functions of the record, and replace the source's own options.
        """
        if source not in self.sources:
            raise InvalidInputError(f"the job has no source {source!r}; expected one of {self.sources}")
        if isinstance(records, dict | str | bytes):
            raise InvalidInputError(f"records is a {type(records).__name__}; expected a list of records")
        default_time_ms = max(self._watermark_ms, self._processing_time_ms)
        self._dead_letters += self._worker.sources[source].append_records(records, key, time_ms, default_time_ms)
        self._run_epoch(self._watermark_ms)

    def advance_time(self, time_ms: int) -> None:
        """Move the watermark to time_ms, which fires the windows and timers up to it."""
        if not self._watermark_ms <= time_ms < END_OF_TIME_MS:
            raise InvalidInputError(
                f"time_ms is {time_ms}; expected milliseconds, from the watermark {self._watermark_ms}"
            )
        self._run_epoch(time_ms)

    def advance_processing_time(self, time_ms: int) -> None:
        """Move the clock, which starts at 0, to time_ms. That fires the processing timers up to it."""
        if time_ms < self._processing_time_ms:
            raise InvalidInputError(f"time_ms is {time_ms}; expected at least the clock, {self._processing_time_ms}")
        self._processing_time_ms = time_ms
        self._run_epoch(self._watermark_ms)

    def finish(self) -> None:
        """End the input, which fires all windows and timers as in a bounded run, and close the run."""
        sources = self._worker.sources.values()
        end_ms = max([each.latest_time_ms for each in sources if each.latest_time_ms is not None], default=0)
        time_ms = max(end_ms, self._watermark_ms)
        while due_times_ms := _list_due_times_ms(self._run_epoch(time_ms, end_ms)):
            time_ms = max(*due_times_ms, min(END_OF_TIME_MS, 2 * time_ms - end_ms))  # Timers can set further ones.
        self.close()

    def read_output(self, sink: str) -> list[Any]:
        """Return the records that sink has received since the previous call."""
        if sink not in self._outputs:
            raise InvalidInputError(f"the job has no sink {sink!r}; expected one of {list(self._outputs)}")
        records, self._outputs[sink] = self._outputs[sink], []
        return records

    def read_dead_letters(self) -> list[DeadLetter]:
        """Return the records that were rejected or late since the previous call."""
        letters, self._dead_letters = self._dead_letters, []
        return letters

    def close(self) -> None:
        """Delete the state. Garbage collection does that too. The output stays readable."""
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_epoch(self, watermark_ms: int, input_end_ms: int | None = None) -> EpochDone:
        if not self._close.alive:
            raise InvalidInputError("the run has finished, failed or been closed; start another")
        input_ms = watermark_ms if input_end_ms is None else END_OF_TIME_MS
        watermark = EpochWatermark(
            self._watermark_ms, Watermark(watermark_ms), input_ms, Watermark(END_OF_TIME_MS), input_end_ms=input_end_ms
        )
        self._watermark_ms = watermark_ms
        try:
            done, outputs = self._worker.run_epoch(watermark, self._processing_time_ms)
        except Exception as error:
            raise self._unwrap_error(error) from None
        for sink, batch in outputs:
            if sink == DEAD_LETTER_OUTPUT:
                self._dead_letters += [DeadLetter(**each) for each in batch.to_records()]
            else:
                self._outputs[sink] += batch.to_records()
        return done

    def _unwrap_error(self, error: BaseException) -> BaseException:
        location = f"in operator {self._worker.get_running_operator()!r}"
        if isinstance(error, RecordError | SetupError) and error.__cause__:
            location = f"{location}, for {error}" if isinstance(error, RecordError) else f"in the setup of '{error}'"
            error = error.__cause__
        error.add_note(location)
        self.close()
        return error


def _list_due_times_ms(done: EpochDone) -> list[int]:
    return [each.last_ms for ranges in done.due_ranges.values() for each in ranges]


def _load_job_file(path: Path, parameters: dict[str, str]) -> Job:
    directory = path.resolve().parent
    try:
        return load_job(read_program(path, parameters), directory)
    finally:
        if str(directory) in sys.path[:1]:
            del sys.path[0]
