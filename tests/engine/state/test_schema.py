import uuid
from dataclasses import dataclass, field, make_dataclass
from decimal import Decimal
from enum import Enum
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import pytest

from streamscale.api.context import get_context
from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.engine.state.schema import encode_schema, find_state_changes
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import OperatorSpec
from streamscale.protocol.worker import JobProgram


def define_class(**types):
    return make_dataclass("State", [(name, type_ | None, None) for name, type_ in types.items()])


def define_tuple(*names):
    return NamedTuple("State", [(name, int) for name in names])


@dataclass
class OldTree:
    label: str = ""
    children: "list[OldTree]" = field(default_factory=list)


@dataclass
class NewTree:
    children: "list[NewTree]" = field(default_factory=list)


def compare_types(*state_types):
    return find_state_changes(*(OperatorSpec("sum", "keyed", state_schema=encode_schema(each)) for each in state_types))


@pytest.fixture
def create_codec(monkeypatch):
    def create_codec(state_type, *dropped_paths):
        monkeypatch.setattr(get_context(), "dropped_state", dropped_paths)
        return ValueCodec(state_type, "sum")

    return create_codec


@pytest.mark.parametrize(
    ("old", "new", "expected_paths"),
    [
        (int, float, []),
        (int | None, int, []),
        (list, list[str], []),
        (set[int], list[int | str], []),
        (Literal["a"], Literal["a", "b"], []),
        (Enum("Kind", {"A": "a"}), str, []),
        (dict[str, list[int | None]], dict, []),
        (Literal["a"], Any, []),
        (define_class(a=int), Any, [""]),
        *((dict[str, each], dict, [""]) for each in (Decimal, define_class(a=int), Enum("Kind", ["A"]), set[int])),
        *((list[each], Any, [""]) for each in (tuple[int, ...], bytearray, list[Decimal])),
        (define_class(a=int), define_class(b=str, a=int), []),
        (define_class(a=int), msgspec.defstruct("Renamed", [("a", int | None)]), []),
        (define_tuple("a", "b"), define_tuple("a", "c"), [""]),
        (tuple[int, int], define_tuple("a", "b"), []),
        (define_class(a=int), define_class(b=int), ["sum.a"]),
        (define_class(a=float), define_class(a=int), ["sum.a"]),
        (define_class(a=list[int]), define_class(a=set[int]), ["sum.a"]),
        (dict[str, list[define_class(a=int, b=int)]], dict[str, list[define_class(b=int)]], ["sum[][].a"]),
        (define_class(a=OldTree, b=OldTree), define_class(a=NewTree, b=NewTree), ["sum.a.label", "sum.b.label"]),
        (float, int, [""]),
        (dict, define_class(a=int), [""]),
        (list, list[define_class(a=int) | None], [""]),
        (define_class(), make_dataclass("State", [("a", int)]), [""]),
        (define_tuple("a", "b"), define_tuple("b", "a"), [""]),
        (tuple[int, int], tuple[int], [""]),
        (Enum("Kind", ["A", "B"]), Enum("Kind", ["C", "A", "B"]), [""]),
        (msgspec.defstruct("A", [], tag=True), msgspec.defstruct("B", [], tag=True), [""]),
    ],
)
def test_changes_that_drop_stored_data_are_found(old, new, expected_paths):
    assert [change.path for change in compare_types(old, new)] == expected_paths


def test_rename_to_a_field_without_a_default_names_the_stored_field():
    (change,) = compare_types(*(make_dataclass("State", [(name, int)]) for name in ("total", "balance")))
    assert "sum.total" in change.description and "balance" in change.description


def test_unsupported_state_type_is_refused():
    with pytest.raises(InvalidInputError, match="complex is not a dataclass"):
        encode_schema(list[complex])


@pytest.mark.parametrize(
    ("stored", "state_type", "message"),
    [
        ({"total": 1000}, define_class(other=int), r"sum\.total"),
        ([{"a": {"total": 1}}], list[define_class(a=define_class())], r"sum\[\]\.a\.total"),
        ([1, 1], set[int], "duplicates"),
        ([1, 2], msgspec.defstruct("State", [("a", int)], array_like=True), "more fields"),
        (2**53 + 1, float, "cannot hold"),
    ],
)
def test_value_stored_without_a_schema_is_not_read_in_part(create_codec, stored, state_type, message):
    with pytest.raises(TypeError, match=message):
        create_codec(state_type).decode_values([msgspec.msgpack.encode(stored)])


