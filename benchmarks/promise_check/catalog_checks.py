"""The oracle for jobs/catalog.py. Each check yields (promise, description) for every violation."""

from collections import defaultdict, deque
from operator import attrgetter

from benchmarks.promise_check.output_checks import check_event_records, check_exactly_once, list_members
from benchmarks.promise_check.recording import decode_records

# As in jobs/catalog.py.
VISIT_LIFETIME_MS, MAX_LIST_LENGTH, WINDOW_MS = 30_000, 1500, 3000


def compute_lookup_records(events):
    """Return, by event ID, the output of one pass in time order."""
    visits, histories, records = defaultdict(dict), defaultdict(lambda: deque(maxlen=MAX_LIST_LENGTH)), {}
    for event in sorted(events, key=attrgetter("ordered_time_ms")):
        accounts, history = visits[event.item], histories[event.item]
        previous, accounts[event.account] = accounts.get(event.account), event
        is_recent = previous and event.ordered_time_ms - previous.ordered_time_ms < VISIT_LIFETIME_MS
        for account in range(event.account, event.account + 500) if event.id % 97 == 0 else ():
            accounts.pop(account, None)
        history.append(event.id)
        ids = {"previous_id": previous.id if is_recent else None, "sampled_id": history[event.id % len(history)]}
        records[event.id] = {"key": event.item, "id": event.id, **ids}
    return records


def list_windows(events):
    windows = defaultdict(list)
    for event in events:
        if not event.is_final:
            windows[event.item, (event.ordered_time_ms // WINDOW_MS + 1) * WINDOW_MS].append(event.id)
    return [(*identity, *ids) for identity, ids in windows.items()]


def check_catalog(recording):
    if "catalog/lookup-output" not in recording.outputs:
        return
    events = recording.events
    lookups, buffered, windows = (
        decode_records(recording, f"catalog/{name}-output") for name in ("lookup", "buffer", "window")
    )
    yield from check_event_records("lookups", lookups, compute_lookup_records(events), events)
    members = [{"key": each.item, "id": each.id} for each in events]
    yield from check_event_records("buffers", list_members(buffered), members, events)
    results = [(each["key"], each["end_ms"], *each["ids"]) for each in windows]
    yield from check_exactly_once("combined windows", results, list_windows(events))
