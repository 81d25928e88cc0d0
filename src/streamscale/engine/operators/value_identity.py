"""A quick proof that decoded state values are those that were written. No Python code runs per scalar."""

from datetime import UTC, datetime, time
from enum import Enum
from typing import Any

import msgspec

from streamscale.records.tagged_values import SCALAR_TYPES, STANDARD_TYPES, get_attributes, list_elements
from streamscale.records.time_values import encode_time, is_zone_stored


def are_identical(written: list[Any], decoded: list[Any]) -> bool:
    """Compare values level by level. False is inconclusive: typed_values.find_difference then decides."""
    # Equality is tested last, since only then is every type known to have a boolean `==`.
    comparisons = [(written, decoded)]
    instance_ids: set[int] = set()
    while written or decoded:
        if (types := list(map(type, written))) != list(map(type, decoded)):
            return False
        for value_type in (distinct_types := set(types)) - SCALAR_TYPES:
            is_time = value_type in (datetime, time)
            is_standard = value_type in STANDARD_TYPES or value_type in (msgspec.UnsetType, msgspec.Raw)
            if (is_standard and not is_time) or issubclass(value_type, Enum):
                continue
            first, second = ([each for each in values if type(each) is value_type] for values in (written, decoded))
            if is_time:
                comparisons.append((list(map(_describe_zone, first)), list(map(_describe_zone, second))))
            elif issubclass(value_type, msgspec.Struct) and value_type.__struct_config__.omit_defaults:
                return False  # Its defaults were not encoded.
            elif get_attributes(first[0]) is not None:
                if not instance_ids.isdisjoint(map(id, second)):
                    return False  # __post_init__ may have built a cycle.
                instance_ids.update(map(id, second))
                # A class's own `==` may ignore attributes.
                comparisons.append((list_elements(first, {value_type}), list_elements(second, {value_type})))
            elif not issubclass(value_type, tuple) or any(getattr(each, "__dict__", None) for each in first):
                return False
        written, decoded = list_elements(written, distinct_types), list_elements(decoded, distinct_types)
    return all(first == second for first, second in comparisons)


def _describe_zone(value: Any) -> Any:
    """Return what `==` ignores."""
    return value.fold if value.tzinfo is None or value.tzinfo is UTC else (encode_time(value), is_zone_stored(value))
