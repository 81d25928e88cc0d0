"""Keeps the copy of a table in each worker of its lookups current."""

from collections.abc import Iterator

from streamscale.engine.exchange.messages import Chunk, PeerMessage
from streamscale.engine.operators.tables import LookupOperator, TableOperator
from streamscale.engine.worker.tasks import Epoch
from streamscale.graph.assignment import Placement


class TableBroadcasts:
    """One per attempt. A worker that did not run a lookup in the previous epoch starts from an empty copy."""

    def __init__(self) -> None:
        self._placements: dict[int, tuple[int, Placement]] = {}  # by operator index: its latest epoch, and that one's

    def build_messages(self, table: TableOperator, index: int, epoch: Epoch) -> Iterator[tuple[str, PeerMessage]]:
        """A sender that has just joined does not know which workers have a copy, so all of them get all rows."""
        command, plan, previous = epoch.command, epoch.plan, self._replace_placement(index, epoch)
        changes, all_rows = table.encode_changes(includes_all_rows=False), b""
        for group, edge in plan.operators[index].table_edges:
            if new_slots := set(plan.assignment.placement[group]).difference(previous.get(group, ())):
                all_rows = all_rows or table.encode_changes(includes_all_rows=True)
            replacements = {plan.addresses[slot]: all_rows for slot in new_slots}
            yield from edge.build_broadcast(command.attempt, command.epoch, edge.operator_index, changes, replacements)
        table.clear_changes()

    def apply_messages(self, lookup: LookupOperator, index: int, epoch: Epoch, chunks: list[Chunk]) -> None:
        if not self._replace_placement(index, epoch):
            lookup.clear_rows()
        lookup.apply_changes(chunk.layout for chunk in chunks)

    def _replace_placement(self, index: int, epoch: Epoch) -> Placement:
        """Return that of the previous epoch, or an empty one unless this worker ran the operator then."""
        previous_epoch, previous = self._placements.get(index, (0, {}))
        self._placements[index] = epoch.command.epoch, epoch.plan.assignment.placement
        return previous if previous_epoch == epoch.command.epoch - 1 else {}
