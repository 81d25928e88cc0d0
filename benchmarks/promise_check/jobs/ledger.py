"""Large per-record values that change in small parts, calls that fail, and an event-time join with timers."""

import time
import zlib
from array import array

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource

parameters = get_context().parameters
job = Job("ledger")


def update_balances(event, context):
    """The length of recent_ids varies, which shifts the 3.6 KB that are encoded after it."""
    if event["cost_ms"]:
        time.sleep(event["cost_ms"] / 1000)
    if context.state is None:
        context.state = ([], [2**62 + index for index in range(400)])
    recent_ids, balances = context.state
    recent_ids[:] = [event["id"], *recent_ids[: event["id"] % 8]]
    balances[event["id"] % len(balances)] += event["id"]
    yield {"key": context.key, "id": event["id"], "digest": zlib.crc32(array("q", recent_ids + balances))}
    if event["id"] % 101 == 0:
        context.state = None
    if event["id"] % 53 == 0:
        raise ValueError(f"event {event['id']} fails after it has changed the state and yielded a record")


def join_price(record, context):
    if context.timer_ms is not None and context.timer_ms <= context.time_ms:  # A sparse partition holds the watermark.
        context.timer_ms = None
        expire_price(context)
    price, expiry_count = context.state or (None, 0)
    if "price" in record:
        context.state, context.timer_ms = (record["price"], expiry_count), context.time_ms + 700
    else:
        yield {"key": context.key, "id": record["id"], "price": price, "expiry_count": expiry_count}


def expire_price(context):
    context.state = (None, context.state[1] + 1)


size = {"max_parallelism": 4, "initial_parallelism": 2}
options = {"time": "ordered_time_ms", "time_format": "ms", "max_delay_s": 0, "idle_timeout_s": 3600}
events = job.source("events", JsonLinesSource(parameters["input"], key="account", **options), **size)
prices = job.source("prices", JsonLinesSource(f"{parameters['input']}/prices", key="item", **options), **size)

balances = events.process(
    "balances", update_balances, state=tuple[list[int], list[int]], on_error="dead_letter", **size
)
balances.sink("balance-output")

joined = events.union(prices).key_by("item")
joined.process("join", join_price, state=tuple[int | None, int], on_timer=expire_price, **size).sink("join-output")
