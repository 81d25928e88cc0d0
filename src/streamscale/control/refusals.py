"""Remembers the nodes that refused a move although the ledger had room for it, so that the next plans avoid them."""

from collections.abc import Collection

from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.control.job import ManagedJob
from streamscale.scheduler.ledger import Ledger


class RefusingNodes:
    """Such a node keeps its subtasks, but gets no further worker or state for MAX_RETRY_INTERVAL_S."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._refused_at_s: dict[str, float] = {}  # by node ID: the first refusal that still counts

    def record_refusal(self, job: ManagedJob, node_ids: Collection[str], now_s: float) -> bool:
        """Return whether the job's move was planned without knowing of the refusal, so that the next one differs."""
        is_new = False
        for node_id in node_ids:
            if not (node := self._ledger.nodes.get(node_id)):
                continue
            # What an empty node refuses, the next one would refuse too.
            if node.footprints.keys() - {job.view.name} or _runs_on_node(job, node_id):
                is_new |= self._refused_at_s.setdefault(node_id, now_s) > job.moved_at_s
        return is_new

    def update_ledger(self, now_s: float) -> None:
        ledger, previous = self._ledger, self._refused_at_s
        self._refused_at_s = {key: at_s for key, at_s in previous.items() if 0 <= now_s - at_s < MAX_RETRY_INTERVAL_S}
        for node_id in previous.keys() & ledger.nodes.keys():
            ledger.set_refusing(ledger.nodes[node_id], node_id in self._refused_at_s)


def _runs_on_node(job: ManagedJob, node_id: str) -> bool:
    return job.view.is_running and node_id in job.current.layout.node_ids
