"""The parts that sinks are publishing. A custom sink can construct an OutputPart that lacks the engine's fields."""

import dataclasses
from collections.abc import Iterator
from contextlib import contextmanager

from streamscale.engine.connectors.base import OutputPart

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


def restore_call_state(part: OutputPart) -> OutputPart:
    """Return part with the call_history and deferred_calls of the active part of the same identity."""
    if part.call_history or (active_part := _active_parts.get(get_part_identity(part))) is None:
        return part
    return dataclasses.replace(part, call_history=active_part.call_history, deferred_calls=active_part.deferred_calls)
