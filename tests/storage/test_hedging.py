import itertools
import threading

import pytest

from streamscale.storage import hedging
from streamscale.storage.hedging import RequestHedger


def test_result_of_the_repeated_request_is_returned_while_the_first_hangs():
    released, request_indexes = threading.Event(), itertools.count()

    def send_request():
        if (index := next(request_indexes)) == 0:
            released.wait(60)
        return index

    assert RequestHedger().run_request(send_request, 0) == 1
    released.set()


def test_repeats_are_limited_to_a_fraction_of_the_requests():
    hedger = RequestHedger()
    assert [hedger._acquire_hedge(0.5, 1) for _ in range(3)] == [True, True, False]
    assert hedger._acquire_hedge(10.0, 1)
    for _ in range(21):
        hedger.run_request(lambda: None, 0)
    assert hedger._hedge_budget == pytest.approx(1.05)


def test_large_transfer_on_a_saturated_link_is_not_repeated():
    assert not RequestHedger()._acquire_hedge(60.0, unit_count=9)  # 16 MiB


@pytest.mark.parametrize(("latency_s", "expected_delay_s"), [(0.001, 0.1), (1.0, 3.5)])
def test_delay_follows_the_median_latency(latency_s, expected_delay_s):
    hedger = RequestHedger()
    hedger._unit_latencies_s.extend([latency_s] * 10 + [60.0] * 2)
    assert [hedger._acquire_hedge(factor * expected_delay_s, 1) for factor in (0.99, 1.01)] == [False, True]


def run_hanging_request(hedger, hanging_count):
    """The first hanging_count copies return only after the call. Return the index of the copy that answers."""
    released, request_indexes = threading.Event(), itertools.count()

    def send_request():
        if (index := next(request_indexes)) < hanging_count:
            released.wait(60)
        return index

    try:
        return hedger.run_request(send_request, 0)
    finally:
        released.set()


def test_repeat_that_hangs_is_repeated_too():
    assert run_hanging_request(RequestHedger(), 2) >= 2


def test_repeats_that_overtake_their_requests_earn_further_ones():
    hedger = RequestHedger()
    hedger._unit_latencies_s.extend([0.001] * 15)
    for _ in range(5):
        run_hanging_request(hedger, 1)
    assert all(hedger._acquire_hedge(60, 1, needs_budget=True) for _ in range(4))


def test_repeats_that_queue_behind_their_requests_earn_nothing():
    hedger, request_indexes, is_repeated, released = (
        RequestHedger(),
        itertools.count(),
        threading.Event(),
        threading.Event(),
    )

    def send_request():
        if next(request_indexes) == 0:
            return is_repeated.wait(60)
        is_repeated.set()
        return released.wait(60)

    assert hedger.run_request(send_request, 0)
    released.set()
    assert hedger._hedge_budget < 2


@pytest.mark.parametrize(("hang_timeout_s", "expected_index"), [(3600, 0), (0, 1)])
def test_request_without_hedging_is_repeated_only_if_it_hangs(monkeypatch, hang_timeout_s, expected_index):
    monkeypatch.setattr(hedging, "HANG_TIMEOUT_S", hang_timeout_s)
    released, request_indexes = threading.Event(), itertools.count()

    def send_request():
        if (index := next(request_indexes)) == 0:
            released.wait(60 if expected_index else 1)
        return index

    with hedging.allow_hedging(False):
        assert RequestHedger().run_request(send_request, 0) == expected_index
    released.set()
