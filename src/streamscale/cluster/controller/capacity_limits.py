"""The sentences that name the limit for which a job gets too few slots."""

from streamscale.autoscaler.decision import RefusalReason
from streamscale.control.loop import ControlLoop
from streamscale.team_names import get_team_name


def describe_pending_job(loop: ControlLoop, name: str, provisioning_error: str, node_count: int) -> str:
    if need := loop.grants.start_needs.get(name):
        limit = _describe_limit(loop, name, need.reason)
        return f"Waiting for slots. {limit} This job needs {max(need.slots, 0.01):.2f} to start."
    if provisioning_error:
        return f"Waiting for nodes: {provisioning_error}"
    is_full = node_count >= loop.settings.max_nodes
    return f"Waiting for nodes. {_describe_limit(loop, name, 'cluster_capacity')}" if is_full else "Waiting for nodes."


def describe_slot_limit(loop: ControlLoop, name: str) -> str:
    """Return "" unless a limit has reduced the job's latest decision."""
    outcome = loop.get_outcome(name)
    return _describe_limit(loop, name, outcome.refusal) if outcome and outcome.refusal else ""


def _describe_limit(loop: ControlLoop, name: str, reason: RefusalReason) -> str:
    team, grant, job = get_team_name(name), loop.grants.grants.get(name), loop.jobs.get(name)
    share = f" This job gets {grant.slots:.1f} slots." if grant else ""
    match reason:
        case "team_quota" if quota := loop.grants.team_quotas.get(team):
            return f"Team {team!r} has reached its slot_quota of {quota:g}.{share}"
        case "priority" if job:
            return f"The cluster's slots go to jobs with a priority above {job.view.settings.priority}.{share}"
        case "slot_quota" if job and job.view.settings.slot_quota:
            return f"The job has reached its own slot_quota of {job.view.settings.slot_quota:g}."
        case "cluster_capacity":
            return f"The cluster is at its limit of {loop.settings.max_nodes} nodes (--max-nodes, or the pool's size)."
    return ""
