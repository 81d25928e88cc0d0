"""What a built-in sink needs to know when a custom sink passes a part on to it."""

from collections.abc import Callable
from typing import Any, NamedTuple

from streamscale.records.batch import Array


class RepetitionProgress(NamedTuple):
    """What a sink's further databases have received since it started to publish lost output again."""

    stored_epoch: int  # the latest that was not lost, or 0
    last_parts: dict[str, tuple[str, int, int]]  # by database ID: the term ID, the epoch and the part index


class CustomPublication(NamedTuple):
    """One call of a custom sink's publish method. The first two fields are those of the committed part."""

    part_index: int
    key_groups: Array  # distinct, including those of dead letters
    sink: object
    receipt_destination_id: str
    repetition: RepetitionProgress | None  # if the part belongs to one
    may_be_incomplete: bool  # an earlier attempt may have started to publish the part
    add_call: Callable[[Any, Any], None]  # takes an AtomicSink and its part
    deferred_calls: list[Callable[[], None]] | None  # if a list, its calls follow all writes of the part
