"""Decode, filter, map and a running total per key, one record at a time. bytewax_job.py is the same dataflow."""

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource


def add_bytes(record, context):
    context.state = (context.state or 0) + record["bytes"]
    yield {"user": record["user"], "total": context.state}


job = Job("json-records")
events = job.source("events", JsonLinesSource(get_context().parameters["input"], key="user"))
successes = events.filter("successes", lambda event: event["status"] == 200)
transfers = successes.map("transfers", lambda event: {"user": event["user"], "bytes": event["bytes"]})
transfers.process("total", add_bytes, state=int).sink("totals")
