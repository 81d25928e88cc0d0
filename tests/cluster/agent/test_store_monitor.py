import threading
from unittest import mock

from streamscale.cluster.agent.store_monitor import StoreMonitor
from streamscale.storage.base import StoreUnavailableError
from tests.support.waiting import wait_until


def run_ticks_until(monitor, condition):
    wait_until(lambda: monitor.run_tick(is_blocked=True) or condition())


def test_unanswered_reads_are_reported_until_one_succeeds():
    is_answering = threading.Event()
    store = mock.Mock(get=lambda _: is_answering.wait(60))
    monitor = StoreMonitor(store)
    for _ in range(36):
        monitor.run_tick(is_blocked=True)
    assert not monitor.error  # the link may only be saturated
    run_ticks_until(monitor, lambda: "no reply" in monitor.error)
    is_answering.set()
    run_ticks_until(monitor, lambda: not monitor.error)
    store.put.assert_not_called()


def test_successful_reads_do_not_hide_failed_writes():
    store = mock.Mock(**{"put.side_effect": StoreUnavailableError("access denied")})
    monitor = StoreMonitor(store)
    monitor.test_writes()
    run_ticks_until(monitor, lambda: store.put.call_count > 10)
    assert "access denied" in monitor.error
    store.put.side_effect = None
    run_ticks_until(monitor, lambda: not monitor.error)
