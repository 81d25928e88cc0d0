"""The machine time that a running cluster has saved."""

from streamscale.cluster.api import NodeLedgerEntry


def compute_saving(ledger: list[NodeLedgerEntry], start_s: float, end_s: float) -> tuple[int, float]:
    """Return the peak node count in the interval, and the fraction of node time saved against holding that many.

    Time before the first node was requested is left out.
    """
    intervals = [(max(entry.requested_at_s, start_s), entry.released_at_s or end_s) for entry in ledger]
    intervals = [(from_s, to_s) for from_s, to_s in intervals if to_s > from_s]
    if not intervals:
        return 0, 0.0
    changes = sorted(change for from_s, to_s in intervals for change in ((from_s, 1), (to_s, -1)))
    node_count = peak_count = 0
    for _, change in changes:
        node_count += change
        peak_count = max(peak_count, node_count)
    node_time_s = sum(to_s - from_s for from_s, to_s in intervals)
    return peak_count, 1 - node_time_s / (peak_count * (end_s - changes[0][0]))
