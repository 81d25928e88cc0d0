"""Kafka to Kafka, exactly once: adds each viewer's running count to their heartbeats.

Parameters: `servers`; `input` and `output`, two existing topics. A message's key is the viewer, and its value is JSON.
"""

from streamscale import Job, get_context
from streamscale.connectors import KafkaSink, KafkaSource

parameters = get_context().parameters
job = Job("kafka-relay")


def count_heartbeat(heartbeat, context):
    context.state = (context.state or 0) + 1
    yield {**heartbeat, "count": context.state}


heartbeats = job.source("heartbeats", KafkaSource(parameters["servers"], parameters["input"]))
counted = heartbeats.process("count", count_heartbeat, state=int)
counted.sink("output", KafkaSink(parameters["servers"], parameters["output"]))
