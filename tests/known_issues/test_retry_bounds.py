"""The limits of a job's epochs after its workers were killed, in virtual time."""

import pytest

from tests.cluster.coordinator.test_size_bounds import get_record_limit, run_job_with_memory_failures
from tests.cluster.coordinator.test_state_fit import replace_coordinator


@pytest.mark.xfail(reason="A batch function's sudden cost gets its worker killed", raises=AssertionError, strict=True)
def test_new_coordinator_keeps_the_bounds_of_a_retry():
    cluster = run_job_with_memory_failures()
    replace_coordinator(cluster)
    assert get_record_limit(cluster) <= 1000