def test_field_of_a_recursive_class_is_dropped_at_every_depth(create_codec):
    stored = create_codec(OldTree).encode_values([OldTree("a", [OldTree("b", [OldTree("c")])])])
    (change,) = compare_types(OldTree, NewTree)
    assert create_codec(NewTree, change.path).decode_values(stored) == [NewTree([NewTree([NewTree()])])]


@pytest.mark.parametrize("kept", [1.5, 1], ids=["typed", "tagged"])
def test_dropped_field_does_not_return_and_its_name_can_be_reused(create_codec, kept):
    old, new = define_class(a=int, kept=float), define_class(a=str, kept=float)
    stored = create_codec(old).encode_values([old(1000, kept)])
    assert create_codec(old, "sum.a").decode_values(stored) == [old(None, kept)]
    codec = create_codec(new, "sum.a")
    stored += codec.encode_values([new("text", kept)])
    assert repr(codec.decode_values(stored)) == repr([new(None, kept), new("text", kept)])


def test_field_removed_under_release_0_1_is_skipped_only_in_the_values_of_that_release(create_codec):
    dropped_paths = msgspec.convert({"file_name": "job.py", "source_code": ""}, JobProgram).dropped_state
    state_type = define_class(kept=int)
    codec = create_codec(list[state_type], *dropped_paths)
    values = codec.decode_values([msgspec.msgpack.encode([{"kept": 1, "removed": 2}])])
    assert values == codec.decode_values(codec.encode_values(values)) == [[state_type(1)]]
    with pytest.raises(TypeError, match=r"sum\[\]\.kept"):
        create_codec(list[define_class()], *dropped_paths).decode_values(codec.encode_values(values))


def test_changed_default_does_not_change_a_value_of_a_struct_that_omits_defaults(create_codec):
    old, new = (msgspec.defstruct("State", [("credit", int, default)], omit_defaults=True) for default in (100, 0))
    assert create_codec(list[new]).decode_values(create_codec(list[old]).encode_values([[old(100)]])) == [[new(100)]]


def define_struct(name, *field_names):
    return msgspec.defstruct(name, [(each, int, 0) for each in field_names], tag=True, frozen=True)


@pytest.mark.parametrize("amount", [250, np.int64(250)], ids=["typed", "tagged"])
@pytest.mark.parametrize(
    ("build_type", "build_value", "expected_path"),
    [
        (lambda first, second: list[first | second], list, "sum[][type=Click].amount"),
        (lambda first, second: tuple[first, second], tuple, "sum[0][type=Click].amount"),
        (lambda first, second: dict[first, second], lambda pair: dict([pair]), "sum[key][type=Click].amount"),
    ],
)
def test_dropped_field_of_one_class_remains_in_another(create_codec, build_type, build_value, expected_path, amount):
    old, new, other = define_struct("Click", "amount"), define_struct("Click"), define_struct("Purchase", "amount")
    stored = create_codec(build_type(old, other)).encode_values([build_value([old(1), other(amount)])])
    (change,) = compare_types(build_type(old, other), build_type(new, other))
    assert create_codec(build_type(new, other), change.path).decode_values(stored) == [build_value([new(), other(250)])]
    assert change.path == expected_path
    (change,) = compare_types(build_type(old, other), build_type(new, define_struct("Purchase")))
    assert change.path == "sum[].amount"


def test_uuid_with_a_safety_flag_is_stored_in_a_tagged_value(create_codec):
    codec, value = create_codec(tuple[uuid.UUID, float]), (uuid.UUID(int=1, is_safe=uuid.SafeUUID.unsafe), 12)
    assert codec.decode_values(codec.encode_values([value])) == [value]


def test_cached_hash_is_no_undeclared_attribute(create_codec):
    price_type = msgspec.defstruct("Price", [("amount", float)], frozen=True, cache_hash=True)
    codec, value = create_codec(price_type), price_type(12)
    hash(value)
    assert codec.decode_values(codec.encode_values([value])) == [value]
