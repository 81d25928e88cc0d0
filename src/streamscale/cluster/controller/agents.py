"""The leader's calls to agents: it has them install jobs' packages, and checks a submission on them."""

import asyncio
from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import islice

from streamscale.cluster.agent_calls import Call, CheckPackages, Reply, SetPackages, call_agent
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import NODE_PREFIX, NodeRecord, decode_record
from streamscale.cluster.team_api import InstallationPendingError
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.submission.required_modules import find_missing_modules
from streamscale.submission.requirements import get_lock
from streamscale.transport.credentials import Credentials

ANNOUNCEMENT_INTERVAL_S = 1.0
_MAX_ANNOUNCEMENT_COUNT = 200  # in one interval
_SAMPLED_NODE_COUNT = 2  # for a job that has no nodes yet
# A wider job is checked on this many of its nodes. The others install once the new version is stored.
_MAX_CHECKED_NODE_COUNT = 256


class Agents:
    def __init__(self, table: JobTable, registrations: PrefixMirror, credentials: Credentials, is_local: bool) -> None:
        """With is_local, the nodes are processes of this Python installation."""
        self._table = table
        self._registrations = registrations
        self._credentials = credentials
        self._is_local = is_local

    async def call_nodes(self, node_ids: Iterable[str], call: Call) -> dict[str, Reply]:
        """Return the replies of the nodes that are reachable."""
        replies = {}

        async def call_node(node_id: str) -> None:
            if entry := self._registrations.entries.get(NODE_PREFIX + node_id):
                with suppress(OSError):
                    address = decode_record(entry.value, NodeRecord).address
                    replies[node_id] = await call_agent(address, self._credentials, call)

        await asyncio.gather(*map(call_node, node_ids))
        return dict(sorted(replies.items()))

    async def verify_packages(self, name: str, program: JobProgram, modules: Collection[str]) -> None:
        """Return if the nodes have the packages and modules of program. Without a node, only the client checks."""
        if not (lock := get_lock(program)) and not modules:
            return
        job = self._table.jobs.get(name)
        node_ids = sorted(job.get_node_ids() if job else ())[: _MAX_CHECKED_NODE_COUNT if lock else _SAMPLED_NODE_COUNT]
        node_ids = node_ids or [
            key.removeprefix(NODE_PREFIX) for key in islice(self._registrations.entries, _SAMPLED_NODE_COUNT)
        ]
        replies = await self.call_nodes(node_ids, CheckPackages(lock, sorted(modules)))
        locations = {f"node {node_id}": reply for node_id, reply in replies.items()}
        if not replies and self._is_local and not lock:
            locations["the cluster"] = Reply(
                missing_modules=await asyncio.to_thread(find_missing_modules, [*modules], [])
            )
        for location, reply in locations.items():
            if reply.error:
                raise InvalidInputError(f"{location}: {reply.error}")
            if reply.missing_modules:
                raise InvalidInputError(
                    f"the job imports {', '.join(reply.missing_modules)}, which {location} lacks; list it in "
                    "--requirements, or pass --exclude with its name if the job runs without it"
                )
        if pending_count := sum(reply.is_installing for reply in replies.values()):
            raise InstallationPendingError(f"{pending_count} nodes are installing the job's requirements")

    async def announce_packages(self) -> None:
        """Tell each agent which lock files the running jobs have, when it registers and when they change."""
        call, informed_revisions = SetPackages({}), dict[str, int]()
        while True:
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S)
            paths = self._table.lock_programs.paths
            if paths != call.program_paths:
                call, informed_revisions = SetPackages(dict(paths)), dict.fromkeys(self._registrations.entries, 0)
            elif not paths and all(informed_revisions.values()):
                continue
            entries = self._registrations.entries
            informed_revisions = {key: informed_revisions.get(key, 0) for key in entries}
            # The latest registrations come first, so that unreachable agents do not delay new ones.
            due = (key for key in reversed(entries) if informed_revisions[key] != entries[key].revision)
            revisions = {key: entries[key].revision for key in islice(due, _MAX_ANNOUNCEMENT_COUNT)}
            for node_id in await self.call_nodes([key.removeprefix(NODE_PREFIX) for key in revisions], call):
                informed_revisions[NODE_PREFIX + node_id] = revisions[NODE_PREFIX + node_id]
