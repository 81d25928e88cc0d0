"""Checks, before a rollback, that a source can still read its input from the positions of a savepoint."""

import time
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import islice

import numpy as np

from streamscale.api.connectors import InputDeletedError, Source
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.sources.partition import plan_ranges
from streamscale.protocol.worker import IdleRule

_VERIFICATION_TIMEOUT_S = 10.0
_DISCOVERY_TIMEOUT_S = 10.0  # A source can wait for a file to stop changing.
_DISCOVERY_INTERVAL_S = 0.2
_ALL_KEY_GROUPS = np.ones(1, bool)


def verify_positions(
    source: Source,
    names: list[str],
    offsets: Mapping[int, int],
    states: Mapping[int, bytes],
    later_names: Sequence[str] = (),
) -> None:
    """Raise if input after these positions is no longer available. That includes all of the later partitions."""
    source.skips_deleted_input = False
    if names and later_names:
        # The replay after an earlier rollback can have discovered the savepoint's own input under other names.
        with _open_reader(source, names, offsets, states):
            aliases = source.select_aliases(later_names, names)
        later_names = [name for name in later_names if name not in aliases]
    with _open_reader(source, [*names, *later_names], offsets, states) as reader:
        for name in later_names if names else ():
            if offset := source.get_start_offset(name):
                raise InputDeletedError(f"partition {source.describe_partition(name)!r} starts at offset {offset}")
        first_records = _read_first_records(source, reader, excluded_names=())
        aliases = source.select_aliases(later_names, names)  # Those of finished partitions show only once acquired.
    if expected := {name: first_records[name] for name in later_names if name in first_records and name not in aliases}:
        with _open_reader(source, names, offsets, states) as reader:
            _verify_discovery(source, reader, set(names), expected)


@contextmanager
def _open_reader(
    source: Source, names: list[str], offsets: Mapping[int, int], states: Mapping[int, bytes]
) -> Iterator[SourceReader]:
    reader = SourceReader(source, 0, names, offsets, _ALL_KEY_GROUPS, states)
    try:
        reader.start_epoch(0, 0, IdleRule())
        yield reader
    finally:
        source.release_partitions([*names, *(each.name for each in reader.partitions if each.index >= len(names))])


def _read_first_records(source: Source, reader: SourceReader, excluded_names: Collection[str]) -> dict[str, str]:
    """Return a description of the next record of each partition that has one."""
    deadline_s, records = time.monotonic() + _VERIFICATION_TIMEOUT_S, dict[str, str]()
    ranges = [each._replace(end=min(each.end, each.start + 1)) for _, each in plan_ranges(reader.partitions, 1.0)]
    ranges = [each for each in ranges if each.partition not in excluded_names]
    while ranges and time.monotonic() < deadline_s:
        result = source.read(ranges)
        rows = iter(result.batch.to_records())
        for each, count, offset in zip(ranges, result.record_counts, result.next_offsets, strict=True):
            if offset != each.start:
                records[each.partition] = repr((list(islice(rows, int(count))), int(offset)))
        ranges = [each for each in ranges if each.partition not in records]
    return records


def _verify_discovery(source: Source, reader: SourceReader, restored_names: set[str], expected: dict[str, str]) -> None:
    """A restore forgets the later partitions, so workers must find them again, possibly under other names."""
    known, deadline_s = set(restored_names), time.monotonic() + _DISCOVERY_TIMEOUT_S
    while True:
        if names := source.discover_partitions(known, is_primary=True):
            reader.add_partitions(names, _ALL_KEY_GROUPS, first_epoch=0)
            known.update(names)
        if known.issuperset(expected):
            return
        reader.start_epoch(0, 0, IdleRule())
        found = Counter(_read_first_records(source, reader, {*restored_names, *expected}).values())
        missing = Counter(record for name, record in expected.items() if name not in known) - found
        if not missing:
            return
        if not names and time.monotonic() >= deadline_s:
            name = next(name for name, record in expected.items() if record in missing and name not in known)
            raise InputDeletedError(
                f"partition {source.describe_partition(name)!r} would not be found again; restore its original name"
            )
        time.sleep(0 if names else _DISCOVERY_INTERVAL_S)
