"""Whatever pickle accepts crosses an edge, in a batch of any size."""

import re
import threading

import msgspec
import pytest

from streamscale.engine.columns import build_object_array
from streamscale.engine.encoding import decode_column, encode_column_ranges, get_column_type
from streamscale.engine.value_copies import copy_value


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


@pytest.mark.xfail(reason="Some constructors prevent an exact copy", strict=True)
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
        self.match = re.match("a", self.items[0]["sku"])


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_post_init_rebuilds_derived_attributes(copy_records):
    (cart,) = copy_records([Cart([{"sku": "a"}])])
    assert cart.by_sku["a"] is cart.items[0] and cart.alias is cart.items and cart.match[0] == "a"
