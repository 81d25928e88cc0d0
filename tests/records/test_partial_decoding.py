from datetime import date
from decimal import Decimal

import numpy as np
import pytest

from streamscale import Batch
from streamscale.records.encoding import decode_batch, decode_rows, encode_batch, parse_part

COUNT = 40
BATCHES = {
    "records": Batch.from_records(
        [index if index % 2 else f"key-{index}" for index in range(COUNT)],
        range(COUNT),
        [[None, (index, {date(2030, 1, 1)}), {index: Decimal(index)}, 2**70][index % 4] for index in range(COUNT)],
    ),
    "columns": Batch.from_columns(
        np.arange(COUNT),
        5,
        matrix=np.arange(COUNT * 6.0).reshape(COUNT, 2, 3),
        objects=np.array([[str(index), None] for index in range(COUNT)], object),
        text=np.arange(COUNT).astype(str),
        mixed=[index if index % 2 else 0.5 for index in range(COUNT)],
        day=np.arange(COUNT).astype("datetime64[D]"),
    ),
}


@pytest.mark.parametrize("kind", BATCHES)
@pytest.mark.parametrize("rows", [[], [COUNT - 1], range(0, COUNT, 3), range(COUNT)])
def test_selected_rows_equal_those_of_the_whole_part(kind, rows):
    content, rows = encode_batch(BATCHES[kind]), np.array(rows, np.int64)
    actual, expected = (
        repr([batch.keys.tolist(), batch.times_ms.tolist(), batch.to_records()])
        for batch in (decode_rows(parse_part(content).stored, rows), decode_batch(content).take(rows))
    )
    assert actual == expected
