"""MapState and ListState behave like a dictionary and a list."""

import multiprocessing
import random
import tracemalloc

import numpy as np
import pytest

from streamscale import Job, KeyContext, ListState, MapState
from streamscale.errors import InvalidInputError
from tests.engine.collections.operations import Entry, change_list, change_map
from tests.support.workers import ListSource


@pytest.mark.usefixtures("small_pages")
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("state_type", "change"), [(MapState[int, Entry], change_map), (ListState[Entry], change_list)]
)
def test_operations_equal_those_of_the_plain_type(state_type, change, seed):
    collection = state_type()
    expected = collection.copy()
    for index in range(seed * 1000, seed * 1000 + 300):
        assert change(collection, random.Random(index)) == change(expected, random.Random(index))
        if index % 3 == 0:
            collection.store_elements()
    assert collection == expected


def test_map_iterates_in_key_order_and_takes_partial_tuples_as_bounds():
    views = MapState[tuple[int, str], float]({(2, "b"): 1.5, (10, ""): 2, (2, "a"): 3.0, (np.int64(-1), "z"): 4.0})
    assert list(views) == [(-1, "z"), (2, "a"), (2, "b"), (10, "")] == list(reversed(views))[::-1]
    assert list(views.range((2,), (10,), reverse=True)) == [((2, "b"), 1.5), ((2, "a"), 3.0)]
    views.store_elements()
    assert repr(list(views.values())) == "[4.0, 3.0, 1.5, 2]"


@pytest.mark.parametrize("key", [1.0, True, None, "1", (1,)])
def test_key_of_another_type_is_refused(key):
    counts = MapState[int, int]()
    with pytest.raises(TypeError, match=f"has type {type(key).__name__}; expected int"):
        counts[key] = 1
    assert not counts


def test_element_of_another_type_is_refused():
    with pytest.raises(TypeError, match="Expected `int`, got `str`"):
        ListState[int](["1"]).store_elements()


def measure_scan_bytes():
    entries = ListState[Entry](Entry(0, list(range(1000, 1100))) for _ in range(500))
    entries.store_elements()
    tracemalloc.start()
    assert sum(len(entry.history) for entry in entries) == 50_000
    return tracemalloc.get_traced_memory()[1]


@pytest.mark.usefixtures("small_pages")
def test_scan_does_not_keep_its_elements_in_memory():
    # tracemalloc also counts the threads that earlier tests have left, which a forked process does not have.
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply(measure_scan_bytes) < 200_000  # All elements take 2 MB.


def test_context_of_a_unit_test_has_timers():
    context = KeyContext("key", None)
    for time_ms in (30, 10, 20, 10):
        context.timers.add(time_ms)
    context.timers.discard(20)
    assert (list(context.timers), len(context.timers), 30 in context.timers) == ([10, 30], 2, True)
    assert not context.processing_timers


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"state": MapState}, "'seen' cannot be stored: it needs the types of its elements"),
        ({"state": MapState[float, int]}, "'seen' cannot be stored: its key type is <class 'float'>"),
        ({"state": MapState[tuple[int, ...], int]}, "'seen' cannot be stored: its key type"),
        ({"state": ListState[random.Random]}, "'seen' cannot be stored: Random is not a dataclass"),
        (
            {"state": ListState[ListState[int]]},
            "'seen' cannot be stored: a ListState must be an operator's whole state",
        ),
        ({"state": dict[str, MapState[int, int]]}, "'seen' cannot be stored: a MapState must be"),
        *(({"state": int, "ttl_s": each}, "ttl_s of 'seen' is") for each in (-1, 0, "1", float("nan"), float("inf"))),
    ],
)
def test_invalid_declaration_is_refused_with_the_name_of_its_operator(options, message):
    with pytest.raises(InvalidInputError, match=message):
        Job("job").source("events", ListSource({})).process("seen", print, **options)
