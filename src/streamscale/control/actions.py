"""The outputs of the control loop."""

from typing import Literal

import msgspec

from streamscale.autoscaler.decision import Action, Decision, DeferralReason, RefusalReason
from streamscale.graph.assignment import Placement, Shares
from streamscale.scheduler.demand import JobDemand, WeightedPlacement

Cause = Literal["start", "policy", "manual", "step", "overload", "consolidation", "drain"]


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
    shares: Shares = {}
    node_speeds: dict[str, float] = {}  # of the nodes of placement, unless 1
    later_steps: list[WeightedPlacement] = []  # the rescales that complete a move in steps
    is_required: bool = False  # the job starts, or a user requires the change
    is_drain: bool = False  # it moves the job off a node that is being drained


class Outcome(msgspec.Struct, frozen=True):
    """What the control loop made of a decision. It differs from the decision if the change did not fit."""

    decision: Decision
    action: Action
    reason: str
    refusal: RefusalReason | None

    @classmethod
    def from_decision(cls, decision: Decision) -> "Outcome":
        return cls(decision, decision.action, decision.reason, decision.refusal)

    @property
    def deferral(self) -> DeferralReason | None:
        return self.decision.deferral

    def build_report(self) -> Decision:
        """Return a copy of the decision with this outcome, for the API and the history. No planning reads it."""
        return msgspec.structs.replace(self.decision, action=self.action, reason=self.reason, refusal=self.refusal)


class CyclePlan(msgspec.Struct):
    """The result of one cycle."""

    starts: list[PlacementAction] = []
    rescales: list[PlacementAction] = []
    withdrawn_jobs: list[str] = []  # their rescales in flight should be aborted, if they still can be
    preempted_jobs: dict[str, str] = {}  # those that must stop and wait, each with the job that gets its capacity
    node_request_count: int = 0
    released_node_ids: list[str] = []
    # (job, outcome) for the history: each applied decision, and each deferral, refusal and recommendation once.
    decisions: list[tuple[str, Outcome]] = []
    errors: dict[str, str] = {}  # job -> the traceback of an exception, which affected no other job
