"""An in-memory server on loopback with the requests of Confluent's Schema Registry API that its Python client sends."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit


class SchemaRegistryServer(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.schemas = []  # by ID, less 1
        self.subjects = {}  # the IDs of each one's versions
        self.failure = None  # the status and the body with which every request is answered
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()

    def describe_version(self, subject, schema_id):
        version = self.subjects[subject].index(schema_id) + 1
        return self.schemas[schema_id - 1] | {"subject": subject, "id": schema_id, "version": version}

    def build_response(self, path, schema):
        schema_id = self.schemas.index(schema) + 1 if schema in self.schemas else None
        match path:
            case ["schemas", "ids", number] if 0 < int(number) <= len(self.schemas):
                return 200, self.schemas[int(number) - 1]
            case ["subjects", subject, "versions", version]:
                return 200, self.describe_version(subject, self.subjects[subject][int(version) - 1])
            case ["subjects", subject, "versions"]:
                self.schemas += [] if schema_id else [schema]
                self.subjects.setdefault(subject, []).append(schema_id := schema_id or len(self.schemas))
                return 200, self.describe_version(subject, schema_id)
            case ["subjects", subject] if schema_id in self.subjects.get(subject, ()):
                return 200, self.describe_version(subject, schema_id)
            case ["schemas" | "subjects", *_]:
                return 404, {"error_code": 40403, "message": "Schema not found"}
        return 404, {"error_code": 404, "message": "HTTP 404 Not Found"}


class RequestHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        schema = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        path = [unquote(segment) for segment in urlsplit(self.path).path.split("/")[1:]]
        status, body = self.server.failure or self.server.build_response(path, schema)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass
