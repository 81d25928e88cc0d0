"""The shortcuts for scalar elements and for the ends of a list give the results of a dictionary and a list."""

import random

import numpy as np
import pytest

from streamscale import ListState, MapState
from streamscale.engine.collections.subkeys import TIMER_PREFIX
from streamscale.engine.collections.timers import TimerSet
from tests.engine.collections.operations import Entry, list_range

pytestmark = pytest.mark.usefixtures("small_pages")


def change_scalar_map(mapping, key, generator):
    number = generator.choice([0.5, 1.0, -1e300, 254, np.float64(2.5)])
    match generator.randrange(10):
        case 0 | 1:
            mapping[key] = mapping.get(key, 0.0) + float(number)
        case 2:
            mapping[key] = number
        case 3 if key in mapping:
            mapping[key] += 1
        case 4:
            mapping.pop(key, None)
        case 5 if isinstance(mapping, MapState):
            mapping.delete_range(key, key + 3)
        case 5:
            for each, _ in list_range(mapping, key, key + 3):
                del mapping[each]
        case 6 if generator.random() < 0.2:
            elements = {generator.randrange(300): float(each) for each in range(generator.choice([0, 5, 400]))}
            if isinstance(mapping, MapState):
                mapping.replace_elements(elements)
            else:
                mapping.clear()
                mapping.update(elements)
    try:
        return len(mapping), mapping[key], type(mapping[key]) is int
    except KeyError:
        return len(mapping)


@pytest.mark.parametrize("seed", range(4))
def test_repeated_accesses_to_one_key_equal_those_of_a_dictionary(seed):
    mapping, expected, generator, key = MapState[int, float](), {}, random.Random(seed), 0
    timers = TimerSet(mapping._tree, TIMER_PREFIX)
    for time_ms in range(seed * 20):
        timers.add(time_ms)
    for index in range(seed * 2000, seed * 2000 + 1500):
        key = generator.randrange(300) if generator.random() < 0.2 else key
        assert change_scalar_map(mapping, key, random.Random(index)) == change_scalar_map(
            expected, key, random.Random(index)
        )
        if index % 3 == 0:
            mapping.store_elements()
    assert list(mapping.items()) == sorted(expected.items()) and list(timers) == list(range(seed * 20))


def test_equal_key_of_another_type_is_refused_after_an_access():
    counts = MapState[int, int]({1: 5})
    assert counts[1] == 5
    with pytest.raises(TypeError, match="has type bool"):
        counts[True]


def test_refused_value_leaves_the_element_unchanged():
    counts = MapState[str, int]({"a": 5})
    with pytest.raises(OverflowError):
        counts["a"] += 2**64
    assert counts["a"] == 5


def change_queue(elements, generator):
    match generator.randrange(5):
        case 0 | 1:
            elements.append(Entry(generator.randrange(1000)))
        case 2 if elements:
            elements[0].number += 1
            del elements[0]
        case 3 if elements:
            return elements.pop(0)
        case 4 if elements:
            elements[-generator.randint(1, min(len(elements), 20))].history.append(1)
    return repr((len(elements), elements[0], elements[-1])) if elements else None


@pytest.mark.parametrize("length", [0, 255, 400])
def test_queue_equals_a_list_and_keeps_few_deleted_elements(length):
    elements, expected = ListState[Entry](map(Entry, range(length))), list(map(Entry, range(length)))
    for index in range(1500):
        assert change_queue(elements, random.Random(index)) == change_queue(expected, random.Random(index))
        assert elements._header.deleted_count <= min(64, len(expected) / 4)
        if index % 2:
            elements.store_elements()
    assert elements == expected
