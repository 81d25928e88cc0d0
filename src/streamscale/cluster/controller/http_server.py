"""The controller's HTTP server: authentication, error responses and routing."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from urllib.parse import quote, urlsplit

import msgspec
from aiohttp import ClientError, ClientSession, ClientTimeout, web
from aiohttp.typedefs import Handler

from streamscale.cluster import api
from streamscale.cluster.controller import inspection_endpoints  # noqa: F401 (it registers its endpoints)
from streamscale.cluster.controller.access import Authenticator, Caller
from streamscale.cluster.controller.change_tokens import parse_token
from streamscale.cluster.controller.election import Election, LeadershipLostError
from streamscale.cluster.controller.endpoints import ENDPOINTS, Endpoint, create_change_token
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.controller.openapi import build_openapi_description
from streamscale.cluster.controller.prometheus import render_metrics
from streamscale.cluster.controller.read_relay import ReadRelay
from streamscale.cluster.controller.team_endpoints import list_teams
from streamscale.cluster.store_reads import ReadTask
from streamscale.cluster.team_api import InstallationPendingError
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.redaction import filter_json, redact_text
from streamscale.storage.base import StoreError
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import derive_viewer_token
from streamscale.web.pages import render_dashboard

# Shorter than the client's timeout for one attempt, so that the client gets the reason.
HANDLER_TIMEOUT_S = 4.0
FORWARD_TIMEOUT_S = 4.5
# The event loop needs this long to read the end of a connection that arrived together with its request.
DISCONNECT_DELAY_S = 0.002
PROBE_PATHS = ("/healthz", "/readyz")  # these need no token
RESPONSE_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff", "X-Frame-Options": "DENY"}
# With it, a standby asks the leader to authorize a read of the store, which the standby then serves itself.
_AUTHORIZE_HEADER = "Streamscale-Authorize-Only"
_TOKEN_ENDPOINT = next(endpoint for endpoint in ENDPOINTS if endpoint.handler is create_change_token)
_TEAMS_ENDPOINT = next(endpoint for endpoint in ENDPOINTS if endpoint.handler is list_teams)


class ApiServer:
    def __init__(self, election: Election, credentials: Credentials, get_leader: Callable[[], Leader | None]) -> None:
        self._election = election
        self._credentials = credentials
        self._authenticator = Authenticator(credentials)
        self._relay = ReadRelay()
        self._get_leader = get_leader
        self._dashboard = render_dashboard()

    def create_application(self) -> web.Application:
        application = web.Application(middlewares=[self._guard_request], client_max_size=api.MAX_REQUEST_BYTES)
        application.router.add_get("/", self._get_dashboard)
        application.router.add_get("/healthz", self._get_health)
        application.router.add_get("/readyz", self._get_readiness)
        application.router.add_get("/metrics", self._get_metrics)
        application.router.add_get("/openapi.json", self._get_openapi_description)
        for endpoint in ENDPOINTS:
            application.router.add_route(endpoint.method, endpoint.path, partial(self._call_endpoint, endpoint))
        return application

    @web.middleware
    async def _guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_unconfirmed = self._get_leader() is not None and not self._election.has_confirmed_lease()
        caller = None
        try:
            if request.path not in PROBE_PATHS:
                caller = self._authenticate_request(request)
            response = await handler(request)
        except web.HTTPError as error:
            response = _create_error_response(error.status, error.text or error.reason)
        except NotFoundError as error:
            response = _create_error_response(HTTPStatus.NOT_FOUND, str(error))
        except InstallationPendingError as error:
            response = _create_error_response(HTTPStatus.TOO_EARLY, str(error))
        except InvalidInputError as error:
            response = _create_error_response(HTTPStatus.BAD_REQUEST, str(error))
        except (LeadershipLostError, StoreError) as error:
            response = _create_error_response(HTTPStatus.SERVICE_UNAVAILABLE, str(error))
        except TimeoutError:
            message = f"a store did not answer within {HANDLER_TIMEOUT_S:g} s; the request may still take effect"
            response = _create_error_response(HTTPStatus.SERVICE_UNAVAILABLE, message)
        if isinstance(response, web.Response) and isinstance(response.body, bytes):
            response.body = self._redact_body(response.body, caller)
        response.headers.update(RESPONSE_HEADERS)
        if is_unconfirmed and request.method == "GET":
            response.headers[api.UNCONFIRMED_HEADER] = "1"
        if response.status == HTTPStatus.UNAUTHORIZED:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response

    def _redact_body(self, body: bytes, caller: Caller | None) -> bytes:
        """A team sees the private text of its jobs, but not that of the node provider, which their reasons quote."""
        if caller and caller.team and (leader := self._get_leader()) and (error := leader.nodes.provisioning_error):
            body = body.replace(msgspec.json.encode(error)[1:-1], msgspec.json.encode(redact_text(error))[1:-1])
        return filter_json(body, caller is not None and not caller.is_viewer)

    def _authenticate_request(self, request: web.Request) -> Caller:
        browser_tokens = (request.query.get("token", ""), request.cookies.get(_get_cookie_name(request), ""))
        teams = leader.teams.records if (leader := self._get_leader()) else None
        if (caller := self._authenticator.find_caller(_get_bearer_token(request), browser_tokens, teams)) is None:
            raise web.HTTPUnauthorized(
                text="the request has no valid token of this cluster; `streamscale dashboard` prints a link with one"
            )
        return caller

    def _require_leader(self) -> Leader:
        if leader := self._get_leader():
            return leader
        elected = self._election.leader
        raise web.HTTPServiceUnavailable(
            text=f"this controller is a standby; the leader is {elected.url}" if elected else "no leader is ready"
        )

    async def _call_endpoint(self, endpoint: Endpoint, request: web.Request) -> web.StreamResponse:
        caller, job_name = self._authenticate_request(request), request.match_info.get("name", "")
        if refusal := caller.find_refusal(request.method, endpoint.scope, endpoint.is_private, job_name):
            raise web.HTTPForbidden(text=refusal)
        if endpoint.is_streamed and _AUTHORIZE_HEADER not in request.headers:
            return await self._stream_read(endpoint, request)
        change_token = request.headers.get(api.CHANGE_TOKEN_HEADER, "") if endpoint.changes_job else ""
        if change_token or endpoint.method == "GET" or endpoint is _TOKEN_ENDPOINT:
            return await self._dispatch_request(endpoint, request, change_token)
        # A client that has disconnected may have repeated its request, and made later ones. If it is still connected
        # after the token was created, the token precedes those.
        while True:
            if endpoint.changes_job:
                response = await self._dispatch_request(_TOKEN_ENDPOINT, request, "")
                if response.status != HTTPStatus.OK:
                    return response
                change_token = msgspec.json.decode(response.text or "", type=api.ChangeTokenResponse).change_token
            await asyncio.sleep(DISCONNECT_DELAY_S)
            if request.transport is None or request.transport.is_closing():
                raise web.HTTPRequestTimeout(text="the client has closed its connection")
            response = await self._dispatch_request(endpoint, request, change_token)
            if response.status != HTTPStatus.CONFLICT:
                return response

    async def _stream_read(self, endpoint: Endpoint, request: web.Request) -> web.StreamResponse:
        async def has_access() -> bool:
            with suppress(web.HTTPError, InvalidInputError, TimeoutError):
                return (await self._dispatch_request(endpoint, request, "")).status == HTTPStatus.OK
            return False

        if (response := await self._dispatch_request(endpoint, request, "")).status != HTTPStatus.OK:
            return response
        task = msgspec.json.decode(response.text or "", type=ReadTask)
        return await self._relay.relay_frames(request, self._authenticate_request(request).team, task, has_access)

    async def _dispatch_request(self, endpoint: Endpoint, request: web.Request, change_token: str) -> web.Response:
        """Call endpoint, here or on the leader, with the path parameters and the body of request."""
        parameters: dict[str, object] = dict(request.match_info)
        if change_token:
            parameters["token"] = parse_token(change_token)
        if not self._get_leader() and self._election.leader and api.NO_FORWARD_HEADER not in request.headers:
            return await self._forward_request(endpoint, request, self._election.leader.url, change_token)
        if endpoint.request_type:
            try:
                parameters["body"] = msgspec.json.decode(await request.read(), type=endpoint.request_type)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, ConnectionResetError) as error:
                raise InvalidInputError(f"invalid request body: {error}") from error
        # Again, because this controller may have been a standby then, and a streamed read outlasts a revocation.
        leader, caller = self._require_leader(), self._authenticate_request(request)
        if caller.team and (endpoint.is_private or endpoint.is_streamed) and not self._election.has_confirmed_lease():
            raise web.HTTPServiceUnavailable(text="this leader cannot renew its lease, so the token may be revoked")
        if "caller" in endpoint.handler.__annotations__:
            parameters["caller"] = caller
        try:
            async with asyncio.timeout(HANDLER_TIMEOUT_S):
                return _create_json_response(await endpoint.handler(leader, **parameters))
        except api.ChangeConflictError as error:
            return _create_error_response(HTTPStatus.CONFLICT, str(error))

    async def _forward_request(
        self, endpoint: Endpoint, request: web.Request, leader_url: str, change_token: str
    ) -> web.Response:
        headers = dict.fromkeys((api.NO_FORWARD_HEADER, _AUTHORIZE_HEADER), "1")
        headers["Authorization"] = f"Bearer {self._authenticate_request(request).token}"
        headers[api.CHANGE_TOKEN_HEADER] = change_token
        url = leader_url + endpoint.path.format_map({key: quote(text, "") for key, text in request.match_info.items()})
        method, body = endpoint.method, await request.read() if endpoint.request_type else None
        tls_context = self._credentials.get_client_context(urlsplit(url).hostname or "") or True
        try:
            async with (
                ClientSession(headers=headers, timeout=ClientTimeout(total=FORWARD_TIMEOUT_S)) as session,
                session.request(method, url, data=body, ssl=tls_context, allow_redirects=False) as response,
            ):
                reply = web.Response(
                    body=await response.read(), status=response.status, content_type="application/json"
                )
                if api.UNCONFIRMED_HEADER in response.headers:
                    reply.headers[api.UNCONFIRMED_HEADER] = "1"
                return reply
        except (ClientError, TimeoutError) as error:
            raise web.HTTPServiceUnavailable(text=f"the leader at {leader_url} did not answer") from error

    async def _get_dashboard(self, request: web.Request) -> web.Response:
        caller = await self._find_verified_caller(request)
        if "token" not in request.query:
            return web.Response(text=self._dashboard, content_type="text/html")
        # The redirect removes the token from the address bar.
        response = web.Response(status=HTTPStatus.SEE_OTHER, headers={"Location": "./"})
        token = caller.token if caller.is_viewer else derive_viewer_token(caller.token)
        response.set_cookie(_get_cookie_name(request), token, httponly=True, samesite="Lax", secure=request.secure)
        return response

    async def _find_verified_caller(self, request: web.Request) -> Caller:
        """For the paths that a standby serves itself."""
        caller = self._authenticate_request(request)
        if not caller.team or self._get_leader():
            return caller
        if (status := (await self._dispatch_request(_TEAMS_ENDPOINT, request, "")).status) != HTTPStatus.OK:
            error_type = web.HTTPUnauthorized if status == HTTPStatus.UNAUTHORIZED else web.HTTPServiceUnavailable
            raise error_type(text=f"the leader answered HTTP {status} for the request's token")
        return caller

    async def _get_health(self, _: web.Request) -> web.Response:
        election, is_leader = self._election, self._get_leader() is not None
        return _create_json_response(api.Health(election.controller_id, is_leader, election.has_confirmed_lease()))

    async def _get_readiness(self, request: web.Request) -> web.Response:
        self._require_leader()
        if self._election.has_unreachable_standby and not self._election.has_confirmed_lease():
            raise web.HTTPServiceUnavailable(text="this leader cannot renew its lease, and may have been replaced")
        return await self._get_health(request)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        caller = await self._find_verified_caller(request)
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=await render_metrics(self._get_leader(), caller), headers=headers)

    async def _get_openapi_description(self, request: web.Request) -> web.Response:
        await self._find_verified_caller(request)
        return _create_json_response(build_openapi_description())


def _get_bearer_token(request: web.Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer ")


def _get_cookie_name(request: web.Request) -> str:
    """Cookies are not scoped by port, so each cluster on a host needs its own name."""
    return f"streamscale_{request.url.port}"


def _create_json_response(body: object, status: int = HTTPStatus.OK) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _create_error_response(status: int, message: str) -> web.Response:
    return _create_json_response(api.ErrorResponse(message), status)
