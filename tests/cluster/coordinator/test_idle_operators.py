"""The watermarks of windows and timers beside, and above, an operator for which some sources are idle."""

import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob


@pytest.fixture(params=[None, "roll_back"], ids=["one attempt", "rollbacks"])
def create_job(request, monkeypatch):
    def create_job(inputs, sparse_delay_s=0):
        """The source `sparse` has one record, at 1 s. The idle timeouts are 30 s."""
        sources = {"sparse": SeriesSource(["sparse"], sparse_delay_s), "busy": SeriesSource(["busy"])}
        job = WatermarkJob(monkeypatch, sources, inputs)
        job.fault = request.param
        job.run_epochs(1, sparse=0, busy=0)
        return job

    return create_job


@pytest.mark.parametrize("step_s", [2, 50])
@pytest.mark.parametrize("chain", [["window"], ["timers"], ["timers", "window"], ["window", "timers", "last-timers"]])
def test_results_of_an_idle_input_fire_before_a_shared_window_passes_them(create_job, chain, step_s):
    inputs = {name: [upstream] for upstream, name in zip(["sparse", *chain], chain, strict=False)}
    job, fired = create_job(inputs | {"count": [chain[-1], "busy"]}), []

    def handle_firing(operator, time_s):
        assert watermark_s < time_s
        fired.append(operator)
        for successor in chain[len(fired) :][:1]:
            job.due_times_s[successor].append(time_s + step_s)

    job.handle_firing = handle_firing
    job.due_times_s[chain[0]].append(step_s)
    for _ in range(180):
        watermark_s = job.fired_until_s["count"]
        job.run_epochs(1, busy=0)
    assert (fired, job.get_watermark_s()) == (chain, job.time_s)
    assert job.get_watermark_s(chain[-1]) == step_s * len(chain)


def test_repeated_timer_of_an_idle_input_keeps_up_with_a_shared_window(create_job):
    job = create_job({"timers": ["sparse"], "count": ["timers", "busy"]})
    job.handle_firing = lambda operator, time_s: job.due_times_s[operator].append(time_s + 0.125)
    job.due_times_s["timers"].append(2)
    assert job.run_epochs(80, busy=0) == job.time_s


def test_window_of_an_idle_input_stays_open_for_its_max_delay(create_job):
    job = create_job({"window": ["sparse"], "count": ["window", "busy"]}, sparse_delay_s=60)
    job.due_times_s["window"].append(10)
    assert (job.run_epochs(68, busy=0) < 10, job.due_times_s["window"]) == (True, [10])
    assert (job.run_epochs(4, busy=0), job.due_times_s["window"]) == (job.time_s, [])


@pytest.mark.parametrize("lags_s", [{"busy": 0}, {"busy": 10, "sparse": 0}], ids=["idle", "ahead"])
def test_largest_max_delay_applies_to_timers(create_job, lags_s):
    job = create_job({"timers": ["sparse", "busy"], "count": ["busy"]}, sparse_delay_s=60)
    job.advance_time(20)
    watermark_s = job.run_epochs(100, **lags_s)
    assert job.get_watermark_s("timers") == watermark_s - 60


@pytest.mark.parametrize(("later_inputs", "expected"), [({"count": ["busy"]}, [10]), ({"count": ["timers"]}, [])])
def test_window_of_an_idle_input_closes_early_only_for_a_window_below_it(create_job, later_inputs, expected):
    job = create_job({"window": ["sparse"], "timers": ["window", "busy"]} | later_inputs)
    job.due_times_s["window"].append(10)
    assert (job.run_epochs(80, busy=0), job.due_times_s["window"]) == (job.time_s, expected)


def test_window_of_an_idle_input_closes_early_for_a_join_below_it(create_job):
    job = create_job({"window": ["sparse"], "join-timers": ["window", "busy"], "count": ["busy"]})
    job.due_times_s["window"].append(10)
    job.run_epochs(80, busy=0)
    assert (job.get_watermark_s("join-timers"), job.due_times_s["window"]) == (job.time_s, [])
