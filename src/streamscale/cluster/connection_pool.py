"""Keeps HTTP connections open between requests. A TLS handshake costs a controller more than most requests."""

import http.client
import ssl
import weakref
from collections import defaultdict, deque
from contextlib import suppress

_IdleConnections = defaultdict[str, deque[http.client.HTTPConnection]]


class ConnectionPool:
    """Any thread may use it. A request may be sent twice, so it must be idempotent."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._idle: _IdleConnections = defaultdict(deque)  # by address
        weakref.finalize(self, _close_connections, self._idle)

    def send_request(
        self,
        address: str,
        tls_context: ssl.SSLContext | None,
        method: str,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """Return the response and its body."""

        def send_on(connection: http.client.HTTPConnection) -> tuple[http.client.HTTPResponse, bytes]:
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                content = response.read()
            except BaseException:
                connection.close()
                _close_connections({address: self._idle[address]})  # They probably share its fault.
                raise
            self._idle[address].append(connection)
            return response, content

        # The server, or a proxy, may have closed an idle connection.
        with suppress(IndexError, ConnectionError, ssl.SSLEOFError):
            return send_on(self._idle[address].pop())
        return send_on(self.create_connection(address, tls_context))

    def create_connection(self, address: str, tls_context: ssl.SSLContext | None) -> http.client.HTTPConnection:
        if tls_context:
            return http.client.HTTPSConnection(address, timeout=self._timeout_s, context=tls_context)
        return http.client.HTTPConnection(address, timeout=self._timeout_s)


def _close_connections(idle: dict[str, deque[http.client.HTTPConnection]]) -> None:
    for connections in idle.values():
        with suppress(IndexError):
            while True:
                connections.pop().close()
