"""Merging batches changes no record, whatever columns they have."""

import itertools

import numpy as np
import pytest

from streamscale.records.batch import Batch, concatenate_batches
from streamscale.records.encoding import decode_batch, encode_batch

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


def test_merged_batch_has_replaced_fields_and_the_dtypes_of_common_columns():
    batch = ORDERS.with_columns(weight=np.ones(1, np.float32))
    merged = concatenate_batches([batch, batch.with_columns(amount=[4])])
    assert (merged["amount"].tolist(), merged["weight"].dtype) == ([9, 4], np.float32)
