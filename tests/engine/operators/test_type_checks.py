"""A value that passes the check of its declared type reads back unchanged, and any other is decoded and compared."""

import random
from dataclasses import dataclass, make_dataclass
from enum import IntEnum
from typing import Annotated, Any, Literal

import msgspec
import pytest
from msgspec import inspect

from streamscale.engine.operators.type_checks import build_flat_check, build_type_check
from streamscale.engine.operators.value_codec import ValueCodec
from tests.records.test_random_values import CLASS_VALUES, describe_value, generate_value
from tests.records.test_values import STANDARD_VALUES, Branch, Item, Leaf, Point, add_attribute


class Level(IntEnum):
    LOW = 1


@dataclass
class Counts:
    count: int = 0


@dataclass(slots=True)
class SlotCounts:
    count: int = 0


@dataclass
class DoubledCounts:
    count: int

    def __post_init__(self):
        self.count *= 2


def replace_field_by_attribute():
    counts = add_attribute(Counts())
    del counts.count
    return counts


def passes_check(state_type, value):
    return build_type_check(inspect.type_info(state_type))([value])


@pytest.mark.parametrize(
    ("state_type", "value", "other_value"),
    [
        (int, 1, True),
        (list[float], [1.0], [1.0, 1]),
        (dict[str, int | None], {"a": None, "b": 1}, {"a": Level.LOW}),
        (dict, {"a": [1, {2: b""}]}, {"a": [1, {2: ()}]}),
        (tuple[int, str], (1, ""), (1, "", "")),
        (set[int], {1}, frozenset({1})),
        (Level, Level.LOW, 1),
        (Literal["a", "b"], "a", "c"),
        (Point, Point(1.0), (1.0, 0.0)),
        (list[Leaf], [Leaf(1.0)], [Leaf(1.0), Leaf(1)]),
        (Counts, Counts(), add_attribute(Counts())),
        (Counts, Counts(), replace_field_by_attribute()),
        (SlotCounts, SlotCounts(), SlotCounts(1.0)),
    ],
)
def test_only_the_exact_type_passes(state_type, value, other_value):
    assert passes_check(state_type, value) and not passes_check(state_type, other_value)
    assert not build_flat_check(inspect.type_info(state_type))(other_value)


class Flat(msgspec.Struct):
    count: int
    mean: float = 0.0


@pytest.mark.parametrize(
    ("state_type", "value", "other_values"),
    [
        (int, 2**64 - 1, [None, True, Level.LOW, 2**64, "1"]),
        (float, 0.5, [None, 1]),
        (Level, Level.LOW, [1]),
        (Flat, Flat(1), [None, Flat(1, 1), Flat(True), Flat(2**64), Flat("1"), Counts()]),
        (Counts, Counts(), [Counts(1.0), add_attribute(Counts()), replace_field_by_attribute(), SlotCounts()]),
    ],
)
def test_flat_elements_are_encoded_or_refused_like_any_values(state_type, value, other_values):
    def encode_or_explain(encode, values):
        try:
            return encode(values)
        except TypeError as error:
            return str(error)

    codec = ValueCodec(state_type)
    assert build_flat_check(inspect.type_info(state_type))(value)
    for values in ([value], *([value, other] for other in other_values)):
        assert encode_or_explain(codec.encode_elements, values) == encode_or_explain(codec.encode_values, values)


@pytest.mark.parametrize(
    ("state_type", "value"),
    [(DoubledCounts, DoubledCounts(1)), (Annotated[int, msgspec.Meta(gt=1)], 1), (Branch, Branch([])), (Any, Item(1))],
)
def test_type_whose_decoding_may_change_or_refuse_a_value_never_passes(state_type, value):
    assert not passes_check(state_type, value)


@pytest.mark.parametrize("seed", range(4))
def test_value_that_passes_is_decoded_unchanged(seed):
    generator, passed_count = random.Random(seed), 0
    leaves = STANDARD_VALUES[:16] + CLASS_VALUES
    for _ in range(400):
        value_type, value = generate_value(generator, leaves, depth=2, has_classes=True)
        for each in (value, generate_value(generator, leaves, depth=1)[1]):
            if passes_check(value_type, each):
                passed_count += 1
                restored = msgspec.msgpack.decode(msgspec.msgpack.encode(each), type=value_type)
                assert describe_value(restored) == describe_value(each)
    assert passed_count > 100


def test_value_of_another_schema_is_checked_for_unknown_fields():
    old_type = make_dataclass("Counts", [("count", int), ("total", int)])
    with pytest.raises(TypeError, match=r"has the field state\.total"):
        ValueCodec(Counts).decode_values(ValueCodec(old_type).encode_values([old_type(1, 2)]))


def test_stored_bytes_do_not_depend_on_the_other_values_of_the_batch():
    codec = ValueCodec(Item)
    values = [Item(1.0), None, Item(1), Item(2.0)] * 3
    assert codec.encode_values(values) == [codec.encode_values([value])[0] for value in values]
