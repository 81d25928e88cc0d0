"""Committed output converts what it can, and refuses before the commit what a reader could not print."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from uuid import UUID

import numpy as np
import pandas as pd
import pytest

from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_batch, encode_batch, encode_json_lines


def commit_record(record):
    return decode_batch(encode_batch(Batch.from_records([0], 0, [record]))).to_records()[0]


@pytest.mark.parametrize(
    ("base_type", "arguments"),
    [
        *((str, ["a"]), (int, [3]), (float, [1.5]), (bytes, [b"a"]), (bytearray, [b"a"]), (Decimal, ["1.50"])),
        *((UUID, ["0" * 32]), (date, [2024, 5, 1]), (time, [1, 2, 3, 4, UTC]), (timedelta, [1, 2, 3])),
        (datetime, [2024, 5, 1, 1, 2, 3, 4, UTC]),
    ],
)
def test_subclass_becomes_its_base_type(base_type, arguments):
    subclass = type("Subclass", (base_type,), {"__str__": lambda self: "other text"})
    assert repr(commit_record(subclass(*arguments))) == repr(base_type(*arguments))


def test_time_of_numpy_or_pandas_becomes_a_python_time():
    text = "2024-05-01T12:00:00.5"
    assert commit_record([np.datetime64(text, "ns"), pd.Timestamp(text)]) == [datetime.fromisoformat(text)] * 2
    assert commit_record([np.array([10**9], "m8[ns]"), [pd.Timedelta(seconds=1)]]) == [[timedelta(seconds=1)]] * 2
    assert commit_record([np.datetime64("NaT"), pd.NaT]) == [None, None]


@pytest.mark.parametrize(
    ("value", "name"),
    [
        (np.datetime64(1, "ns"), "datetime64"),
        (np.datetime64("12000-01-01"), "datetime64"),
        (np.timedelta64(1, "M"), "timedelta64"),
        (pd.Timestamp(1), "Timestamp"),
        (np.longdouble(1), "longdouble"),
    ],
)
def test_value_without_an_equal_python_value_is_refused(value, name):
    with pytest.raises((TypeError, ValueError), match=name):
        commit_record(value)


@pytest.mark.parametrize("dtype", [np.complex128, np.longdouble])
def test_column_that_cannot_be_printed_is_refused(dtype):
    with pytest.raises(TypeError, match=f"'spectrum'.*{np.dtype(dtype)}"):
        encode_batch(Batch.from_columns([0], 0, spectrum=np.ones(1, dtype)))


@pytest.mark.parametrize(
    "record", [10**5000, {Enum("Shape", {"SQUARE": [1, 1]}).SQUARE: 1}], ids=["long_integer", "list_as_key"]
)
def test_record_that_cannot_be_printed_is_refused(record):
    with pytest.raises(TypeError, match="could not be read"):
        commit_record(record)


def test_deep_record_with_a_null_is_printed():
    record = None
    for _ in range(600):
        record = {"child": record}
    assert encode_json_lines([commit_record(record)]).count(b"child") == 600


def test_dictionary_keys_with_the_same_json_text_keep_both_values():
    content = encode_json_lines([{None: 1, "null": 2, True: 3, "true": 4, 5: 5, "5": 6}])
    assert content == b'{"null":1,"null":2,"true":3,"true":4,"5":5,"5":6}\n'
