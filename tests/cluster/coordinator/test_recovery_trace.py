"""The log lines that describe a recovery."""

from streamscale.cluster.coordinator.recovery.trace import RecoveryTrace
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import RestoreProgress
from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement


def test_lines_name_the_last_worker_and_wait_for_its_values():
    trace = RecoveryTrace(committed_at_s=100, now_s=101)
    trace.record_phase("deployed", 101.5)
    trace.record_progress(Slot("a", 0), RestoreProgress(2, 0.25, 3, 1_000_000, True), 102)
    trace.record_progress(Slot("b", 1), RestoreProgress(2, 1.25, 7, 2_000_000, False), 103)
    assert trace.record_commit(True, 105) == (
        "Recovery, in seconds after the previous commit: detected 1.00, deployed 1.50, rows loaded 2.00 / 3.00 / 3.00 "
        "(50% / 90% / all of 2 workers, 10 requests, 3.0 MB, 0.0 MB preloaded; "
        "the last, slot 1 of node b, took 1.25 s for 7 requests "
        "and 2.0 MB), first commit 5.00"
    )
    assert trace.record_commit(True, 106) == ""
    assert trace.record_commit(False, 107) == ""  # still downloading
    trace.record_progress(Slot("b", 1), RestoreProgress(2, 5.75, 20, 30_000_000, True), 107.5)
    line = trace.record_commit(False, 108)
    assert "values loaded 2.00 / 7.50 / 7.50 (50% / 90% / all of 2 workers, 23 requests, 31.0 MB" in line
    assert line.endswith("caught up 8.00")
    assert trace.is_complete


def test_coordinator_logs_each_recovery_once():
    cluster = SimulatedCluster(seed=0)
    cluster.run_rescale(parse_placement("a0", "b0 c0"))
    cluster.scheduler.run_for(8)
    cluster.restart_agent("b")
    cluster.scheduler.run_for(20)
    recovery_line, _ = [line for line in map(str, cluster.log_messages) if "in seconds after" in line]
    assert all(phase in recovery_line for phase in ("detected", "launched", "deployed", "first commit"))
    cluster.verify_promises()
