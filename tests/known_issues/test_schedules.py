import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import Bounds, JobSettings, Schedule
from tests.autoscaler.fluid_job import FluidJob
from tests.autoscaler.record_job import GRAPH


@pytest.mark.xfail(reason="A schedule waits after a bound is removed", strict=True, raises=AssertionError)
def test_schedule_has_its_capacity_once_a_bound_is_removed():
    job = FluidJob(
        GRAPH,
        JobSettings(schedules=(Schedule(start_s=0, end_s=1000, source="events", min_rate=800),)),
        Environment(),
        parallelism={"events": 1, "work": 1},
        rates={"events": 50},
        costs_s={"events": 0.00002, "work": 0.004},
    )
    job.run_for(100).update_settings(bounds={"work": Bounds(1, 1)})
    assert job.run_for(30).parallelism["work"] == 1
    job.update_settings(bounds={})
    assert job.run_for(30).parallelism["work"] == 4
