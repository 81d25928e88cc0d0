import tracemalloc

import msgspec
import numpy as np
import pytest

from streamscale import Batch
from streamscale.engine.exchange.messages import (
    LargeChunk,
    PeerMessage,
    Records,
    decode_chunks,
    encode_chunks,
    encode_message_parts,
)
from streamscale.records.ordering import OrderedBatch

ROW_COUNT = 4000


@pytest.fixture
def records():
    keys = np.arange(ROW_COUNT)
    vectors = np.random.default_rng(0).random((ROW_COUNT, 100))
    batch = Batch.from_columns(keys, 0, vector=vectors, text=list(map(str, keys)))
    return OrderedBatch(batch, keys.astype(np.uint64), {})


def receive_out_of_order(records):
    (received,) = decode_chunks(encode_chunks(records, [(1000, ROW_COUNT), (0, 1000)]))
    return received.sort_records().batch


@pytest.mark.parametrize(
    "build_message", [lambda chunk: LargeChunk(1, 2, 3, chunk), lambda chunk: Records(1, 2, 3, [chunk])]
)
def test_large_chunk_is_encoded_without_a_copy(records, build_message):
    message = build_message(*encode_chunks(records, [(0, ROW_COUNT)]))
    parts = encode_message_parts(message)
    assert any(np.shares_memory(np.frombuffer(part, np.uint8), records.batch["vector"]) for part in parts)
    assert msgspec.msgpack.decode(b"".join(parts), type=PeerMessage) == message


def test_unread_columns_are_not_copied(records):
    tracemalloc.start()
    batch = receive_out_of_order(records)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < records.batch["vector"].nbytes / 2
    assert batch.to_records() == records.batch.to_records()


def test_received_columns_are_a_dictionary_of_arrays(records):
    columns = receive_out_of_order(records).columns
    assert type(columns) is dict
    np.testing.assert_equal(columns, records.batch.columns)


def test_change_to_a_received_column_persists_and_does_not_reach_the_sender(records):
    batch = receive_out_of_order(records)
    batch["vector"][:] = -1
    assert (batch.take([0])["vector"] == -1).all()
    assert (records.batch["vector"] >= 0).all()


@pytest.mark.parametrize("ranges", [[(0, ROW_COUNT)], [(0, 1000), (1000, ROW_COUNT)]])
def test_derived_batches_behave_as_if_every_column_were_loaded(records, ranges):
    (received,) = decode_chunks(encode_chunks(records, ranges))
    batch, indexes = received.batch, np.array([5, 1500, 5, -1])
    shared, copied = batch.with_columns(double=2 * batch.keys), batch.take(indexes)
    indexes[:] = 0
    batch["vector"][:] = -1
    assert (shared["vector"] == -1).all()
    np.testing.assert_equal(copied.take([3, 1, 0])["vector"], records.batch["vector"][[-1, 1500, 5]])
    assert (records.batch["vector"] >= 0).all()
