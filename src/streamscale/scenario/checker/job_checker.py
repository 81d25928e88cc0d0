"""Checks one job's committed checkpoints, in chunks of bounded size."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT, OutputRef
from streamscale.records.batch import Batch
from streamscale.scenario.checker.comparison import compare_records
from streamscale.scenario.checker.sequential import (
    EPOCH_SHIFT,
    NO_RECORDS,
    Epoch,
    Records,
    SequentialRun,
    concatenate_records,
)
from streamscale.scenario.measurements import OutputViolations
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.records import get_padding_word_count
from streamscale.scenario.traffic import AppendLog

READ_THREAD_COUNT = 32


class SourcePositions:
    """Follows a job's cuts. offsets has the next offset of each partition, by the scenario's partition number."""

    def __init__(self, job: ScenarioJob) -> None:
        self.offsets = {name: [0] * source.table.partitions for name, source in job.sources.items()}
        # Events that a cut moved back over, so that a later epoch reads them again.
        self.rewound_count = 0
        self._partitions: dict[str, list[int]] = {name: [] for name in job.sources}

    def apply_checkpoint(self, checkpoint: Checkpoint) -> list[Epoch]:
        for source, names in checkpoint.new_partitions.items():
            self._partitions[source] += map(int, names)
        epochs = []
        for cut in checkpoint.cuts:
            epoch = Epoch(cut.watermarks, {source: [] for source in cut.offsets})
            for source, next_offsets in cut.offsets.items():
                offsets, partitions = self.offsets[source], self._partitions[source]
                for index, end in sorted(next_offsets.items()):
                    partition = partitions[index]
                    start, offsets[partition] = offsets[partition], end
                    self.rewound_count += max(0, start - end)
                    epoch.ranges[source].append((partition, start, max(0, end - start)))
            epochs.append(epoch)
        return epochs


class JobChecker:
    """Adds to violations. A record counts as wrong if it is in another checkpoint than the events that cause it."""

    def __init__(
        self,
        job: ScenarioJob,
        duration_s: float,
        read_batch: Callable[[OutputRef], Batch | None],
        violations: OutputViolations,
        chunk_record_count: int,
    ) -> None:
        """read_batch returns None for a part that is missing or corrupt."""
        self._logs = {name: AppendLog(source, duration_s) for name, source in job.sources.items()}
        self._run = SequentialRun(job, self._logs)
        self._positions = SourcePositions(job)
        self._padding_word_count = get_padding_word_count(job)
        self._read_batch = read_batch
        self._violations = violations
        self._chunk_record_count = chunk_record_count
        self._start_chunk()

    def add_checkpoint(self, checkpoint: Checkpoint) -> None:
        epochs = self._positions.apply_checkpoint(checkpoint)
        self._epochs += epochs
        self._checkpoint_epochs += [checkpoint.epoch] * len(epochs)
        self._outputs += [
            (checkpoint.epoch, part) for part in checkpoint.outputs if part.info.sink != DEAD_LETTER_OUTPUT
        ]
        self._record_count += sum(part.info.record_count for part in checkpoint.outputs)
        self._record_count += sum(
            1 + sum(count for ranges in epoch.ranges.values() for _, _, count in ranges) for epoch in epochs
        )
        if self._record_count >= self._chunk_record_count:
            self._check_chunk()

    def finish(self) -> None:
        """Check the remaining output, and that the cuts cover exactly the appended events."""
        self._check_chunk()
        self._violations.lost += self._run.late_record_count
        self._violations.duplicated += self._positions.rewound_count
        for name, log in self._logs.items():
            unread_counts = log.get_end_offsets(log.duration_s) - self._positions.offsets[name]
            self._violations.lost += int(unread_counts[unread_counts > 0].sum())
            self._violations.wrong_value -= int(unread_counts[unread_counts < 0].sum())

    def _start_chunk(self) -> None:
        self._epochs: list[Epoch] = []
        self._checkpoint_epochs: list[int] = []
        self._outputs: list[tuple[int, OutputRef]] = []
        self._record_count = 0

    def _check_chunk(self) -> None:
        # Each part costs a round trip to the store, and a wide job has hundreds in a checkpoint.
        with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
            reads = [
                (part.info.sink, executor.submit(self._read_records, epoch, part)) for epoch, part in self._outputs
            ]
        expected_by_sink = self._run.run_epochs(self._epochs)
        for sink in {*expected_by_sink, *(part.info.sink for _, part in self._outputs)}:
            expected = expected_by_sink.get(sink, NO_RECORDS)
            expected = expected._replace(
                ranks=np.array(self._checkpoint_epochs, np.int64)[expected.ranks >> EPOCH_SHIFT],
                origin_ids=expected.origin_ids * np.uint64(self._padding_word_count),
            )
            parts = [read.result() for part_sink, read in reads if part_sink == sink]
            compare_records(expected, concatenate_records(parts), self._violations)
        self._start_chunk()

    def _read_records(self, checkpoint_epoch: int, part: OutputRef) -> Records:
        """Return a part with its checkpoint as each rank, and the sum of the padding words as each origin ID."""
        if (batch := self._read_batch(part)) is None:
            return NO_RECORDS
        padding_sums = batch.columns.get("padding", np.zeros((len(batch), 0), np.uint64)).sum(axis=1)
        ranks = np.full(len(batch), checkpoint_epoch)
        return Records(ranks, batch.keys, batch.times_ms, batch["id"], batch["value"], padding_sums)
