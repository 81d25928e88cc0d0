"""Checks, before a rollback, that a source can still read its input from the positions of a savepoint."""

import time
from collections.abc import Mapping

import numpy as np

from streamscale.engine.connectors.base import (
    Source,
)
from streamscale.engine.operators.source import SourceReader
from streamscale.engine.operators.source_partition import (
    plan_ranges,
)

_VERIFICATION_TIMEOUT_S = 10.0


def verify_positions(source: Source, names: list[str], offsets: Mapping[int, int], states: Mapping[int, bytes]) -> None:
    """Raise as a job would that resumed at these positions, if input after them is no longer available."""
    reader = SourceReader(source, 0, names, offsets, np.ones(1, bool), states)
    deadline_s = time.monotonic() + _VERIFICATION_TIMEOUT_S
    try:
        reader.cut_epoch(0, 0)
        ranges = [each._replace(end=min(each.end, each.start + 1)) for _, each in plan_ranges(reader.partitions, 1.0)]
        while ranges and time.monotonic() < deadline_s:
            next_offsets = source.read(ranges).next_offsets
            ranges = [each for each, offset in zip(ranges, next_offsets, strict=True) if offset == each.start]
    finally:
        source.release_partitions(names)
