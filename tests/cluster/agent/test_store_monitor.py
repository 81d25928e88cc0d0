import socket
import threading
from unittest import mock

from streamscale.cluster.agent.store_monitor import StoreMonitor
from streamscale.storage.base import StoreUnavailableError
from streamscale.transport.tcp_activity import is_transferring
from tests.support.waiting import wait_until


def create_store(remote_port=None, **attributes):
    return mock.Mock(remote_port=remote_port, is_throttling=lambda: False, **attributes)


def run_ticks_until(monitor, condition):
    wait_until(lambda: monitor.run_tick(is_blocked=True) or condition())


def test_unanswered_reads_are_reported_until_one_succeeds():
    is_answering = threading.Event()
    store = create_store(get=lambda _: is_answering.wait(60))
    monitor = StoreMonitor(store)
    for _ in range(36):
        monitor.run_tick(is_blocked=True)
    assert not monitor.error  # the link may only be saturated
    run_ticks_until(monitor, lambda: "no reply" in monitor.error)
    is_answering.set()
    run_ticks_until(monitor, lambda: not monitor.error)
    store.put.assert_not_called()


def test_unanswered_reads_are_reported_within_four_ticks_unless_data_is_moving():
    is_answering = threading.Event()
    monitor = StoreMonitor(create_store(remote_port=443, get=lambda _: is_answering.wait(60)))
    for is_moving in (False, True, False):
        with mock.patch("streamscale.cluster.agent.store_monitor.is_transferring", return_value=is_moving):
            for _ in range(4):
                monitor.run_tick(is_blocked=True)
        assert bool(monitor.error) != is_moving
    is_answering.set()


def test_kernel_reports_a_reply_as_a_transfer_but_not_an_unanswered_request():
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert not is_transferring(port, 3600)
        with socket.create_connection(("127.0.0.1", port)) as client, server.accept()[0] as connection:
            client.send(b"request")
            wait_until(lambda: not is_transferring(port, 3600))
            connection.send(b"reply")
            wait_until(lambda: is_transferring(port, 3600))
            wait_until(lambda: not is_transferring(port, 0.1))


def test_successful_reads_do_not_hide_failed_writes():
    store = create_store(**{"put.side_effect": StoreUnavailableError("access denied")})
    monitor = StoreMonitor(store)
    monitor.test_writes()
    run_ticks_until(monitor, lambda: store.put.call_count > 10)
    assert "access denied" in monitor.error
    store.put.side_effect = None
    run_ticks_until(monitor, lambda: not monitor.error)
