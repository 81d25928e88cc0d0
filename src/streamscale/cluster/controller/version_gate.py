"""Raises the cluster version once every role runs the leader's protocol version. See journal/rolling-upgrades.md."""

import asyncio
import time

from streamscale import versions
from streamscale.cluster.cluster_version import CLUSTER_VERSION_KEY, list_role_versions
from streamscale.cluster.controller.election import Term
from streamscale.cluster.metadata.base import MetadataUnavailableError
from streamscale.cluster.records import COORDINATOR_PREFIX

# An old role that restarts, or whose lease a metadata outage has ended, registers again within this time.
CONFIRMATION_DELAY_S = 60.0
_CHECK_COUNT = 12  # in that time
_MAX_LISTED_ROLE_COUNT = 10


class VersionGate:
    def __init__(self, term: Term, is_held: bool) -> None:
        self.reason = ""  # why the cluster version is below the leader's protocol version
        self._term = term
        self._is_held = is_held

    async def run(self) -> None:
        blocked_at_s = time.monotonic()
        while versions.get_cluster_version() < versions.PROTOCOL_VERSION:
            try:
                obstacle = self._find_obstacle(await list_role_versions(self._term.metadata))
            except MetadataUnavailableError:
                obstacle = "The metadata store is unavailable."
            self.reason = obstacle or f"It increases once all roles have been upgraded for {CONFIRMATION_DELAY_S:g} s."
            if obstacle:
                blocked_at_s = time.monotonic()
            elif time.monotonic() - blocked_at_s >= CONFIRMATION_DELAY_S:
                entry = await self._term.read_entry(CLUSTER_VERSION_KEY)
                if entry and int(entry.value) < versions.PROTOCOL_VERSION:
                    await self._term.compare_and_swap(entry.key, entry.revision, b"%d" % versions.PROTOCOL_VERSION)
            await asyncio.sleep(CONFIRMATION_DELAY_S / _CHECK_COUNT)
        self.reason = ""

    def _find_obstacle(self, role_versions: dict[str, int]) -> str:
        if old_keys := sorted(key for key, version in role_versions.items() if version < versions.PROTOCOL_VERSION):
            return f"Roles not yet upgraded ({len(old_keys)}): {', '.join(old_keys[:_MAX_LISTED_ROLE_COUNT])}."
        if self._is_held:
            return "All roles are upgraded, and --hold-cluster-version keeps a downgrade possible."
        return "" if any(key.startswith(COORDINATOR_PREFIX) for key in role_versions) else "No coordinator is running."
