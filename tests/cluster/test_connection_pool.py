import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from streamscale.cluster.connection_pool import ConnectionPool


class PortHandler(BaseHTTPRequestHandler):
    """Replies with the client's port. After /last it closes the connection without saying so."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = str(self.client_address[1]).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        self.close_connection = self.path == "/last"


def test_connection_is_reused_until_the_server_closes_it():
    pool = ConnectionPool(timeout_s=30)
    with ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        ports = [pool.send_request(address, None, "GET", path, None, {})[1] for path in ("/", "/last", "/", "/last")]
        server.shutdown()
    assert ports[0] == ports[1] != ports[2] == ports[3]
    with pytest.raises(ConnectionRefusedError):
        pool.send_request(address, None, "GET", "/", None, {})
