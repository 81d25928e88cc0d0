"""The size of any record can be estimated."""

import sys

import msgspec

from streamscale.records.sizes import estimate_bytes


class Event(msgspec.Struct):
    id: int


def test_struct_class_is_measured_without_fields():
    assert estimate_bytes(Event) == sys.getsizeof(Event)
