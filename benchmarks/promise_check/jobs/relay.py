"""Kafka to Kafka, with an async function. One subtask at a time is too slow, so the coordinator keeps shifting.

Its records equal those of the pipeline job's user-output.
"""

import asyncio
import time
import zlib

from streamscale import Job, get_context
from streamscale.connectors import KafkaSink, KafkaSource

SLOW_PERIOD_S = 7
parameters = get_context().parameters
job = Job("relay", key_groups=64)


async def look_up_event(event):
    await asyncio.sleep(event["id"] % 5 / 1000)
    return event


def update_user(event, context):
    subtask_count = get_context().parallelism["users"]
    is_slow = int(time.time() / SLOW_PERIOD_S) % subtask_count in get_context().subtask_indexes["users"]
    if is_slow and subtask_count > 1 and event["id"] % 5 == 0:
        time.sleep(5 * subtask_count * float(parameters["cost_ms"]) / 1000)
    count, digest, *padding = context.state or [0, 0, *[2**62] * 20]
    context.state = [count + 1, zlib.crc32(b"%d" % event["id"], digest), *padding]
    yield {"key": context.key, "id": event["id"], "item": event["item"], "count": count + 1, "digest": context.state[1]}
    if event["id"] % 17 == 0:
        context.state = None


size = {"max_parallelism": 4, "initial_parallelism": 3}
events = job.source("events", KafkaSource(parameters["servers"], "events", key="user"), **size)
users = events.map("lookups", look_up_event).process("users", update_user, state=list[int], **size)
users.sink("user-output", KafkaSink(parameters["servers"], "users"))
