import pytest

from tests.cluster.coordinator.simulation.cluster import run_checked_job
from tests.cluster.coordinator.test_job import INITIAL_PLACEMENT, LARGER_PLACEMENT


@pytest.fixture
def cluster():
    yield from run_checked_job(INITIAL_PLACEMENT)


def test_request_that_a_restored_record_repeats_gets_no_second_outcome(cluster):
    first = cluster.build_request(LARGER_PLACEMENT, request_number=1)
    cluster.change_record(rescale=first)
    cluster.run_until(lambda: cluster.record.rescale is None)
    second = cluster.run_rescale(INITIAL_PLACEMENT, request_number=2)
    cluster.change_record(rescale=first)
    cluster.run_until(lambda: cluster.record.rescale is None)
    assert (cluster.summary.last_rescale.rescale_id, second.outcome) == (second.rescale_id, "completed")
