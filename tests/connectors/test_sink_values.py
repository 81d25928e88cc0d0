"""A sink stores a value as it was committed, or rejects it."""

import math
from datetime import time
from uuid import UUID

import pandas
import pyarrow.parquet
import pytest

from streamscale.api.connectors import RejectedRecordsError
from streamscale.connectors import ParquetSink, PostgresSink
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql


def publish_values(sink, epoch, values):
    sink.publish(build_part(epoch, [{"id": 1, "value": value} for value in values]))


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        (pyarrow.float32(), [math.inf, 1e39, 3e38]),
        (pyarrow.float16(), [math.nan, -70_000, 1.5]),
        (pyarrow.list_(pyarrow.float32()), [[1.0], [1e39]]),
        (float, ["-Infinity", "1e400"]),
    ],
)
def test_parquet_rejects_a_finite_number_that_would_become_infinite(tmp_path, column_type, values):
    with pytest.raises(RejectedRecordsError) as caught:
        publish_values(ParquetSink(tmp_path, {"value": column_type}), 1, values)
    assert list(caught.value.reasons) == [1]


def test_parquet_dictionary_keeps_its_index_type(tmp_path):
    column_type = pyarrow.dictionary(pyarrow.int8(), pyarrow.string())
    sink, titles = ParquetSink(tmp_path, {"value": column_type}), [f"title-{index}" for index in range(1000)]
    publish_values(sink, 1, ["first"])
    publish_values(sink, 2, titles)
    assert {pyarrow.parquet.read_schema(path).field("value").type for path in tmp_path.iterdir()} == {column_type}
    assert pandas.read_parquet(tmp_path)["value"].tolist() == ["first", *titles]


@pytest.mark.parametrize("column_type", ["jsonb", "text"])
def test_postgres_has_the_documented_names_of_non_finite_numbers(postgres_dsn, column_type):
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, value {column_type})")
    publish_values(PostgresSink(postgres_dsn, "events"), 1, [math.nan, math.inf, -math.inf])
    assert run_sql(postgres_dsn, "SELECT value FROM events") == [("NaN",), ("Infinity",), ("-Infinity",)]


def test_parquet_stores_a_uuid_as_its_text(tmp_path):
    publish_values(ParquetSink(tmp_path, {"value": str}), 1, [UUID(int=5)])
    assert pyarrow.parquet.read_table(tmp_path)["value"].to_pylist() == [str(UUID(int=5))]


def test_parquet_does_not_parse_a_unix_time_as_a_date(tmp_path):
    with pytest.raises(RejectedRecordsError) as caught:
        publish_values(ParquetSink(tmp_path, {"value": pyarrow.timestamp("us")}), 1, ["20270127T0053", "1801011200000"])
    assert list(caught.value.reasons) == [1]


def test_parquet_stores_a_time_with_an_offset_in_utc(tmp_path):
    values = [time.fromisoformat("01:30+02:00"), "23:30-02:00", time(12)]
    publish_values(ParquetSink(tmp_path, {"value": pyarrow.time64("us")}), 1, values)
    assert pyarrow.parquet.read_table(tmp_path)["value"].to_pylist() == [time(23, 30), time(1, 30), time(12)]
