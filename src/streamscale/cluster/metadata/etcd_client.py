"""Sends gRPC requests to an etcd cluster, with deadlines, endpoint rotation, TLS and authentication.

aetcd supplies the generated stubs. Its own client has one endpoint and no TLS.
"""

import asyncio
import math
import os
import random
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

import grpc
from aetcd import rpc

from streamscale.cluster.metadata.base import REQUEST_TIMEOUT_S, LeaseExpiredError, MetadataUnavailableError
from streamscale.errors import InvalidInputError
from streamscale.transport.credentials import TlsFiles

Result = TypeVar("Result")

# A paused member accepts connections and never replies, so the first attempt has a short deadline.
_FIRST_ATTEMPT_TIMEOUT_S = 0.6
_ATTEMPT_TIMEOUT_GROWTH = 1.3
_RETRY_DELAY_S = 0.05
_CHANNEL_OPTIONS = [
    # etcd disconnects a client that pings more often than --grpc-keepalive-min-time, 5 s by default.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 3_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1_000),
    ("grpc.max_receive_message_length", 1 << 30),
    ("grpc.enable_http_proxy", 0),
]
_PERMANENT_CODES = (
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.OUT_OF_RANGE,
    grpc.StatusCode.FAILED_PRECONDITION,
)
_TOKEN_DETAILS = ("etcdserver: revision of auth store is old",)
# These have a permanent code, but another member or a new token succeeds.
_TRANSIENT_DETAILS = ("etcdserver: rpc not supported for learner", *_TOKEN_DETAILS)


class Endpoint:
    """One member's stubs."""

    def __init__(self, address: str, channel_credentials: Any) -> None:
        self.address = address
        self.channel = (
            grpc.aio.secure_channel(address, channel_credentials, _CHANNEL_OPTIONS)
            if channel_credentials
            else grpc.aio.insecure_channel(address, _CHANNEL_OPTIONS)
        )
        self.blocking_channel = (
            grpc.secure_channel(address, channel_credentials, _CHANNEL_OPTIONS)
            if channel_credentials
            else grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        )
        self.blocking_leases = rpc.LeaseStub(self.blocking_channel)
        self.keys = rpc.KVStub(self.channel)
        self.leases = rpc.LeaseStub(self.channel)
        self.watches = rpc.WatchStub(self.channel)
        self.token = ""
        self.authentication: asyncio.Task[None] | None = None  # shared by all requests that need a token
        self.replied_at_s = -math.inf  # time.monotonic() of the latest reply

    @property
    def metadata(self) -> list[tuple[str, str]]:
        # With hasleader, a member that is partitioned from the majority fails requests and ends watches.
        return [("hasleader", "true"), *([("token", self.token)] if self.token else [])]


class EtcdClient:
    def __init__(self, addresses: list[str], uses_tls: bool, tls: TlsFiles | None) -> None:
        channel_credentials = _load_channel_credentials(tls) if uses_tls else None
        self._endpoints = [Endpoint(address, channel_credentials) for address in addresses]
        self._index = random.randrange(len(addresses))
        self._user = os.environ.get("STREAMSCALE_ETCD_USER", "")
        self._password = os.environ.get("STREAMSCALE_ETCD_PASSWORD", "")

    def get_endpoint(self) -> Endpoint:
        return self._endpoints[self._index]

    def report_failure(self, endpoint: Endpoint) -> None:
        """Rotate to the next member, unless a concurrent request has already done so."""
        if endpoint is self.get_endpoint():
            self._index = (self._index + 1) % len(self._endpoints)

    async def call(self, send_request: Callable[[Endpoint], Awaitable[Result]]) -> Result:
        """Run send_request on one member after another, until it succeeds or REQUEST_TIMEOUT_S has passed."""
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + REQUEST_TIMEOUT_S
        timeout_s = _FIRST_ATTEMPT_TIMEOUT_S
        while True:
            endpoint = self.get_endpoint()
            try:
                return await self.call_endpoint(endpoint, send_request, min(timeout_s, deadline_s - loop.time()))
            except TimeoutError:
                cause, is_permanent = "the request timed out", False
                timeout_s *= _ATTEMPT_TIMEOUT_GROWTH
            except grpc.aio.AioRpcError as error:
                if error.code() == grpc.StatusCode.NOT_FOUND:
                    raise LeaseExpiredError(error.details()) from error
                cause = error.details()
                is_permanent = error.code() in _PERMANENT_CODES and cause not in _TRANSIENT_DETAILS
            self.report_failure(endpoint)
            if is_permanent or loop.time() + 2 * _RETRY_DELAY_S >= deadline_s:
                raise MetadataUnavailableError(f"etcd at {endpoint.address} is unavailable: {cause}")
            await asyncio.sleep(_RETRY_DELAY_S)

    async def call_endpoint(
        self, endpoint: Endpoint, send_request: Callable[[Endpoint], Awaitable[Result]], timeout_s: float
    ) -> Result:
        """Run send_request once. Raise TimeoutError or AioRpcError."""
        async with asyncio.timeout(timeout_s):
            result = await self._send_with_token(endpoint, send_request)
        endpoint.replied_at_s = time.monotonic()
        return result

    async def close(self) -> None:
        for endpoint in self._endpoints:
            if endpoint.authentication:
                endpoint.authentication.cancel()
            endpoint.blocking_channel.close()
            await endpoint.channel.close()

    async def _send_with_token(
        self, endpoint: Endpoint, send_request: Callable[[Endpoint], Awaitable[Result]]
    ) -> Result:
        if self._user and not endpoint.token:
            await self._wait_for_token(endpoint)
        token = endpoint.token
        try:
            return await send_request(endpoint)
        except grpc.aio.AioRpcError as error:
            is_token_rejected = error.code() == grpc.StatusCode.UNAUTHENTICATED or error.details() in _TOKEN_DETAILS
            if is_token_rejected and token == endpoint.token:
                endpoint.token = ""
            raise

    async def _wait_for_token(self, endpoint: Endpoint) -> None:
        """etcd hashes the password even for a cancelled request, so a client has one at a time, without a deadline.

        Repeating it after each timeout would add work faster than etcd completes it. See journal/metadata-store.md.
        """

        async def request_token() -> None:
            request = rpc.AuthenticateRequest(name=self._user, password=self._password)
            endpoint.token = (await rpc.AuthStub(endpoint.channel).Authenticate(request)).token

        if endpoint.authentication is None or endpoint.authentication.done():
            endpoint.authentication = asyncio.create_task(request_token())
            # Marks a failure as retrieved, in case every waiter has timed out.
            endpoint.authentication.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(endpoint.authentication)


def _load_channel_credentials(tls: TlsFiles | None) -> Any:
    def read_file(variable: str, default_path: str | None) -> bytes | None:
        path = os.environ.get(variable, default_path)
        try:
            return Path(path).read_bytes() if path else None
        except OSError as error:
            raise InvalidInputError(f"cannot read the etcd TLS file {path} ({variable}): {error}") from error

    return grpc.ssl_channel_credentials(
        read_file("STREAMSCALE_ETCD_CA_FILE", tls.ca_file if tls else None),
        read_file("STREAMSCALE_ETCD_KEY_FILE", tls.key_file if tls else None),
        read_file("STREAMSCALE_ETCD_CERTIFICATE_FILE", tls.certificate_file if tls else None),
    )
