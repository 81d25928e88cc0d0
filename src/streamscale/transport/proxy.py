"""A loopback TCP proxy that can hold traffic, to partition a third-party server without root."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from streamscale.transport.addresses import LOOPBACK_HOST

POLL_INTERVAL_S = 0.02

# Gets each chunk of one connection, in both directions, and returns True for as long as it must be held.
HoldPredicate = Callable[[bytes], bool]


class TcpProxy:
    def __init__(self, target_port: int, create_predicate: Callable[[], HoldPredicate]) -> None:
        self._target_port = target_port
        self._create_predicate = create_predicate
        self._listener = socket.create_server((LOOPBACK_HOST, 0))
        self._is_closed = False
        self.port: int = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        with self._listener, suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        while not self._is_closed:
            try:
                client, _ = self._listener.accept()
                threading.Thread(target=self._forward_connection, args=[client], daemon=True).start()
            except OSError:  # closed, or out of file descriptors
                time.sleep(POLL_INTERVAL_S)
            except RuntimeError:  # out of threads
                client.close()

    def _forward_connection(self, client: socket.socket) -> None:
        must_hold = self._create_predicate()
        with client, suppress(OSError), socket.create_connection((LOOPBACK_HOST, self._target_port)) as server:
            replies = threading.Thread(target=self._copy_bytes, args=[server, client, must_hold], daemon=True)
            replies.start()
            self._copy_bytes(client, server, must_hold)
            replies.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, must_hold: HoldPredicate) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(65536):
                while must_hold(chunk) and not self._is_closed:
                    time.sleep(POLL_INTERVAL_S)
                destination.sendall(chunk)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
