"""Finds a sink's committed output from a given epoch on, without reading the job's whole log."""

import math
from itertools import chain, takewhile
from typing import NamedTuple

from streamscale.checkpoint.layout import ShardObjects, list_candidate_shards
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.references import OutputRef
from streamscale.storage.base import ObjectStore


class RecentOutput(NamedTuple):
    parts: list[OutputRef]
    expired_epoch: int  # output retention has deleted the job's output up to it
    covered_until_s: float  # no event that arrived before this Unix time has output in parts


def find_output(store: ObjectStore, job: str, sink: str, epochs: range) -> RecentOutput:
    results = [
        _search_shard(ShardObjects(store, shard), job, sink, epochs) for shard in list_candidate_shards(store, job)
    ]
    parts = [part for result in results for part in result.parts]
    expired_epoch = max((result.expired_epoch for result in results), default=0)
    return RecentOutput(parts, expired_epoch, min((result.covered_until_s for result in results), default=math.inf))


def _search_shard(objects: ShardObjects, job: str, sink: str, epochs: range) -> RecentOutput:
    truncation_sequence, distance = objects.read_truncation_sequence(), 0
    while True:
        after_sequence = max(0, truncation_sequence - distance)
        reader = CommitReader(objects.store, objects.shard, job, after_sequence)
        mark = reader.skip_expired_output()
        is_start_of_output = after_sequence == 0 or reader.sequence > after_sequence
        checkpoints = (commit.checkpoint for commit in reader.read_commits() if commit.checkpoint)
        first = next(checkpoints, None)
        if is_start_of_output or (first and first.epoch <= epochs.start):
            selected = takewhile(lambda each: each.epoch < epochs.stop, chain([first] if first else [], checkpoints))
            parts, covered_until_s = [], math.inf
            for checkpoint in selected:
                if found := [
                    each for each in checkpoint.outputs if each.info.sink == sink and each.info.epoch in epochs
                ]:
                    parts += found
                    covered_until_s = min(covered_until_s, checkpoint.covered_until_s or checkpoint.cut_time_s)
            return RecentOutput(parts, mark.epoch, covered_until_s)
        distance = 4 * distance + objects.snapshot_interval
