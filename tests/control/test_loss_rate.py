"""Spare nodes follow the rate at which the cluster loses nodes."""

import pytest

from streamscale.autoscaler.settings import DAY_S
from streamscale.autoscaler.spares import LOSS_HORIZON_DAYS, LossRate, SpareSizer
from tests.support.fake_cluster import STARTUP_S, start_cluster


def observe_losses(rate, day_count, hours_per_loss):
    """The cluster has 100 nodes."""
    for hour in range(24 * day_count):
        rate = rate.add_sample((rate.time_s or 0) + 3600, 100, hour % hours_per_loss == 1, 120)
    return rate


def test_spares_grow_with_the_losses_and_shrink_after_them():
    frequent = observe_losses(LossRate(), 30, hours_per_loss=2)
    assert frequent.get_losses_per_node_s() * DAY_S == pytest.approx(0.12, rel=0.3)
    rates = LossRate(), frequent, observe_losses(frequent, 10 * LOSS_HORIZON_DAYS, hours_per_loss=1)
    initial, raised, final = (SpareSizer(losses=rate).count_failover_slots(4, 120, used_slots=400) for rate in rates)
    assert initial == final < raised


def test_lost_nodes_count_once_per_incident_and_released_ones_never():
    cluster = start_cluster({"job": (10, 9.5), "other": (4, 3.5)})
    pool, node_count = cluster.loop.provisioner.spare_pool, len(cluster.nodes)
    del cluster.views["other"]
    cluster.loop.remove_job("other")
    cluster.run_cycles(6 * STARTUP_S)
    assert len(cluster.nodes) < node_count and pool.sizer.losses.loss_count == 0
    for slot in cluster.get_slots("job")[::5]:
        del cluster.nodes[slot.node_id]
        cluster.run_cycles(1)
    assert pool.sizer.losses.loss_count == pytest.approx(1, abs=0.01)
