"""A null in a pandas or PyArrow column becomes None, and changes no other row."""

from datetime import datetime

import pandas as pd
import pyarrow as pa
import pytest

from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_batch, encode_batch

LARGE_ID = 1234567890123456789


def commit_column(column):
    batch = Batch.from_columns(range(len(column)), 0, value=column)
    return [record["value"] for record in decode_batch(encode_batch(batch)).to_records()]


ARROW_BUILDERS = [
    pa.array,
    lambda values: pa.chunked_array([values]),
    lambda values: pd.Series(pd.arrays.ArrowExtensionArray(pa.array(values))),
]


@pytest.mark.parametrize("value", [LARGE_ID, 1, 1.5, True, "a", None, datetime(2026, 1, 1)])
@pytest.mark.parametrize(
    "build_array", [*ARROW_BUILDERS, pd.array, pd.Categorical, lambda values: pd.Series(pd.array(values), [7, 7, 0])]
)
def test_null_becomes_none_beside_exact_values(build_array, value):
    values = [value, None, value]
    assert repr(commit_column(build_array(values))) == repr(values)


@pytest.mark.parametrize("build_array", ARROW_BUILDERS)
@pytest.mark.parametrize(
    "values",
    [
        [[LARGE_ID], [LARGE_ID, None], []],
        [{"id": LARGE_ID}, {"id": None}, None],
    ],
)
def test_null_in_a_nested_column_changes_no_other_value(build_array, values):
    assert commit_column(build_array(values)) == values


def test_nan_is_not_a_null():
    assert repr(commit_column(pa.array([float("nan"), None]))) == "[nan, None]"
    assert repr(commit_column(pd.Series([float("nan"), 1]))) == "[nan, 1.0]"
