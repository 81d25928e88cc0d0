"""A job whose function mostly waits, of which one node becomes 20 times slower without steal time or stops."""

import pytest

from tests.support.speed_job import WIDE, start_job


@pytest.mark.xfail(reason="A job leaves a very slow node late", raises=AssertionError, strict=True)
def test_very_slow_node_of_one_waiting_group_is_found():
    job = start_job(WIDE)
    job.cpu_fraction = 0.05
    job.set_node_speed("a", 0.05, is_steal_time=False)
    assert job.run_for(30).get("a", 1.0) < 0.1
