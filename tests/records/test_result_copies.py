"""A function's result is independent of the objects that the function keeps, on every edge."""

import dataclasses
import re
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from types import MappingProxyType

import msgspec
import numpy as np
import pandas
import pytest

from streamscale.records.batch import Batch
from streamscale.records.result_copies import copy_result, copy_result_batch
from tests.engine.operators.test_operators import define_job

EVENTS = [("a", amount * 1000, amount) for amount in (1, 2, 3)]


@pytest.fixture(params=["forward", "rebalance"])
def compute_output(request, start_workers):
    def run_job(add_producer, add_consumer=lambda stream: stream):
        build_job = define_job(EVENTS, lambda stream: add_consumer(getattr(add_producer(stream), request.param)()))
        harness = start_workers(build_job)
        harness.checkpoint(watermark_ms=10_000)
        return harness.output["output"]["a"]

    return run_job


@dataclasses.dataclass
class Profile:
    amount: int


class Price(msgspec.Struct, dict=True):
    cents: int
    tags: list[str]

    def __post_init__(self):
        self.original = [self.cents]
        self.cents *= 100


@pytest.mark.parametrize("kind", ["map", "async", "window"])
@pytest.mark.parametrize("record_type", [dict, Profile])
def test_reused_result_keeps_the_values_of_each_call(compute_output, kind, record_type):
    profile = record_type(amount=0)

    def update_profile(amount):
        (profile if record_type is dict else vars(profile))["amount"] = amount
        return profile

    async def update_asynchronously(amount):
        return update_profile(amount)

    def add_producer(stream):
        if kind == "window":
            return stream.window("enrich", size_s=1, state=int, add=max, result=lambda _, total: update_profile(total))
        return stream.map("enrich", update_profile if kind == "map" else update_asynchronously)

    assert compute_output(add_producer) == [{"amount": 1}, {"amount": 2}, {"amount": 3}]


@pytest.mark.parametrize(
    "add_join",
    [
        lambda stream, plan: stream.map("join", lambda amount: {"record": amount, "plan": plan}),
        lambda stream, plan: stream.map_batches("join", lambda batch: batch.with_columns(plan=[plan] * len(batch))),
    ],
)
def test_next_function_does_not_change_a_lookup_table(compute_output, add_join):
    plan = {"price": 100}

    def apply_discount(order):
        order["plan"]["price"] -= order["record"]
        return order["plan"]["price"]

    output = compute_output(lambda stream: add_join(stream, plan), lambda stream: stream.map("price", apply_discount))
    assert (output, plan) == ([99, 98, 97], {"price": 100})


def duplicate_times(batch, _state=None):
    return batch.select().with_columns(gross=batch.times_ms, net=batch.times_ms)


@pytest.mark.parametrize(
    "add_producer",
    [
        lambda stream: stream.map_batches("columns", duplicate_times),
        lambda stream: stream.process_batches("columns", duplicate_times, state={"count": "int64"}),
        lambda stream: stream.window_batches(
            "columns",
            size_s=1,
            state={"count": "int64"},
            add=lambda *_: None,
            result=lambda _, ends_ms: dict.fromkeys(["gross", "net"], ends_ms - 1000),
        ),
    ],
)
def test_columns_from_one_array_are_independent(compute_output, add_producer):
    def subtract_fee(batch):
        batch["net"][:] -= 1
        return batch

    output = compute_output(add_producer, lambda stream: stream.map_batches("fee", subtract_fee))
    assert output == [{"gross": time_ms, "net": time_ms - 1} for _, time_ms, _ in EVENTS]


@pytest.mark.parametrize("value", [object(), re.match("a", "a"), ValueError("a"), lambda: None])
def test_sentinel_or_unpicklable_object_is_kept_in_a_copied_record(value):
    record = {"value": value, "items": [[]]}
    copied = copy_result(record)
    record["items"][0].append(1)
    assert copied == {"value": value, "items": [[]]}


def test_struct_is_not_initialized_again():
    copied = copy_result(price := Price(1, []))
    price.tags.append("a")
    price.original.clear()
    assert (copied.cents, copied.tags, copied.original) == (100, [], [1])


def test_cycle_is_kept():
    root = {}
    root["children"] = [root, root]
    copied = copy_result(root)
    assert copied["children"][1] is copied is not root


