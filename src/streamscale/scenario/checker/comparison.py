"""Classifies the differences between a sink's expected and committed records."""

import numpy as np

from streamscale.graph.key_groups import Hashes, mix_integers
from streamscale.scenario.checker.sequential import Records, order_by_key
from streamscale.scenario.measurements import OutputViolations


def compare_records(expected: Records, actual: Records, violations: OutputViolations) -> None:
    """Add the differences to violations. Order matters only among the records of one key."""
    expected, actual = expected.take(order_by_key(expected.keys)), actual.take(order_by_key(actual.keys))
    if all(map(np.array_equal, expected, actual)):
        return
    _, expected_indexes, actual_indexes = np.intersect1d(
        _number_repeats(expected.ids), _number_repeats(actual.ids), return_indices=True
    )
    violations.lost += len(expected.ids) - len(expected_indexes)
    violations.duplicated += len(actual.ids) - len(actual_indexes)
    order = np.argsort(expected_indexes)
    expected_indexes, actual_indexes = expected_indexes[order], actual_indexes[order]
    expected, actual = expected.take(expected_indexes), actual.take(actual_indexes)
    violations.wrong_value += int(np.any(list(map(np.not_equal, expected, actual)), axis=0).sum())
    has_expected_key = expected.keys == actual.keys
    is_same_key = np.diff(expected.keys[has_expected_key]) == 0
    violations.reordered += int((is_same_key & (np.diff(actual_indexes[has_expected_key]) < 0)).sum())


def _number_repeats(ids: Hashes) -> Hashes:
    """Return an identity for each (ID, occurrence). An operator that lists one input twice gets each ID twice."""
    order = np.argsort(ids, kind="stable")
    occurrences = np.empty(len(ids), np.int64)
    occurrences[order] = np.arange(len(ids)) - np.searchsorted(ids[order], ids[order])
    return mix_integers(ids) + occurrences.view(np.uint64)
