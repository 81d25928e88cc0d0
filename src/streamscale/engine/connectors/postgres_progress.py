"""What a worker remembers of its own PostgreSQL commits, also across connections."""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from streamscale.engine.connectors.base import OutputPart


class Cursor(NamedTuple):
    term_id: str
    epoch: int
    key_groups: list[int]  # sorted, so that concurrent publishers lock them in the same order

    @classmethod
    def from_part(cls, part: OutputPart) -> Self:
        return cls(part.term_id, part.epoch, np.unique(part.key_groups).tolist())


@dataclass
class PublicationProgress:
    owner: tuple[str, ...] = ()  # the cluster ID, the job and the sink
    first_epoch: int = 0
    last_cursor: Cursor | None = None
    repeated_until_epoch: int = -1  # parts up to it may be repetitions that a SinkBehindError has requested

    def record_part(self, part: OutputPart) -> None:
        self.first_epoch = self.first_epoch or part.epoch
        self.last_cursor = Cursor(part.term_id, part.epoch, part.key_groups[:1].tolist())
