"""A value reads back as it was written, or is refused by name: in state, between operators and in output."""

import json
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from typing import Any, NamedTuple, TypedDict
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest

from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.records.batch import RECORD_COLUMN, Batch, concatenate_batches
from streamscale.records.columns import convert_exactly
from streamscale.records.encoding import (
    decode_batch,
    decode_column,
    encode_batch,
    encode_column_ranges,
    encode_json_lines,
    get_column_type,
)
from streamscale.records.value_copies import copy_value

STANDARD_VALUES = [
    *(True, 1, 1.0, -0.0, 2**53 + 1, 2**64 - 1, float("nan"), float("-inf"), "1", b"1", bytearray(b"1")),
    *((1, (2.0, "3")), [], [1, 2], [1, 2.0], {1, 2}, frozenset({(1, 2)}), {(1, 2): {3}, None: 1, 2: "b"}),
    *(Decimal("1.50"), UUID(int=7), date(2026, 1, 2), time(3, 4), timedelta(days=-1, microseconds=1)),
    *(
        datetime(2026, 1, 2),
        datetime(2026, 1, 2, tzinfo=UTC),
        datetime(2026, 1, 2, tzinfo=timezone(timedelta(hours=2))),
    ),
    datetime(2026, 10, 25, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Paris")),
    *(Counter("aab"), OrderedDict(b=1, a=2), defaultdict(list, a=[(1,)])),
]


class Color(Enum):
    RED = "red"


class Point(NamedTuple):
    x: float
    y: float = 0.0


@dataclass(frozen=True)
class Item:
    price: float


class Leaf(msgspec.Struct, tag=True, rename="camel"):
    leaf_weight: float


class Branch(msgspec.Struct, tag=True):
    children: "list[Leaf | Branch]"


class Pair(msgspec.Struct, array_like=True, tag=True):
    first: Any


@dataclass
class Account:
    total: float = 0
    details: dict = field(default_factory=dict)
    color: Color | None = None
    items: set[Item] = field(default_factory=set)
    points: dict[Point, Point] = field(default_factory=dict)


@dataclass
class SavingsAccount(Account):
    pass


class Totals(TypedDict):
    total: float


def store_value(state_type, value):
    codec = ValueCodec(state_type, "sum")
    return codec.decode_values(codec.encode_values([None, value]))[1]


def exchange_column(column):
    return decode_column(get_column_type(column), encode_column_ranges(column, [(0, 1), (1, len(column))]))


def build_batch(records):
    return Batch.from_records([0] * len(records), 0, records)


def add_attribute(instance):
    instance.bonus = 1
    return instance


@pytest.mark.parametrize("value", STANDARD_VALUES, ids=repr)
def test_standard_value_is_kept_everywhere(value):
    records = [{"value": value}, [value], value]
    batch = build_batch(records)
    assert repr(exchange_column(batch[RECORD_COLUMN]).tolist()) == repr(records)
    assert repr(decode_batch(encode_batch(batch)).to_records()) == repr(records)
    assert repr(list(map(copy_value, records))) == repr(records)
    assert repr([store_value(dict, records[0]), store_value(list, records[1]), store_value(Any, value)]) == repr(
        records
    )
    assert repr(store_value(Account, Account(details=records[0]))) == repr(Account(details=records[0]))
    assert len([json.loads(line, parse_constant=pytest.fail) for line in encode_json_lines(records).splitlines()]) == 3


@pytest.mark.parametrize(
    ("state_type", "value"),
    [
        (float, 2**53 + 1),
        (list[int], (1, 2)),
        (set[int], set(range(0, 800, 8))),
        (str, Decimal("1.5")),
        (dict[str, int], Counter("aab")),
        (Totals, {"total": 1}),
        (Account, Account(1.5, color=Color.RED, items={Item(1.0)}, points={Point(1.0): Point(2.0)})),
        (Account, Account(1, color=Color.RED, items={Item(1)}, points={Point(1): Point(2)})),
        (Leaf | Branch, Branch([Leaf(1), Branch([Leaf(2.0)])])),
        (Pair, Pair((1, 2))),
    ],
)
def test_typed_state_is_not_converted(state_type, value):
    restored = store_value(state_type, value)
    assert restored == value
    assert isinstance(value, set) or repr(restored) == repr(value)


@pytest.mark.parametrize(
    ("state_type", "value", "message"),
    [
        (int, "1", "Expected `int`, got `str`"),
        (int, 2**64, "int of more than 64 bits"),
        (list, [Item(1.0)], r"sum\[\] has type Item"),
        (dict, {"a": deque()}, "deque"),
        (dict, {"a": Color.RED}, "has type Color"),
        (dict, {"a": np.zeros(2)}, "has type ndarray"),
        (dict, defaultdict(lambda: 1), "has type defaultdict"),
        (Account, SavingsAccount(1.0), "has type SavingsAccount"),
        (Account, add_attribute(Account(1.0)), "sum.bonus is not a field of Account"),
        (Totals, {"total": 1.0, "bonus": 1}, "sum.bonus"),
    ],
)
def test_state_that_would_change_is_refused(state_type, value, message):
    with pytest.raises(TypeError, match=message):
        ValueCodec(state_type, "sum").encode_values([value])


def test_classes_are_kept_between_operators_and_become_their_fields_in_output():
    batch = build_batch(records := [Item(1), Leaf(2.0), Point(1, 2), Color.RED, np.int64(3), 2**80])
    assert repr(exchange_column(batch[RECORD_COLUMN]).tolist()) == repr(records)
    expected = [{"price": 1}, {"type": "Leaf", "leafWeight": 2.0}, (1, 2), "red", 3, 2**80]
    assert repr(decode_batch(encode_batch(batch)).to_records()) == repr(expected)


@pytest.mark.parametrize(("record", "name"), [(deque(), "deque"), ({(Item(1),): 1}, "Item")])
def test_output_without_an_encoding_is_refused(record, name):
    with pytest.raises(TypeError, match=name):
        encode_batch(build_batch([record]))


def test_records_that_share_an_object_are_received_as_separate_copies():
    shared = []
    _, first, second = exchange_column(build_batch([0, {"a": shared}, {"a": shared}])[RECORD_COLUMN])
    assert first["a"] is not second["a"]


def test_column_values_do_not_depend_on_batch_boundaries():
    for first in STANDARD_VALUES:
        for second in STANDARD_VALUES:
            records = [{"value": first}, {"value": second}]
            together = build_batch(records).select("value")
            apart = concatenate_batches([build_batch([record]).select("value") for record in records])
            assert repr(together.to_records()) == repr(apart.to_records()) == repr(records)
            assert repr(exchange_column(together["value"]).tolist()) == repr([first, second])


def test_column_of_ints_and_floats_supports_numpy_functions():
    amounts = exchange_column(build_batch([{"amount": 4}, {"amount": 2.25}])["amount"])
    assert repr((amounts * 2).tolist()) == "[8, 4.5]"
    assert np.sqrt(amounts * 4).tolist() == [4.0, 3.0]
    assert np.bincount([0, 0], weights=amounts).tolist() == [6.25]
    assert np.round(amounts, 1).tolist() == [4.0, 2.2]
    totals = np.zeros(2)
    np.add.at(totals, [0, 0], amounts)
    totals += amounts
    assert totals.tolist() == [10.25, 2.25]
    assert (amounts.sum(), amounts[amounts > 3].tolist()) == (6.25, [4])


def test_added_columns_extend_dictionary_records():
    batch = build_batch([{"a": 1, "count": 0}, "text"]).with_columns(count=[1, 2])
    assert batch.to_records() == [{"a": 1, "count": 1}, {"record": "text", "count": 2}]


def test_nanosecond_column_is_not_read_as_integers():
    batch = Batch.from_columns([0], 0, at=np.array(["2026-01-02"], "datetime64[ns]"))
    assert batch.to_records() == [{"at": datetime(2026, 1, 2)}]
    with pytest.raises(ValueError, match="nanoseconds"):
        encode_batch(batch.with_columns(at=batch["at"] + np.timedelta64(1, "ns")))


def test_json_distinguishes_values_that_are_not_finite():
    content = encode_json_lines([float("nan"), {"a": [float("inf"), float("-inf")]}, None])
    assert content == b'"NaN"\n{"a":["Infinity","-Infinity"]}\nnull\n'


@pytest.mark.parametrize(
    ("values", "dtype"),
    [
        *(([0.9], "int64"), ([float("nan")], "int64"), ([1, 0.5], "int64"), (2**40, "int32"), ([-1], "uint64")),
        *(([2**53 + 1], "float64"), ([2**53 + 1, 0.5], "float64"), ([1e300], "float32"), ([2], "bool")),
        *(([None], "float64"), (["1"], "int64"), ([2**70], "int64")),
    ],
)
def test_state_column_refuses_a_value_that_it_would_change(values, dtype):
    with pytest.raises(ValueError, match=f"total has type {dtype}"):
        convert_exactly(values, np.dtype(dtype), "total")


@pytest.mark.parametrize(
    ("values", "dtype"), [([3.0], "int8"), ([1, 0.1], "float32"), (1, "bool"), ([np.inf, np.nan, 0.1], "float32")]
)
def test_state_column_accepts_equal_values_of_another_type(values, dtype):
    np.testing.assert_array_equal(convert_exactly(values, np.dtype(dtype), "total"), np.array(values, dtype))
