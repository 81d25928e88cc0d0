import numpy as np
import pytest

from streamscale import Batch, DeadLetter, Source, SourceBatch
from streamscale.engine.sources.cut import combine_proposals
from streamscale.engine.sources.operator import SourceReader
from streamscale.protocol.worker import IdleRule

RECORD_COUNT = 100


class NumberSource(Source):
    """Every tenth offset is malformed. The dead letters are in the reverse order of their ranges."""

    merges_by_event_time = True

    def __init__(self, partitions, fields):
        self.partitions, self.fields = partitions, fields

    def list_partitions(self):
        return self.partitions

    def get_end_offsets(self, partitions):
        return [RECORD_COUNT] * len(partitions)

    def read(self, ranges):
        groups = [[offset for offset in range(start, end) if offset % 10] for _, start, end in ranges]
        offsets = [offset for group in groups for offset in group]
        letters = [
            DeadLetter(
                "malformed",
                (name, offset),
                name if "partition" in self.fields else None,
                offset if "offset" in self.fields else None,
            )
            for name, start, end in reversed(ranges)
            for offset in range(start, end)
            if not offset % 10
        ]
        batch = Batch.from_records(offsets, offsets, offsets)
        return SourceBatch(batch, offsets, list(map(len, groups)), [each.end for each in ranges], letters)


@pytest.mark.parametrize("fields", ["", "partition", "offset", "partition offset"])
@pytest.mark.parametrize("partitions", [["a"], ["a", "b", "c"]])
def test_merge_commits_each_dead_letter_with_its_offset(partitions, fields):
    reader = SourceReader(NumberSource(partitions, fields), 0, partitions, {}, np.ones(4, bool))
    committed = []
    for epoch in range(1, 40):
        reader.start_epoch(epoch, 25, IdleRule())
        cut = reader.cut_epoch(combine_proposals([reader.propose_cut()]))
        committed += [letter.record for letter in cut.dead_letters]
        expected = [(each.name, offset) for each in reader.partitions for offset in range(0, each.offset or 0, 10)]
        assert sorted(committed) == expected
    assert len(committed) == 10 * len(partitions)
