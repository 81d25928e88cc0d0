import math
import threading
from types import SimpleNamespace

import pytest

from streamscale.engine.state import core_pacer
from streamscale.engine.state.core_pacer import (
    MAX_WAIT_FRACTION,
    MIN_BYTES_PER_S,
    MIN_RATE,
    CorePacer,
    CoreRateLimit,
    IdleSignal,
)
from streamscale.graph.transfer import MAX_TRANSFER_FRACTION

PART_BYTES, PART_CPU_S = 2_000_000, 0.01
MIN_RATE_TIMEOUT_S = PART_BYTES / MIN_BYTES_PER_S
BURST_TIMEOUT_S = PART_CPU_S / MAX_TRANSFER_FRACTION


@pytest.fixture
def list_timeouts(tmp_path, monkeypatch):
    """Return a function that downloads part_count parts, and waits for the whole timeout after each."""
    path, clock = tmp_path / "schedstat", SimpleNamespace(time_s=0.0)
    monkeypatch.setattr(core_pacer, "Path", lambda _: path)
    monkeypatch.setattr(core_pacer, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(core_pacer, "idle_signal", signal := IdleSignal())

    def list_timeouts(part_count, max_added_lag_s, wait_fraction=0.1, has_idle_time=True, allows_lag=True):
        path.write_text(f"1 {10**12} 1\n")
        pacer, timeouts_s = CorePacer(part_count * PART_BYTES, max_added_lag_s), []
        for index in range(part_count):
            clock.time_s += PART_CPU_S + sum(timeouts_s[-1:])
            if has_idle_time or index == 0:
                with signal:
                    pass
            path.write_text(f"1 {10**12 + wait_fraction * clock.time_s * 1e9:.0f} 1\n")
            timeouts_s.append(pacer.compute_timeout_s(PART_BYTES, PART_CPU_S, allows_lag))
        return timeouts_s

    return list_timeouts


def test_download_is_not_paced_if_the_compute_thread_has_its_own_core(list_timeouts):
    assert set(list_timeouts(50, 0.0, wait_fraction=0.01, has_idle_time=False)) == {0}


def test_download_without_allowed_lag_waits_for_idle_time_down_to_the_minimum_rate(list_timeouts):
    assert set(list_timeouts(200, 0.0, has_idle_time=False)) == {MIN_RATE_TIMEOUT_S}


def test_allowed_lag_is_used_at_the_end_of_the_download(list_timeouts):
    assert list_timeouts(300, 99.5 * PART_CPU_S) == [MIN_RATE_TIMEOUT_S] * 200 + [BURST_TIMEOUT_S] * 100


def test_allowed_lag_grows_while_the_compute_thread_is_saturated(list_timeouts):
    assert 20 < list_timeouts(300, 1.0, has_idle_time=False).count(MIN_RATE_TIMEOUT_S) < 40


def test_download_of_a_late_job_adds_lag_only_to_a_saturated_worker(list_timeouts):
    assert set(list_timeouts(50, 2.0, allows_lag=False)) == {MIN_RATE_TIMEOUT_S}
    timeouts_s = list_timeouts(50, 2.0, has_idle_time=False, allows_lag=False)
    assert timeouts_s == [MIN_RATE_TIMEOUT_S] * 10 + [BURST_TIMEOUT_S] * 40


def test_rate_follows_the_cores_that_the_compute_thread_leaves(monkeypatch):
    """Each MB/s makes the thread wait for a further 1% of its time."""
    clock = SimpleNamespace(time_s=0.0, wait_s=0.0)
    monkeypatch.setattr(core_pacer, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(core_pacer.CoreWaitClock, "read_wait_s", lambda *_: clock.wait_s)
    monkeypatch.setattr(core_pacer, "idle_signal", signal := IdleSignal())
    limit = CoreRateLimit()

    def list_rates(rate_per_fraction, other_fraction):
        rates = [limit.update_rate()]
        for _ in range(200):
            clock.time_s += 0.125
            clock.wait_s += 0.125 * (other_fraction + rates[-1] / rate_per_fraction)
            rates.append(limit.update_rate())
        return rates[100:]

    rates, max_rate = list_rates(100e6, 0.0), MAX_WAIT_FRACTION * 100e6
    assert max_rate / 2 < min(rates) and max(rates) < 1.15 * max_rate
    assert min(list_rates(math.inf, 0.05)) > 100e6
    assert set(list_rates(100e6, 0.5)) == {MIN_RATE}
    with signal:
        pass
    clock.time_s += 5
    assert limit.update_rate() == math.inf


def test_wait_can_omit_a_part_of_the_cpu_time(tmp_path, monkeypatch):
    (path := tmp_path / "schedstat").write_text("2000000000 3000000000 1\n")
    monkeypatch.setattr(core_pacer, "Path", lambda _: path)
    assert core_pacer.CoreWaitClock().read_wait_s(0.5) == pytest.approx(2.0)


def test_download_is_not_paced_without_schedstat(tmp_path, monkeypatch):
    monkeypatch.setattr(core_pacer, "Path", lambda _: tmp_path / "absent")
    assert CorePacer().compute_timeout_s(PART_BYTES, 0) == 0


def test_idle_compute_thread_ends_the_wait():
    signal = IdleSignal()
    with signal:
        assert signal.get_busy_s() == 0
    waiter = threading.Thread(target=signal.wait_until_idle, args=[3600], daemon=True)
    waiter.start()
    waiter.join(0.05)
    assert waiter.is_alive()
    with signal:
        waiter.join()
