import pytest

from streamscale.cluster.api import TimelinePoint
from streamscale.cluster.controller.saving import estimate_allocation
from streamscale.cluster.controller.timeline import Timeline


@pytest.mark.xfail(reason="Missing capacity can count as a saving", strict=True, raises=AssertionError)
def test_stated_slots_that_a_lagging_job_lacks_are_no_saving():
    points = [TimelinePoint(t_s=time_s, freshness_s=40, load_slots=15, reserved_slots=2) for time_s in range(60)]
    assert estimate_allocation(Timeline(1, points), 20, None, True, 60, freshness_target_s=5).slots <= 2
