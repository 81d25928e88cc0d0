import numpy as np
import pytest

from streamscale.cluster.coordinator.rescaling.key_group_loads import KeyGroupLoadEstimate
from streamscale.protocol.worker import KeyGroupLoad

KEY_GROUP_COUNT = 4096


def add_reports(estimate, rates, report_count):
    generator = np.random.default_rng(report_count)
    for _ in range(report_count):
        arrays = np.arange(len(rates), dtype="<u2"), generator.poisson(rates).astype("<f4"), np.full(len(rates), 100)
        estimate.add_report(KeyGroupLoad(*(array.tobytes() for array in arrays)))


def measure_error(loads, rates):
    return (loads / loads.sum() - rates / rates.sum()).std()


def test_stable_traffic_is_estimated_from_its_long_average():
    estimate, rates = KeyGroupLoadEstimate(KEY_GROUP_COUNT), np.random.default_rng(0).gamma(10, 2, KEY_GROUP_COUNT)
    add_reports(estimate, rates, 100)
    assert measure_error(estimate.estimate_loads(), rates) < 0.5 * measure_error(estimate.get_recent_counts(), rates)


def test_new_hot_key_group_counts_despite_the_long_average():
    estimate, rates = KeyGroupLoadEstimate(KEY_GROUP_COUNT), np.full(KEY_GROUP_COUNT, 20.0)
    add_reports(estimate, rates, 100)
    rates[7] = 0.01 * rates.sum()
    add_reports(estimate, rates, 5)
    assert estimate.estimate_loads()[7] == pytest.approx(estimate.get_recent_counts()[7], rel=0.1)
