import sys
import threading

import pytest

from streamscale.api.context import JobContext
from streamscale.errors import InvalidInputError
from streamscale.scenario.synthetic import clock, costs
from streamscale.scenario.synthetic.definition import RunParameters
from tests.support.scenarios import build_event, build_operator, create_scenario


class VirtualTime:
    now_s = 0.0

    def time(self):
        return self.now_s

    monotonic = time

    def sleep(self, duration_s):
        self.now_s += duration_s + 1e-9


@pytest.fixture
def virtual_time(monkeypatch):
    virtual_time = VirtualTime()
    context = JobContext(variables={"start_time_s": "0"}, parallelism={"store": 4}, subtask_indexes={"store": [1]})
    monkeypatch.setattr("streamscale.api.context._context", context)
    monkeypatch.setattr(costs, "time", virtual_time)
    monkeypatch.setattr(clock, "time", virtual_time)
    return virtual_time


def create_cost(tmp_path, events=(), is_per_record=False, **keys):
    sink = build_operator("store", "sink", "events:hash", cost_mode="wait", **keys)
    job = create_scenario(tmp_path, job={"operators": [sink], "per_record": is_per_record}, events=list(events)).jobs[0]
    return costs.OperatorCost(job, "store", clock.RunClock(RunParameters(100, 1), job.events))


def test_cost_grows_with_parallelism(tmp_path, virtual_time):
    create_cost(tmp_path, cost_us=100, cost_exponent=0.5).spend_time(1000)
    assert virtual_time.now_s == pytest.approx(0.2)


@pytest.mark.parametrize("cost_us", [3, 125, 7000])
def test_per_record_costs_add_up_although_each_sleep_overshoots(tmp_path, virtual_time, monkeypatch, cost_us):
    monkeypatch.setattr(costs, "sleep_holding_gil", lambda duration_s: virtual_time.sleep(duration_s + 1e-4))
    cost = create_cost(tmp_path, is_per_record=True, cost_us=cost_us)
    for _ in range(10_000):
        cost.count_record()
    assert virtual_time.now_s == pytest.approx(cost_us / 100, abs=costs.COST_QUANTUM_S)


@pytest.mark.parametrize("spend_time", [costs.sleep_holding_gil, costs.consume_cpu_holding_gil])
def test_per_record_costs_do_not_release_the_gil(spend_time):
    released, ran = threading.Event(), []
    thread = threading.Thread(target=lambda: ran.append(released.wait()))
    interval_s = sys.getswitchinterval()
    sys.setswitchinterval(1000)
    try:
        thread.start()
        released.set()
        spend_time(0.05)
        assert not ran
    finally:
        sys.setswitchinterval(interval_s)
        thread.join()


def test_per_record_job_refuses_a_change_of_selectivity(tmp_path):
    with pytest.raises(InvalidInputError, match=r"events\[0\]: set_selectivity does not apply"):
        create_scenario(tmp_path, job={"per_record": True}, events=[build_event(1, "set_selectivity", "counter", 2)])


def test_subtask_gets_its_share_of_max_rate(tmp_path, virtual_time):
    cost = create_cost(tmp_path, cost_us=100, max_rate=400)
    for _ in range(10):
        cost.spend_time(250)
    assert virtual_time.now_s == pytest.approx(25)


def test_sink_under_max_rate_does_not_wait(tmp_path, virtual_time):
    cost = create_cost(tmp_path, max_rate=400)
    virtual_time.now_s = 1
    cost.spend_time(90)
    assert virtual_time.now_s == 1


@pytest.mark.parametrize(("duration_s", "expected_s"), [(7, 7), (None, 100)])
def test_zero_max_rate_blocks_until_the_event_or_the_run_ends(tmp_path, virtual_time, duration_s, expected_s):
    create_cost(tmp_path, [build_event(0, "set_max_rate", "store", 0, duration_s=duration_s)]).spend_time(1)
    assert virtual_time.now_s == pytest.approx(expected_s, abs=0.1)
