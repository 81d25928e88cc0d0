"""Each file runs in one process, so these scenarios have a file of their own."""

import pytest

from tests.support.expectations import CAPACITY_SCENARIO_NAMES, list_failed_checks


@pytest.mark.parametrize("name", CAPACITY_SCENARIO_NAMES)
def test_scenario_meets_its_expectations(name):
    assert list_failed_checks(name) == []
