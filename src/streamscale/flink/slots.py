"""Shares one cluster's free slots among the jobs that scale up at the same time."""

import asyncio
import math
from urllib.parse import quote

from streamscale.flink.responses import ClusterOverview, TaskManagerDetails, TaskManagerList
from streamscale.flink.rest import FlinkClient


async def count_allocated_slots(client: FlinkClient, job_id: str) -> int:
    """Count the job's slots, including those that it keeps after a scale-down until Flink's slot.idle.timeout."""
    listing = await client.get("/taskmanagers", TaskManagerList)
    paths = [f"/taskmanagers/{quote(taskmanager.id, safe='')}" for taskmanager in listing.taskmanagers]
    all_details = await asyncio.gather(*(client.get_optional(path, TaskManagerDetails) for path in paths))
    return sum(slot.job_id == job_id for details in all_details if details for slot in details.allocated_slots)


async def fetch_heap_per_slot_bytes(client: FlinkClient) -> float:
    """Return the smallest share of a TaskManager's task heap that a slot has, or infinity if none is reported."""
    taskmanagers = (await client.get("/taskmanagers", TaskManagerList)).taskmanagers
    shares = [(each.memory.task_heap_bytes or math.inf) / each.slot_count for each in taskmanagers if each.slot_count]
    return min(shares, default=math.inf)


class SlotLedger:
    def __init__(self, max_slot_count: int) -> None:
        self._max_slot_count = max_slot_count
        # Job ID -> slots that its rescale in flight will add. Flink may still list them as available.
        self.claims: dict[str, int] = {}

    def count_free_slots(self, overview: ClusterOverview) -> int:
        unregistered_count = max(0, self._max_slot_count - overview.slot_count)
        return max(0, overview.free_slot_count + unregistered_count - sum(self.claims.values()))
