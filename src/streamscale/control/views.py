"""The inputs of the control loop. Times are wall-clock seconds on the clock of now_s."""

import msgspec

from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.timing import Timing
from streamscale.graph.assignment import Placement, Shares
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.demand import JobDemand, NodeCapacity


class ClusterSettings(msgspec.Struct, frozen=True):
    node_capacity: NodeCapacity  # of a newly requested node
    max_nodes: int
    min_nodes: int = 0
    node_startup_s: float = 0.0
    min_billing_s: float = 0.0
    policy_timing: Timing = Timing()
    # True while nodes that have no NodeView, and cannot be released yet, keep the cluster at max_nodes.
    is_growth_blocked: bool = False
    min_spare_slots: int = 0
    can_replace_nodes: bool = True  # False if a new node is unlikely to be better than a slow one
    max_slot_count: int | None = None  # of the cluster at max_nodes, if its nodes can differ from node_capacity
    are_requests_failing: bool = False  # True from a failed node request until a requested node becomes ready


class NodeView(msgspec.Struct, frozen=True):
    """A node that is running or requested. Failed requests, lost nodes and released nodes are left out."""

    node_id: str
    capacity: NodeCapacity
    is_ready: bool
    requested_at_s: float = 0.0
    is_draining: bool = False  # everything must move off the node
    is_terminating: bool = False  # it drains, and may stop before a replacement is ready
    zone: str = ""


class JobView(msgspec.Struct, frozen=True):
    """A submitted job, as the metadata store records it."""

    name: str
    graph: JobGraph
    settings: JobSettings
    placement: Placement | None = None  # None until the job has been placed
    generation: int = 0
    pending_placement: Placement | None = None  # the target of the rescale in flight
    is_running: bool = True  # False while the job starts, recovers or backs off: it is not rescaled
    restarts_to_rescale: bool = False  # True in the restart mode: it is never moved only to release a node
    # By forward group. It takes precedence over the policy until the caller clears it.
    manual_parallelism: Parallelism | None = None
    # Used until the first measurement. It can be that of an earlier graph or other bounds.
    initial_demand: JobDemand | None = None
    state_bytes: dict[str, int] = {}  # by forward group, as last committed
    shares: Shares = {}  # of placement
    has_empty_subtasks: bool = False  # a scale-up has added them, and has not moved their state
    pending_shares: Shares = {}  # of pending_placement
    version: int = 0  # of the job's code
    worker_memory_bytes: int = 0  # see JobSummary
    large_key_group_bytes: dict[str, list[int]] = {}  # see JobSummary
    is_preempted: bool = False  # True from the request to stop it for another job until it is started again
    has_lost_nodes: bool = False  # it has no placement, but its coordinator restarts it on any room that appears
    is_failing: bool = False  # True while it is stalled or failing: only a drain or new bounds move it, by a restart
