"""The endpoints that look inside a job."""

from streamscale.cluster.controller.endpoints import get_job, get_output_location, register_endpoint
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.store_reads import ReadTask, StateRequest, create_read_task


@register_endpoint("POST", "/jobs/{name}/state", is_streamed=True)
async def read_state(leader: Leader, name: str, body: StateRequest) -> ReadTask:
    """Stream key groups of an operator's latest checkpoint, as the frames of `streamscale.cluster.store_reads`."""
    detail = await get_job(leader, name)
    return create_read_task(await get_output_location(leader, name), detail, body)
