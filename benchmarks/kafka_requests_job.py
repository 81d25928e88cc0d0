"""A keyed count on a Kafka topic whose clients write their statistics to files. See kafka_requests.py."""

import json
from pathlib import Path

from streamscale import Job, get_context
from streamscale.connectors import KafkaSource

parameters = get_context().parameters


def save_statistics(text):
    path = Path(parameters["directory"], f"{get_context().job_name}-{json.loads(text)['type']}")
    path.with_suffix(".partial").write_text(text)
    path.with_suffix(".partial").replace(path.with_suffix(".json"))


def count_event(event, context):
    context.state = (context.state or 0) + 1
    yield {"count": context.state}


job = Job("counts")
config = {"statistics.interval.ms": 1000, "stats_cb": save_statistics}
source = KafkaSource(parameters["servers"], parameters["topic"], config=config)
job.source("events", source).process("count", count_event, state=int).sink("counts")
