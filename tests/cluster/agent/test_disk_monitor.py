"""A FIFO without a reader stands for a stalled disk: opening it blocks."""

import errno
import os

import pytest

from streamscale.cluster.agent import disk_monitor
from streamscale.cluster.agent.disk_monitor import DiskMonitor
from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S
from tests.support.waiting import wait_until


def run_ticks(monitor, duration_s, are_workers_running=False):
    for _ in range(round(duration_s / HEARTBEAT_INTERVAL_S)):
        monitor.run_tick(are_workers_running)
    return monitor.error


def test_stall_is_reported_once_a_worker_waits_and_until_a_write_returns(tmp_path):
    os.mkfifo(tmp_path / "disk-probe")
    monitor = DiskMonitor(tmp_path)
    assert not run_ticks(monitor, disk_monitor.STALL_TIMEOUT_S)
    assert not run_ticks(monitor, 60, are_workers_running=True)
    assert "has not returned" in run_ticks(monitor, HEARTBEAT_INTERVAL_S)
    assert run_ticks(monitor, 60, are_workers_running=True)
    with open(os.open(tmp_path / "disk-probe", os.O_RDWR), "rb"):
        wait_until(lambda: not run_ticks(monitor, HEARTBEAT_INTERVAL_S, are_workers_running=True))


@pytest.mark.parametrize(("number", "is_fault"), [(errno.EIO, True), (errno.EROFS, True), (errno.ENOSPC, False)])
def test_only_errors_of_the_device_are_faults(tmp_path, monkeypatch, number, is_fault):
    def fail_open(*_):
        raise OSError(number, os.strerror(number))

    monitor = DiskMonitor(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", fail_open)
        run_ticks(monitor, 1)
        monitor._probe.exception()
    assert bool(run_ticks(monitor, 1)) == is_fault
