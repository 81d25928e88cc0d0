from types import SimpleNamespace

import pytest

from streamscale.autoscaler.settings import JobSettings
from streamscale.control.spares import SparePool
from streamscale.control.views import ClusterSettings
from streamscale.scheduler.demand import NodeCapacity
from tests.autoscaler.test_headroom import build_sizer


@pytest.mark.parametrize(
    ("job_settings", "expected_slots"), [([JobSettings()], 8), ([JobSettings(paused=True)], 0), ([], 0)]
)
def test_slots_for_spikes_are_held_only_while_a_job_can_use_them(job_settings, expected_slots):
    pool = SparePool()
    pool.sizer = build_sizer((3600, 10, 0), (90, 18, 7))
    jobs = {each.policy: SimpleNamespace(decision=None, view=SimpleNamespace(settings=each)) for each in job_settings}
    pool.update_target(jobs, ClusterSettings(NodeCapacity(4, 1 << 32, 1 << 33), 10), 12, 3700)
    assert pool.target_slots == expected_slots
