"""The outputs of the control loop."""

from typing import Literal

import msgspec

from streamscale.autoscaler.decision import Decision
from streamscale.graph.assignment import Placement
from streamscale.scheduler.demand import JobDemand

Cause = Literal["start", "policy", "manual", "overload", "consolidation", "drain"]


class PlacementAction(msgspec.Struct, frozen=True):
    """Start a job at placement, or rescale it to placement."""

    job: str
    cause: Cause
    reason: str  # one sentence for the history
    generation: int  # the JobView.generation that the action was decided on
    placement: Placement  # equals the current one if only key groups move
    demand: JobDemand
    subtask_loads: dict[str, float]  # by forward group: the expected busy fraction of one subtask
    rebalance_groups: tuple[str, ...] = ()


class Plan(msgspec.Struct):
    """The result of one cycle."""

    starts: list[PlacementAction] = []
    rescales: list[PlacementAction] = []
    node_request_count: int = 0
    released_node_ids: list[str] = []
    # (job, decision) for the history: each applied one, and each deferral, refusal and recommendation once.
    decisions: list[tuple[str, Decision]] = []
    errors: dict[str, str] = {}  # job -> the traceback of an exception, which affected no other job
