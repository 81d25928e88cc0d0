"""Who sent a request, and what they may do. No I/O."""

import hmac
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from streamscale.cluster.controller.team_table import TeamRecord
from streamscale.cluster.viewer_token import derive_viewer_credentials
from streamscale.team_names import get_team_name
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import compute_token_digest, get_token_kind, parse_team_token

# job: a team may call it for its own jobs. shared: a team may call it, and the response omits other teams' jobs.
Scope = Literal["job", "shared", "cluster"]


class Caller(NamedTuple):
    team: str = ""  # empty for the cluster's own tokens
    is_viewer: bool = False
    token: str = ""

    def can_see(self, job_name: str) -> bool:
        return not self.team or get_team_name(job_name) == self.team

    def find_refusal(self, method: str, scope: Scope, is_private: bool, job_name: str) -> str:
        """Return why the request is forbidden, or "" if it is allowed."""
        if self.is_viewer and method not in ("GET", "HEAD"):
            return f"the viewer token is read-only; {method} needs the cluster's token or a team's"
        if self.is_viewer and is_private:
            return "the response can hold secrets, so it needs the cluster's token or a team's"
        if self.team and scope == "cluster":
            return f"the request needs the cluster's token, not that of team {self.team!r}"
        if scope == "job" and not self.can_see(job_name):
            return f"the token of team {self.team!r} is only for jobs named {self.team}.NAME, not for {job_name!r}"
        return ""


CLUSTER_CALLER = Caller()


class Authenticator:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._viewer_credentials = derive_viewer_credentials(credentials)

    def find_caller(
        self, bearer_token: str, browser_tokens: Iterable[str], teams: Mapping[str, TeamRecord] | None
    ) -> Caller | None:
        """browser_tokens come from the URL and a cookie, and count only as viewer tokens.

        A standby has no teams. Its result for a team's token is not verified, and only allows forwarding the request.
        """
        if self._credentials.matches_token(bearer_token):
            return Caller(token=bearer_token)
        for index, token in enumerate([bearer_token, *browser_tokens]):
            if self._viewer_credentials.matches_token(token):
                return Caller(is_viewer=True, token=token)
            is_viewer, name = get_token_kind(token) == "team-viewer", parse_team_token(token)
            if name and name.team and (is_viewer or index == 0) and (teams is None or _is_valid(token, teams)):
                return Caller(name.team, is_viewer, token)
        return None


def _is_valid(token: str, teams: Mapping[str, TeamRecord]) -> bool:
    name = parse_team_token(token)
    stored = teams[name.team].tokens.get(name.token_id) if name and name.team in teams else None
    if stored is None or stored.revoked_at_s is not None:
        return False
    expected = stored.secrets.viewer_digest if get_token_kind(token) == "team-viewer" else stored.secrets.digest
    return hmac.compare_digest(compute_token_digest(token), expected)
