"""Keeps a role at the cluster version in the metadata store. See journal/rolling-upgrades.md."""

import asyncio
from contextlib import aclosing, suppress

import msgspec
import structlog

from streamscale import versions
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry, MetadataStore, MetadataUnavailableError
from streamscale.cluster.records import COORDINATOR_PREFIX, LEADER_KEY, NODE_PREFIX, STANDBY_PREFIX, decode_record
from streamscale.errors import InvalidInputError

CLUSTER_VERSION_KEY = "cluster-version"  # in decimal, so that every release can read it
_RETRY_DELAY_S = 0.5

logger = structlog.get_logger()


class _Registration(msgspec.Struct):
    protocol_version: int = 0


async def list_role_versions(metadata: MetadataStore) -> dict[str, int]:
    """Return the protocol version of each registered role, by its key. It is 0 for release 0.5 and earlier."""
    role_versions = {}
    for prefix in (LEADER_KEY, STANDBY_PREFIX, COORDINATOR_PREFIX, NODE_PREFIX):
        for entry in await metadata.list_entries(prefix):
            role_versions[entry.key] = 0
            with suppress(StoredFormatError):
                role_versions[entry.key] = decode_record(entry.value, _Registration).protocol_version
    return role_versions


async def join_cluster(metadata: MetadataStore) -> None:
    """Adopt the cluster version before this role registers or stores anything.

    Raise InvalidInputError if it is above this build's. Wait while roles run that are too old for this build.
    """
    await _adopt_version(metadata)
    logger.info(
        "joined the cluster", cluster_version=versions.get_cluster_version(), own_version=versions.PROTOCOL_VERSION
    )


async def _adopt_version(metadata: MetadataStore) -> None:
    logged_problem = ""
    while True:
        try:
            problem = await _try_join(metadata)
        except MetadataUnavailableError as error:
            problem = str(error)
        if problem is None:
            return
        if problem and problem != logged_problem:
            logger.warning("waiting to join the cluster", reason=(logged_problem := problem))
        await asyncio.sleep(_RETRY_DELAY_S if problem else 0)


async def follow_cluster_version(metadata: MetadataStore) -> None:
    """Run after join_cluster, until cancelled. Raise InvalidInputError if the cluster has gone on without this role."""
    async with aclosing(metadata.watch(CLUSTER_VERSION_KEY)) as stream:
        async for _ in stream:
            previous_version = versions.get_cluster_version()
            await _adopt_version(metadata)
            if (version := versions.get_cluster_version()) > previous_version:
                logger.info("the cluster version has increased", cluster_version=version)


async def _try_join(metadata: MetadataStore) -> str | None:
    """Return None after success, and else the reason to wait, which is empty after a conflict."""
    entry = await metadata.get(CLUSTER_VERSION_KEY)
    stored_version, version = _parse_version(entry), versions.get_cluster_version()
    if stored_version > versions.PROTOCOL_VERSION:
        raise InvalidInputError(
            f"the cluster has protocol version {stored_version}, and this release supports up to "
            f"{versions.PROTOCOL_VERSION}; install the release that the other roles run"
        )
    if stored_version >= version:
        versions.raise_cluster_version(stored_version)
        return None
    # The cluster is new, was stopped for an upgrade, or has had its metadata store restored.
    role_versions = await list_role_versions(metadata)
    if old_keys := sorted(key for key, each in role_versions.items() if each < version):
        return f"roles with a protocol version below {version} must stop first: {', '.join(old_keys[:10])}"
    if entry is None:
        version = min([versions.PROTOCOL_VERSION, *role_versions.values()])
    revision = entry.revision if entry else ABSENT_REVISION
    await metadata.compare_and_swap(CLUSTER_VERSION_KEY, revision, str(version).encode())
    return ""


def _parse_version(entry: Entry | None) -> int:
    if entry and not entry.value.isdigit():
        raise InvalidInputError(f"metadata key {CLUSTER_VERSION_KEY} holds {entry.value[:20]!r}; expected a number")
    return int(entry.value) if entry else 0
