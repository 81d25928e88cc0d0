"""Has borrowers download the stored values that their lender cannot serve. See journal/warm-copies.md."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.shifting.balance import CopyRequest, GroupLoans
from streamscale.cluster.coordinator.workers import group_by_node
from streamscale.graph.assignment import Assignment, KeyGroupMask, Slot
from streamscale.graph.shifts import index_workers
from streamscale.protocol.worker import CopiesDownloaded, DownloadCopies

# A segment with fewer bytes for each row has few values, which are not worth its requests.
_MIN_BYTES_PER_ROW = 128
# Its values may have been rewritten since. Another download then reads only those.
_MAX_COPY_AGE_S = 120.0


class CopyDownloads:
    """Those of one generation. A node has one download at a time, since its records share the link with it."""

    def __init__(self, context: JobContext, assignment: Assignment, loans: Mapping[str, GroupLoans]) -> None:
        self.ordered_bytes = 0
        self._context = context
        self._assignment = assignment
        self._loans = loans
        self._pending: dict[tuple[Slot, str], CopyRequest] = {}  # by borrower and forward group

    def list_busy_node_ids(self) -> set[str]:
        slots = self._context.download_pacer.list_downloading_slots().union(slot for slot, _ in self._pending)
        return {slot.node_id for slot in slots}

    def start_downloads(self, group: str, requests: list[CopyRequest]) -> None:
        context, loans, graph = self._context, self._loans[group], self._context.record.graph
        slots = list(index_workers(self._assignment.placement[group]))
        operators = [
            each.name for each in graph.operators if each.is_stateful and graph.group_names[each.name] == group
        ]
        union = self._build_mask(np.concatenate([request.key_groups for request in requests]))
        catalog = SegmentCatalog(
            segment
            for operator in operators
            for segment in context.select_segments(operator, union, 0)
            if segment.location.length >= _MIN_BYTES_PER_ROW * segment.info.row_count
        )
        for request in requests:
            mask, slot = self._build_mask(request.key_groups), slots[request.borrower]
            segments = [segment for operator in operators for segment in catalog.select_segments(operator, mask)]
            key_groups = request.key_groups.astype("<u2").tobytes()
            command = DownloadCopies(context.attempt, self._assignment.generation, group, key_groups, segments)
            context.workers.broadcast_command(group_by_node([slot]), command)
            self._pending[slot, group] = request
            self.ordered_bytes += int(loans.state_bytes[request.key_groups].sum())
            loans.download_counts[request.lender] += 1

    def handle_reply(self, slot: Slot, reply: CopiesDownloaded, now_s: float) -> None:
        """After a failed one the lender serves the values, whose measured rate then limits further loans."""
        if reply.generation != self._assignment.generation or not (
            request := self._pending.pop((slot, reply.group), None)
        ):
            return
        loans, key_groups = self._loans[reply.group], request.key_groups
        loans.download_counts[request.lender] -= 1
        key_groups = key_groups[np.isin(loans.holders[key_groups], [request.lender, request.borrower])]
        loans.last_borrowers[key_groups], loans.warm_until_s[key_groups] = request.borrower, now_s + _MAX_COPY_AGE_S

    def _build_mask(self, key_groups: NDArray[np.int64]) -> KeyGroupMask:
        mask = np.zeros(self._context.record.graph.key_group_count, bool)
        mask[key_groups] = True
        return mask
