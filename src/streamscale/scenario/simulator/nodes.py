"""The simulated node provider: start-up time, failing requests, lost nodes and billing intervals."""

import random
from functools import partial

import msgspec

from streamscale.control.views import ClusterSettings, NodeView
from streamscale.scenario.measurements import NodeInterval
from streamscale.scenario.model import Scenario
from streamscale.scenario.seeds import derive_seed
from streamscale.scenario.simulator.clock import VirtualClock
from streamscale.scenario.simulator.constants import LOST_NODE_RELEASE_S


class NodePool:
    def __init__(self, scenario: Scenario, settings: ClusterSettings, clock: VirtualClock) -> None:
        self._scenario, self._settings, self._clock = scenario, settings, clock
        self.views: dict[str, NodeView] = {}  # the nodes that the controller sees
        self.indexes: dict[str, int] = {}  # positions in intervals, for every node ever requested
        self.intervals: list[NodeInterval] = []
        self.are_requests_failing = False
        self._random = random.Random(derive_seed(scenario.table.seed, "provisioning"))

    def add_node(self, is_ready: bool) -> NodeView:
        view = NodeView(f"node-{len(self.intervals)}", self._settings.node_capacity, is_ready, self._clock.now_s)
        self.views[view.node_id], self.indexes[view.node_id] = view, len(self.intervals)
        self.intervals.append(NodeInterval(self._clock.now_s))
        return view

    def request_node(self) -> None:
        """Start a node, unless fail_provisioning rejects the request."""
        now_s = self._clock.now_s
        if self._random.random() >= self._scenario.get_provisioning_failure_share(now_s):
            self._clock.call_at(now_s + self._settings.node_startup_s, partial(self._set_ready, self.add_node(False)))
        else:
            self.are_requests_failing = True

    def release_node(self, node_id: str) -> None:
        self.views.pop(node_id, None)
        self.intervals[self.indexes[node_id]].released_s = self._clock.now_s

    def lose_node(self, node_id: str, duration_s: float) -> None:
        """Take a node away. It returns empty after duration_s, unless the controller has released it by then."""
        view, now_s = self.views.pop(node_id), self._clock.now_s
        if duration_s < LOST_NODE_RELEASE_S:
            self._clock.call_at(now_s + duration_s, partial(self._set_ready, view))
        else:
            self._clock.call_at(now_s + LOST_NODE_RELEASE_S, partial(self.release_node, node_id))

    def _set_ready(self, view: NodeView) -> None:
        if self.intervals[self.indexes[view.node_id]].released_s is None:
            self.views[view.node_id] = msgspec.structs.replace(view, is_ready=True)
            self.are_requests_failing &= view.is_ready
