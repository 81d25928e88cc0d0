"""Whatever pickle accepts crosses an edge, in a batch of any size."""

import dataclasses
import enum
import gc
import pickle
import re
import threading
import weakref
from functools import cached_property

import msgspec
import pytest

from streamscale.engine.operators.held_records import encode_held_record
from streamscale.records.columns import build_object_array
from streamscale.records.encoding import decode_column, encode_column_ranges, get_column_type
from streamscale.records.result_copies import copy_result
from streamscale.records.value_copies import copy_value

COPY_MODES = ["exchange", "emission", "result", "nested-result", "sort"]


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

    @cached_property
    def match(self):
        return re.match("a", self.items[0]["sku"])


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_derived_attributes_refer_to_the_copied_fields(copy_records):
    original = Cart([{"sku": "a"}])
    assert original.match
    (cart,) = copy_records([original])
    assert cart.by_sku["a"] is cart.items[0] and cart.alias is cart.items and cart.match[0] == "a"


class FlaggedOrder(msgspec.Struct, dict=True):
    def __post_init__(self):
        self.flags = []


def test_exchange_keeps_an_attribute_that_changed_after_construction():
    (order := FlaggedOrder()).flags.append("large")
    assert exchange_records([order])[0].flags == ["large"]


class ConvertedOrder(msgspec.Struct):
    items: list

    def __post_init__(self):
        for item in self.items:
            item["cents"] *= 100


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
def test_nested_field_is_converted_once(copy_record, order_type):
    assert copy_record(order_type([{"cents": 3}])).items == [{"cents": 300}]


def test_post_init_that_refuses_its_own_result_is_not_called_again(copy_record):
    assert copy_record({Duration("5s")}) == {Duration("5s")}


@pytest.mark.parametrize("text", ["a", ["a"]])
def test_attribute_of_a_struct_without_post_init_is_kept(copy_record, text):
    (note := Note()).text = text
    assert copy_record(note).text == text


def test_attributes_still_refer_to_the_parts_of_their_struct(copy_record):
    copied = copy_record(span := Span([Span([])]))
    assert copied is not span and copied.alias is copied.children and copied.children[0].parent is copied
    reference = weakref.ref(copied)
    del copied
    gc.collect()
    assert reference() is None


class Settings(dict):
    __getattr__ = dict.__getitem__


def test_mapping_whose_getattr_raises_key_error_is_copied(copy_record):
    assert copy_record(Settings(a=1)).a == 1


def test_unpicklable_attribute_is_shared_over_a_forward_edge_and_refused_by_an_exchange():
    (order := FlaggedOrder()).lock = threading.Lock()
    copied = copy_result(order)
    assert copied.lock is order.lock and copied.flags is not order.flags
    with pytest.raises(TypeError, match=r"cannot pass a record.*lock"):
        exchange_records([order])


class Plan(enum.Enum):
    PAID = "paid"


class Subscription(msgspec.Struct, dict=True):
    plan_name: str

    def __post_init__(self):
        self.plan = Plan(self.plan_name)


def test_enum_member_keeps_its_identity(copy_record):
    assert copy_record(Subscription("paid")).plan is Plan.PAID


class Click(msgspec.Struct):
    user: str
    pages: list


class KeywordClick(msgspec.Struct, kw_only=True):
    user: str
    pages: list


@dataclasses.dataclass(frozen=True)
class View:
    user: str
    pages: list

    def __post_init__(self):
        self.pages.append("viewed")


@pytest.mark.parametrize("record_type", [Click, KeywordClick, View])
def test_batch_of_one_class_shares_no_object(record_type):
    pages = []
    records = [record_type(user=str(index), pages=pages) for index in range(20)]
    for copies in exchange_records(records), list(map(copy_value, records)), list(map(copy_result, records)):
        assert copies == records
        assert len({id(pages), *(id(each.pages) for each in copies)}) == 21


def test_batch_of_structs_is_converted_once():
    records = [ConvertedOrder([{"cents": index}]) for index in range(20)]
    assert exchange_records(records) == records


def test_batch_keeps_an_attribute_of_one_instance():
    records = [Envelope(index) for index in range(20)]
    records[7].note = "a"
    assert list(map(vars, exchange_records(records))) == list(map(vars, records))


def test_result_keeps_two_references_to_one_object():
    copied = copy_result(Envelope([shared := [], shared]))
    assert copied.content[0] is copied.content[1] is not shared
