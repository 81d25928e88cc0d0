"""Cache misses leave no false finding in the estimate."""

from streamscale.autoscaler.groups import Contention


def test_cache_misses_that_have_ended_leave_no_contention_exponent():
    contention = Contention()
    for parallelism, cost_s in [(1, 0.015), (16, 0.06), (16, 0.01)]:
        contention = contention.add_cost(parallelism, load=150 * cost_s, input_rate=150)
    assert contention.exponent == 0
