"""A map with expiry and a list, both of several pages for the busy keys, a combined window and processing timers."""

from streamscale import Job, ListState, MapState, get_context
from streamscale.connectors import JsonLinesSource

VISIT_LIFETIME_MS, MAX_LIST_LENGTH = 30_000, 1500
job = Job("catalog")


def record_visit(event, context):
    """The watermark can lag, so an element may outlive its TTL."""
    previous_id, time_ms = context.state.get(event["account"], (None, 0))
    context.state[event["account"]] = (event["id"], context.time_ms)
    if event["id"] % 97 == 0:
        context.state.delete_range(event["account"], event["account"] + 500)
    yield {"id": event["id"], "previous_id": previous_id if context.time_ms - time_ms < VISIT_LIFETIME_MS else None}


def sample_history(record, context):
    context.state.append(2**40 + record["id"])
    del context.state[:-MAX_LIST_LENGTH]
    yield {"key": context.key, **record, "sampled_id": context.state[record["id"] % len(context.state)] - 2**40}


def buffer_event(event, context):
    if not context.state:
        context.processing_timers.add(context.processing_time_ms + 300)
    context.state.append(event["id"])


def flush_buffer(context):
    yield {"key": context.key, "due_ms": context.processing_time_ms, "ids": context.state[:]}
    context.state = None


size = {"max_parallelism": 4, "initial_parallelism": 2}
options = {"time": "ordered_time_ms", "time_format": "ms", "max_delay_s": 0, "idle_timeout_s": 3600}
events = job.source("events", JsonLinesSource(get_context().parameters["input"], key="item", **options), **size)

visits = events.process(
    "visits", record_visit, state=MapState[int, tuple[int, int]], ttl_s=VISIT_LIFETIME_MS / 1000, **size
)
visits.process("histories", sample_history, state=ListState[int], **size).sink("lookup-output")

buffers = events.process("buffers", buffer_event, state=ListState[int], on_processing_timer=flush_buffer, **size)
buffers.sink("buffer-output")

events.window(
    "windows",
    size_s=3,
    state=list[int],
    add=lambda ids, event: [*ids, event["id"]],
    merge=lambda first, second: first + second,
    combine=True,
    result=lambda window, ids: {"key": window.key, "end_ms": window.end_ms, "ids": sorted(ids)},
    **size,
).sink("window-output")
