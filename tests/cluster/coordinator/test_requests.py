from unittest import mock

import pytest

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.workers import WorkerSet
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


@pytest.mark.parametrize("is_required", [False, True])
def test_agents_are_told_whether_a_request_is_required(cluster, is_required):
    with mock.patch.object(WorkerSet, "start_workers", autospec=True, side_effect=WorkerSet.start_workers) as start:
        cluster.run_rescale(LARGER_PLACEMENT, is_required=is_required)
    assert start.call_args.args[5] == is_required


def test_new_workers_reserve_the_measured_memory(cluster):
    loads = dict.fromkeys(LARGER_PLACEMENT, SubtaskLoad(0.01, 0, worker_memory_bytes=25 << 20))
    old_slots = set(cluster.get_workers())
    with mock.patch.object(WorkerSet, "start_workers", autospec=True, side_effect=WorkerSet.start_workers) as start:
        cluster.run_rescale(LARGER_PLACEMENT, loads=loads)
    reservations = start.call_args.args[3]
    new_slots = set(cluster.get_workers()) - old_slots
    assert {reservations[slot.node_id][slot.index].memory_bytes for slot in new_slots} == {25 << 20}
