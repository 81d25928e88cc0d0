import random

import msgspec
import pytest

from streamscale.autoscaler.daily_pattern import BINS_PER_DAY, MAX_RISE_COUNT, DailyPattern
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import DAY_S, WEEK_S
from tests.autoscaler.fluid_job import FluidJob

EVENT_START_DAYS = 2.75


def observe_rates(get_rate, until_days):
    pattern = DailyPattern()
    for index in range(int(until_days * BINS_PER_DAY)):
        time_days = (index + 0.5) / BINS_PER_DAY
        pattern = pattern.add_rate(time_days, 1 / BINS_PER_DAY, get_rate(time_days))
    return pattern


@pytest.mark.parametrize(
    ("event_weeks", "week", "expected_rate"),
    [((0,), 1, 0), ((0, 1), 2, 300), ((0, 1), 3, 300), ((0, 2), 3, 300), ((0, 1), 4, 0), ((1,), 3, 0)],
)
def test_rise_is_expected_if_two_of_the_last_three_weeks_had_it(event_weeks, week, expected_rate):
    def get_rate(time_days):
        return 300 if time_days // 7 in event_weeks and 0 <= time_days % 7 - EVENT_START_DAYS < 0.1 else 100

    start_days = 7 * week + EVENT_START_DAYS
    pattern = observe_rates(get_rate, start_days - 0.01)
    assert pattern.predict_weekly_peak(start_days + 0.001) == expected_rate
    assert pattern.predict_weekly_peak(start_days - 0.005) == 0


def test_rises_of_noisy_traffic_are_bounded_and_do_not_displace_a_large_one():
    generator = random.Random(0)

    def get_rate(time_days):
        return 900 if 0 <= time_days % 7 - EVENT_START_DAYS < 0.1 else generator.uniform(100, 200)

    pattern = observe_rates(get_rate, 21 + EVENT_START_DAYS - 0.01)
    assert len(pattern.rises) == MAX_RISE_COUNT
    assert len(msgspec.json.encode(pattern)) < 5000
    assert pattern.predict_weekly_peak(21 + EVENT_START_DAYS + 0.001) == 900


def test_job_has_capacity_before_its_third_weekly_event_and_after_a_failover():
    def get_rate(time_s):
        return 25_000 if 0 <= time_s % WEEK_S - DAY_S - 100 < 7200 else 10_000

    job = FluidJob(environment=Environment(node_startup_s=120), rates={"events": get_rate}, step_s=300)
    job.run_for(2 * WEEK_S + DAY_S - 3600).fail_over()
    job.step_s, job.max_lag_s = 30, 0
    assert job.run_for(7200).max_lag_s < 1
    assert job.parallelism["sessions"] >= 19
