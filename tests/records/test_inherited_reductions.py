"""Copies of subclasses of standard types whose constructors differ from those of their bases."""

import dataclasses
import enum
import json
import threading
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from datetime import date, datetime
from decimal import Decimal
from fractions import Fraction

import pytest

from streamscale.records.result_copies import copy_result
from tests.engine.operators.test_operators import define_job
from tests.records.test_result_copies import Amounts, Cents, InvalidAmountError
from tests.records.test_value_copies import (
    Envelope,
    copy_record,  # noqa: F401
    exchange_records,
)


class Percent(float):
    def __new__(cls, fraction):
        return super().__new__(cls, fraction * 100)


class Topic(str):
    def __new__(cls, name):
        return super().__new__(cls, f"topic:{name}")


class Point(tuple):
    def __new__(cls, x, y):
        return super().__new__(cls, (x, y))


class Line(namedtuple("Line", ["name", "cents"])):
    def __new__(cls, name, dollars):
        return super().__new__(cls, name, dollars * 100)


class Money(Decimal):
    def __new__(cls, amount, currency="USD"):
        money = super().__new__(cls, amount)
        money.currency = currency
        return money


class Half(Fraction):
    def __new__(cls, numerator, denominator=1):
        return super().__new__(cls, numerator, denominator * 2)


class Month(date):
    def __new__(cls, year, month):
        return super().__new__(cls, year, month, 1)


class Instant(datetime):
    def __new__(cls, *arguments):
        return super().__new__(cls, *arguments)


class History(deque):
    def __init__(self):
        super().__init__([0])


class Defaults(OrderedDict):
    def __init__(self):
        super().__init__(a=1, b=2)


class Totals(defaultdict):
    def __init__(self, name):
        super().__init__(int, a=1)
        self.names = [name]


class Letters(Counter):
    def __init__(self, text):
        super().__init__(text.lower())


class MissingFileError(FileNotFoundError):
    def __init__(self, path):
        super().__init__(2, "missing", path)


class LineError(json.JSONDecodeError):
    def __init__(self, line):
        super().__init__("invalid", line, 0)


@dataclasses.dataclass
class LimitError(ValueError):
    limit: int
    values: list


class Planet(enum.Enum):
    EARTH = (1, 2)

    def __init__(self, mass, radius):
        self.radius = radius


def build_changed_defaults():
    del (defaults := Defaults())["a"]
    return defaults


VALUES = [
    *(Cents(1), Percent(0.5), Topic("a"), Point(1, 2), Line("a", 1), Money("1.50", "EUR"), Half(1), Month(2026, 2)),
    *(Instant(2026, 1, 2, 3), Amounts([1]), History(), build_changed_defaults(), Totals("a"), Letters("Aa")),
    *(InvalidAmountError(1), MissingFileError("a"), LineError("a"), LimitError(limit=1, values=[2]), Planet.EARTH),
]


@pytest.mark.parametrize("value", VALUES, ids=lambda value: type(value).__name__)
def test_subclass_keeps_its_value(copy_record, value):  # noqa: F811
    copied = copy_record({"value": value})["value"]
    assert (type(copied), repr(copied), str(copied)) == (type(value), repr(value), str(value))
    assert getattr(copied, "__dict__", None) == getattr(value, "__dict__", None)


def test_int_subclass_is_committed_with_its_value(start_workers):
    harness = start_workers(define_job([("a", 0, 1)], lambda stream: stream.map("price", lambda n: [Cents(n)])))
    harness.checkpoint(watermark_ms=10_000)
    assert harness.output["output"]["a"] == [[100]]


CURRENCIES = {}


class Currency(str):
    def __new__(cls, code):
        return CURRENCIES.setdefault(code, super().__new__(cls, code))


class ReducedCurrency(Currency):
    def __reduce__(self):
        return ReducedCurrency, (str(self),)


def test_own_reduction_keeps_an_identity(copy_record):  # noqa: F811
    assert copy_record(ReducedCurrency("EUR")) is ReducedCurrency("EUR")


class LockedCounter(Counter):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.lock = threading.Lock()


def test_object_beside_an_unpicklable_subclass_is_copied():
    original = Envelope([LockedCounter("a"), []])
    assert copy_result(original).content[1] is not original.content[1]


class CachingText(str):
    def __new__(cls, text):
        return super().__new__(cls, text)

    def __getstate__(self):
        return None


def test_attribute_that_its_class_omits_is_not_added():
    (text := CachingText("a")).cache = 1
    assert vars(exchange_records([text])[0]) == {}


class LruCache(OrderedDict):
    def __init__(self, max_size=2):
        self.max_size = max_size
        super().__init__()

    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.max_size:
            self.popitem(last=False)


def test_bounded_mapping_in_a_result_keeps_its_items():
    (cache := LruCache(max_size=10)).update(dict.fromkeys(range(5)))
    assert list(copy_result(cache)) == [0, 1, 2, 3, 4]


class CentTotals(defaultdict):
    def __init__(self):
        super().__init__(int)

    def __setitem__(self, key, euros):
        super().__setitem__(key, euros * 100)


def test_items_in_a_result_are_not_converted_again():
    (totals := CentTotals())["a"] = 3
    assert copy_result(totals) == {"a": 300}


class Headers(OrderedDict):
    def __init__(self):
        super().__init__()
        self.names = {}
        self["Accept"] = "*"

    def __setitem__(self, key, value):
        self.names[key.lower()] = key
        super().__setitem__(key, value)


def test_mapping_with_default_items_is_copied(copy_record):  # noqa: F811
    (headers := Headers())["Host"] = "a"
    copied = copy_record(headers)
    assert (copied, copied.names) == ({"Accept": "*", "Host": "a"}, {"accept": "Accept", "host": "Host"})


class StatusError(Exception):
    __slots__ = ("status",)

    def __init__(self, status):
        super().__init__(f"status {status}")
        self.status = status


def test_exception_with_slots_is_accepted(copy_record):  # noqa: F811
    assert "404" in str(copy_record(StatusError(404)).status)
