from types import SimpleNamespace

import msgspec
import pytest

from streamscale.autoscaler.decision import Decision, GroupDecision, Headroom, Spike
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.spares import SpareSizer
from streamscale.control.cycle import Cycle
from streamscale.control.spares import SparePool
from streamscale.control.views import ClusterSettings
from streamscale.scheduler.demand import NodeCapacity
from streamscale.scheduler.ledger import Ledger


class Fleet:
    """Two jobs of slot_count slots each, on nodes of 4 slots."""

    def __init__(self, slot_count=10, node_startup_s=90):
        self.pool, self.time_s = SparePool(), 0
        self.settings = ClusterSettings(NodeCapacity(4, 1 << 32, 1 << 33), 1000, node_startup_s=node_startup_s)
        self.slots = {"first": slot_count, "second": slot_count}
        self.job_settings = JobSettings()

    def run_for(self, duration_s, **spikes):
        """Return the pool's target."""
        jobs = {}
        for name, slots in self.slots.items():
            groups = {"events": GroupDecision(slots, slots, slots, slots, slots, 0, 0, 1)}
            decision = Decision(0, "hold", "", groups, headroom=Headroom(1), spike=spikes.get(name))
            view = SimpleNamespace(settings=self.job_settings)
            jobs[name] = SimpleNamespace(decision=decision, view=view)
            self.pool.record_decision(name, decision)
        for _ in range(duration_s // 30):
            self.time_s += 30
            self.pool.update_target(Cycle(self.settings, Ledger(), jobs, {}, self.time_s, 0), needs_spare_node=False)
        self.pool.sizer = msgspec.msgpack.decode(msgspec.msgpack.encode(self.pool.sizer), type=SpareSizer)
        return self.pool.target_slots

    def add_spikes(self, **missing_slots):
        spikes = {name: Spike(self.time_s, self.slots[name] + slots, slots) for name, slots in missing_slots.items()}
        self.run_for(30, **spikes)
        return self


@pytest.mark.parametrize("missing_slots", [4, 20, 80, 1000])
def test_cost_of_one_spike_does_not_grow_with_its_size(missing_slots):
    fleet = Fleet().add_spikes(first=missing_slots)
    held_slot_s = sum(30 * fleet.run_for(30) for _ in range(200))
    assert held_slot_s == pytest.approx(20 * 800 * (missing_slots < 1000), rel=0.1)


def test_spikes_share_slots_unless_they_coincide():
    fleet = Fleet().add_spikes(first=7)
    fleet.run_for(600)
    assert fleet.add_spikes(second=5).run_for(300) == 7
    fleet = Fleet()
    assert fleet.add_spikes(first=7, second=5).run_for(300) == 12
    assert [(hold.job, hold.slots) for hold in fleet.pool.holds] == [("first", 7), ("second", 5)]


def test_spikes_of_varying_size_add_a_margin():
    fleet = Fleet()
    assert [fleet.add_spikes(first=slots).run_for(300) for slots in (4, 6, 8)] == [4, 6, 10]


def test_hourly_spikes_earn_a_hold_that_ends_after_they_stop():
    fleet = Fleet()
    assert [fleet.add_spikes(first=12).run_for(3570) for _ in range(8)] == [0, 0, 12, 12, 12, 12, 12, 12]
    assert fleet.run_for(7 * 3600) == 0


def test_job_that_reserves_enough_for_its_spike_needs_no_spare_slots():
    fleet = Fleet().add_spikes(first=7)
    fleet.slots["first"] = 18
    assert fleet.run_for(300) == 0


def test_hold_ends_with_its_job():
    fleet = Fleet().add_spikes(first=7, second=2)
    fleet.pool.remove_job("first")
    assert fleet.run_for(30) == 2
    fleet.job_settings = JobSettings(paused=True)
    assert fleet.run_for(30) == 0


@pytest.mark.parametrize(
    ("slot_count", "node_startup_s", "expected_slots"),
    [(20, 90, 0), (50, 120, 4), (50, 0, 0), (70, 0, 4), (650, 120, 12)],
)
def test_only_a_large_cluster_holds_spare_nodes(slot_count, node_startup_s, expected_slots):
    assert Fleet(slot_count, node_startup_s).run_for(300) == expected_slots
