"""Apicurio Registry on loopback, and a proxy that can answer in its place."""

import json
import threading
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from confluent_kafka.schema_registry import SchemaRegistryClient

from streamscale.cluster.server_process import ServerProcess, allocate_port
from tests.support.kafka.cluster import SMALL_JVM_OPTIONS, TIMEOUT_S
from tests.support.kafka.installation import install_schema_registry
from tests.support.waiting import wait_until

API_PATH = "/apis/ccompat/v6"


@contextmanager
def start_schema_registry(directory):
    """Yield its port."""
    options = ["-Dquarkus.http.host=127.0.0.1", f"-Dquarkus.http.port={(port := allocate_port())}"]
    command = ["java", *SMALL_JVM_OPTIONS, *options, "-jar", install_schema_registry()]
    process = ServerProcess(command, directory / "registry.log")

    def is_ready():
        process.verify_running()
        with suppress(ConnectionError):
            return send_request(port, "GET", f"{API_PATH}/subjects")[0] == 200

    try:
        wait_until(is_ready, TIMEOUT_S, "the schema registry", interval_s=0.2)
        yield port
    finally:
        process.stop()


def send_request(port, method, path, body=None, headers=()):
    with closing(HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)) as connection:
        connection.request(method, path, body, dict(headers))
        return (response := connection.getresponse()).status, response.read()


class RegistryProxy(ThreadingHTTPServer):
    """`url` is the proxy's. `client` bypasses it."""

    def __init__(self, registry_port):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.registry_port, self.url = registry_port, f"http://127.0.0.1:{self.server_port}{API_PATH}"
        self.client = SchemaRegistryClient({"url": f"http://127.0.0.1:{registry_port}{API_PATH}", "timeout": TIMEOUT_S})
        self.failures = iter(())  # the status and the body with which each of the next requests is answered
        self.request_count = 0
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()


class RequestHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.request_count += 1
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if failure := next(self.server.failures, None):
            status, body = failure[0], json.dumps(failure[1]).encode()
        else:
            status, body = send_request(self.server.registry_port, self.command, self.path, body, self.headers.items())
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *_):
        pass
