"""Each file runs in one process, so this scenario has a file of its own."""

import pytest

from tests.support.expectations import list_failed_checks


@pytest.mark.timeout(3600)
def test_fleet_spikes():
    assert list_failed_checks("fleet-spikes") == []
