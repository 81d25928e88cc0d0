"""Checks, before a rollback, that a source can still read its input from the positions of a savepoint."""

import time
from collections.abc import Mapping, Sequence

import numpy as np

from streamscale.engine.connectors.base import InputDeletedError, Source
from streamscale.engine.operators.source import SourceReader
from streamscale.engine.operators.source_partition import plan_ranges
from streamscale.engine.protocol import IdleRule

_VERIFICATION_TIMEOUT_S = 10.0


def verify_positions(
    source: Source,
    names: list[str],
    offsets: Mapping[int, int],
    states: Mapping[int, bytes],
    later_names: Sequence[str] = (),
) -> None:
    """Raise if input after these positions is no longer available. That includes all of the later partitions."""
    source.skips_deleted_input, has_started, names = False, bool(names), [*names, *later_names]
    reader = SourceReader(source, 0, names, offsets, np.ones(1, bool), states)
    deadline_s = time.monotonic() + _VERIFICATION_TIMEOUT_S
    try:
        reader.start_epoch(0, 0, IdleRule())
        for name in later_names if has_started else ():
            if offset := source.get_start_offset(name):
                raise InputDeletedError(f"partition {source.describe_partition(name)!r} starts at offset {offset}")
        ranges = [each._replace(end=min(each.end, each.start + 1)) for _, each in plan_ranges(reader.partitions, 1.0)]
        while ranges and time.monotonic() < deadline_s:
            next_offsets = source.read(ranges).next_offsets
            ranges = [each for each, offset in zip(ranges, next_offsets, strict=True) if offset == each.start]
    finally:
        source.release_partitions(names)
