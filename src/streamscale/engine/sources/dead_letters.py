"""Assigns the dead letters of a source's read to its offset ranges. A merge commits each range by itself."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from streamscale.api.connectors import DeadLetter, OffsetRange, Source, SourceBatch


def assign_dead_letters(source: Source, ranges: Sequence[OffsetRange], result: SourceBatch) -> None:
    """Set result.dead_letter_counts. For a merged source, also order the letters by range and give each an offset."""
    letters, has_counts = result.dead_letters, len(result.dead_letter_counts) > 0
    if not has_counts:
        counts = Counter(letter.partition for letter in letters)
        result.dead_letter_counts = [counts[each.partition] for each in ranges]
    if not (letters and source.merges_by_event_time):
        return
    if sum(result.dead_letter_counts) != len(letters) or any(letter.offset is None for letter in letters):
        offsets = map(int, result.offsets)
        groups = [
            _locate_dead_letters(source, each._replace(end=int(end)), list(islice(offsets, int(count))))
            for each, end, count in zip(ranges, result.next_offsets, result.record_counts, strict=True)
        ]
        result.dead_letters = [letter for group in groups for letter in group]
        result.dead_letter_counts = list(map(len, groups))
        if len(result.dead_letters) != len(letters):
            raise ValueError("a second read gave other dead letters; set the partition and offset of each DeadLetter")
    elif not has_counts:
        indexes: dict[str | None, int] = {each.partition: index for index, each in enumerate(ranges)}
        result.dead_letters = sorted(letters, key=lambda letter: indexes[letter.partition])


def _locate_dead_letters(source: Source, offset_range: OffsetRange, record_offsets: list[int]) -> list[DeadLetter]:
    """Return the range's dead letters. Bisection gives one without an offset the last offset before the next record."""
    letters = list(_read_dead_letters(source, offset_range))
    if all(letter.offset is not None for letter in letters):
        return letters
    middle = len(record_offsets) // 2
    if not record_offsets or record_offsets[middle] <= offset_range.start:
        return [replace(each, offset=offset_range.end - 1) if each.offset is None else each for each in letters]
    return [
        *_locate_dead_letters(source, offset_range._replace(end=record_offsets[middle]), record_offsets[:middle]),
        *_locate_dead_letters(source, offset_range._replace(start=record_offsets[middle]), record_offsets[middle:]),
    ]


def _read_dead_letters(source: Source, remaining: OffsetRange) -> Iterator[DeadLetter]:
    while remaining.start < remaining.end:
        result = source.read([remaining])
        if (next_offset := int(result.next_offsets[0])) <= remaining.start:
            return
        yield from result.dead_letters
        remaining = remaining._replace(start=next_offset)
