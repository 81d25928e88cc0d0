from types import SimpleNamespace

import pytest

from streamscale.engine.state import core_pacer
from streamscale.engine.state.core_pacer import MIN_BYTES_PER_S, CorePacer

PART_BYTES = 2_000_000


@pytest.fixture
def download_part(tmp_path, monkeypatch):
    """Return a function that advances the compute thread's times, and returns the pause after one part."""
    path, totals_s = tmp_path / "schedstat", [0.0, 0.0, 100.0]
    monkeypatch.setattr(core_pacer, "Path", lambda _: path)
    monkeypatch.setattr(core_pacer, "time", SimpleNamespace(monotonic=lambda: sum(totals_s)))
    pacer = CorePacer()

    def download_part(cpu_s, wait_s, sleep_s, copy_cpu_s=0):
        totals_s[:] = totals_s[0] + cpu_s, totals_s[1] + wait_s, totals_s[2] + sleep_s
        path.write_text(f"{totals_s[0] * 1e9:.0f} {totals_s[1] * 1e9:.0f} 1\n")
        return pacer.compute_pause_s(PART_BYTES, copy_cpu_s)

    download_part.pacer = pacer
    return download_part


@pytest.mark.parametrize("times_s", [(0.05, 0.02, 0.03), (0.099, 0.001, 0)], ids=["idle_time", "own_core"])
def test_download_is_not_paced_while_records_have_enough_cpu_time(download_part, times_s):
    assert {download_part(*times_s) for _ in range(100)} == {0}


def test_starved_compute_thread_lowers_the_rate_to_its_minimum_until_it_is_idle(download_part):
    pauses_s = [download_part(0.05, 0.05, 0) for _ in range(100)]
    assert pauses_s == sorted(pauses_s)
    assert pauses_s[-1] == pytest.approx(PART_BYTES / MIN_BYTES_PER_S)
    assert download_part(0, 0, 2) == 0


def test_wait_before_a_download_hardly_delays_it(download_part):
    assert download_part(1000, 1000, 0) < 0.1 * PART_BYTES / MIN_BYTES_PER_S


def test_download_is_not_paced_without_schedstat(tmp_path, monkeypatch):
    monkeypatch.setattr(core_pacer, "Path", lambda _: tmp_path / "absent")
    assert CorePacer().compute_pause_s(PART_BYTES, 0) == 0


def test_wait_for_the_gil_lowers_the_rate_on_a_core_of_its_own(download_part):
    pauses_s = [download_part(0.05, 0, 0.03, copy_cpu_s=0.05) for _ in range(200)]
    assert pauses_s[-1] == pytest.approx(PART_BYTES / MIN_BYTES_PER_S)


def test_restore_starts_at_the_minimum_rate_and_gains_speed_with_idle_time(download_part):
    download_part(0, 0, 100)
    download_part.pacer.lower_rate()
    assert download_part(0.1, 0.01, 0) == pytest.approx(PART_BYTES / MIN_BYTES_PER_S)
    assert download_part(0, 0, 2) == 0
