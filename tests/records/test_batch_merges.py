"""Merging batches changes no record, whatever columns they have."""

import itertools

import numpy as np
import pytest

from streamscale.records.batch import Batch, build_keys, concatenate_batches
from streamscale.records.encoding import (
    build_stored_batch,
    decode_batch,
    encode_batch,
    get_column_type,
    join_stored_batches,
    list_columns,
)
from streamscale.records.output_blocks import OutputPartBuilder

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
NUMERIC_BATCHES = [
    Batch.from_columns(["a"], 0, amount=np.ones(1, np.float32), position=np.ones((1, 2), np.int16)),
    Batch.from_columns(["a"], 0, amount=[2**60]),
]


@pytest.mark.parametrize("batches", list(itertools.permutations(BATCHES, 2)))
def test_merged_batches_with_different_columns_keep_their_records(batches):
    merged = decode_batch(encode_batch(concatenate_batches(batches)))
    assert repr(merged.to_records()) == repr([record for batch in batches for record in batch.to_records()])


@pytest.mark.parametrize("batches", list(itertools.product(BATCHES, repeat=2)))
def test_joined_stored_batches_keep_their_records(batches):
    joined = decode_batch(join_stored_batches(list(map(build_stored_batch, batches))))
    assert repr(joined.to_records()) == repr([record for batch in batches for record in batch.to_records()])


@pytest.mark.parametrize("batches", list(itertools.product([*BATCHES, *NUMERIC_BATCHES], repeat=2)))
def test_part_with_blocks_decodes_like_one_without(batches):
    generator, builder, added = np.random.default_rng(0), OutputPartBuilder(lambda: True), []
    for template, count in zip([*batches, batches[0]], (3, 2100, 2), strict=True):
        keys = build_keys(map(type(template.keys.item(0)), generator.zipf(1.5, count).tolist()))
        added.append(Batch(keys, generator.integers(0, 10**6, count), template.repeat(count).columns))
        builder.add_batch(added[-1])
    record_count, content, block_index = builder.build_part()
    assert record_count == 2105 and block_index
    actual, expected = decode_batch(content), decode_batch(join_stored_batches(list(map(build_stored_batch, added))))
    assert repr(actual.to_records()) == repr(expected.to_records())
    assert list(map(get_column_type, list_columns(actual))) == list(map(get_column_type, list_columns(expected)))
    assert (actual.keys.tolist(), actual.times_ms.tolist()) == (expected.keys.tolist(), expected.times_ms.tolist())


def test_batch_without_an_encoding_leaves_the_part_unchanged():
    builder = OutputPartBuilder(lambda: True)
    builder.add_batch(ORDERS)
    with pytest.raises(TypeError):
        builder.add_batch(Batch.from_records(range(3000), 0, [1] * 2999 + [object()]))
    builder.add_batch(ORDERS.repeat(3000))
    assert decode_batch(builder.build_part().content).to_records() == ORDERS.to_records() * 3001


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
