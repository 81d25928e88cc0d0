"""Estimates the memory that records take, from a sample of them."""

import sys
from collections.abc import Collection
from itertools import islice
from typing import Any

import numpy as np

from streamscale.records.batch import Batch
from streamscale.records.tagged_values import SCALAR_TYPES, get_attributes

_HEADER_BYTES = 32  # a record's key, event time, position and emission rank
_SAMPLE_SIZE = 4
_MAX_SAMPLE_STRIDE = 499  # records
_MAX_FIELD_COUNT = 32  # a larger container is sampled
_MAX_DEPTH = 5


def estimate_batch_bytes(batch: Batch) -> int:
    """A column that has not been decoded is left out."""
    column_sizes = [estimate_bytes(each) for each in batch.lazy_columns.values() if not callable(each)]
    return len(batch) * _HEADER_BYTES + sum(column_sizes)


def estimate_bytes(value: Any, depth: int = _MAX_DEPTH) -> int:
    """Return the size of value and its elements down to depth. A shared object counts each time, as in a message."""
    elements: Collection[Any]
    if type(value) in SCALAR_TYPES or not depth:
        return sys.getsizeof(value)
    if isinstance(value, np.ndarray):
        if not value.dtype.hasobject:
            return value.nbytes
        sample = value.flat[:: min(_MAX_SAMPLE_STRIDE, value.size // _SAMPLE_SIZE + 1)].tolist()
        sampled_bytes = sum([estimate_bytes(each, depth - 1) for each in sample])
        return value.nbytes + sampled_bytes * value.size // (len(sample) or 1)
    if isinstance(value, list | tuple | set | frozenset):
        elements = value
    else:
        elements = (value if isinstance(value, dict) else get_attributes(value) or {}).values()
    count = len(elements) if len(elements) <= _MAX_FIELD_COUNT else _SAMPLE_SIZE
    sampled_bytes = sum([estimate_bytes(each, depth - 1) for each in islice(elements, count)])
    return sys.getsizeof(value) + sampled_bytes * len(elements) // (count or 1)
