"""Whatever pickle accepts crosses an edge, in a batch of any size."""

import dataclasses
import gc
import pickle
import re
import threading
import weakref

import msgspec
import pytest

from streamscale.engine.operators.held_records import encode_held_record
from streamscale.records.columns import build_object_array
from streamscale.records.encoding import decode_column, encode_column_ranges, get_column_type
from streamscale.records.result_copies import copy_result
from streamscale.records.value_copies import copy_value

COPY_MODES = ["exchange", "emission", "result", "nested-result", "sort"]
CONSTRUCTOR_XFAIL = pytest.mark.xfail(reason="Some constructors prevent an exact copy", strict=True)
POST_INIT_XFAIL = pytest.mark.xfail(reason="An exchange runs `__post_init__` again", strict=True)
ATTRIBUTE_XFAIL = pytest.mark.xfail(reason="A `Struct`'s undeclared attributes are not copied exactly", strict=True)


def parametrize_copy_modes(mark, *failing_modes):
    """Parametrize the fixture copy_record, and apply mark to failing_modes."""
    modes = [pytest.param(mode, marks=[mark] if mode in failing_modes else []) for mode in COPY_MODES]
    return pytest.mark.parametrize("copy_record", modes, indirect=True)


def exchange_records(records):
    column = build_object_array(records)
    return decode_column(get_column_type(column), encode_column_ranges(column, [(0, len(column))])).tolist()


def test_many_frozensets_cross_an_edge():
    records = [{"tags": frozenset([index])} for index in range(200)]
    assert exchange_records(records) == copy_value(records) == records


def test_cycle_is_kept_and_records_still_share_no_object():
    shared = []
    root = {"shared": shared}
    root["children"] = [{"parent": root}]
    received, first, second = exchange_records([root, [shared, shared], shared])
    assert received["children"][0]["parent"] is received
    assert len({id(each) for each in (received["shared"], *first, second)}) == 4


def test_value_that_pickle_refuses_is_named():
    with pytest.raises(TypeError, match=r"cannot pass a record.*lock"):
        exchange_records([1, {"lock": threading.Lock()}])


class Price(msgspec.Struct, dict=True, kw_only=True):
    cents: int
    tags: list[str]

    def __post_init__(self):
        self.original = self.cents
        self.cents *= 100
        self.tags.append("converted")


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
@CONSTRUCTOR_XFAIL
def test_post_init_does_not_change_a_struct_again(copy_records):
    (price,) = copy_records([Price(cents=1, tags=[])])
    assert (price.cents, price.tags, price.original) == (100, ["converted"], 1)


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_post_init_does_not_change_a_field_again(copy_records):
    (price,) = copy_records([Price(cents=1, tags=[])])
    assert (price.cents, price.tags) == (100, ["converted"])


class Cart(msgspec.Struct, dict=True):
    items: list[dict]

    def __post_init__(self):
        self.by_sku = {item["sku"]: item for item in self.items}
        self.alias = self.items
        self.match = re.match("a", self.items[0]["sku"])


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_post_init_rebuilds_derived_attributes(copy_records):
    (cart,) = copy_records([Cart([{"sku": "a"}])])
    assert cart.by_sku["a"] is cart.items[0] and cart.alias is cart.items and cart.match[0] == "a"


class FlaggedOrder(msgspec.Struct, dict=True):
    def __post_init__(self):
        self.flags = []


@POST_INIT_XFAIL
def test_exchange_keeps_an_attribute_that_changed_after_construction():
    (order := FlaggedOrder()).flags.append("large")
    assert exchange_records([order])[0].flags == ["large"]


class ConvertedOrder(msgspec.Struct):
    items: list

    def __post_init__(self):
        for item in self.items:
            item["cents"] *= 100


@POST_INIT_XFAIL
def test_exchange_does_not_convert_a_nested_field_again():
    assert exchange_records([ConvertedOrder([{"cents": 3}])])[0].items == [{"cents": 300}]


@dataclasses.dataclass
class Envelope:
    content: object


@pytest.fixture(params=COPY_MODES)
def copy_record(request):
    return {
        "exchange": lambda record: exchange_records([copy_result(record)])[0],
        "emission": copy_value,
        "result": copy_result,
        "nested-result": lambda record: copy_result(Envelope(record)).content,
        "sort": lambda record: pickle.loads(encode_held_record(record)),
    }[request.param]


class ExtensibleOrder(ConvertedOrder, dict=True):
    pass


class Duration(msgspec.Struct, frozen=True, gc=False, cache_hash=True):
    seconds: object

    def __post_init__(self):
        msgspec.structs.force_setattr(self, "seconds", int(self.seconds.removesuffix("s")))


class Note(msgspec.Struct, dict=True):
    pass


class Span(msgspec.Struct, dict=True, weakref=True):
    children: list

    def __post_init__(self):
        self.alias = self.children
        for child in self.children:
            child.parent = self


@pytest.mark.parametrize("order_type", [ConvertedOrder, ExtensibleOrder])
@parametrize_copy_modes(POST_INIT_XFAIL, "exchange", "emission", "sort")
def test_nested_field_is_converted_once(copy_record, order_type):
    assert copy_record(order_type([{"cents": 3}])).items == [{"cents": 300}]


@parametrize_copy_modes(POST_INIT_XFAIL, "exchange", "emission", "sort")
def test_post_init_that_refuses_its_own_result_is_not_called_again(copy_record):
    assert copy_record({Duration("5s")}) == {Duration("5s")}


@pytest.mark.parametrize("text", ["a", ["a"]])
@parametrize_copy_modes(ATTRIBUTE_XFAIL, "exchange", "emission", "nested-result", "sort")
def test_attribute_of_a_struct_without_post_init_is_kept(copy_record, text):
    (note := Note()).text = text
    assert copy_record(note).text == text


@parametrize_copy_modes(ATTRIBUTE_XFAIL, "result", "nested-result")
def test_attributes_still_refer_to_the_parts_of_their_struct(copy_record):
    copied = copy_record(span := Span([Span([])]))
    assert copied is not span and copied.alias is copied.children and copied.children[0].parent is copied
    reference = weakref.ref(copied)
    del copied
    gc.collect()
    assert reference() is None


SENTINEL = object()


class Settings(dict):
    __getattr__ = dict.__getitem__


class Request(msgspec.Struct, dict=True):
    kind: str

    def __post_init__(self):
        self.flags = []
        self.derived = {"sentinel": SENTINEL, "settings": Settings(a=1), "lock": threading.Lock()}[self.kind]


@pytest.mark.parametrize("kind", ["sentinel", "settings"])
def test_attribute_that_does_not_survive_pickling_is_rebuilt(kind):
    assert exchange_records([Request(kind)])[0].derived == Request(kind).derived


@POST_INIT_XFAIL
def test_exchange_keeps_a_changed_attribute_beside_an_unpicklable_one():
    (request := Request("lock")).flags.append("large")
    assert exchange_records([request])[0].flags == ["large"]


class Plan:
    pass


PLANS = {"paid": Plan()}


class Subscription(msgspec.Struct, dict=True):
    plan_name: str

    def __post_init__(self):
        self.plan = PLANS[self.plan_name]
        self.catalog = PLANS


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_objects_that_post_init_looks_up_are_not_copied(copy_records):
    (subscription,) = copy_records([Subscription("paid")])
    assert subscription.plan is PLANS["paid"] and subscription.catalog is PLANS
