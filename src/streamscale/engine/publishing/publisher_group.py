"""Schedules the publishers of a worker's sinks. See journal/bugs/foreign-key-between-sinks.md."""

import math
from collections.abc import Mapping

from streamscale.api.connectors import DeadLetter
from streamscale.checkpoint.references import OutputRef
from streamscale.engine.publishing.publisher import Publisher
from streamscale.protocol.worker import Commit


class PublisherGroup:
    """Each sink has its own queue, because a failing sink may need another's output, as for a foreign key."""

    def __init__(self, publishers: Mapping[str, Publisher]) -> None:
        self._publishers = publishers  # by sink
        self._order = list(publishers.values())  # as declared, except that a sink follows one that it depends on
        self._failed_publishers: set[Publisher] = set()  # since any part was last published
        # Each round of retries starts at the first publisher, so that an outage does not change the order.
        self._skipped_publishers: set[Publisher] = set()  # until the next round
        self._possible_parents: dict[Publisher, Publisher] = {}  # what has published since the key rejected records
        self._commit = Commit(0, 0, 0)  # the latest
        self._published_parts: dict[str, tuple[int, int]] = {}  # by sink: the latest one's epoch and index
        self._unreported_epochs: set[int] = set()  # that some sinks have completed
        # Stalled publishers share it, so that their slow failures leave time for the worker's other tasks.
        self._retry_at_s = 0.0
        self.due_time_s = math.inf  # the monotonic time from which publish_next may be called
        self.stall_reason = ""

    @property
    def lost_since_s(self) -> float:
        return min((publisher.lost_since_s for publisher in self._order), default=math.inf)

    def add_part(self, part: OutputRef) -> None:
        """Queue a part that is not committed yet."""
        if publisher := self._publishers.get(part.info.sink):
            publisher.add_part(part)

    def apply_commit(self, command: Commit) -> None:
        self._commit = command
        for sink, publisher in self._publishers.items():
            publisher.committed_epoch = command.epoch
            publisher.publish_epoch = max(publisher.publish_epoch, command.publish_epoch)
            publisher.receipts = {sink: command.receipts[sink]} if sink in command.receipts else {}
        self._update_due_time()

    def verify_idle_sinks(self) -> None:
        for publisher in self._order:
            publisher.verify_idle_sinks()
        self._update_due_time()

    def take_dead_letters(self, checkpoint_epoch: int) -> list[DeadLetter]:
        return [letter for each in self._publishers.values() for letter in each.take_dead_letters(checkpoint_epoch)]

    def select_publisher(self) -> Publisher:
        pending = self._list_pending_publishers()
        return next((publisher for publisher in pending if publisher not in self._skipped_publishers), pending[0])

    def publish_next(self, publisher: Publisher) -> int | None:
        """Try to publish the oldest part of publisher. Return an epoch that is now complete for all sinks, if any."""
        if publisher in self._skipped_publishers:
            self._skipped_publishers.clear()
        parent = self._possible_parents.pop(publisher, None)
        epoch = publisher.publish_next(
            lambda: self._must_defer_dead_letters(publisher), lambda: self._has_shared_database(publisher)
        )
        if epoch is not None:
            self._unreported_epochs.add(epoch)
        if publisher.new_receipt:
            sink, receipt = publisher.new_receipt
            self._published_parts[sink] = receipt.epoch, receipt.part_indexes[0]
        if publisher.stall_reason:
            self._record_stall(publisher)
        else:
            self._record_publication(publisher, parent)
        self.stall_reason = next(filter(None, (each.stall_reason for each in self._list_parents_first())), "")
        self._update_due_time()
        pending_epochs = [each.get_next_part_info().epoch for each in self._list_pending_publishers()]
        completed_epochs = {each for each in self._unreported_epochs if each < min(pending_epochs, default=math.inf)}
        self._unreported_epochs -= completed_epochs
        return max(completed_epochs, default=None)

    def _must_defer_dead_letters(self, publisher: Publisher) -> bool:
        """Another sink's part may make the records valid. A later sink that has failed may depend on publisher."""
        first, *others = self._list_parents_first()
        epoch = publisher.get_next_part_info().epoch
        peers = [each for each in others if each.get_next_part_info().epoch == epoch]
        if publisher is not first or not self._failed_publishers.issuperset(peers):
            return True
        if publisher.has_independent_failure:
            return False
        if epoch == self._commit.publish_epoch and self._has_unpublished_predecessor(publisher):
            return True
        # A stalled job starts no epoch, so nothing else verifies the sinks without a due part.
        return any(each.queue_lost_output() for each in self._list_related_publishers(publisher) if each not in peers)

    def _has_shared_database(self, publisher: Publisher) -> bool:
        related = self._list_related_publishers(publisher)
        return publisher.find_database_id() is not None and any(each.find_database_id() for each in related)

    def _list_related_publishers(self, publisher: Publisher) -> list[Publisher]:
        """Omit the later sinks of other addresses, where a query can hang. An earlier one may be an alias."""
        declared, database_id = list(self._publishers.values()), publisher.find_database_id()
        return [
            each
            for each in self._order
            if each is not publisher
            and (
                declared.index(each) < declared.index(publisher)
                or database_id is None
                or each.find_database_id() in (database_id, None)
            )
        ]

    def _has_unpublished_predecessor(self, publisher: Publisher) -> bool:
        """Return whether another worker has yet to publish a part of a sink that is declared before publisher."""
        if self._order != list(self._publishers.values()):
            return False  # Workers that have learned different orders would wait for each other.
        parts, epoch = self._commit.unpublished_parts, self._commit.publish_epoch
        sinks = list(self._publishers)[: self._order.index(publisher)]
        return any(sink in parts and self._published_parts.get(sink) != (epoch, parts[sink]) for sink in sinks)

    def _record_stall(self, publisher: Publisher) -> None:
        self._retry_at_s = publisher.retry_at_s
        if publisher.is_committing_dead_letters:  # It makes progress, so later sinks wait for it.
            self._failed_publishers.discard(publisher)
            self._skipped_publishers.update(self._order)
        else:
            self._failed_publishers.add(publisher)
            self._skipped_publishers.add(publisher)

    def _record_publication(self, publisher: Publisher, parent: Publisher | None) -> None:
        if parent and self._order.index(parent) > self._order.index(publisher):
            self._order.remove(publisher)
            self._order.insert(self._order.index(parent) + 1, publisher)
        self._failed_publishers.clear()
        self._possible_parents = {each: publisher for each in self._order if each.is_rejecting}
        self._skipped_publishers.difference_update(self._possible_parents)

    def _list_pending_publishers(self) -> list[Publisher]:
        pending = [publisher for publisher in self._order if publisher.get_due_time_s() < math.inf]
        return sorted(pending, key=lambda publisher: publisher.get_next_part_info().epoch)

    def _list_parents_first(self) -> list[Publisher]:
        """Return the pending publishers. In each epoch, those whose failures depend on no other sink are first."""
        pending = self._list_pending_publishers()
        return sorted(pending, key=lambda each: (each.get_next_part_info().epoch, not each.has_independent_failure))

    def _update_due_time(self) -> None:
        pending = self._list_pending_publishers()
        due_times_s = [self._retry_at_s if each in self._skipped_publishers else 0.0 for each in pending]
        self.due_time_s = min(due_times_s, default=math.inf)
