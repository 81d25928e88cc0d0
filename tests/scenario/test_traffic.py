import numpy as np
import pytest

from streamscale.scenario.synthetic.records import generate_events
from streamscale.scenario.traffic import AppendLog
from tests.support.scenarios import build_event, create_scenario


def create_traffic(tmp_path, *events, **source):
    return create_scenario(tmp_path, events=list(events), source=source).jobs[0].sources["events"]


def read_events(traffic, from_s, to_s):
    log = AppendLog(traffic, 100)
    starts = log.get_end_offsets(from_s)
    return generate_events(traffic, log, np.arange(len(starts)), starts, log.get_end_offsets(to_s) - starts)


def test_traffic_factors_ramp_multiply_and_end_at_once(tmp_path):
    traffic = create_traffic(
        tmp_path,
        build_event(10, "scale_traffic", "events", 3, ramp_s=10, duration_s=30),
        build_event(30, "scale_traffic", "events", 0.5),
    )
    assert traffic.get_rates([9, 15, 25, 35, 40]).tolist() == [1000, 2000, 3000, 1500, 500]


def test_latest_active_set_event_applies(tmp_path):
    events = [
        build_event(20, "set_cost", "counter", 300, ramp_s=10, duration_s=20),
        build_event(10, "set_cost", "counter", 100, duration_s=50),
    ]
    job = create_scenario(tmp_path, counter={"cost_us": 7}, events=events).jobs[0]
    assert job.get_costs_us("counter", [5, 10, 25, 35, 45, 60]).tolist() == [7, 100, 200, 300, 100, 7]


def test_noise_is_drawn_each_second(tmp_path):
    factors = create_traffic(tmp_path, noise=0.1).get_noise_factors(np.arange(0, 5000, 0.5))
    assert (factors[::2] == factors[1::2]).all()
    assert (factors.mean(), factors.std()) == pytest.approx((1, 0.1), abs=0.005)


def test_backlog_is_appended_at_once_after_an_outage(tmp_path):
    traffic = create_traffic(
        tmp_path,
        build_event(10, "scale_traffic", "events", 0, duration_s=10),
        build_event(20, "add_backlog", "events", 50_000),
    )
    counts = [AppendLog(traffic, 100).get_end_offsets(time_s).sum() for time_s in (-1, 10, 19.99, 20, 100, 200)]
    assert counts == pytest.approx([0, 10_000, 10_000, 60_000, 140_000, 140_000], abs=8)
    assert set(read_events(traffic, 15, 20)[2].tolist()) == {20_000}


def test_event_times_lie_in_the_interval_that_appended_them(tmp_path):
    times_ms = read_events(create_traffic(tmp_path, noise=0.3), 3.3, 7.7)[2]
    assert 3300 <= times_ms.min() < 3320
    assert 7680 < times_ms.max() <= 7700


def test_hot_key_gets_its_share_without_changing_the_rate(tmp_path):
    traffic = create_traffic(tmp_path, build_event(50, "set_hot_key", "events", 0.4), zipf_exponent=0)
    keys_before, keys_after = read_events(traffic, 0, 50)[1], read_events(traffic, 50, 100)[1]
    assert len(keys_after) == pytest.approx(50_000, abs=8)
    assert ((keys_before == 0).mean(), (keys_after == 0).mean()) == pytest.approx((0.001, 0.4), abs=0.01)


@pytest.mark.parametrize(("action", "value"), [("scale_traffic", 3), ("add_backlog", 999), ("set_hot_key", 0.5)])
def test_firing_a_delayed_event_leaves_earlier_events_unchanged(tmp_path, action, value):
    traffic = create_traffic(tmp_path, build_event(1, action, "events", value, during_rescale=True), noise=0.2)
    earlier, later = read_events(traffic, 0, 12.24), read_events(traffic, 12.24, 20)
    traffic.events[0].start_s = 12.25
    np.testing.assert_equal(read_events(traffic, 0, 12.24), earlier)
    assert not np.array_equal(read_events(traffic, 12.24, 20)[1], later[1])
