"""The kinds of token. A derived token reveals nothing about the one that it comes from. See journal/teams.md."""

import hashlib
import hmac
import secrets
from typing import Literal, NamedTuple

TokenKind = Literal["cluster", "node", "worker", "team", "team-viewer"]

_PREFIX = "streamscale-"
_LIMITED_KINDS: tuple[TokenKind, ...] = ("node", "worker", "team", "team-viewer")


class TeamTokenName(NamedTuple):
    team: str
    token_id: str


def get_token_kind(token: str) -> TokenKind:
    """The cluster's token can be any text, and its viewer token looks like one."""
    return next((kind for kind in _LIMITED_KINDS if token.startswith(f"{_PREFIX}{kind}.")), "cluster")


def derive_peer_token(token: str) -> str:
    """Return the key of the handshake between processes. The API does not accept it."""
    return f"{_PREFIX}node.{_derive_secret(token, 'node')}" if get_token_kind(token) == "cluster" else token


def derive_worker_token(token: str, job_name: str) -> str:
    """Return a token that only the workers of one job accept."""
    return f"{_PREFIX}worker.{_derive_secret(derive_peer_token(token), f'worker {job_name}')}"


def derive_viewer_token(token: str) -> str:
    """Return a token that allows only GET requests, for the jobs that token can see."""
    secret = _derive_secret(token, "viewer")[:32]
    name = parse_team_token(token)
    return f"{_PREFIX}team-viewer.{name.team}.{name.token_id}.{secret}" if name else secret


def create_team_token(team: str) -> tuple[str, str]:
    """Return the token's ID and the token."""
    token_id = secrets.token_hex(6)
    return token_id, f"{_PREFIX}team.{team}.{token_id}.{secrets.token_hex(32)}"


def parse_team_token(token: str) -> TeamTokenName | None:
    """Return None unless token has the form of a team's token, or of its viewer token."""
    parts = token.split(".")
    is_team_token = get_token_kind(token) in ("team", "team-viewer") and len(parts) == 4 and token.isascii()
    return TeamTokenName(parts[1], parts[2]) if is_team_token else None


def compute_token_digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def _derive_secret(token: str, purpose: str) -> str:
    return hmac.digest(token.encode(), f"streamscale {purpose}".encode(), "sha256").hex()
