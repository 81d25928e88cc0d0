"""A blocking client of the controller's HTTP API."""

import http.client
import ssl
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from http import HTTPStatus
from typing import TYPE_CHECKING, Any, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec

from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster import api, store_reads, team_api
from streamscale.cluster.connection_pool import ConnectionPool
from streamscale.errors import ClusterUnavailableError, InvalidInputError, NotFoundError
from streamscale.graph.spec import validate_name
from streamscale.protocol.profiles import Profile, ProfileRequest
from streamscale.team_names import validate_team_name
from streamscale.transport.addresses import format_address
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import get_token_kind

if TYPE_CHECKING:
    from streamscale.cluster.submission import SourcePosition, StoredSubmission, SubmitRequest

Response = TypeVar("Response")

ATTEMPT_TIMEOUT_S = 5.0
RETRY_INTERVAL_S = 0.1
_ERROR_TYPES: dict[int, type[InvalidInputError]] = {
    HTTPStatus.NOT_FOUND: NotFoundError,
    HTTPStatus.CONFLICT: api.ChangeConflictError,
    HTTPStatus.TOO_EARLY: team_api.InstallationPendingError,
}


class ReadInterruptedError(ClusterUnavailableError):
    pass


class ClusterClient:
    """Tries each controller until the leader answers, for up to timeout_s. Every request is idempotent.

    A refused request raises InvalidInputError, and a timeout raises ClusterUnavailableError.
    """

    def __init__(
        self, get_urls: Callable[[], Sequence[str]], credentials: Credentials, timeout_s: float = 15.0
    ) -> None:
        self._get_urls = get_urls
        self._headers = {"Authorization": f"Bearer {credentials.token}", "Content-Type": "application/json"}
        self.credentials = credentials
        self._timeout_s = timeout_s
        self._pool = ConnectionPool(min(ATTEMPT_TIMEOUT_S, timeout_s))
        self.leader_url = ""
        self._accepts_unconfirmed = True  # see api.UNCONFIRMED_HEADER

    @property
    def has_team_token(self) -> bool:
        return get_token_kind(self.credentials.token) == "team"

    def get_cluster_status(self) -> api.ClusterStatus:
        return self._send_request("GET", "/cluster", api.ClusterStatus)

    def list_jobs(self) -> list[api.JobStatus]:
        return self._send_request("GET", "/jobs", list[api.JobStatus])

    def list_nodes(self) -> list[api.NodeStatus]:
        return self._send_request("GET", "/nodes", list[api.NodeStatus])

    def get_node_ledger(self) -> list[api.NodeLedgerEntry]:
        return self._send_request("GET", "/nodes/ledger", list[api.NodeLedgerEntry])

    def get_job(self, name: str) -> api.JobDetail:
        return self._send_request("GET", _get_job_path(name), api.JobDetail)

    def get_history(self, name: str) -> list[api.HistoryEntry]:
        return self._send_request("GET", f"{_get_job_path(name)}/history", list[api.HistoryEntry])

    def get_logs(self, name: str) -> list[api.LogLine]:
        return self._send_request("GET", f"{_get_job_path(name)}/logs", list[api.LogLine])

    def get_output_location(self, name: str) -> api.OutputLocation:
        return self._send_request("GET", f"{_get_job_path(name)}/output-location", api.OutputLocation)

    def drain_node(self, node_id: str) -> list[api.NodeStatus]:
        validate_name("node ID", node_id)
        return self._send_request("POST", f"/nodes/{node_id}/drain", list[api.NodeStatus])

    def submit_job(
        self, name: str, request: "SubmitRequest", verify_job: Callable[[], None] | None = None
    ) -> api.JobDetail:
        return self._send_change("PUT", name, "", api.JobDetail, request, verify_job)

    def preview_submission(self, name: str, request: "SubmitRequest") -> team_api.ChangePreview:
        return self._send_request("POST", f"{_get_job_path(name)}/preview", team_api.ChangePreview, request)

    def set_options(self, name: str, options: team_api.JobOptions) -> team_api.JobOptions:
        return self._send_change("PUT", name, "/options", team_api.JobOptions, options)

    def preview_options(self, name: str, options: team_api.JobOptions) -> team_api.ChangePreview:
        return self._send_request("POST", f"{_get_job_path(name)}/options/preview", team_api.ChangePreview, options)

    def list_declarations(self) -> list[team_api.JobDeclaration]:
        return self._send_request("GET", "/declarations", list[team_api.JobDeclaration])

    def list_teams(self) -> list[team_api.TeamStatus]:
        return self._send_request("GET", "/teams", list[team_api.TeamStatus])

    def set_team_settings(self, team: str, settings: team_api.TeamSettings) -> team_api.TeamSettings:
        return self._send_request("PUT", _get_team_path(team), team_api.TeamSettings, settings)

    def list_tokens(self, team: str) -> list[team_api.TokenInfo]:
        return self._send_request("GET", f"{_get_team_path(team)}/tokens", list[team_api.TokenInfo])

    def add_token(self, team: str, token_id: str, secrets: team_api.TokenSecrets) -> team_api.TokenInfo:
        return self._send_request("PUT", _get_token_path(team, token_id), team_api.TokenInfo, secrets)

    def revoke_token(self, team: str, token_id: str) -> team_api.TokenInfo:
        return self._send_request("DELETE", _get_token_path(team, token_id), team_api.TokenInfo)

    def profile_job(self, name: str, request: ProfileRequest) -> Profile:
        return self._send_request("POST", f"{_get_job_path(name)}/profile", Profile, request)

    def stream_frames(self, name: str, request: store_reads.ReadRequest) -> Iterator[store_reads.DataFrame]:
        """Have the controller that answered last read the store. Raise ReadInterruptedError if it stops early."""
        parts, decoder = urlsplit(self.leader_url), msgspec.msgpack.Decoder(store_reads.Frame)
        path = f"{api.API_PREFIX}{_get_job_path(name)}/{request.__struct_config__.tag}"
        tls_context = self.credentials.get_client_context(parts.hostname or "")
        try:
            with closing(self._pool.create_connection(parts.netloc, tls_context)) as connection:
                connection.request("POST", path, msgspec.json.encode(request), self._headers)
                with connection.getresponse() as response:
                    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                        raise ConnectionError(f"HTTP {response.status}: {response.read(200).decode(errors='replace')}")
                    if response.status != HTTPStatus.OK:
                        self._accept_response(self.leader_url, response.status, response.read(), api.ErrorResponse)
                    while True:
                        [size_bytes] = store_reads.FRAME_HEADER.unpack(response.read(store_reads.FRAME_HEADER.size))
                        if isinstance(frame := decoder.decode(response.read(size_bytes)), store_reads.End):
                            break
                        if not isinstance(frame, store_reads.Heartbeat):
                            yield frame
        except (OSError, http.client.HTTPException, struct.error, msgspec.DecodeError) as error:
            raise ReadInterruptedError(f"the read from {self.leader_url} was interrupted: {error}") from error
        if frame.error:
            raise (InvalidInputError if frame.is_invalid_input else ClusterUnavailableError)(frame.error)

    def list_versions(self, name: str) -> list[api.VersionInfo]:
        return self._send_request("GET", f"{_get_job_path(name)}/versions", list[api.VersionInfo])

    def get_submission(self, name: str, version: int | Literal["current"] = "current") -> "StoredSubmission":
        from streamscale.cluster.submission import StoredSubmission

        return self._send_request("GET", f"{_get_job_path(name)}/versions/{version}", StoredSubmission)

    def get_source_positions(self, name: str, version: int) -> "dict[str, SourcePosition]":
        from streamscale.cluster.submission import SourcePosition

        path = f"{_get_job_path(name)}/versions/{version}/positions"
        return self._send_request("GET", path, dict[str, SourcePosition])

    def roll_back_job(self, name: str, request: api.RollbackRequest) -> api.JobDetail:
        return self._send_change("POST", name, "/rollback", api.JobDetail, request)

    def preview_rollback(self, name: str, request: api.RollbackRequest) -> api.RollbackPreview:
        return self._send_request("POST", f"{_get_job_path(name)}/rollback/preview", api.RollbackPreview, request)

    def delete_job(self, name: str, verify_job: Callable[[], None] | None = None) -> api.JobDetail:
        return self._send_change("DELETE", name, "", api.JobDetail, None, verify_job)

    def cancel_job(self, name: str) -> api.JobDetail:
        return self._send_change("POST", name, "/cancel", api.JobDetail)

    def update_settings(self, name: str, patch: dict[str, Any]) -> JobSettings:
        """Apply a JSON merge patch, such as {"paused": False}. None resets a setting to its default."""
        return self._send_change("PATCH", name, "/settings", JobSettings, patch)

    def set_variables(self, name: str, variables: dict[str, str]) -> dict[str, str]:
        """Set some of the variables that running workers see, and return all of them."""
        return self._send_change("PATCH", name, "/variables", dict[str, str], variables)

    def rescale_job(self, name: str, parallelism: dict[str, int]) -> api.JobDetail:
        request = api.RescaleRequest(parallelism)
        return self._send_change("POST", name, "/rescale", api.JobDetail, request)

    def report_external_job(self, report: api.ExternalJobReport) -> api.ExternalJobControls:
        path = f"{_get_job_path(report.detail.status.name)}/external-report"
        return self._send_request("PUT", path, api.ExternalJobControls, report)

    def _send_change(
        self,
        method: str,
        name: str,
        path_suffix: str,
        response_type: type[Response],
        request: object = None,
        verify_job: Callable[[], None] | None = None,
    ) -> Response:
        """Change a job at most once. No other change comes between the last call of verify_job and this one."""
        path = _get_job_path(name)
        while True:
            token = self._send_request("POST", f"{path}/change-token", api.ChangeTokenResponse).change_token
            if verify_job:
                self._accepts_unconfirmed = False
                try:
                    verify_job()
                finally:
                    self._accepts_unconfirmed = True
            with suppress(api.ChangeConflictError):
                return self._send_request(method, path + path_suffix, response_type, request, token)

    def _send_request(
        self, method: str, path: str, response_type: type[Response], request: object = None, change_token: str = ""
    ) -> Response:
        """A node ends an installation that takes too long with an error."""
        while True:
            with suppress(team_api.InstallationPendingError):
                return self._send_to_leader(method, path, response_type, request, change_token)

    def _send_to_leader(
        self, method: str, path: str, response_type: type[Response], request: object = None, change_token: str = ""
    ) -> Response:
        try:
            body = None if request is None else msgspec.json.encode(request)
        except UnicodeEncodeError as error:
            raise InvalidInputError(f"{error.object!r} is not valid UTF-8") from error
        if body is not None and len(body) > api.MAX_REQUEST_BYTES:
            raise InvalidInputError(f"the request has {len(body)} bytes; the limit is {api.MAX_REQUEST_BYTES}")
        deadline_s = time.monotonic() + self._timeout_s
        while True:
            failures, urls = [], self._get_urls()
            # A single URL may be a load balancer. With several, the client finds the leader itself.
            headers = self._headers | ({api.NO_FORWARD_HEADER: "1"} if len(urls) > 1 else {})
            headers |= {api.CHANGE_TOKEN_HEADER: change_token} if change_token else {}
            unconfirmed: list[tuple[str, int, bytes]] = []
            for url in sorted(urls, key=lambda url: url != self.leader_url):
                try:
                    status, content, is_unconfirmed = self._send_attempt(url, method, path, body, headers)
                except ssl.SSLCertVerificationError as error:
                    raise InvalidInputError(f"the certificate of {url} is invalid: {error.verify_message}") from error
                except (OSError, http.client.HTTPException) as error:
                    failures.append(f"{url}: {error}")
                    continue
                if status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                    failures.append(f"{url}: HTTP {status} {content.decode(errors='replace')[:200]}")
                elif is_unconfirmed:
                    unconfirmed.append((url, status, content))
                    failures.append(f"{url}: it cannot renew its lease in the metadata store")
                else:
                    return self._accept_response(url, status, content, response_type)
            if unconfirmed and self._accepts_unconfirmed:
                return self._accept_response(*unconfirmed[0], response_type)
            if time.monotonic() >= deadline_s:
                details = "; ".join(failures) or "no controller has started"
                raise ClusterUnavailableError(f"no controller answered within {self._timeout_s:g} s ({details})")
            time.sleep(RETRY_INTERVAL_S)

    def _accept_response(self, url: str, status: int, content: bytes, response_type: type[Response]) -> Response:
        if status != HTTPStatus.OK:
            raise _ERROR_TYPES.get(status, InvalidInputError)(_decode_response(url, content, api.ErrorResponse).error)
        self.leader_url = url
        return _decode_response(url, content, response_type)

    def _send_attempt(
        self, url: str, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[int, bytes, bool]:
        parts = urlsplit(url)
        tls_context = self.credentials.get_client_context(parts.hostname or "")
        if (parts.scheme == "https") != bool(tls_context):
            expected = "https://, because the credentials have" if tls_context else "http://, or credentials with"
            raise InvalidInputError(f"controller URL {url} needs {expected} TLS certificates")
        response, content = self._pool.send_request(
            parts.netloc, tls_context, method, api.API_PREFIX + path, body, headers
        )
        return response.status, content, api.UNCONFIRMED_HEADER in response.headers


def format_api_url(host: str, port: int, credentials: Credentials) -> str:
    return f"{'https' if credentials.tls else 'http'}://{format_address(host, port)}"


def _get_job_path(name: str) -> str:
    validate_name("job name", name)
    return f"/jobs/{name}"


def _get_team_path(team: str) -> str:
    validate_team_name(team)
    return f"/teams/{team}"


def _get_token_path(team: str, token_id: str) -> str:
    validate_name("token ID", token_id)
    return f"{_get_team_path(team)}/tokens/{token_id}"


def _decode_response(url: str, content: bytes, response_type: type[Response]) -> Response:
    try:
        return msgspec.json.decode(content, type=response_type)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{url} is not a streamscale controller of this version: {error}") from error
