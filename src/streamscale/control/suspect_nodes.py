"""Tracks the nodes of a job's stragglers, which either a slow node or costly keys explain. Only a move shows which."""

import math

from streamscale.control.speed_estimate import MEMORY_S

_MIN_STRAGGLING_S = 10.0
# A worker that straggles from the start of an attempt or generation may only be filling its caches for this long.
_MAX_WARM_UP_S = 120.0
_MAX_GAP_S = 5.0  # between two samples of one straggler


class SuspectNodes:
    """If the stragglers reappear on other nodes within MEMORY_S, their keys are the cause, and no node is suspect."""

    def __init__(self) -> None:
        self.node_ids: set[str] = set()  # the job should leave them
        self._times_s: dict[str, tuple[float, float]] = {}  # by node ID: when it becomes suspect, and its last sample
        self._first_node_ids: set[str] = set()
        self._straggled_at_s = self._execution_start_s = -math.inf
        self._execution = (0, 0)

    def add_sample(self, straggler_node_ids: set[str], execution: tuple[int, int], now_s: float) -> None:
        """execution is the sample's (attempt, generation)."""
        if execution != self._execution:
            self._execution, self._execution_start_s = execution, now_s
        delay_s = _MAX_WARM_UP_S if now_s - self._execution_start_s < _MIN_STRAGGLING_S else _MIN_STRAGGLING_S
        for node_id in straggler_node_ids:
            self._times_s[node_id] = self._times_s.get(node_id, (now_s + delay_s,))[0], now_s
        self._times_s = {key: times_s for key, times_s in self._times_s.items() if now_s - times_s[1] <= _MAX_GAP_S}
        lasting_ids = {key for key, (due_s, sampled_at_s) in self._times_s.items() if sampled_at_s >= due_s}
        if now_s - self._straggled_at_s > MEMORY_S:
            self._first_node_ids = set()
        if straggler_node_ids:
            self._straggled_at_s = now_s
        if lasting_ids and not self._first_node_ids:
            self._first_node_ids = set(self._times_s)
        self.node_ids = lasting_ids & self._first_node_ids
