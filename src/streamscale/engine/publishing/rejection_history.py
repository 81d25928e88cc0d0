"""Finds the records of output parts that are already committed as dead letters."""

import sys
from contextlib import suppress

from streamscale.checkpoint.reader import read_output
from streamscale.checkpoint.recent_output import find_output
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.records.encoding import decode_batch
from streamscale.storage.base import ObjectNotFoundError, ObjectStore

# The result of format_part_name -> the indexes of records in that part.
RejectedIndexes = dict[str, set[int]]


def format_part_name(epoch: int, part_index: int) -> str:
    """Return the DeadLetter.partition of a part's rejected records."""
    return f"epoch {epoch} part {part_index}"


def find_rejected_indexes(store: ObjectStore, job: str, sink: str, first_epoch: int) -> RejectedIndexes:
    """Return what sink has rejected from first_epoch on. A dead letter that is no longer readable does not count."""
    indexes: RejectedIndexes = {}
    with suppress(StoredFormatError, ObjectNotFoundError):
        for part in find_output(store, job, DEAD_LETTER_OUTPUT, range(first_epoch, sys.maxsize)).parts:
            for letter in decode_batch(read_output(store, part)).to_records():
                if letter.get("operator") == sink and letter.get("partition"):
                    indexes.setdefault(letter["partition"], set()).add(letter["offset"])
    return indexes
