"""Decides which shards this coordinator runs. Leases serve liveness only: the manifest log fences.

A coordinator therefore keeps running its shards while it cannot reach the metadata store, and stops only
when it sees another coordinator's lease or manifest.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

import structlog

from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry, MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import (
    COORDINATOR_PREFIX,
    SHARD_PREFIX,
    CoordinatorRecord,
    ShardLease,
    decode_record,
    encode_record,
)
from streamscale.versions import PROTOCOL_VERSION

LEASE_TTL_S = 3.0
# A coordinator that already has its share leaves a free shard to the others for this long.
CLAIM_DELAY_S = 1.0
# An isolated coordinator leaves it for this long, unless all others are isolated too, as in a cluster without nodes.
ISOLATED_CLAIM_DELAY_S = 5.0
# A peer that runs a shard for this long without a lease is cut off from the metadata store, and gets no job changes.
UNLEASED_PEER_TIMEOUT_S = 15.0
# Moving a shard restarts its jobs, so it happens at most this often, and only while membership is stable.
REBALANCE_INTERVAL_S = 5.0
# The move waits at most this long for the shard's jobs to catch up, and for their rescales, which it would abort.
MAX_REBALANCE_DELAY_S = 60.0
_POLL_INTERVAL_S = 0.25

logger = structlog.get_logger()


class ShardLeases:
    """shards is a live view of all shards. on_change is called with the set of shards to run.

    get_isolation returns PeerStatus.is_isolated by coordinator ID, for this coordinator and the peers that it reaches.
    Only shards with jobs are balanced, since a coordinator that started after a deletion does not know the empty shard.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        coordinator_id: str,
        shards: Collection[str],
        on_change: Callable[[set[str]], None],
        is_run_by_peer: Callable[[str], bool],
        should_delay_move: Callable[[str], bool],
        get_isolation: Callable[[], dict[str, bool]],
        has_jobs: Callable[[str], bool],
        prepare_move: Callable[[str], Awaitable[None]],
    ) -> None:
        self._metadata = metadata
        self._coordinator_id = coordinator_id
        self._lease_value = encode_record(ShardLease(coordinator_id))
        self._shards = shards
        self._on_change = on_change
        self._is_run_by_peer = is_run_by_peer
        self._should_delay_move = should_delay_move
        self._get_isolation = get_isolation
        self._has_jobs = has_jobs
        self._prepare_move = prepare_move
        self._isolation: dict[str, bool] = {}  # of the registered coordinators among them
        self._changed = asyncio.Event()
        self._coordinators = PrefixMirror(metadata, COORDINATOR_PREFIX, self._handle_membership_change)
        self._leases = PrefixMirror(metadata, SHARD_PREFIX, lambda _key, _entry: self._changed.set())
        self._running: set[str] = set()
        self._revisions: dict[str, int] = {}  # of the keys written under the current lease
        self._overridden_values: dict[str, set[bytes]] = {}  # by adopted shard, until its lease is replaced
        self._free_since_s: dict[str, float] = {}
        self._unleased_since_s: dict[str, float] = {}  # by shard that a peer runs, while this coordinator could run it
        self._rebalance_at_s = 0.0
        self._lease: Lease | None = None

    def notify_new_shard(self) -> None:
        self._changed.set()

    def list_peer_addresses(self) -> list[str]:
        records = (decode_record(entry.value, CoordinatorRecord) for entry in self._coordinators.entries.values())
        return [record.address for record in records if record.coordinator_id != self._coordinator_id]

    def adopt_shards(self, failed_peer_id: str, shards: list[str]) -> None:
        """Run a failed peer's shards now, and replace their leases when possible."""
        # Until the peer's registration expires, the fair share is too low to keep them.
        self._rebalance_at_s = time.monotonic() + LEASE_TTL_S + REBALANCE_INTERVAL_S
        for shard in shards:
            # The mirror may lag, and show the failed peer's lease only later.
            self._overridden_values[shard] = {encode_record(ShardLease(failed_peer_id))}
            if entry := self._leases.entries.get(SHARD_PREFIX + shard):
                self._overridden_values[shard].add(entry.value)
            self._running.add(shard)
        self._on_change(self._running)
        self._changed.set()

    def may_restart_shard(self, shard: str) -> bool:
        """Return whether stop_shard would be followed at once by a new claim, at a time that suits the shard's jobs."""
        return bool(self._lease and self._lease.is_confirmed()) and not self._should_delay_move(shard)

    def stop_shard(self, shard: str) -> None:
        """Run shard again only after a write has confirmed that its lease is still this coordinator's."""
        self._running.discard(shard)
        self._revisions.pop(shard, None)
        self._overridden_values.pop(shard, None)
        self._on_change(self._running)

    async def run(self, address: str) -> None:
        """Register this coordinator at address, and hold its share of the shards."""
        record = CoordinatorRecord(self._coordinator_id, address, PROTOCOL_VERSION)
        try:
            await self._coordinators.start()
            await self._leases.start()
            claim_after_s = 0.0
            while True:
                try:
                    await self._hold_lease(await Lease.grant(self._metadata, LEASE_TTL_S), record, claim_after_s)
                except MetadataUnavailableError as error:
                    logger.warning("cannot obtain a coordinator lease", error=str(error))
                    await asyncio.sleep(_POLL_INTERVAL_S)
                # The other leases may have expired too: let their coordinators claim the same shards again.
                claim_after_s = 2 * CLAIM_DELAY_S
        finally:
            self._coordinators.close()
            self._leases.close()

    async def _hold_lease(self, lease: Lease, record: CoordinatorRecord, claim_after_s: float) -> None:
        self._lease, claim_at_s = lease, time.monotonic() + claim_after_s
        try:
            key = COORDINATOR_PREFIX + record.coordinator_id
            await self._metadata.put(key, encode_record(record), lease_id=lease.id)
            while not lease.lost.is_set():
                self._changed.clear()
                self._stop_lost_shards()
                self._update_isolation()
                with suppress(MetadataUnavailableError):
                    await self._claim_shards(lease, time.monotonic() >= claim_at_s)
                    await self._release_shards()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_INTERVAL_S):
                        await self._changed.wait()
            logger.warning("the coordinator lease expired", shards=sorted(self._running))
        finally:
            self._revisions.clear()
            self._unleased_since_s.clear()
            await lease.revoke()

    def _handle_membership_change(self, _key: str, _entry: Entry | None) -> None:
        self._postpone_rebalance()
        self._changed.set()

    def _update_isolation(self) -> None:
        isolation = {
            coordinator_id: is_isolated
            for coordinator_id, is_isolated in self._get_isolation().items()
            if COORDINATOR_PREFIX + coordinator_id in self._coordinators.entries
        }
        if isolation != self._isolation:
            self._isolation = isolation
            self._postpone_rebalance()

    def _postpone_rebalance(self) -> None:
        self._rebalance_at_s = max(self._rebalance_at_s, time.monotonic() + REBALANCE_INTERVAL_S)

    def _count_used_shards(self, shards: Collection[str]) -> int:
        return sum(map(self._has_jobs, shards))

    def _get_fair_share(self, coordinator_count: int) -> int:
        return math.ceil(self._count_used_shards(self._shards) / max(1, coordinator_count))

    def _exceeds_share(self, coordinator_count: int) -> bool:
        """The second condition keeps the deletion of one job from rolling back others."""
        exceeds_used_share = self._count_used_shards(self._revisions) > self._get_fair_share(coordinator_count)
        return exceeds_used_share and len(self._revisions) > math.ceil(len(self._shards) / coordinator_count)

    def _may_claim_shard(self, free_s: float) -> bool:
        registered_count = len(self._coordinators.entries)
        if self._isolation.get(self._coordinator_id) and sum(self._isolation.values()) < registered_count:
            return free_s > ISOLATED_CLAIM_DELAY_S
        is_below_share = self._count_used_shards(self._running) < self._get_fair_share(registered_count)
        return is_below_share or free_s > CLAIM_DELAY_S

    def _is_replaceable(self, shard: str, entry: Entry) -> bool:
        """A key can name this coordinator after a restart, or after a write that timed out and applied."""
        return entry.value == self._lease_value or entry.value in self._overridden_values.get(shard, ())

    def _stop_lost_shards(self) -> None:
        for shard in list(self._running):
            entry = self._leases.entries.get(SHARD_PREFIX + shard)
            if entry and not self._is_replaceable(shard, entry) and entry.revision > self._revisions.get(shard, 0):
                logger.warning("another coordinator holds the shard's lease", shard=shard)
                self.stop_shard(shard)

    async def _claim_shards(self, lease: Lease, may_add_shards: bool) -> None:
        unleased_since_s, self._unleased_since_s = self._unleased_since_s, {}
        for shard in sorted(set(self._shards) - self._revisions.keys()):
            entry = self._leases.entries.get(SHARD_PREFIX + shard)
            if entry is not None:
                self._free_since_s.pop(shard, None)
                should_claim = self._is_replaceable(shard, entry)
            elif self._is_run_by_peer(shard):
                # A slow metadata store can let a healthy coordinator's lease expire.
                self._free_since_s.pop(shard, None)
                should_claim = shard in self._running
                if lease.is_confirmed() and not self._isolation.get(self._coordinator_id):
                    since_s = self._unleased_since_s[shard] = unleased_since_s.get(shard, time.monotonic())
                    should_claim |= time.monotonic() - since_s > UNLEASED_PEER_TIMEOUT_S
            else:
                free_s = time.monotonic() - self._free_since_s.setdefault(shard, time.monotonic())
                should_claim = shard in self._running or (may_add_shards and self._may_claim_shard(free_s))
            if not should_claim:
                continue
            revision = await self._metadata.compare_and_swap(
                SHARD_PREFIX + shard, entry.revision if entry else ABSENT_REVISION, self._lease_value, lease_id=lease.id
            )
            if revision is not None:
                self._revisions[shard] = revision
                self._overridden_values.pop(shard, None)
                self._free_since_s.pop(shard, None)
                self._running.add(shard)
                self._on_change(self._running)

    async def _release_shards(self) -> None:
        """A registration shows only that a peer reaches the metadata store, so it is not enough to be given a shard."""
        if time.monotonic() < self._rebalance_at_s:
            return
        is_isolated = self._isolation.get(self._coordinator_id, False)
        if is_isolated and not all(self._isolation.values()):
            # A peer that reaches this coordinator would have adopted them by now.
            for shard, revision in list(self._revisions.items()):
                await self._release_shard(shard, revision)
        elif self._exceeds_share(max(1, list(self._isolation.values()).count(is_isolated))):
            shard, revision = max(item for item in self._revisions.items() if self._has_jobs(item[0]))
            if time.monotonic() >= self._rebalance_at_s + MAX_REBALANCE_DELAY_S or not self._should_delay_move(shard):
                await self._prepare_move(shard)
                await self._release_shard(shard, revision)

    async def _release_shard(self, shard: str, revision: int) -> None:
        self._postpone_rebalance()
        await self._metadata.delete(SHARD_PREFIX + shard, revision)
        logger.info("released a shard to another coordinator", shard=shard)
        self.stop_shard(shard)
