import pytest

from streamscale.graph.transfer import MAX_BUSY_FRACTION, estimate_transfer_cpu_s, estimate_transfer_s


def test_idle_worker_is_limited_by_its_link():
    assert estimate_transfer_s(1e9, link_bytes_per_s=50e6) == pytest.approx(20)


def test_busy_workers_are_limited_by_their_idle_time():
    one_worker_s = estimate_transfer_s(1e9, 0.72, link_bytes_per_s=1e12)
    assert one_worker_s > 3 * estimate_transfer_cpu_s(1e9)
    assert estimate_transfer_s(1e9, 0.72, slot_count=4, link_bytes_per_s=1e12) == pytest.approx(one_worker_s / 4)


def test_saturated_worker_still_finishes_its_transfer():
    assert estimate_transfer_s(1e9, 1.5) == estimate_transfer_s(1e9, 1.0) <= 120
    assert estimate_transfer_s(1e9, 0.9) < 60


def test_long_transfer_delays_records_by_less_than_a_second():
    idle_s = (MAX_BUSY_FRACTION - 0.9) * estimate_transfer_s(1e10, 0.9)
    assert estimate_transfer_cpu_s(1e10) - idle_s < 1


def test_small_keys_cost_more_cpu_time_than_their_bytes():
    assert estimate_transfer_cpu_s(1e8, key_count=5e6) > 5 * estimate_transfer_cpu_s(1e8)
