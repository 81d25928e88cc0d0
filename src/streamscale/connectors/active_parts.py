"""The parts that sinks are publishing. A custom sink can construct an OutputPart that lacks the engine's fields."""

import dataclasses
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from streamscale.api.connectors import OutputPart, RejectedRecordsError
from streamscale.api.destination_calls import SinkCall

# By identity. A context variable would not reach a sink's own threads.
_active_parts: dict[tuple[object, ...], OutputPart] = {}


def get_part_identity(part: OutputPart) -> tuple[object, ...]:
    return part.cluster_id, part.job_name, part.sink, part.term_id, part.epoch, part.part_index


@contextmanager
def register_active_part(part: OutputPart) -> Iterator[OutputPart]:
    identity = get_part_identity(part)
    _active_parts[identity] = part
    try:
        yield part
    finally:
        _active_parts.pop(identity, None)


def find_active_part(part: OutputPart) -> OutputPart | None:
    """Return the part that the engine is publishing, if its identity differs at most in part_index."""
    identity = get_part_identity(part)
    matches = (each for key, each in list(_active_parts.items()) if key[:-1] == identity[:-1])
    return _active_parts.get(identity) or next(matches, None)


def restore_call_state(part: OutputPart) -> OutputPart:
    """Return part with the call_history and deferred_calls of the active part."""
    if part.call_history or (active_part := find_active_part(part)) is None:
        return part
    return dataclasses.replace(part, call_history=active_part.call_history, deferred_calls=active_part.deferred_calls)


def build_call_part(part: OutputPart, call: SinkCall) -> OutputPart:
    return dataclasses.replace(part, batch=call.batch, key_groups=call.key_groups, call_index=call.index)


def write_call(write_part: Callable[[OutputPart], None], part: OutputPart, call: SinkCall) -> None:
    try:
        write_part(build_call_part(part, call))
    except RejectedRecordsError as error:
        if part.call_history:
            part.call_history.record_rejection(error.reasons, call.batch)
        raise
