import math

import numpy as np
import pytest

from benchmarks.sampled_bench import measure_fault


@pytest.mark.parametrize(("next_start_s", "expected_end_s", "expected_s"), [(math.inf, 30, 8), (14, 14, 4)])
def test_fault_lasts_until_freshness_is_steady_or_the_next_fault_starts(next_start_s, expected_end_s, expected_s):
    times_s = np.arange(0, 60, 0.01)
    freshness_s = np.where(times_s < 10, 1.9, np.maximum(1.9, 7 - (times_s - 10) / 4))
    fault = measure_fault(times_s, freshness_s, 5, 10, next_start_s)
    assert (fault["end_s"], fault["max_freshness_s"]) == (expected_end_s, 7)
    assert fault["over_target_s"] == pytest.approx(expected_s, abs=0.02)
