"""The per-worker measurements from which the control loop estimates the speed of each node."""

import msgspec

from streamscale.graph.assignment import Slot

OCCUPANCY_WINDOW_S = 3.0  # every small job has an epoch in this time


class GroupWork(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One forward group's work on one worker. The counters start at 0 in each (attempt, generation)."""

    slot: Slot
    group: str
    elapsed_s: float
    record_count: int  # OperatorMetrics.records_in of the group's first operator
    busy_s: float  # OperatorMetrics.busy_s, summed over the group's operators
    cpu_s: float  # the part of busy_s during which the thread ran on a core
    core_wait_s: float  # run queue time during the same tasks, which busy_s excludes
    has_hot_key: bool = False  # OperatorMetrics.hot_key is set for one of the group's operators
    # Set by the agent: the share of the last second in which the node's host let it run.
    host_speed: float = 1.0
    other_cpu_s: float = 0.0  # the group's part of the CPU time of all of the worker's threads beyond their busy_s
    # Set by the agent: the share of OCCUPANCY_WINDOW_S in which the epochs of small jobs waited for the node's cores.
    node_occupancy: float = 0.0
