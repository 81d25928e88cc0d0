import itertools
import threading

import pytest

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
