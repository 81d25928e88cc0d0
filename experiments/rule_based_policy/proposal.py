"""What a policy asks for, before the guards and the user's controls apply."""

import msgspec

from experiments.rule_based_policy.job_model import GroupLoads
from streamscale.autoscaler.decision import Constraint, Parallelism


class Proposal(msgspec.Struct):
    parallelism: Parallelism
    reason: str
    constraints: dict[str, Constraint] = {}  # "demand" where absent
    required_parallelism: Parallelism = {}  # of the groups that damping keeps larger
    steady_parallelism: Parallelism = {}  # of the groups that have subtasks only to drain a backlog
    drain_loads: GroupLoads = {}
    planned_loads: GroupLoads = {}  # reserved for where they exceed the current loads
    is_urgent: bool = False
    rebalance_groups: tuple[str, ...] = ()
