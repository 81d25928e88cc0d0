"""An HTTP client for one Flink cluster's REST API."""

import re
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec

from streamscale.flink.access import FlinkAccess

Response = TypeVar("Response")

REQUEST_TIMEOUT_S = 15.0
MAX_CONNECTION_COUNT = 8
MAX_RESPONSE_BYTES = 64 * 2**20


class FlinkRequestError(Exception):
    """status is None if no valid response arrived. Then, and from status 500 on, a write may have applied."""

    def __init__(self, message: str, status: int | None = None, body: str = "") -> None:
        super().__init__(message)
        self.status = status
        self.body = body

    @property
    def is_rejection(self) -> bool:
        return self.is_unsupported or (self.status is not None and self.status < HTTPStatus.INTERNAL_SERVER_ERROR)

    @property
    def is_unsupported(self) -> bool:
        return "UnsupportedOperationException" in self.body


class FlinkClient:
    """Has its own connection pool, so a slow cluster cannot occupy another's connections."""

    def __init__(self, url: str, access: FlinkAccess) -> None:
        self.url = url
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=MAX_CONNECTION_COUNT, ssl=access.tls_context or True),
            headers={"Authorization": access.authorization} if access.authorization else None,
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
        )

    async def close(self) -> None:
        await self._session.close()

    async def get(self, path: str, response_type: type[Response], **query: str) -> Response:
        content = await self._send_request("GET", path, query)
        try:
            # Not strict, because Flink writes NaN as a JSON string.
            return msgspec.json.decode(content, type=response_type, strict=False)
        except msgspec.DecodeError as error:
            raise FlinkRequestError(f"GET {self.url}{path} did not return a Flink response: {error}") from error

    async def get_optional(self, path: str, response_type: type[Response]) -> Response | None:
        """As get, but return None for status 404."""
        try:
            return await self.get(path, response_type)
        except FlinkRequestError as error:
            if error.status == HTTPStatus.NOT_FOUND:
                return None
            raise

    async def put(self, path: str, body: object) -> None:
        await self._send_request("PUT", path, {}, msgspec.to_builtins(body))

    async def post(self, path: str) -> None:
        await self._send_request("POST", path, {}, {})

    async def _send_request(self, method: str, path: str, query: dict[str, str], body: object = None) -> bytearray:
        url = self.url + path
        content = bytearray()
        try:
            async with self._session.request(method, url, params=query, json=body, allow_redirects=False) as response:
                async for chunk in response.content.iter_any():
                    content += chunk
                    if len(content) > MAX_RESPONSE_BYTES:
                        raise FlinkRequestError(f"{method} {url} returned more than {MAX_RESPONSE_BYTES} bytes")
        except TimeoutError as error:
            raise FlinkRequestError(f"{method} {url} timed out after {REQUEST_TIMEOUT_S:g} s") from error
        except aiohttp.ClientError as error:
            raise FlinkRequestError(f"{method} {url} failed: {error}") from error
        if response.status not in (HTTPStatus.OK, HTTPStatus.ACCEPTED):
            text = content.decode(errors="replace")
            # The first line of the Java stack trace in Flink's error body.
            match = re.search(r'\w+Exception: [^\\"\n]{1,300}', text)
            message = f"{method} {url} returned HTTP {response.status}: {match[0] if match else response.reason}"
            raise FlinkRequestError(message, response.status, text)
        return content
