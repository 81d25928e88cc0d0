"""Ties a request to the job record that it was made for, so that a delayed or repeated copy has no effect. No I/O."""

import re
import secrets
from typing import NamedTuple

from streamscale.cluster.api import CHANGE_TOKEN_HEADER, ChangeConflictError
from streamscale.cluster.records import JobRecord
from streamscale.errors import InvalidInputError, NotFoundError


class ChangeToken(NamedTuple):
    """Permits one change of a job, as the direct successor of the change that was the latest at its creation."""

    job_id: str  # empty if there was no job, or for a job of format version 1
    change_count: int  # it continues from a deleted job to the next one of its name
    parent_change_id: int
    change_id: int  # that the change adds to JobRecord.change_ids

    def is_applied(self, record: JobRecord) -> bool:
        """Return whether record includes the change. Raise InvalidInputError if not, and it can no longer apply."""
        if self.change_id in record.change_ids:
            return True
        if create_token(record)._replace(change_id=self.change_id) == self:
            return False
        has_all_later_ids = record.change_count - self.change_count <= len(record.change_ids)
        if has_all_later_ids and self.job_id in ("", record.job_id):
            raise ChangeConflictError(f"another request changed job {record.name!r} first, so this one had no effect")
        if self.job_id != record.job_id:
            raise NotFoundError(f"job {record.name!r} was deleted after this request was made")
        raise InvalidInputError(f"job {record.name!r} has changed too often to tell whether this request took effect")

    def encode_text(self) -> str:
        return ".".join(map(str, self))


def create_token(record: JobRecord) -> ChangeToken:
    """A record without a program stands for a job that a submission has yet to create."""
    job_id, parent_id = record.job_id if record.program.path else "", record.change_ids[-1] if record.change_ids else 0
    return ChangeToken(job_id, record.change_count, parent_id, secrets.randbits(32))


def parse_token(text: str) -> ChangeToken:
    if not (match := re.fullmatch(r"([0-9a-zA-Z_-]*)\.([0-9]{1,18})\.([0-9]{1,10})\.([0-9]{1,10})", text)):
        raise InvalidInputError(f"{CHANGE_TOKEN_HEADER} is {text!r}; expected a result of POST /jobs/NAME/change-token")
    return ChangeToken(match[1], int(match[2]), int(match[3]), int(match[4]))
