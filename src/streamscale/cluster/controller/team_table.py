"""The leader's copy of all team records. Only leaders write them."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from streamscale.cluster.controller.election import Term
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry
from streamscale.cluster.records import decode_record, encode_record
from streamscale.cluster.team_api import TeamSettings, TokenSecrets
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.team_names import get_team_name

TEAM_PREFIX = "controller/teams/"
MAX_TOKEN_COUNT = 100  # of one team


class StoredToken(msgspec.Struct, frozen=True):
    secrets: TokenSecrets
    created_at_s: float
    revoked_at_s: float | None = None  # a revoked token stays, so that a delayed request cannot add it again


class TeamRecord(msgspec.Struct, frozen=True):
    settings: TeamSettings = TeamSettings()
    tokens: dict[str, StoredToken] = {}  # by ID, oldest first

    def add_token(self, token_id: str, secrets: TokenSecrets, now_s: float) -> "TeamRecord":
        if stored := self.tokens.get(token_id):
            if stored.secrets != secrets:
                raise InvalidInputError(f"another token has the ID {token_id!r}")
            return self
        revoked = sorted((each.revoked_at_s, key) for key, each in self.tokens.items() if each.revoked_at_s)
        if len(self.tokens) - len(revoked) >= MAX_TOKEN_COUNT:
            raise InvalidInputError(f"the team has {MAX_TOKEN_COUNT} tokens, which is the limit; revoke one first")
        forgotten_ids = {key for _, key in revoked[:-MAX_TOKEN_COUNT]}
        tokens = {key: each for key, each in self.tokens.items() if key not in forgotten_ids}
        return replace(self, tokens=tokens | {token_id: StoredToken(secrets, now_s)})

    def revoke_token(self, token_id: str, now_s: float) -> "TeamRecord":
        if (stored := self.tokens.get(token_id)) is None:
            raise NotFoundError(f"the team has no token {token_id!r}")
        return replace(
            self, tokens=self.tokens | {token_id: replace(stored, revoked_at_s=stored.revoked_at_s or now_s)}
        )


class TeamTable:
    def __init__(self, term: Term, tasks: asyncio.TaskGroup) -> None:
        self.records: dict[str, TeamRecord] = {}
        self.slot_quotas: dict[str, float] = {}  # replaced after a change, never modified
        self._term = term
        self._tasks = tasks
        self._revisions: dict[str, int] = {}
        self._lock = asyncio.Lock()

    async def load_records(self) -> None:
        for entry in await self._term.metadata.list_entries(TEAM_PREFIX):
            self._accept_entry(entry)

    def get_record(self, name: str) -> TeamRecord:
        if name not in self.records:
            raise NotFoundError(f"there is no team {name!r}; create it with `streamscale apply`")
        return self.records[name]

    def find_owner(self, job_name: str) -> str:
        """Return "" for a job of no team."""
        return name if (name := get_team_name(job_name)) in self.records else ""

    async def update_record(self, name: str, transform: Callable[[TeamRecord], TeamRecord]) -> None:
        """Create the team if necessary. A write that outlasts its request still reaches this copy."""
        if error := await asyncio.shield(self._tasks.create_task(self._write_record(name, transform))):
            raise error

    async def _write_record(self, name: str, transform: Callable[[TeamRecord], TeamRecord]) -> ValueError | None:
        """Return a refusal, because raising it would end the leader's task group."""
        async with self._lock:
            while True:
                try:
                    record = transform(self.records.get(name, TeamRecord()))
                except ValueError as error:
                    return error
                if record == self.records.get(name):
                    return None
                revision = self._revisions.pop(name, ABSENT_REVISION)
                if entry := await self._term.compare_and_swap(TEAM_PREFIX + name, revision, encode_record(record)):
                    self._accept_entry(entry)

    def _accept_entry(self, entry: Entry) -> None:
        name = entry.key.removeprefix(TEAM_PREFIX)
        self.records[name], self._revisions[name] = decode_record(entry.value, TeamRecord), entry.revision
        self.slot_quotas = {key: quota for key, each in self.records.items() if (quota := each.settings.slot_quota)}
