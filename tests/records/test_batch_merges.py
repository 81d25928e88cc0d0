"""Merging batches changes no record, whatever columns they have."""

import itertools

import numpy as np
import pytest

from streamscale.records.batch import Batch, concatenate_batches
from streamscale.records.encoding import build_stored_batch, decode_batch, encode_batch, join_stored_batches

ORDERS = Batch.from_records([0], 0, [{"id": 1, "amount": 9}])
BATCHES = [
    ORDERS,
    ORDERS.with_columns(amount=[4.5]),
    ORDERS.with_columns(fee=[1], tax=[2]),
    ORDERS.with_columns(tax=[3]),
    ORDERS.select("amount"),
    ORDERS.select(),
    ORDERS.with_records(["text"]),
    ORDERS.with_records(["text"]).with_columns(tax=[3]),
]


@pytest.mark.parametrize("batches", list(itertools.permutations(BATCHES, 2)))
def test_merged_batches_with_different_columns_keep_their_records(batches):
    merged = decode_batch(encode_batch(concatenate_batches(batches)))
    assert repr(merged.to_records()) == repr([record for batch in batches for record in batch.to_records()])


@pytest.mark.parametrize("batches", list(itertools.product(BATCHES, repeat=2)))
def test_joined_stored_batches_keep_their_records(batches):
    joined = decode_batch(join_stored_batches(list(map(build_stored_batch, batches))))
    assert repr(joined.to_records()) == repr([record for batch in batches for record in batch.to_records()])


def test_stored_batches_of_any_length_are_joined():
    parts = [[(index,) if index == 600 else index for index in range(count)] for count in (15, 16, 1, 513, 70_000)]
    batches = [Batch.from_records(list(map(str, part)), 0, part) for part in parts]
    joined = decode_batch(join_stored_batches(list(map(build_stored_batch, batches))))
    assert joined.to_records() == (expected := list(itertools.chain.from_iterable(parts)))
    assert joined.keys.tolist() == list(map(str, expected))


def test_merged_batch_has_replaced_fields_and_the_dtypes_of_common_columns():
    batch = ORDERS.with_columns(weight=np.ones(1, np.float32))
    merged = concatenate_batches([batch, batch.with_columns(amount=[4])])
    assert (merged["amount"].tolist(), merged["weight"].dtype) == ([9, 4], np.float32)
