"""The endpoints that look inside a job."""

from streamscale.cluster.controller.endpoints import get_job, get_output_location, register_endpoint
from streamscale.cluster.controller.job_layout import build_layout
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.inspection_api import JobLayout
from streamscale.cluster.store_reads import ReadTask, StateRequest, create_read_task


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
