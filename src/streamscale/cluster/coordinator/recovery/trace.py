"""Describes where the time of a recovery went. No I/O."""

from typing import NamedTuple

from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import RestoreProgress


class _Report(NamedTuple):
    progress: RestoreProgress
    received_at_s: float


class RecoveryTrace:
    """From a failure until the job has caught up. Times count from the last commit before the failure."""

    def __init__(self, committed_at_s: float, now_s: float) -> None:
        self.is_complete = False
        self._origin_s = committed_at_s
        self._phases = {"detected": now_s}  # the end of each
        self._rows: dict[Slot, _Report] = {}  # each worker's first report
        self._values: dict[Slot, _Report] = {}  # and its last
        self._has_commit = False

    def record_phase(self, name: str, now_s: float) -> None:
        """A later attempt replaces the phases and reports of one that has failed."""
        self._phases[name] = now_s
        self._rows, self._values, self._has_commit = {}, {}, False

    def record_progress(self, slot: Slot, progress: RestoreProgress, now_s: float) -> None:
        self._rows.setdefault(slot, _Report(progress, now_s))
        if progress.is_complete:
            self._values[slot] = _Report(progress, now_s)

    def record_commit(self, is_behind: bool, now_s: float) -> str:
        """Return a line for the log at an attempt's first commit and once the job has caught up, and else ""."""
        elapsed_s = now_s - self._origin_s
        if not self._has_commit:
            self._has_commit = True
            phases = ", ".join(f"{name} {time_s - self._origin_s:.2f}" for name, time_s in self._phases.items())
            rows = self._describe_reports("rows loaded", self._rows)
            return f"Recovery, in seconds after the previous commit: {phases}, {rows}first commit {elapsed_s:.2f}"
        if is_behind or len(self._values) < len(self._rows):
            return ""
        self.is_complete = True
        values = self._describe_reports("values loaded", self._values)
        return f"Catch-up, in seconds after the same commit: {values}caught up {elapsed_s:.2f}"

    def _describe_reports(self, name: str, reports: dict[Slot, _Report]) -> str:
        if not reports:
            return ""
        times_s = sorted(report.received_at_s - self._origin_s for report in reports.values())
        quantiles = " / ".join(f"{times_s[round(each * (len(times_s) - 1))]:.2f}" for each in (0.5, 0.9, 1))
        request_count = sum(report.progress.request_count for report in reports.values())
        read_bytes = sum(report.progress.read_bytes for report in reports.values())
        preloaded_bytes = sum(report.progress.preloaded_bytes for report in reports.values())
        slot, (last, _) = max(reports.items(), key=lambda item: item[1].received_at_s)
        return (
            f"{name} {quantiles} (50% / 90% / all of {len(reports)} workers, {request_count} requests, "
            f"{read_bytes / 1e6:.1f} MB, {preloaded_bytes / 1e6:.1f} MB preloaded; "
            f"the last, slot {slot.index} of node {slot.node_id}, took "
            f"{last.duration_s:.2f} s for {last.request_count} requests and {last.read_bytes / 1e6:.1f} MB), "
        )
