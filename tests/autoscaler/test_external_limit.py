import pytest

from streamscale.autoscaler.external_limit import Capacity, LimitDetector
from streamscale.autoscaler.timing import build_timing


@pytest.mark.parametrize(
    ("after", "busiest_fraction", "expected_limit"),
    [
        (Capacity(13, 1000), 0.98, True),
        (Capacity(30, 1000), 0.5, True),
        (Capacity(13, 1000), 0.7, False),
        (Capacity(13, 1250), 0.98, False),
    ],
)
def test_limit_needs_no_gain_and_either_saturation_or_a_large_scale_up(after, busiest_fraction, expected_limit):
    detector = LimitDetector()
    for time_s, capacity in enumerate([Capacity(10, 1000)] * 10 + [after] * 10):
        detector.add_throughput(time_s, 1.0, capacity, busiest_fraction, build_timing(1))
    assert (detector.limit is not None, detector.previous) == (expected_limit, None)


@pytest.mark.parametrize(
    ("rates", "busiest_fraction", "expected_parallelism"),
    [((100, 100, 100), 0.7, 2), ((100, 150, 250), 0.7, None), ((100, 70, 115), 0.98, None)],
)
def test_consecutive_small_scale_ups_are_compared_as_one(rates, busiest_fraction, expected_parallelism):
    detector = LimitDetector()
    capacities = [Capacity(count, rate) for count, rate in zip((2, 3, 5), rates, strict=True) for _ in range(12)]
    for time_s, capacity in enumerate(capacities):
        detector.add_throughput(time_s, 1.0, capacity, busiest_fraction, build_timing(1))
    assert (detector.limit and detector.limit.parallelism) == expected_parallelism


@pytest.mark.parametrize(("busiest_fraction", "expected_limit"), [(0.6, True), (0.98, False)])
def test_brief_fall_after_a_scale_down_ends_the_limit_only_if_saturated(busiest_fraction, expected_limit):
    detector = LimitDetector()
    capacities = [Capacity(2, 100)] * 5 + [Capacity(4, 100)] * 5 + [Capacity(2, 45)] * 4 + [Capacity(2, 100)] * 10
    for time_s, capacity in enumerate(capacities):
        detector.add_throughput(time_s, 1.0, capacity, busiest_fraction, build_timing(1))
    assert (detector.limit is not None) == expected_limit
