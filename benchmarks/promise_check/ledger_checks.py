"""The oracle for jobs/ledger.py. Each check yields (promise, description) for every violation."""

import zlib
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from operator import itemgetter

from benchmarks.promise_check.output_checks import check_exactly_once, check_source_order, check_values
from benchmarks.promise_check.recording import decode_records

# As in jobs/ledger.py.
BALANCE_COUNT = 400
FAILURE_INTERVAL = 53
PRICE_LIFETIME_MS = 700


def compute_balance_records(events):
    """Return the records by event ID. A failed call has none, and leaves the state unchanged."""
    states, records = defaultdict(lambda: (array("q"), array("q", range(2**62, 2**62 + BALANCE_COUNT)))), {}
    for event in events:
        if event.id % FAILURE_INTERVAL:
            recent_ids, balances = states[event.account]
            del recent_ids[event.id % 8 :]
            recent_ids.insert(0, event.id)
            balances[event.id % BALANCE_COUNT] += event.id
            records[event.id] = {"key": event.account, "id": event.id, "digest": zlib.crc32(recent_ids + balances)}
            if event.id % 101 == 0:
                del states[event.account]
    return records


def compute_join_records(events, prices):
    """Return the output of one pass over both inputs in time order."""
    histories = defaultdict(lambda: [(-1, None, 0)])  # item -> (from when, price, expiry count)
    for price in prices:
        history = histories[price.item]
        if history[-1][0] > price.ordered_time_ms:
            history.pop()
        time_ms, expiry_count = price.ordered_time_ms, history[-1][2]
        history += [(time_ms, price.price, expiry_count), (time_ms + PRICE_LIFETIME_MS, None, expiry_count + 1)]
    records = []
    for event in events:
        history = histories[event.item]
        _, price, expiry_count = history[bisect_left(history, event.ordered_time_ms + 1, key=itemgetter(0)) - 1]
        records.append({"key": event.item, "id": event.id, "price": price, "expiry_count": expiry_count})
    return records


def check_balances(recording):
    events, records = recording.events, decode_records(recording, "ledger/balance-output")
    expected = compute_balance_records(events)
    yield from check_exactly_once("balances", [record["id"] for record in records], list(expected))
    yield from check_source_order("balances", records, events)
    yield from check_values("balances", records, [expected.get(record["id"]) for record in records])
    rejected = [letter["record"] for letter in decode_records(recording, "ledger/dead-letters")]
    identities = [record.strip() if isinstance(record, str) else record["id"] for record in rejected]
    failed_ids = range(0, len(events), FAILURE_INTERVAL)
    yield from check_exactly_once("ledger dead letters", identities, [*recording.malformed_lines, *failed_ids])


def check_join(recording):
    """Both inputs arrive in time order, so the output must equal that of a replay."""
    events, records = recording.events, decode_records(recording, "ledger/join-output")
    yield from check_exactly_once("join", [record["id"] for record in records], range(len(events)))
    yield from check_source_order("join", records, events)
    expected = compute_join_records(events, recording.prices)
    count_errors = Counter()  # A wrong expiry_count stays in the key's state, and is reported once.
    for record in records:
        event, correct = events[record["id"]], expected[record["id"]]
        if record != correct | {"expiry_count": correct["expiry_count"] + count_errors[event.item]}:
            count_errors[event.item] = record["expiry_count"] - correct["expiry_count"]
            origin = f"partition {event.partition} at {event.ordered_time_ms / 1000:.3f}"
            yield ("replay equality", f"join: {record} from {origin}; expected {correct}")


LEDGER_CHECKS = (check_balances, check_join)
