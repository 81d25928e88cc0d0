"""A column of ints and floats behaves like a numeric array, and keeps each value's type."""

import operator
import random

import numpy as np
import pytest

from streamscale.records.batch import Batch
from streamscale.records.columns import build_column, concatenate_columns
from streamscale.records.encoding import decode_batch, encode_batch

NAN = float("nan")
FUNCTIONS = {
    "astype": lambda column: np.nan_to_num(column * 100).astype(np.int64),
    "invert": lambda column: ~column.astype(bool),
    "logical_not": np.logical_not,
    "logical_and": lambda column: np.logical_and(column, column[::-1]),
    "logical_or": lambda column: np.logical_or(column, 0),
    "maximum": lambda column: np.maximum(1, column),
    "fmin": lambda column: np.fmin(column, 1),
    "clip": lambda column: np.clip(column, -1, 2),
    "clip_method": lambda column: column.clip(-1, 2),
    "accumulate": np.minimum.accumulate,
    "sort": np.sort,
    "argsort": lambda column: column.argsort(kind="stable"),
    "argmax": lambda column: np.full(len(column), column.argmax()),
    "max": lambda column: np.full(len(column), float(column.max())),
    "median": lambda column: np.full(len(column), np.median(column)),
    "unique": lambda column: np.unique(column, return_inverse=True)[1],
    "floor": np.floor,
    "sign": np.sign,
    "root": lambda column: column**0.5,
}


def generate_numbers(seed, extra_values=()):
    generator = random.Random(seed)
    values = [1, 2.5, *extra_values, *generator.choices([0, 0.0, -3, -1.5, 12, 12.5], k=6)]
    generator.shuffle(values)
    return values


@pytest.mark.filterwarnings("ignore:invalid value")
@pytest.mark.parametrize("name", FUNCTIONS)
def test_committed_result_equals_that_of_a_float_column(name):
    for seed in range(20):
        values = generate_numbers(seed, [NAN] * (seed % 3))
        expected = FUNCTIONS[name](np.array(values, float))
        batch = Batch.from_columns([0] * len(values), 0, result=FUNCTIONS[name](build_column(values)))
        actual = decode_batch(encode_batch(batch))["result"]
        np.testing.assert_allclose(np.array(actual.tolist()), expected, rtol=1e-15)
        assert expected.dtype.kind == "f" or actual.dtype == expected.dtype


@pytest.mark.parametrize("name", ["add", "sub", "mul", "truediv", "floordiv", "mod", "pow"])
def test_arithmetic_equals_that_of_python_values(name):
    for seed in range(10):
        values = generate_numbers(seed, [2**53 + 1, NAN])
        expected, column = [getattr(operator, name)(value, 2) for value in values], build_column(values)
        assert repr(getattr(operator, name)(column, 2).tolist()) == repr(expected)
        assert getattr(operator, f"i{name}")(column, 2) is column
        assert repr(column.tolist()) == repr(expected)


def test_selection_beside_nan_keeps_integers():
    assert repr(np.nan_to_num(build_column([2**53 + 1, NAN])).tolist()) == repr([2**53 + 1, 0.0])


def test_converted_column_is_changed_in_place():
    amounts = build_column([12, 12.5, 3]).astype(float)
    np.clip(amounts, 0, 10, out=amounts)
    assert amounts.tolist() == [10, 10, 3]


def test_in_place_functions_handle_nan():
    amounts = build_column([3, NAN, 1.5, 1])
    amounts.sort()
    np.nan_to_num(amounts, copy=False)
    assert repr(amounts.tolist()) == "[1, 1.5, 3, 0.0]"


@pytest.mark.filterwarnings("ignore:divide by zero")
def test_in_place_division_by_zero_divides_once():
    amounts = build_column([8, 1.5, 4])
    amounts /= np.array([2, 0, 2])
    assert amounts.tolist() == [4, np.inf, 2]


def test_where_argument_keeps_the_other_elements_of_out():
    counts = np.array([2, 0, 2])
    means = np.divide(build_column([8, 1.5, 3]), counts, out=np.full(3, -1.0), where=counts > 0)
    assert means.tolist() == [4, -1, 1.5]


def test_object_array_of_booleans_is_a_mask():
    batch = Batch.from_columns([0, 1, 2], 0)
    assert batch.take(np.array([False, False, True], object)).keys.tolist() == [2]


@pytest.mark.parametrize("selection", [[True, None, False], [0.5, 1.5], np.array([-1, -2, -1], object)])
def test_ambiguous_selection_is_refused(selection):
    with pytest.raises(TypeError, match="boolean mask or integer indexes"):
        Batch.from_columns([0, 1, 2], 0).take(selection)


def test_masked_values_become_none():
    batch = Batch.from_columns([0, 1], 0, amount=np.ma.masked_less([-1, 2], 0))
    assert batch.to_records() == [{"amount": None}, {"amount": 2}]


def test_dates_stay_dates_beside_times():
    columns = [np.array(["2026-01-02"], unit) for unit in ("datetime64[D]", "datetime64[s]")]
    assert concatenate_columns(columns).tolist() == [column.item() for column in columns]


@pytest.mark.parametrize(
    "expression",
    [
        *("x.round(2)", "x.round()", "x.round(-1)", "np.round(x, 2)", "x.std()", "x.var()", "x.mean()", "x.cumsum()"),
        *("np.diff(x)", "np.percentile(x, 90)", "np.average(x, weights=x)", "np.nanmean(x)", "np.nanstd(x)", "x @ x"),
        *("np.divmod(x, 2)[1]", "np.histogram(x, 2)[0]", "np.digitize(x, [2, 13])", "np.isclose(x, 12)", "abs(-x)"),
        *("x.reshape(2, 2).mean(axis=0)", "x.reshape(2, 2).std(axis=1)", "np.interp(x, [0, 20], [0, 1])"),
        *("np.sqrt(x, out=x)", "np.rint(x, out=np.empty(4))", "np.log(x, out=x, where=x > 5)"),
    ],
)
def test_numpy_expression_equals_that_of_a_float_column(expression):
    values = [12, 12.456, 1, 3.5]
    actual, expected = (eval(expression, {"np": np, "x": x}) for x in (build_column(values), np.array(values)))
    np.testing.assert_allclose(np.asarray(actual, float), expected)


def test_text_that_derives_from_a_mixed_column_can_be_sorted():
    labels = np.array(["b", "a"], object) + build_column([12, 22.5]).astype(int).astype(str)
    assert np.unique(labels).tolist() == ["a22", "b12"]
