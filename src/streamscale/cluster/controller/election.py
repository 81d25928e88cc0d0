"""Leader election, and the metadata writes that only the leader may make."""

import asyncio
from contextlib import suppress

import msgspec

from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry, MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.records import LEADER_KEY, STANDBY_PREFIX, decode_record, encode_record
from streamscale.versions import PROTOCOL_VERSION

LEASE_TTL_S = 4.0
POLL_INTERVAL_S = 0.25
# One cycle can plan thousands of writes. Sent at once, they time out together with the lease's renewal.
MAX_CONCURRENT_WRITES = 32


class LeaderRecord(msgspec.Struct, frozen=True):
    controller_id: str
    url: str
    lease_id: int
    protocol_version: int = 0


class LeadershipLostError(Exception):
    pass


class Term:
    """One controller's leadership. Each write is conditional on the leader key, which fences a deposed leader."""

    def __init__(self, metadata: MetadataStore, lease: Lease, revision: int) -> None:
        self.metadata = metadata
        self.lease = lease
        self.revision = revision
        self._write_permits = asyncio.Semaphore(MAX_CONCURRENT_WRITES)

    async def read_entry(self, key: str) -> Entry | None:
        while True:
            with suppress(MetadataUnavailableError):
                return await self.metadata.get(key)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> Entry | None:
        """Return the key's entry once the outcome is definite, whether or not the write applied.

        A write that timed out may still apply, so it is repeated until it succeeds or conflicts. After
        either, no earlier copy can apply, and the entry that is read back shows whether one did.
        """
        while True:
            try:
                guards = {LEADER_KEY: self.revision}
                async with self._write_permits:
                    revision = await self.metadata.compare_and_swap(key, expected_revision, value, guards=guards)
            except MetadataUnavailableError:
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            if revision is not None:
                return Entry(key, value, revision)
            leader = await self.read_entry(LEADER_KEY)
            if leader is None or leader.revision != self.revision:
                self.lease.lost.set()
                raise LeadershipLostError("this controller is no longer the leader")
            return await self.read_entry(key)

    async def put_record(self, key: str, expected_revision: int, record: msgspec.Struct) -> int:
        """Write a record that only leaders write, and return its revision. expected_revision may be out of date."""
        value = encode_record(record)
        while (entry := await self.compare_and_swap(key, expected_revision, value)) is None or entry.value != value:
            expected_revision = entry.revision if entry else ABSENT_REVISION
        return entry.revision


class Election:
    def __init__(self, metadata: MetadataStore, controller_id: str) -> None:
        self.leader: LeaderRecord | None = None  # the last one seen
        self.has_unreachable_standby = False  # probed only while this leader's lease is unconfirmed
        self._metadata = metadata
        self.controller_id = controller_id
        self._leader_lease: Lease | None = None
        self._standby_lease: Lease | None = None

    def has_confirmed_lease(self) -> bool:
        """Return whether this controller is elected, and no other one can have been since."""
        return self._leader_lease is not None and self._leader_lease.is_confirmed()

    async def acquire_leadership(self, url: str) -> Term:
        """Wait until this controller, whose API is at url, is the leader."""
        try:
            term = await self._wait_for_term(url)
            self._leader_lease = term.lease
            return term
        finally:
            if lease := self._standby_lease:
                self._standby_lease = None
                await lease.revoke()

    async def _wait_for_term(self, url: str) -> Term:
        while True:
            with suppress(MetadataUnavailableError):
                entry = await self._metadata.get(LEADER_KEY)
                self.leader = decode_record(entry.value, LeaderRecord) if entry else None
                if entry is None and (term := await self._create_leader_key(url)):
                    return term
                if self._standby_lease is None or self._standby_lease.lost.is_set():
                    await self._register_standby(url)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _register_standby(self, url: str) -> None:
        lease = self._standby_lease = await Lease.grant(self._metadata, LEASE_TTL_S)
        value = encode_record(LeaderRecord(self.controller_id, url, lease.id, PROTOCOL_VERSION))
        try:
            await self._metadata.put(STANDBY_PREFIX + self.controller_id, value, lease_id=lease.id)
        except MetadataUnavailableError:
            await lease.revoke()
            raise

    async def _create_leader_key(self, url: str) -> Term | None:
        lease, revision = await Lease.grant(self._metadata, LEASE_TTL_S), None
        try:
            value = encode_record(LeaderRecord(self.controller_id, url, lease.id, PROTOCOL_VERSION))
            revision = await self._metadata.compare_and_swap(LEADER_KEY, ABSENT_REVISION, value, lease_id=lease.id)
        finally:
            if revision is None:
                await lease.revoke()
        return None if revision is None else Term(self._metadata, lease, revision)
