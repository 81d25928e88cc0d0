"""A custom sink's calls of built-in sinks for one part, through all of one publisher's retries."""

from collections.abc import Mapping
from typing import NamedTuple

from streamscale.api.destination_calls import DestinationCalls
from streamscale.records.batch import Array, Batch


class RepetitionProgress(NamedTuple):
    """What a sink's further databases have received since it started to publish lost output again."""

    stored_epoch: int  # the latest that was not lost, or 0
    last_parts: dict[str, tuple[str, int, int]]  # by database ID: the term ID, the epoch and the part index


class CallHistory:
    def __init__(self, part_index: int, key_groups: Array, sink: object, receipt_destination_id: str) -> None:
        """The arguments are those of the engine's part and of the custom sink."""
        self.part_index = part_index
        self.key_groups = key_groups  # including those of dead letters
        self.sink = sink
        self.receipt_destination_id = receipt_destination_id
        self.repetition: RepetitionProgress | None = None  # if the part belongs to one
        self._record_count = 0
        self._destinations: dict[str, DestinationCalls] = {}
        self._rejections: list[tuple[Mapping[int, str], dict[int, str], Batch]] = []  # reasons, their copy, their batch

    def start_publication(self, record_count: int) -> None:
        """Only their order identifies batches that the sink has built, so their calls are numbered again."""
        has_new_dead_letters = record_count < self._record_count
        self._record_count, self._rejections = record_count, []
        self._destinations = {
            key: each.create_successor(record_count, has_new_dead_letters) if each.has_unidentified_records else each
            for key, each in self._destinations.items()
        }
        for calls in self._destinations.values():
            calls.start_retry()

    def is_part_empty(self) -> bool:
        return not self._record_count

    def get_calls(self, destination_id: str) -> DestinationCalls:
        return self._destinations.setdefault(destination_id, DestinationCalls(self._record_count))

    def record_rejection(self, reasons: Mapping[int, str], batch: Batch) -> None:
        self._rejections.append((reasons, dict(reasons), batch))

    def find_rejected_batch(self, reasons: Mapping[int, str]) -> Batch | None:
        """Return the batch that reasons refer to, unless the custom sink has created or converted them."""
        return next((batch for each, copy, batch in self._rejections if each is reasons and copy == reasons), None)
