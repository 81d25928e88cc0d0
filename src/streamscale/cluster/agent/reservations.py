"""Accounts for what the node's workers have reserved and use. No I/O."""

from collections.abc import Collection, Iterable

from streamscale.protocol.worker import MetricsReport
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.demand import WORKER_MEMORY_BYTES

# What a worker takes besides WorkerAccount.memory_bytes: its copies of the fork server's pages, and page tables.
_BASE_MEMORY_BYTES = 17 << 20
# It covers growth, and the part of a node's memory at which the agent starts to kill workers.
_MEMORY_MARGIN_FACTOR = 1.25


class WorkerAccount:
    """One worker's reservation, corrected by what it is measured to use."""

    def __init__(self) -> None:
        self.reservation = Reservation()
        self.memory_bytes = 0  # beyond that of the fork server
        self._state_bytes = 0

    def record_metrics(self, report: MetricsReport) -> None:
        if report.operators:
            self._state_bytes = sum(metrics.state_bytes for metrics in report.operators.values())

    def get_usage(self, is_request_required: bool = False) -> Reservation:
        """Return what another job's request cannot have. A required request may have reserved but unused memory."""
        reserved = self.reservation
        memory_bytes = min(reserved.memory_bytes, WORKER_MEMORY_BYTES) if is_request_required else reserved.memory_bytes
        return Reservation(
            reserved.cpu, max(memory_bytes, self.memory_bytes), max(reserved.disk_bytes, self._state_bytes)
        )


def compute_worker_memory_bytes(accounts: Collection[WorkerAccount], node_memory_bytes: int) -> int:
    """Return the reservation for each of one job's workers on a node. Together they always fit an empty node."""
    used_bytes = sum([_BASE_MEMORY_BYTES + account.memory_bytes for account in accounts])
    return min(int(used_bytes * _MEMORY_MARGIN_FACTOR), node_memory_bytes) // len(accounts)


def sum_reservations(reservations: Iterable[Reservation]) -> Reservation:
    items = list(reservations)
    return Reservation(
        sum(item.cpu for item in items),
        sum(item.memory_bytes for item in items),
        sum(item.disk_bytes for item in items),
    )
