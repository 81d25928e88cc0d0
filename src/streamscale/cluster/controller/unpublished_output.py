"""Finds the committed output that a rollback would keep from reaching its external sink. No I/O."""

from collections import Counter

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.controller.compatibility import DataLoss
from streamscale.cluster.controller.tracked_job import SUMMARY_TIMEOUT_S
from streamscale.cluster.records import JobSummary
from streamscale.graph.spec import JobGraph


def find_output_losses(
    committed: CommittedJob, summary: JobSummary | None, graph: JobGraph, now_s: float
) -> list[DataLoss]:
    """Return a loss for each sink that graph removes and that cannot publish its committed output first."""
    if summary and summary.state == "running" and now_s - summary.time_s < SUMMARY_TIMEOUT_S:
        return []  # See PublicationDrain.
    sinks, record_counts = {operator.name for operator in graph.operators if operator.publishes}, Counter[str]()
    for output in committed.unpublished:
        record_counts[output.info.sink] += output.info.record_count
    return [
        DataLoss("removal", sink, sink, f"sink {sink!r} would be removed before it publishes {count} committed records")
        for sink, count in record_counts.items()
        if sink not in sinks
    ]
