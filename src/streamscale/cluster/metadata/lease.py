"""A lease that renews itself. Leases serve liveness only: safety comes from conditional writes."""

import asyncio
import time
from contextlib import suppress
from typing import Self

from streamscale.cluster.metadata.base import MetadataStore, MetadataUnavailableError

_RENEWALS_PER_TTL = 4
_RETRY_DELAY_S = 0.1
_REVOKE_TIMEOUT_S = 1.0


class Lease:
    """`lost` is set once the store confirms that the lease has ended. An outage alone does not set it."""

    def __init__(self, store: MetadataStore, lease_id: int, ttl_s: float, requested_at_s: float) -> None:
        self.id = lease_id
        self.lost = asyncio.Event()
        self._store = store
        self._ttl_s = ttl_s
        self._renewed_at_s = requested_at_s
        self._task = asyncio.create_task(self._renew_periodically())

    @classmethod
    async def grant(cls, store: MetadataStore, ttl_s: float) -> Self:
        requested_at_s = time.monotonic()
        return cls(store, await store.grant_lease(ttl_s), ttl_s, requested_at_s)

    def is_confirmed(self) -> bool:
        """Return whether the latest renewal is so recent that the lease cannot have expired."""
        return not self.lost.is_set() and time.monotonic() < self._renewed_at_s + self._ttl_s

    async def revoke(self) -> None:
        """Delete the lease's keys now. If the store is unavailable, they expire instead."""
        self._task.cancel()
        self.lost.set()
        with suppress(MetadataUnavailableError, TimeoutError):
            await asyncio.wait_for(self._store.revoke_lease(self.id), _REVOKE_TIMEOUT_S)

    async def _renew_periodically(self) -> None:
        while not self.lost.is_set():
            due_s = self._renewed_at_s + self._ttl_s / _RENEWALS_PER_TTL
            await asyncio.sleep(max(_RETRY_DELAY_S, due_s - time.monotonic()))
            request_s = time.monotonic()
            with suppress(MetadataUnavailableError):
                if not await self._store.renew_lease(self.id):
                    self.lost.set()
                self._renewed_at_s = request_s
