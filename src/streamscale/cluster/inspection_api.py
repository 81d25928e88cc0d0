"""The API's bodies that describe where a job runs."""

import msgspec


class JobNode(msgspec.Struct, kw_only=True):
    node_id: str
    state: str  # see NodeStatus
    subtask_count: int
    reserved_slots: float
    max_busy_fraction: float | None  # of the job's workers on the node
    speed: float


class LoadSpread(msgspec.Struct):
    """The busy fractions of a forward group's subtasks. Those that share a worker count as one."""

    group: str
    worker_count: int
    minimum: float
    median: float
    maximum: float
    busiest_node_id: str


class JobLayout(msgspec.Struct):
    nodes: list[JobNode] = []
    loads: list[LoadSpread] = []
