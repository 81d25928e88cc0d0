"""A wide job's epochs on nodes that stall or are slow. Rates are fractions of the capacity at speed 1."""

import numpy as np
import pytest

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.protocol.worker import EpochDone, OriginReport
from tests.cluster.coordinator.wide_pipeline_model import CAPACITY, WidePipelineModel


def measure_model(model):
    """Return the rate and the epochs of 60 s, after the pacer has adapted."""
    model.run_for(20)
    epochs = model.run_for(60)
    return sum(epoch.record_count for epoch in epochs) / 60 / CAPACITY, epochs


def test_equal_nodes_drain_a_backlog_near_their_capacity():
    rate, epochs = measure_model(WidePipelineModel(utilization=2))
    assert rate > 0.93
    assert max(epoch.latency_s for epoch in epochs) < 2.6


def test_stalls_of_all_hosts_do_not_shrink_epochs():
    model = WidePipelineModel(utilization=0.5)
    model.mean_stalls_s[:] = 0.03
    rate, epochs = measure_model(model)
    assert rate > 0.49
    assert epochs[-1].lag_s < 5


def test_changing_node_at_half_speed_leaves_no_input_unread_if_shares_follow_it():
    model = WidePipelineModel(utilization=0.7)
    model.shift_delay_s = 0.5
    model.speeds = np.ones((80, 48))
    for index in range(2, 8):
        model.speeds[10 * index : 10 * index + 10, index] = 0.5
    _, epochs = measure_model(model)
    assert all(epoch.lag_s - epoch.latency_s < 0.01 for epoch in epochs)
    assert max(epoch.latency_s for epoch in epochs) < 2.5


@pytest.mark.parametrize("speed", [0.5, 0.2, 0.05])
def test_slow_node_stays_busy_with_bounded_work_in_flight(speed):
    model = WidePipelineModel(utilization=0.75)
    model.run_for(5)
    model.speeds[0, 0] = speed
    model.run_for(40)
    rate, epochs = measure_model(model)
    assert rate > 0.7 * speed
    assert max(epoch.latency_s for epoch in epochs) < 4.5


@pytest.mark.parametrize("weight", [3, 50])
def test_hot_key_has_bounded_work_in_flight(weight):
    model = WidePipelineModel(utilization=0.75)
    model.weights[3, 0] = weight
    rate, epochs = measure_model(model)
    assert rate > 0.9 * model.weights[3].mean() / weight
    assert max(epoch.latency_s for epoch in epochs) < 4.5


def test_longer_epochs_on_shared_cores_raise_the_capacity_of_nodes_that_stall():
    rates = []
    for workers_per_core in (1, 20 / 6):
        model = WidePipelineModel(utilization=2)
        model.pacer.configure(1.0, 8, {"events": 1}, model.weights.size, workers_per_core=workers_per_core)
        model.mean_stalls_s[:5] = 0.05
        rates.append(measure_model(model)[0])
    assert rates[1] > 1.1 * rates[0]


def test_one_source_that_catches_up_changes_neither_the_length_nor_the_size_of_later_epochs():
    pacer, reader_count = EpochPacer(), 60
    pacer.configure(1.0, 8, {"events": reader_count}, 880, node_count=44, workers_per_core=3.3)

    def run_epochs(max_counts, limited_source_count):
        for index, max_count in enumerate(max_counts):
            pacer.start_epoch(pacer.get_next_start_s(0))
            pacer.record_backlog(limited_source_count, 5000 * limited_source_count)
            total_count = 1000 * (reader_count - 1) + max_count
            work_s = 0.01 + total_count / reader_count * 0.00012 + 0.001 * (index % 3)
            origin = OriginReport(work_s, max_count, total_count, 5000 * limited_source_count, typical_work_s=work_s)
            pacer.record_epoch(EpochDone(1, 1, work_s, origins={"events": origin}), pacer.epoch_length_s)
        return pacer.epoch_length_s, pacer.get_record_limits(1)["events"]

    length_s, limit = run_epochs([1000] * 50, 0)
    assert run_epochs([1100, 2400] * 12, 1)[1] > 1.3 * limit
    assert run_epochs([1000], 0) == (length_s, pytest.approx(limit, rel=0.05))
