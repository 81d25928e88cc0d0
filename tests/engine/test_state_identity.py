"""Equality does not show that a state value was kept: types, time zones and undeclared attributes count too."""

import re
from collections import deque
from dataclasses import dataclass, field
from datetime import UTC, datetime, time, timedelta, timezone, tzinfo
from enum import StrEnum
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest
from dateutil import tz

from tests.records.test_values import Point, store_value

Quality = StrEnum("Quality", ["HIGH"])


class SummerTime(tzinfo):
    def utcoffset(self, value):
        return timedelta(hours=4 <= value.month <= 10)


@dataclass
class Session:
    user: str = ""

    def __post_init__(self):
        self.count, self.pattern = 0, re.compile(self.user)


@dataclass
class UncomparedSession:
    count: int = field(init=False, compare=False)

    def __post_init__(self):
        self.count = 0


@dataclass
class SlottedSession:
    __slots__ = ("count",)

    def __post_init__(self):
        self.count = 0


@dataclass
class Histogram:
    def __post_init__(self):
        self.counts = np.zeros(2000)


@pytest.mark.parametrize("state_type", [Session, UncomparedSession, SlottedSession])
def test_attribute_that_post_init_resets_is_refused_once_it_has_changed(state_type):
    (session,) = store_value(list[state_type], [state_type()])
    session.count += 1
    with pytest.raises(TypeError, match=r"sum\[\]\.count"):
        store_value(list[state_type], [session])


def test_change_inside_an_undeclared_object_is_refused():
    histogram = store_value(Histogram, Histogram())
    histogram.counts[1000] = 1
    with pytest.raises(TypeError, match=r"sum\.counts"):
        store_value(Histogram, histogram)


@pytest.mark.parametrize(
    ("state_type", "value", "name"),
    [
        (set, {Point(1, 2)}, "Point"),
        (frozenset[str], frozenset({Quality.HIGH, "low"}), "Quality"),
        (datetime, datetime(2024, 7, 1, tzinfo=tz.tzstr("CET-1CEST")), "tzstr"),
        (datetime, datetime(2024, 7, 1, tzinfo=SummerTime()), "SummerTime"),
    ],
)
def test_equal_value_of_another_type_is_refused(state_type, value, name):
    with pytest.raises(TypeError, match=name):
        store_value(state_type, value)


@pytest.mark.parametrize(
    "value",
    [
        *(datetime(2024, 10, 27, fold=1), datetime(2024, 10, 27, fold=1, tzinfo=UTC), time(2, fold=1)),
        time(2, tzinfo=ZoneInfo("Europe/Paris")),
        datetime(2024, 7, 1, tzinfo=timezone(timedelta(hours=2), "CEST")),
        time(2, tzinfo=timezone(timedelta(hours=2), "CEST")),
    ],
    ids=repr,
)
def test_time_keeps_its_zone_and_fold(value):
    assert repr(store_value(type(value), value)) == repr(value)


def test_fixed_offset_of_another_library_becomes_a_timezone():
    restored = store_value(datetime, datetime(2024, 7, 1, tzinfo=tz.tzoffset("CEST", 7200)))
    assert repr(restored.tzinfo) == repr(timezone(timedelta(hours=2), "CEST"))


@dataclass
class Node:
    children: "list[Node]"

    def __post_init__(self):
        for child in self.children:
            child.parent = self


def test_cycle_that_post_init_rebuilds_is_kept():
    root = store_value(Node, Node([Node([])]))
    assert root.children[0].parent is root


@dataclass
class History:
    kinds: list[str]

    def __post_init__(self):
        self.recent = deque(self.kinds, 3)


def test_derived_attribute_may_share_objects_differently():
    assert store_value(History, History(["small"] * 2)).recent == deque(["small"] * 2)


def test_raw_field_is_kept():
    value = [msgspec.Raw(msgspec.msgpack.encode({"id": 1}))]
    assert store_value(list[msgspec.Raw], value) == value
