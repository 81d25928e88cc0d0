"""Generates the OpenAPI description from the endpoints' annotations."""

import re
from importlib.metadata import version
from typing import Any

import msgspec

from streamscale.cluster.api import ErrorResponse, Health
from streamscale.cluster.controller.endpoints import ENDPOINTS

ERROR_DESCRIPTION = (
    "400 invalid request, 401 missing or wrong token, 403 not allowed for this token, 404 unknown job or node, "
    "413 request too large, 425 nodes are installing requirements (repeat the request), "
    "503 not the leader or a store is unavailable (retry, or try another controller)"
)
HEALTH_PATHS = {
    "/healthz": "Check that this controller is running.",
    "/readyz": "Check that this controller is the leader and serves the API.",
}


def build_openapi_description() -> dict[str, Any]:
    types = [ErrorResponse, Health]
    types += [endpoint.request_type for endpoint in ENDPOINTS if endpoint.request_type]
    types += [endpoint.response_type for endpoint in ENDPOINTS if not endpoint.is_streamed]
    schemas, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    contents = {item: {"application/json": {"schema": schema}} for item, schema in zip(types, schemas, strict=True)}

    def describe_operation(summary: str | None, content: object) -> dict[str, Any]:
        responses = {
            "200": {"description": "Success", "content": content},
            "default": {"description": ERROR_DESCRIPTION, "content": contents[ErrorResponse]},
        }
        return {"summary": summary, "responses": responses}

    paths: dict[str, dict[str, Any]] = {
        path: {"get": describe_operation(summary, contents[Health]) | {"security": []}}
        for path, summary in HEALTH_PATHS.items()
    }
    paths["/metrics"] = {"get": describe_operation("Get Prometheus metrics.", {"text/plain": {}})}
    for endpoint in ENDPOINTS:
        content = {"application/octet-stream": {}} if endpoint.is_streamed else contents[endpoint.response_type]
        operation = describe_operation(endpoint.handler.__doc__, content)
        operation["operationId"] = endpoint.handler.__name__
        operation["parameters"] = [
            {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
            for name in re.findall(r"{(\w+)}", endpoint.path)
        ]
        if endpoint.request_type:
            operation["requestBody"] = {"required": True, "content": contents[endpoint.request_type]}
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": {"title": "streamscale controller", "version": version("streamscale")},
        "security": [{"token": []}],
        "paths": paths,
        "components": {"schemas": components, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }
