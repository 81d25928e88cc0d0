"""Checks one job's committed checkpoints, in chunks of bounded size."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT, OutputRef
from streamscale.graph.watermark import Watermarks
from streamscale.records.batch import Batch
from streamscale.scenario.checker.comparison import compare_records
from streamscale.scenario.checker.pipeline import ChunkPool, StateTurns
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

READ_THREAD_COUNT = 16  # for each chunk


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


@dataclass
class _Chunk:
    turns: StateTurns
    watermarks: Watermarks  # before its first epoch
    epochs: list[Epoch] = field(default_factory=list)
    checkpoint_epochs: list[int] = field(default_factory=list)  # for each of epochs
    outputs: list[tuple[int, OutputRef]] = field(default_factory=list)  # each with its checkpoint's epoch
    record_count: int = 0


class JobChecker:
    """A record counts as wrong if it is in another checkpoint than the events that cause it."""

    def __init__(
        self,
        job: ScenarioJob,
        duration_s: float,
        read_batch: Callable[[OutputRef], Batch | None],
        pool: ChunkPool,
        chunk_record_count: int,
    ) -> None:
        """read_batch returns None for a part that is missing or corrupt. pool collects the violations."""
        self._logs = {name: AppendLog(source, duration_s) for name, source in job.sources.items()}
        self._run = SequentialRun(job, self._logs)
        self._positions = SourcePositions(job)
        self._padding_word_count = get_padding_word_count(job)
        self._read_batch = read_batch
        self._pool = pool
        self._chunk_record_count = chunk_record_count
        self._stateful_operators = [name for name, table in job.operators.items() if table.is_stateful]
        self._chunk = _Chunk(StateTurns(self._stateful_operators, None), {})

    def add_checkpoint(self, checkpoint: Checkpoint) -> None:
        epochs, chunk = self._positions.apply_checkpoint(checkpoint), self._chunk
        chunk.epochs += epochs
        chunk.checkpoint_epochs += [checkpoint.epoch] * len(epochs)
        chunk.outputs += [
            (checkpoint.epoch, part) for part in checkpoint.outputs if part.info.sink != DEAD_LETTER_OUTPUT
        ]
        chunk.record_count += sum(part.info.record_count for part in checkpoint.outputs)
        chunk.record_count += sum(
            1 + sum(count for ranges in epoch.ranges.values() for _, _, count in ranges) for epoch in epochs
        )
        if chunk.record_count >= self._chunk_record_count:
            self._submit_chunk()

    def finish(self) -> None:
        """Check the remaining output, and that the cuts cover exactly the appended events."""
        self._submit_chunk()
        self._pool.submit_chunk(self._check_positions)

    def _check_positions(self) -> OutputViolations:
        violations = OutputViolations(duplicated=self._positions.rewound_count)
        for name, log in self._logs.items():
            unread_counts = log.get_end_offsets(log.duration_s) - self._positions.offsets[name]
            violations.lost += int(unread_counts[unread_counts > 0].sum())
            violations.wrong_value -= int(unread_counts[unread_counts < 0].sum())
        return violations

    def _submit_chunk(self) -> None:
        chunk = self._chunk
        watermarks = chunk.epochs[-1].watermarks if chunk.epochs else chunk.watermarks
        self._chunk = _Chunk(StateTurns(self._stateful_operators, chunk.turns), watermarks)
        self._pool.submit_chunk(partial(self._check_chunk, chunk))

    def _check_chunk(self, chunk: _Chunk) -> OutputViolations:
        try:
            expected_by_sink, late_count = self._run.run_epochs(chunk.epochs, chunk.watermarks, chunk.turns)
        finally:
            chunk.turns.release_all()
        # Each part costs a round trip to the store, and a wide job has hundreds in a checkpoint.
        with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
            reads = [
                (part.info.sink, executor.submit(self._read_records, epoch, part)) for epoch, part in chunk.outputs
            ]
        violations = OutputViolations(lost=late_count)
        for sink in {*expected_by_sink, *(part.info.sink for _, part in chunk.outputs)}:
            expected = expected_by_sink.get(sink, NO_RECORDS)
            expected = expected._replace(
                ranks=np.array(chunk.checkpoint_epochs, np.int64)[expected.ranks >> EPOCH_SHIFT],
                origin_ids=expected.origin_ids * np.uint64(self._padding_word_count),
            )
            parts = [read.result() for part_sink, read in reads if part_sink == sink]
            compare_records(expected, concatenate_records(parts), violations)
        return violations

    def _read_records(self, checkpoint_epoch: int, part: OutputRef) -> Records:
        """Return a part with its checkpoint as each rank, and the sum of the padding words as each origin ID."""
        if (batch := self._read_batch(part)) is None:
            return NO_RECORDS
        padding_sums = batch.columns.get("padding", np.zeros((len(batch), 0), np.uint64)).sum(axis=1)
        ranks = np.full(len(batch), checkpoint_epoch)
        return Records(ranks, batch.keys, batch.times_ms, batch["id"], batch["value"], padding_sums)
