"""A generated value is refused, or returns with its types from an exchange, from state and from committed output."""

import json
import random
from collections import deque
from dataclasses import fields, is_dataclass, make_dataclass
from typing import Any, NamedTuple

import msgspec
import pytest

from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.records.encoding import decode_batch, encode_batch, encode_json_lines
from tests.records.test_value_copies import exchange_records
from tests.records.test_values import STANDARD_VALUES, Color, Item, Point, build_batch

CLASS_VALUES = [Color.RED, Item(1), Item(1.5), Point(1, 2.0)]


def get_declared_type(value):
    if type(value) is tuple:
        return tuple[tuple(map(get_declared_type, value))]
    if type(value) is frozenset:
        return frozenset[get_declared_type(min(value))]
    return dict if isinstance(value, dict) else type(value)


def generate_value(generator, leaves, depth=3, has_classes=False):
    """Return a type and a value of it."""
    if not depth or generator.random() < 0.2:
        value = generator.choice(leaves)
        return get_declared_type(value), value
    (first_type, first), (second_type, second) = (
        generate_value(generator, leaves, depth - 1, has_classes) for _ in "12"
    )
    choices = [
        lambda: (list[first_type], [first] * generator.choice([0, 1, 2, 60 if depth == 1 else 1])),
        lambda: (tuple[first_type, second_type], (first, second)),
        lambda: (dict[str, first_type | None], {"a": first, "b": None}),
        lambda: (dict[first_type, second_type], {first: second}),
        lambda: (frozenset[first_type], frozenset([first])),
        lambda: (set[tuple[first_type, int]], {(first, index) for index in (8, 0, 16)}),
    ]

    def build_instance(define_class, **options):
        value_type = define_class("State", [("a", first_type), ("b", second_type)], **options)
        return value_type, value_type(first, second)

    if has_classes:
        choices += [
            lambda: build_instance(make_dataclass, frozen=True),
            lambda: build_instance(NamedTuple),
            lambda: build_instance(msgspec.defstruct, frozen=True, tag=True, array_like=generator.random() < 0.5),
        ]
    try:
        return generator.choice(choices)()
    except TypeError:  # first is not hashable
        return first_type, first


def describe_value(value):
    """Return a repr that does not depend on the order of a set."""
    if isinstance(value, set | frozenset):
        elements = sorted(map(describe_value, value))
    elif isinstance(value, dict | list | tuple):
        elements = map(describe_value, value.items() if isinstance(value, dict) else value)
    elif is_dataclass(value):
        elements = [describe_value(getattr(value, field.name)) for field in fields(value)]
    elif isinstance(value, msgspec.Struct):
        elements = map(describe_value, msgspec.structs.astuple(value))
    else:
        return repr(value)
    return f"{type(value).__name__}({', '.join(elements)})"


def restore_in_next_version(value_type, value):
    """The added field makes the reader decode the value field by field."""
    old_fields = [("value", value_type)]
    old_type, new_type = make_dataclass("Root", old_fields), make_dataclass("Root", [*old_fields, ("added", int, 0)])
    contents = ValueCodec(old_type).encode_values([old_type(value)])
    try:
        return {describe_value(ValueCodec(each).decode_values(contents)[0].value) for each in (old_type, new_type)}
    except TypeError as error:
        pytest.fail(f"{value!r} was stored, but cannot be read: {error}")


@pytest.mark.parametrize("seed", range(4))
def test_standard_value_is_kept_by_an_exchange_and_in_output(seed):
    generator = random.Random(seed)
    values = [generate_value(generator, STANDARD_VALUES)[1] for _ in range(300)]
    committed = decode_batch(encode_batch(build_batch(values))).to_records()
    assert describe_value(exchange_records(values)) == describe_value(committed) == describe_value(values)
    assert len(list(map(json.loads, encode_json_lines(committed).splitlines()))) == len(values)


@pytest.mark.parametrize("seed", range(4))
def test_value_of_its_declared_type_is_kept_in_state(seed):
    generator = random.Random(seed)
    for _ in range(150):
        value_type, value = generate_value(generator, STANDARD_VALUES + CLASS_VALUES, has_classes=True)
        assert restore_in_next_version(value_type, value) == {describe_value(value)}


@pytest.mark.parametrize("seed", range(4))
def test_undeclared_value_is_kept_in_state_or_refused(seed):
    generator, kept_count = random.Random(seed), 0
    for _ in range(150):
        _, value = generate_value(generator, [*STANDARD_VALUES, *CLASS_VALUES, deque(), 2**70, 1j])
        try:
            assert restore_in_next_version(Any, value) == {describe_value(value)}
            kept_count += 1
        except TypeError:
            pass
    assert kept_count > 50
