import pytest

from tests.support.expectations import CAPACITY_SCENARIO_NAMES, list_failed_checks, read_simulated_checks

# fleet and weekly-event take minutes, and ingress-trace needs external data. The others have their own files.
EXCLUDED_NAMES = {"fleet", "weekly-event", "ingress-trace", "fleet-spikes", "largest-job", "largest-job-auto"}
EXCLUDED_NAMES.update(CAPACITY_SCENARIO_NAMES)


@pytest.mark.parametrize("name", sorted(read_simulated_checks().keys() - EXCLUDED_NAMES))
def test_scenario_meets_its_expectations(name):
    assert list_failed_checks(name) == []
