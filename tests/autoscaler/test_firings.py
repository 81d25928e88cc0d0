from streamscale.autoscaler.firings import Cycle, Firings
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.samples import Interval
from tests.autoscaler.fluid_job import WINDOW_PIPELINE, FluidJob


def test_catch_up_during_a_firing_is_not_a_burst_of_the_window():
    job = FluidJob(WINDOW_PIPELINE, windows={"sessions": (20, 500)}).run_for(99)
    job.rescales.clear()
    for _ in range(4):
        job.backlogs = {"events": 20_000}
        job.run_for(20)
    assert (job.rescales, job.decision.groups["sessions"].constraint) == ([], "demand")


def test_short_windows_are_summed():
    firings = Firings(Cycle(0))
    for time_s in range(1, 21):
        interval = Interval(1, newly_due_count=500 * (time_s % 2))
        firings = firings.add_interval(time_s, interval, OperatorMetrics(window_s=2), 0, 60)
    assert [cycle.duration_s for cycle in firings.cycles] == [6, 6, 6]
    assert (firings.rate, firings.burst_count) == (250, 500)
