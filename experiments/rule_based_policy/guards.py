"""Keeps a proposal large enough for its state."""

import math

from experiments.rule_based_policy.job_model import JobModel
from experiments.rule_based_policy.proposal import Proposal
from streamscale.autoscaler.decision import Parallelism

# The mean subtask's state may fill this share of a node's disk. The rest is for uneven key groups and growth.
DISK_SHARE = 0.8
# A group whose state has grown to this share gets more subtasks.
FULL_DISK_SHARE = 0.9


def get_state_fit_parallelism(model: JobModel, group: str, disk_share: float = DISK_SHARE) -> int:
    return math.ceil(model.get_state_bytes(group) / (disk_share * model.environment.disk_per_node_bytes))


def enforce_state_fit(model: JobModel, proposal: Proposal, current: Parallelism) -> None:
    """Raise each proposed parallelism to the nearest at which the group's state fits."""
    for name, count in proposal.parallelism.items():
        fitting = get_state_fit_parallelism(model, name)
        if count < fitting:
            if current[name] >= get_state_fit_parallelism(model, name, FULL_DISK_SHARE):
                fitting = min(fitting, current[name])
            if count < fitting:
                proposal.parallelism[name] = min(fitting, model.bounds[name][1])
                proposal.constraints[name] = "state_fit"
