"""The endpoints that look inside a job."""

import random

from streamscale.cluster.agent_calls import ProfileWorkers
from streamscale.cluster.controller.endpoints import get_job, get_output_location, read_record, register_endpoint
from streamscale.cluster.controller.job_layout import build_layout
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.inspection_api import JobLayout
from streamscale.cluster.store_reads import ReadTask, StateRequest, create_read_task
from streamscale.errors import InvalidInputError
from streamscale.protocol.profiles import Profile, ProfileRequest, merge_profiles

MAX_PROFILED_NODE_COUNT = 16


@register_endpoint("POST", "/jobs/{name}/state", is_streamed=True)
async def read_state(leader: Leader, name: str, body: StateRequest) -> ReadTask:
    """Stream key groups of an operator's latest checkpoint, as the frames of `streamscale.cluster.store_reads`."""
    detail = await get_job(leader, name)
    return create_read_task(await get_output_location(leader, name), detail, body)


@register_endpoint("GET", "/jobs/{name}/layout")
async def get_layout(leader: Leader, name: str) -> JobLayout:
    """Get a job's nodes, and the spread of its subtasks' load. It is empty for a job on another backend."""
    if name in leader.table.jobs:
        return build_layout(leader, leader.table.jobs[name])
    await get_job(leader, name)
    return JobLayout()


@register_endpoint("POST", "/jobs/{name}/profile")
async def profile_job(leader: Leader, name: str, body: ProfileRequest) -> Profile:
    """Sample the stacks of a job's workers, on one node or on up to 16."""
    await read_record(leader, name)
    node_ids = sorted(key for key in leader.table.jobs[name].get_node_ids() if body.node_id in (None, key))
    if not node_ids:
        raise InvalidInputError(f"job {name!r} has no worker" + (f" on node {body.node_id!r}" if body.node_id else ""))
    sampled_ids = random.sample(node_ids, min(len(node_ids), MAX_PROFILED_NODE_COUNT))
    replies = await leader.agents.call_nodes(sampled_ids, ProfileWorkers(name, body))
    return merge_profiles([reply.profile for reply in replies.values() if reply.profile])
