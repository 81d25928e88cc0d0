"""The limits of a job's epochs after its workers were killed, in virtual time."""

import pytest

from tests.cluster.coordinator.pipeline_model import build_report
from tests.cluster.coordinator.test_size_bounds import create_pacer, get_record_limit, run_job_with_memory_failures
from tests.cluster.coordinator.test_state_fit import replace_coordinator


@pytest.mark.xfail(reason="A batch function's sudden cost gets its worker killed", raises=AssertionError, strict=True)
def test_new_coordinator_keeps_the_bounds_of_a_retry():
    cluster = run_job_with_memory_failures()
    replace_coordinator(cluster)
    assert get_record_limit(cluster) <= 1000


@pytest.mark.xfail(reason="Repeated worker kills throttle a job", raises=AssertionError, strict=True)
def test_epochs_grow_within_a_minute_of_the_last_unrelated_kill():
    pacer = create_pacer()
    for _ in range(3):  # the fourth to the sixth kill in a row
        pacer.shrink_epochs()
    for _ in range(60):
        limit = pacer.get_record_limits(2)["events"]
        pacer.record_epoch(build_report(limit, work_s=1e-6 * limit, is_limited=True), span_s=1.0)
    assert limit > 1000
