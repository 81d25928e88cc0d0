import pytest

from tests.support.expectations import list_failed_checks, read_simulated_checks

# fleet takes over five minutes, and ingress-trace needs external data. The others have their own files.
EXCLUDED_NAMES = {"fleet", "ingress-trace", "fleet-spikes", "largest-job", "largest-job-auto"}


@pytest.mark.parametrize("name", sorted(read_simulated_checks().keys() - EXCLUDED_NAMES))
def test_scenario_meets_its_expectations(name):
    assert list_failed_checks(name) == []
