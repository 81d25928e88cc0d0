"""Which term of the manifest log committed each epoch of a job. No I/O.

A restored or repaired log commits epoch numbers again, but under a term with a new random ID. A term ID and an epoch
therefore identify one checkpoint, which an epoch alone does not.
"""

import secrets
from bisect import bisect_right
from collections.abc import Collection
from typing import NamedTuple, Self

import msgspec
import numpy as np

# The term of every epoch that was committed in format version 1.
LEGACY_TERM_ID = ""
# The IDs of earlier releases are hexadecimal, and have no time.
_TIMED_ID_PREFIX = "t"
_ID_BASE, _RANDOM_BIT_COUNT = 32, 23


def generate_id() -> str:
    return secrets.token_hex(6)


def generate_term_id(time_s: float) -> str:
    """Return an ID of 12 characters. It includes time_s, because after a restore only sinks have a lost term's ID."""
    number = int(time_s) << _RANDOM_BIT_COUNT | secrets.randbits(_RANDOM_BIT_COUNT)
    return _TIMED_ID_PREFIX + np.base_repr(number, _ID_BASE).lower()


def parse_term_time_s(term_id: str) -> int:
    """Return the Unix time at which the term began, or 0 if its ID has none."""
    return int(term_id[1:], _ID_BASE) >> _RANDOM_BIT_COUNT if term_id.startswith(_TIMED_ID_PREFIX) else 0


class TermStart(NamedTuple):
    first_epoch: int
    term_id: str


class SourceStart(NamedTuple):
    """The epochs after which a source chose its start positions. Both are 0 if an earlier release started it."""

    first_epoch: int
    latest_epoch: int  # later than first_epoch if its offsets were reset


class SinkHandover(NamedTuple):
    """The latest change of the code's version, for a sink that had published."""

    published_epoch: int  # the last one in a receipt of an earlier version
    last_epoch: int  # the last one that an earlier version committed


class Lineage(msgspec.Struct, frozen=True):
    job_id: str = ""  # empty for a job that was first submitted in format version 1
    terms: tuple[TermStart, ...] = ()  # oldest first; earlier epochs belong to LEGACY_TERM_ID
    # By sink: the last epoch that earlier versions of the code committed without the sink, or published themselves.
    previous_version_epochs: dict[str, int] = {}
    source_starts: dict[str, SourceStart] = {}  # of each source that has ever had committed offsets
    sink_handovers: dict[str, SinkHandover] = {}

    def get_term_id(self, epoch: int) -> str:
        """Return the term that committed epoch. Epochs that are not committed yet belong to the latest term."""
        index = bisect_right(self.terms, epoch, key=lambda term: term.first_epoch)
        return self.terms[index - 1].term_id if index else LEGACY_TERM_ID

    def find_last_common_epoch(self, lost_term_id: str) -> int:
        """Return the epoch to which the restore or repair that discarded commits of lost_term_id returned."""
        term_ids, lost_time_s = [term.term_id for term in self.terms], parse_term_time_s(lost_term_id)
        if lost_term_id in term_ids[:-1]:
            return self.terms[term_ids.index(lost_term_id) + 1].first_epoch - 1
        index = len(term_ids) - 1  # The latest term follows the restore, whatever the clocks show.
        while index > 0 and parse_term_time_s(term_ids[index - 1]) > lost_time_s:
            index -= 1
        return self.terms[index].first_epoch - 1 if self.terms else 0

    def record_previous_version_epochs(self, epochs: dict[str, int]) -> Self:
        return msgspec.structs.replace(self, previous_version_epochs=self.previous_version_epochs | epochs)

    def record_sink_handovers(self, published_epochs: dict[str, int], last_epoch: int) -> Self:
        handovers = {sink: SinkHandover(epoch, last_epoch) for sink, epoch in published_epochs.items()}
        return msgspec.structs.replace(self, sink_handovers=self.sink_handovers | handovers)

    def record_source_starts(self, head_epoch: int, positioned: Collection[str], advancing: Collection[str]) -> Self:
        """positioned has the sources with offsets at head_epoch, and advancing those that the next checkpoint has."""
        starts = dict.fromkeys(positioned, SourceStart(0, 0)) | self.source_starts
        for name in sorted({*starts, *advancing}.difference(positioned)):
            starts[name] = SourceStart(starts[name].first_epoch if name in starts else head_epoch, head_epoch)
        return self if starts == self.source_starts else msgspec.structs.replace(self, source_starts=starts)

    def enter_term(self, term_id: str, head_epoch: int) -> Self:
        """Return the lineage in which term_id commits the epochs after head_epoch."""
        if self.get_term_id(head_epoch + 1) == term_id:
            return self
        # A term without a checkpoint stays, because it may have published the output of earlier ones.
        earlier_terms = (term for term in self.terms if term.first_epoch <= head_epoch + 1)
        return msgspec.structs.replace(self, terms=(*earlier_terms, TermStart(head_epoch + 1, term_id)))
