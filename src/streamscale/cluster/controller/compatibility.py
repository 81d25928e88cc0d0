"""Decides whether new code can keep what a job has stored. No I/O."""

import shlex
from collections.abc import Collection, Iterator
from typing import NamedTuple

from streamscale.engine.state.schema import find_state_changes
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph


class DataLoss(NamedTuple):
    operator: str
    path: str  # the argument of --drop-state that accepts it: the operator, or a field. Empty if none does
    description: str

    @property
    def is_removal(self) -> bool:
        return self.path == self.operator


def find_data_losses(old: JobGraph, new: JobGraph) -> Iterator[DataLoss]:
    """Yield the changes that would drop state, source offsets or a publication cursor, if there are any."""
    if old.key_group_count != new.key_group_count:
        raise InvalidInputError(
            f"key_groups changed from {old.key_group_count} to {new.key_group_count}, so the new code cannot keep the "
            "job's state. Submit it under another name to start with empty state"
        )
    for before in old.operators:
        if not (before.is_stateful or before.publishes or before.kind == "source"):
            continue
        name, after = before.name, new.operators_by_name.get(before.name)
        subject = f"{before.kind} operator {name!r}"
        if after is None:
            yield DataLoss(name, name, f"{subject} was removed or renamed")
        elif after.kind != before.kind:
            yield DataLoss(name, "", f"{subject} became a {after.kind} operator, which needs a new name")
        elif after.publishes != before.publishes:
            yield DataLoss(name, name, f"{subject} no longer publishes to an external system")
        else:
            yield from (DataLoss(name, change.path, change.description) for change in find_state_changes(before, after))


def accept_data_losses(job_name: str, losses: Collection[DataLoss], accepted_paths: Collection[str]) -> tuple[str, ...]:
    """Return the paths of the dropped fields. Raise InvalidInputError unless accepted_paths covers every loss."""
    if refused := [loss for loss in losses if not loss.path or loss.path not in accepted_paths]:
        options = " ".join(f"--drop-state {shlex.quote(loss.path)}" for loss in refused if loss.path)
        remedy = f". To drop that data, pass {options}" if options else ""
        descriptions = "; ".join(loss.description for loss in refused)
        raise InvalidInputError(f"the code cannot keep the state of job {job_name!r}: {descriptions}{remedy}")
    return tuple(loss.path for loss in losses if not loss.is_removal)
