"""Detects the failure of other coordinators directly, so that a takeover waits neither for a lease nor for etcd."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import closing, suppress

import msgspec

from streamscale.cluster.node_protocol import PeerHello, PeerStatus
from streamscale.cluster.reconnection import keep_connected
from streamscale.transport.connection import Connection
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import connect
from streamscale.transport.reachability import is_reachable

SILENCE_TIMEOUT_S = 3.0
# A peer that is only busy still has a kernel that answers, so a lost host is detected before the timeout.
_HOST_PROBE_DELAY_S = 0.4
_DIAL_INTERVAL_S = 0.25
_CHECK_INTERVAL_S = 0.1
# Consecutive statuses, 0.1 s apart. Two coordinators notice a common outage within less than that time.
ISOLATED_STATUS_COUNT = 12


class PeerMonitor:
    """A peer has failed if its connection breaks, or if it is isolated while this coordinator is not.

    on_failure gets its last status and the working peers' zones by ID, and returns whether its shards were adopted.
    """

    def __init__(
        self, credentials: Credentials, on_failure: Callable[[PeerStatus, dict[str, str]], Awaitable[bool]]
    ) -> None:
        self.is_isolated = False  # this coordinator's PeerStatus.is_isolated
        self._credentials = credentials
        self._on_failure = on_failure
        self._statuses: dict[str, PeerStatus] = {}  # by address

    def is_run_by_peer(self, shard: str) -> bool:
        return any(shard in status.shards and not status.is_isolated for status in self._statuses.values())

    def get_isolation(self, own_id: str) -> dict[str, bool]:
        """Return PeerStatus.is_isolated by coordinator ID, for this coordinator and its connected peers."""
        peers = {status.coordinator_id: status.is_isolated for status in self._statuses.values()}
        return peers | {own_id: self.is_isolated}

    def list_standby_shards(self, own_id: str, own_zone: str) -> set[str]:
        zones = self._list_working_peers() | {own_id: own_zone}
        return {
            shard
            for status in self._statuses.values()
            for shard in status.select_adopted_shards(own_id, zones)
            if shard in status.large_shards
        }

    async def run(self, list_addresses: Callable[[], Iterable[str]]) -> None:
        await keep_connected(list_addresses, self._watch_peer, _DIAL_INTERVAL_S)

    def _list_working_peers(self) -> dict[str, str]:
        return {status.coordinator_id: status.zone for status in self._statuses.values() if not status.is_isolated}

    async def _watch_peer(self, address: str) -> None:
        silence_s, isolated_count, is_adopted = 0.0, 0, False

        def handle_frame(_connection: Connection, frame: bytearray) -> None:
            nonlocal silence_s, isolated_count, is_adopted
            status = self._statuses[address] = msgspec.msgpack.decode(frame, type=PeerStatus)
            silence_s, is_adopted = 0.0, is_adopted and status.is_isolated and bool(status.shards)
            isolated_count = isolated_count + 1 if status.is_isolated and status.shards and not self.is_isolated else 0

        with (
            suppress(OSError),
            closing(await connect(address, self._credentials, handle_frame, lambda _: None)) as peer,
        ):
            peer.send([msgspec.msgpack.encode(PeerHello())])
            # Counting sleeps instead of reading a clock leaves out this process's own stalls.
            while not peer.is_closed and silence_s < SILENCE_TIMEOUT_S:
                interval = asyncio.create_task(asyncio.sleep(_CHECK_INTERVAL_S))
                is_lost = silence_s >= _HOST_PROBE_DELAY_S and await _is_host_lost(address)
                await interval
                silence_s += _CHECK_INTERVAL_S
                if is_lost and silence_s > _HOST_PROBE_DELAY_S:  # A frame during the probe has reset silence_s.
                    break
                if isolated_count >= ISOLATED_STATUS_COUNT and not is_adopted:
                    isolated_count = 0
                    is_adopted = await self._on_failure(self._statuses[address], self._list_working_peers())
        if status := self._statuses.pop(address, None):
            await self._on_failure(status, self._list_working_peers())


async def _is_host_lost(address: str) -> bool:
    with suppress(OSError):
        return not await is_reachable(address)
    return False
