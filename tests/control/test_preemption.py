"""Jobs that cannot be scaled down stop for one of a higher priority that cannot start or keep up."""

import itertools
import random

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import PRIORITIES, JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.preemption import CHECK_INTERVAL_S, MIN_WAIT_S, TIMEOUT_S
from streamscale.graph.assignment import Slot
from tests.support.fake_cluster import CAPACITY, STARTUP_S, FakeCluster

SETTLING_S = int(STARTUP_S + MIN_WAIT_S + 10 * CHECK_INTERVAL_S)
SIZES = [{"slots": 0.01, "worker_memory_bytes": CAPACITY.memory_bytes // 4}, {"slots": 0.5}]


def submit_job(cluster, name, priority, slots, parallelism=1, is_tolerant=False, **view_fields):
    """Unless is_tolerant, the job is late while one of its nodes has more reservations than slots."""

    def is_late():
        node_ids = {slot.node_id for slot in (cluster.views[name].placement or {}).get("events", ())}
        loads = [
            sum(each.reserved_slots for each in cluster.loop.get_node_footprints(key).values()) for key in node_ids
        ]
        return not is_tolerant and max(loads, default=0) > CAPACITY.slot_count

    cluster.submit_job(name, parallelism, slots)
    cluster.set_view(cluster.views[name], settings=JobSettings(priority=priority), **view_fields)
    cluster.loop.jobs[name].autoscaler.is_late = is_late


def submit_jobs(cluster, names, *arguments, **options):
    for name in names.split():
        submit_job(cluster, name, *arguments, **options)
    cluster.run_cycles(SETTLING_S)
    assert not cluster.errors


def list_waiting_jobs(cluster):
    return {name for name, view in cluster.views.items() if not view.placement}


def test_only_as_many_jobs_of_the_lowest_priority_stop_as_necessary_and_they_resume_later():
    cluster = FakeCluster(max_nodes=1)
    submit_jobs(cluster, "a b", "normal", 0.25)
    submit_jobs(cluster, "e f g", "low", 0.5)
    submit_jobs(cluster, "urgent", "high", 1.0)
    assert len(cluster.preempted) == 2 and list_waiting_jobs(cluster) == set(cluster.preempted) < set("efg")
    del cluster.views["urgent"]
    cluster.loop.remove_job("urgent")
    cluster.run_cycles(2)
    assert not list_waiting_jobs(cluster) and len(cluster.preempted) == 2


def test_memory_is_freed_too():
    cluster = FakeCluster(max_nodes=1)
    memory = {"worker_memory_bytes": CAPACITY.memory_bytes // 4}
    submit_jobs(cluster, "a b c d waiting", "normal", 0.01, **memory)
    submit_jobs(cluster, "first second", "high", 0.01, **memory)
    assert len(cluster.preempted) == 2 and list_waiting_jobs(cluster) == {*cluster.preempted, "waiting"}


@pytest.mark.parametrize(
    ("max_nodes", "priority", "options", "waiting_names"),
    [
        (1, "normal", {}, {"new"}),
        (2, "high", {}, set()),
        (1, "high", {"is_tolerant": True}, set()),
        (1, "high", {"worker_memory_bytes": CAPACITY.memory_bytes}, {"new"}),
    ],
    ids=["equal-priority", "cluster-can-grow", "not-late", "would-not-fit-anyway"],
)
def test_no_job_stops_without_a_gain(max_nodes, priority, options, waiting_names):
    cluster = FakeCluster(max_nodes=max_nodes)
    submit_jobs(cluster, "a", "high", 1.0, is_tolerant=True)
    submit_jobs(cluster, "b", "normal", 1.0)
    submit_jobs(cluster, "new", priority, 1.0, **options)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    assert not cluster.preempted and list_waiting_jobs(cluster) == waiting_names


def test_job_stops_while_no_node_can_be_had():
    cluster, memory = FakeCluster(max_nodes=10), {"worker_memory_bytes": CAPACITY.memory_bytes // 2}
    submit_jobs(cluster, "a b", "low", 0.1, **memory)
    cluster.hung_node_ids = {f"n{index}" for index in range(1, 100)}
    cluster.loop.settings = replace(cluster.loop.settings, are_requests_failing=True)
    submit_jobs(cluster, "urgent", "normal", 0.1, **memory)
    assert len(cluster.preempted) == 1 and list_waiting_jobs(cluster) == set(cluster.preempted)


def test_jobs_that_recover_on_one_node_make_way_until_the_next_is_ready():
    cluster = FakeCluster(max_nodes=2)
    submit_jobs(cluster, "a b", "low", 1.0)
    submit_jobs(cluster, "c d", "high", 1.0)
    cluster.hung_node_ids = {"n2"}
    del cluster.nodes["n1"]
    for index, name in enumerate("cd"):
        cluster.set_view(cluster.views[name], placement={"events": (Slot("n0", index),)}, generation=2)
    cluster.run_cycles(SETTLING_S - STARTUP_S)
    assert list_waiting_jobs(cluster) == {"a", "b"}
    cluster.hung_node_ids = set()
    cluster.run_cycles(SETTLING_S)
    assert not list_waiting_jobs(cluster) and len(cluster.preempted) == 2


def test_lower_priorities_do_not_compete_with_a_recovery():
    cluster = FakeCluster(max_nodes=2)
    for name, priority in {"a": "low", "b": "normal", "c": "normal"}.items():
        submit_job(cluster, name, priority, 1.0, has_lost_nodes=True)
    assert cluster.loop.plan_cycle([], 0).preempted_jobs == {"a": "b"}


def test_teams_quota_stops_only_its_own_jobs_and_holds_afterwards():
    cluster = FakeCluster(max_nodes=10)
    cluster.loop.grants.team_quotas = {"ads": 2}
    submit_jobs(cluster, "ads.a ads.b billing.a", "low", 1.0)
    submit_jobs(cluster, "ads.urgent", "normal", 1.0)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    assert len(cluster.preempted) == 1 and list_waiting_jobs(cluster) == set(cluster.preempted) < {"ads.a", "ads.b"}


class UnreliableCluster(FakeCluster):
    """A third of the requests to stop a job are not written, and a stop takes a random time."""

    def __init__(self, generator, size):
        super().__init__(max_nodes=2)
        self._generator, self._size = generator, size
        self.get_stop_delay_s = lambda: generator.randrange(10)

    def replace_controller(self):
        self.loop = ControlLoop(self.loop.settings)
        for name, view in list(self.views.items()):
            submit_job(self, name, view.settings.priority, **self._size)
            self.set_view(view)

    def lose_node(self):
        if not self.nodes:
            return
        del self.nodes[node_id := self._generator.choice(sorted(self.nodes))]
        for name, view in self.views.items():
            if view.placement and self.get_slots(name)[0].node_id == node_id:
                self.set_view(view, placement=None, generation=view.generation + 1)
                self._stop_times_s.pop(name, None)

    def delete_job(self):
        del self.views[name := self._generator.choice(sorted(self.views))]
        self._stop_times_s.pop(name, None)
        self.loop.remove_job(name)

    def change_priority(self):
        view = self.views[self._generator.choice(sorted(self.views))]
        self.set_view(view, settings=JobSettings(priority=self._generator.choice(PRIORITIES)))

    def _apply_preemptions(self, plan, now_s):
        moved_names = {action.job for action in plan.rescales}
        for name, favored_name in plan.preempted_jobs.items():
            assert get_priority_index(self, name) > get_priority_index(self, favored_name) and name not in moved_names
        written = {name: other for name, other in plan.preempted_jobs.items() if self._generator.random() > 1 / 3}
        super()._apply_preemptions(replace(plan, preempted_jobs=written), now_s)


def get_priority_index(cluster, name):
    return PRIORITIES.index(cluster.views[name].settings.priority)


def assert_settles_by_priority(cluster, settling_s):
    cluster.run_cycles(settling_s)
    preempted_count = len(cluster.preempted)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    indexes = {name: get_priority_index(cluster, name) for name in cluster.views}
    running_indexes = [indexes[name] for name in indexes.keys() - list_waiting_jobs(cluster)]
    assert not cluster.errors and len(cluster.preempted) == preempted_count
    # A job of the highest priority starts even without free slots.
    assert len(running_indexes) >= 8 and sorted(running_indexes) == sorted(indexes.values())[: len(running_indexes)]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("size", SIZES)
def test_fleet_settles_by_priority_after_interleaved_faults(seed, size):
    cluster = UnreliableCluster(generator := random.Random(seed), size)
    faults = [cluster.replace_controller, cluster.lose_node, cluster.delete_job, cluster.change_priority]
    for index in itertools.count():
        submit_job(cluster, f"job-{index}", generator.choice(PRIORITIES), **size)
        cluster.run_cycles(generator.randrange(25))
        generator.choice(faults)()
        cluster.run_cycles(generator.randrange(5))
        if len(cluster.views) == 14:
            break
    assert_settles_by_priority(cluster, 8 * int(TIMEOUT_S))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("size", SIZES)
def test_fleet_settles_with_no_job_waiting_behind_a_lower_priority(seed, size):
    """Jobs arrive in a random order, and take a random time to stop. All are of one size, so any can replace any."""
    generator, cluster = random.Random(seed), FakeCluster(max_nodes=2)
    cluster.get_stop_delay_s = lambda: generator.randrange(10)
    for index in range(14):
        submit_job(cluster, f"job-{index}", generator.choice(PRIORITIES), **size)
        cluster.run_cycles(generator.randrange(12))
    assert_settles_by_priority(cluster, 2 * int(TIMEOUT_S))
