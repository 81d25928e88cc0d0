"""Finds a sink's committed output from a given epoch on, without reading the job's whole log."""

import math
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

from streamscale.checkpoint.layout import ShardObjects, list_candidate_shards
from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.reader import CommitReader, OutputExpiredError, OutputGapError
from streamscale.checkpoint.references import OutputRef
from streamscale.storage.base import ObjectStore


class RecentOutput(NamedTuple):
    parts: list[OutputRef]
    expired_epoch: int  # output retention has deleted the job's output up to it
    covered_until_s: float  # no event that arrived before this Unix time has output in parts
    gaps: list[str]  # describes each damaged history object that may have had more parts


def find_output(store: ObjectStore, job: str, sink: str, epochs: range, stops_at_first: bool = False) -> RecentOutput:
    """With stops_at_first, the search ends at the first checkpoint with such output."""
    results = [
        _search_shard(ShardObjects(store, shard), job, sink, epochs, stops_at_first)
        for shard in list_candidate_shards(store, job)
    ]
    parts = [part for result in results for part in result.parts]
    expired_epoch = max((result.expired_epoch for result in results), default=0)
    covered_until_s = min((result.covered_until_s for result in results), default=math.inf)
    return RecentOutput(parts, expired_epoch, covered_until_s, [gap for result in results for gap in result.gaps])


def _read_checkpoints(reader: CommitReader, gaps: list[str]) -> Iterator[Checkpoint]:
    """Continue after each damaged history object, and append its description to gaps."""
    while True:
        try:
            yield from (commit.checkpoint for commit in reader.read_commits() if commit.checkpoint)
            return
        except OutputExpiredError:
            raise
        except OutputGapError as error:
            gaps.append(str(error))


def _search_shard(objects: ShardObjects, job: str, sink: str, epochs: range, stops_at_first: bool) -> RecentOutput:
    truncation_sequence, distance = objects.read_truncation_sequence(), 0
    while True:
        after_sequence = max(0, truncation_sequence - distance)
        reader = CommitReader(objects.store, objects.shard, job, after_sequence)
        mark = reader.skip_expired_output()
        is_start_of_output = after_sequence == 0 or reader.sequence > after_sequence
        gaps: list[str] = []
        checkpoints = _read_checkpoints(reader, gaps)
        first = next(checkpoints, None)
        if is_start_of_output or (first and first.epoch <= epochs.start):
            parts, covered_until_s = [], math.inf
            for checkpoint in chain([first] if first else [], checkpoints):
                if checkpoint.epoch <= epochs.start:
                    gaps.clear()
                if found := [
                    each for each in checkpoint.outputs if each.info.sink == sink and each.info.epoch in epochs
                ]:
                    parts += found
                    covered_until_s = min(covered_until_s, checkpoint.covered_until_s or checkpoint.cut_time_s)
                if checkpoint.epoch >= epochs.stop - 1 or (stops_at_first and parts):
                    break
            return RecentOutput(parts, mark.epoch, covered_until_s, gaps)
        distance = 4 * distance + objects.snapshot_interval
