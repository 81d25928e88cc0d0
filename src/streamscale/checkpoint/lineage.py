"""Which term of the manifest log committed each epoch of a job. No I/O.

A restored or repaired log commits epoch numbers again, but under a term with a new random ID. A term ID and an epoch
therefore identify one checkpoint, which an epoch alone does not.
"""

import secrets
from bisect import bisect_right
from typing import NamedTuple, Self

import msgspec

# The term of every epoch that was committed in format version 1.
LEGACY_TERM_ID = ""


def generate_id() -> str:
    """Return a new term ID."""
    return secrets.token_hex(6)


class TermStart(NamedTuple):
    first_epoch: int
    term_id: str


class Lineage(msgspec.Struct, frozen=True):
    job_id: str = ""  # empty for a job that was first submitted in format version 1
    terms: tuple[TermStart, ...] = ()  # oldest first; earlier epochs belong to LEGACY_TERM_ID

    def get_term_id(self, epoch: int) -> str:
        """Return the term that committed epoch. Epochs that are not committed yet belong to the latest term."""
        index = bisect_right(self.terms, epoch, key=lambda term: term.first_epoch)
        return self.terms[index - 1].term_id if index else LEGACY_TERM_ID

    def enter_term(self, term_id: str, head_epoch: int) -> Self:
        """Return the lineage in which term_id commits the epochs after head_epoch."""
        if self.get_term_id(head_epoch + 1) == term_id:
            return self
        # A term without a checkpoint stays, because it may have published the output of earlier ones.
        earlier_terms = (term for term in self.terms if term.first_epoch <= head_epoch + 1)
        return msgspec.structs.replace(self, terms=(*earlier_terms, TermStart(head_epoch + 1, term_id)))
