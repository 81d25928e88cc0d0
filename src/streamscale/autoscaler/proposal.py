"""What a policy asks for, before the limits and the user's controls apply."""

import msgspec

from streamscale.autoscaler.decision import Constraint, Parallelism


class Proposal(msgspec.Struct, frozen=True):
    parallelism: Parallelism
    reason: str
    constraints: dict[str, Constraint] = {}  # "demand" where absent
    is_urgent: bool = False
    rebalance_groups: tuple[str, ...] = ()
