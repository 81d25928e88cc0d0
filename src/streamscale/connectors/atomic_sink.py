"""The base of the built-in sinks: one part and one destination make one atomic write. See journal/atomic-writes.md."""

import dataclasses
from abc import abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager

from streamscale.api.connectors import OutputPart, Sink

# A custom sink can construct an OutputPart without the engine's fields. A context variable would not reach its threads.
_active_parts: dict[tuple[object, ...], OutputPart] = {}


class AtomicSink(Sink):
    """If a custom sink calls publish several times for one part, the engine joins those calls for write_part."""

    # Whether a part_index that a custom sink has changed identifies a separate write. Otherwise it is reset.
    accepts_other_part_indexes = False

    def publish(self, part: OutputPart) -> None:
        if not part.custom_publication and (active_part := find_active_part(part)):
            part = dataclasses.replace(
                part,
                previous=active_part.previous if self._has_receipts(active_part) else None,
                known_term_ids=active_part.known_term_ids,
                custom_publication=active_part.custom_publication,
            )
        if part.custom_publication:
            part.custom_publication.add_call(self, part)
        else:
            self.write_part(part)

    @abstractmethod
    def write_part(self, part: OutputPart) -> None:
        """Write all records of part atomically, unless the destination already has a write with its identity."""

    @abstractmethod
    def shares_destination(self, other: "AtomicSink") -> bool:
        """Return whether a write of other would make this sink skip a part with the same identity."""

    def get_write_options(self) -> object:
        """Return the options that must be equal among the sinks whose calls are joined."""
        return None

    def write_legacy_calls(self, parts: list[OutputPart]) -> bool:
        """Release 0.5 wrote each call by itself. If it has started on these, complete them and return True."""
        return False

    def _has_receipts(self, part: OutputPart) -> bool:
        """Return whether part.previous of a custom sink describes this sink's destination."""
        return False


def get_part_identity(part: OutputPart) -> tuple[object, ...]:
    return part.cluster_id, part.job_name, part.sink, part.term_id, part.epoch, part.part_index


@contextmanager
def register_active_part(part: OutputPart) -> Iterator[None]:
    identity = get_part_identity(part)
    _active_parts[identity] = part
    try:
        yield
    finally:
        _active_parts.pop(identity, None)


def find_active_part(part: OutputPart) -> OutputPart | None:
    """Return the part that the engine is publishing, if its identity differs at most in part_index."""
    identity = get_part_identity(part)
    matches = (each for key, each in list(_active_parts.items()) if key[:-1] == identity[:-1])
    return _active_parts.get(identity) or next(matches, None)
