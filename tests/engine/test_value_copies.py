"""Whatever pickle accepts crosses an edge, in a batch of any size."""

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


@pytest.mark.parametrize("copy_records", [exchange_records, copy_value])
def test_post_init_does_not_change_a_struct_again(copy_records):
    (price,) = copy_records([Price(cents=1, tags=[])])
    assert (price.cents, price.tags, price.original) == (100, ["converted"], 1)