def test_copied_columns_keep_their_types_and_are_writable():
    batch = Batch.from_columns([0, 1], 0, mixed=[np.int64(1), 2.25], constant=np.broadcast_to(7, 2))
    copied = copy_result_batch(batch)
    copied["constant"][0] = 8
    assert (np.sqrt(copied["mixed"]).tolist(), copied["constant"].tolist()) == ([1, 1.5], [8, 7])


class Cents(int):
    def __new__(cls, dollars):
        return super().__new__(cls, dollars * 100)


class InvalidAmountError(Exception):
    def __init__(self, amount):
        super().__init__(f"invalid amount {amount}")


class Amounts(set):
    def __init__(self, dollars):
        super().__init__(amount * 100 for amount in dollars)


Pair = namedtuple("Pair", ["first", "second"])


@pytest.mark.parametrize("value", [Cents(1), InvalidAmountError(1), Amounts([1]), Price(1, []), object()])
@pytest.mark.parametrize("wrap", [lambda value: value, Profile, lambda value: Pair(1, deque([value]))])
def test_copy_calls_no_constructor_of_the_job(value, wrap):
    assert repr(copy_result(wrap(value))) == repr(wrap(value))


@pytest.mark.parametrize(
    "value", [Counter("a"), OrderedDict(a=1), defaultdict(list), deque([1]), Pair([], 1), np.ones(1), Price(1, [])]
)
def test_object_beside_a_shared_one_is_copied(value):
    _, copied = copy_result(Profile([Cents(1), value])).amount
    assert copied == value and copied is not value


def test_cycle_through_a_struct_and_a_dataclass_is_kept():
    price = Price(1, [])
    price.tags += [Profile(price) for _ in range(10)]
    copied = copy_result(price)
    assert copied.tags[9].amount is copied and copied.cents == 100


def test_reused_result_with_a_constructor_keeps_its_values():
    copied = copy_result(amounts := Amounts([1]))
    amounts.clear()
    assert copied == {100}


@pytest.mark.xfail(reason="A lookup table in a result is copied for each record", strict=True)
def test_unchanged_lookup_table_is_not_copied_for_each_record():
    catalog = {index: {"price": index} for index in range(5000)}
    first, second = (copy_result((index, catalog)) for index in range(2))
    assert first[1] is second[1]


def test_mapping_proxy_is_not_copied():
    catalog = MappingProxyType({"video": {"price": 1}})
    assert copy_result((1, catalog))[1] is catalog


def test_data_frame_is_copied():
    copied = copy_result(frame := pandas.DataFrame({"total": [0]}))
    copied["total"] += 1
    assert frame["total"].tolist() == [0]


def test_copied_data_frame_keeps_its_types_and_index():
    times = pandas.date_range("2026-01-01", periods=2, tz="Europe/Berlin")
    columns = {"at": times, "count": pandas.array([2**60, None]), "kind": pandas.Categorical(["a", "b"])}
    frame = pandas.DataFrame(columns, index=pandas.MultiIndex.from_product([["eu"], [1, 2]]))
    copied = copy_result(frame)
    pandas.testing.assert_frame_equal(copied, frame)
    copied.index.names = ["region", "number"]
    assert frame.index.names == [None, None]


@pytest.mark.parametrize("array", [np.ma.array([1, 2], mask=[False, True]), np.rec.fromrecords([(1, 2), (3, 4)])])
def test_masked_or_record_array_is_copied(array):
    copied = copy_result(array)
    assert repr(copied) == repr(array) and not np.shares_memory(copied, array)


def test_mapped_file_is_not_read_for_a_copy(tmp_path):
    table = np.memmap(tmp_path / "table", mode="w+", shape=1)
    assert copy_result(table) is table


@pytest.mark.parametrize("is_hard", [False, True])
def test_masked_array_keeps_its_hard_mask(is_hard):
    array = np.ma.array([1, 2], mask=[True, False], fill_value=9, hard_mask=is_hard)
    copied = copy_result(Profile(array)).amount
    copied[:] = 5
    assert copied.filled().tolist() == [9 if is_hard else 5, 5]
    assert (array.hardmask, array.filled().tolist()) == (is_hard, [9, 2])
