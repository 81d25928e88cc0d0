"""Describes a byte string by its differences from an earlier one. See journal/value-patches.md."""

from bisect import bisect_right
from itertools import accumulate

import msgspec
import numpy as np
from numpy.typing import NDArray

# The pieces of the new string: literal bytes, or the (start, length) of a range of the old one.
Patch = list[bytes | tuple[int, int]]

encode_patch = msgspec.msgpack.Encoder().encode
decode_patch = msgspec.msgpack.Decoder(Patch).decode

# A probe must contain a distinctive part of an element, also in a list of instances that repeats their field names.
_PROBE_BYTES = 64
# Bound the time for unrelated or repetitive strings: searches of the whole old string, and matches per byte.
_MAX_SEARCH_COUNT = 64
_MIN_MEAN_MATCH_BYTES = 64
# A shorter range takes no more space as a literal.
_MIN_RANGE_BYTES = 8
_FIRST_COMPARISON_BYTES = 8192


def compute_patch(old: bytes, new: bytes) -> Patch:
    """Return a patch that turns old into new, in time proportional to their lengths."""
    old_array, new_array = np.frombuffer(old, np.uint8), np.frombuffer(new, np.uint8)
    if len(old) == len(new):
        differences = (old_array != new_array).tobytes()
        start, end = differences.find(1), differences.rfind(1) + 1
        if start > 0 and end - start <= _PROBE_BYTES // 2:
            return [(0, start), new[start:end], (end, len(new) - end)] if end < len(new) else [(0, start), new[start:]]
    patch: Patch = []
    new_end = old_end = 0  # of the previous match
    skipped_bytes, search_bytes = 0, _MAX_SEARCH_COUNT * len(old)
    while (new_start := new_end + skipped_bytes) + _MIN_RANGE_BYTES <= len(new):
        probe, old_start = new[new_start : new_start + _PROBE_BYTES], old_end + skipped_bytes
        if not old.startswith(probe, old_start):
            old_start = _find_probe(old, probe, old_end) if search_bytes > 0 else -1
            search_bytes -= old_start - old_end if old_start >= old_end else len(old)
        if old_start < 0:
            skipped_bytes = max(2 * skipped_bytes, _PROBE_BYTES // 2)
            continue
        length = _count_equal_bytes(old_array[old_start:], new_array[new_start:])
        if earlier_bytes := min(skipped_bytes, old_start):
            old_part, new_part = old[old_start - earlier_bytes : old_start], new[new_start - earlier_bytes : new_start]
            difference = int.from_bytes(old_part, "little") ^ int.from_bytes(new_part, "little")
            earlier_bytes -= (difference.bit_length() + 7) // 8
        if literal := new[new_end : new_start - earlier_bytes]:
            patch.append(literal)
        patch.append((old_start - earlier_bytes, length + earlier_bytes))
        new_end, old_end, skipped_bytes = new_start + length, old_start + length, 0
        if len(patch) * _MIN_MEAN_MATCH_BYTES > len(new):
            break
    return [*patch, new[new_end:]] if new_end < len(new) else patch


def apply_patch(old: bytes, patch: Patch) -> bytes:
    view = memoryview(old)
    return b"".join([piece if isinstance(piece, bytes) else view[piece[0] : piece[0] + piece[1]] for piece in patch])


def compose_patches(first: Patch, second: Patch) -> Patch:
    """Return one patch with the effect of first and then second."""
    starts = [0, *accumulate([len(piece) if isinstance(piece, bytes) else piece[1] for piece in first])]
    patch: Patch = []
    for piece in second:
        if isinstance(piece, bytes):
            _append_piece(patch, piece)
            continue
        position, end = piece[0], piece[0] + piece[1]
        index = bisect_right(starts, position) - 1
        while position < end:
            source, offset, length = first[index], position - starts[index], min(end, starts[index + 1]) - position
            if isinstance(source, bytes):
                _append_piece(patch, source[offset : offset + length])
            else:
                _append_piece(patch, (source[0] + offset, length))
            position, index = position + length, index + 1
    return patch


def _append_piece(patch: Patch, piece: bytes | tuple[int, int]) -> None:
    last = patch[-1] if patch else None
    if isinstance(last, bytes) and isinstance(piece, bytes):
        patch[-1] = last + piece
    elif isinstance(last, tuple) and isinstance(piece, tuple) and last[0] + last[1] == piece[0]:
        patch[-1] = (last[0], last[1] + piece[1])
    else:
        patch.append(piece)


def _find_probe(old: bytes, probe: bytes, expected_start: int) -> int:
    """Return the index of probe in old, preferably from expected_start on, or -1."""
    index = old.find(probe, expected_start)
    return index if index >= 0 or not expected_start else old.find(probe, 0, expected_start + len(probe))


def _count_equal_bytes(first: NDArray[np.uint8], second: NDArray[np.uint8]) -> int:
    """Return the length of the common prefix."""
    start, length = 0, min(len(first), len(second))
    while start < length:
        end = min(length, 4 * start + _FIRST_COMPARISON_BYTES)
        is_different = first[start:end] != second[start:end]
        if is_different[index := int(is_different.argmax())]:
            return start + index
        start = end
    return length
