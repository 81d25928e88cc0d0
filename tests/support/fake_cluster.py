"""A control loop with scripted decisions, and a cluster that applies its plans."""

from msgspec.structs import replace

from streamscale.autoscaler.decision import Decision, GroupDecision
from streamscale.autoscaler.settings import JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.scheduler.demand import (
    GroupDemand,
    NodeCapacity,
)

CAPACITY = NodeCapacity(slot_count=2, memory_bytes=2**32, disk_bytes=1000)
GRAPH = JobGraph((OperatorSpec("events", "source"),), 64)
STARTUP_S = 10


class FakeCluster:
    """Applies plans: a node is ready after STARTUP_S, and a rescale completes in the next second."""

    def __init__(self, max_nodes=10, **settings):
        self.loop = ControlLoop(ClusterSettings(CAPACITY, max_nodes, node_startup_s=STARTUP_S, **settings))
        self.now_s, self.request_count = 0, 0
        self.nodes, self.views, self.decisions, self.errors = {}, {}, {}, {}
        self.rescales, self.recorded = [], []
        self.hung_node_ids, self.aborts_rescales = set(), False
        self.refusing_node_ids = set()
        self.is_catching_up = False
        self.yield_control = lambda: None
        self.preempted, self.get_stop_delay_s, self._stop_times_s = [], lambda: 0, {}

    def submit_job(self, name, parallelism, reserved_slots, state_bytes=0):
        demand = {"events": GroupDemand(parallelism, reserved_slots, state_bytes)}
        self.set_view(JobView(name, GRAPH, JobSettings(), initial_demand=demand))
        self.set_decision(name, parallelism, reserved_slots, state_bytes=state_bytes)

        def make_decision(now_s, current, *_):
            group, deferral = self.decisions[name]
            action = "hold" if group.parallelism == current["events"] else "rescale"
            if group.recommended_parallelism != group.parallelism:
                action = "recommend"
            return Decision(
                now_s,
                action,
                "scripted",
                {"events": group},
                deferral=deferral,
                is_urgent=group.utilization > 1,
                is_catching_up=self.is_catching_up,
            )

        self.loop.jobs[name].autoscaler.make_decision = make_decision

    def set_view(self, view, **changes):
        self.views[view.name] = replace(view, **changes)
        self.loop.update_job(self.views[view.name], self.now_s)

    def set_decision(self, name, count, slots, deferral=None, **fields):
        group = GroupDecision(count, count, count, slots * 0.75, slots, 0.0, 0, 0.75)
        self.decisions[name] = (replace(group, **fields), deferral)

    def get_slots(self, name):
        return self.views[name].placement["events"]

    def run_cycles(self, count):
        for _ in range(count):
            self.now_s += 1
            for node in self.nodes.values():
                if self.now_s >= node.requested_at_s + STARTUP_S and node.node_id not in self.hung_node_ids:
                    self.nodes[node.node_id] = replace(node, is_ready=True)
            for name in self.views:
                self.loop.evaluate_job(name, None, self.now_s)
            self._run_cycle(self.now_s)
            self._run_cycle(self.now_s + 0.5)  # The controller also plans between evaluations.

    def _run_cycle(self, now_s):
        plan = self.loop.plan_cycle(list(self.nodes.values()), now_s, yield_control=self.yield_control)
        used_ids = {
            slot.node_id for name, view in self.views.items() if view.placement for slot in self.get_slots(name)
        }
        assert used_ids.isdisjoint(plan.released_node_ids)
        for node_id in plan.released_node_ids:
            del self.nodes[node_id]
        for action in plan.starts + plan.rescales:
            assert all(self.nodes[slot.node_id].is_ready for slot in action.placement["events"])
            changes = {"placement": action.placement, "shares": action.shares, "generation": action.generation + 1}
            added_slots = set(action.placement["events"]).difference(*(self.views[action.job].placement or {}).values())
            refusing_ids = self.refusing_node_ids & {slot.node_id for slot in added_slots}
            self.loop.record_refusal(action.job, refusing_ids, now_s + 0.25)
            self.set_view(self.views[action.job], **({} if self.aborts_rescales or refusing_ids else changes))
        self._apply_preemptions(plan, now_s)
        for _ in range(plan.node_request_count):
            self.nodes[f"n{self.request_count}"] = NodeView(f"n{self.request_count}", CAPACITY, False, self.now_s)
            self.request_count += 1
        assert len(self.nodes) <= self.loop.settings.max_nodes
        self.rescales += plan.rescales
        self.recorded += plan.decisions
        self.errors |= plan.errors

    def _apply_preemptions(self, plan, now_s):
        for action in plan.starts:
            self.set_view(self.views[action.job], is_preempted=False, is_running=True)
        for name in plan.preempted_jobs:
            if self.views[name].placement and name not in self._stop_times_s:
                self.preempted.append(name)
                self._stop_times_s[name] = now_s + self.get_stop_delay_s()
                self.set_view(self.views[name], is_preempted=True, is_running=False)
        for name in [name for name, time_s in self._stop_times_s.items() if time_s <= now_s]:
            del self._stop_times_s[name]
            self.set_view(self.views[name], placement=None, generation=self.views[name].generation + 1)


def start_cluster(jobs, **settings):
    cluster = FakeCluster(**settings)
    for name, demand in jobs.items():
        cluster.submit_job(name, *demand)
    cluster.run_cycles(3 * STARTUP_S)
    return cluster
