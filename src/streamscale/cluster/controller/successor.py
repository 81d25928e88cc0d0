"""Ends the term of a leader that cannot reach the metadata store, once another controller has been elected."""

import asyncio
from contextlib import closing, suppress
from urllib.parse import urlsplit

import msgspec
from aiohttp import ClientError, ClientSession, ClientTimeout

from streamscale.cluster.api import Health
from streamscale.cluster.controller.election import POLL_INTERVAL_S, Election, LeaderRecord, Term
from streamscale.cluster.metadata.base import Entry
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import STANDBY_PREFIX, decode_record
from streamscale.errors import InvalidInputError
from streamscale.transport.credentials import Credentials

_PROBE_TIMEOUT_S = 2.0


async def wait_for_end_of_term(election: Election, term: Term, credentials: Credentials) -> None:
    """An unconfirmed lease alone does not end term: in an outage for all controllers, its leader still serves reads."""
    standbys: dict[str, LeaderRecord] = {}  # by URL. They stay listed, since a registration also ends with an election.
    candidate_urls: dict[str, str] = {}  # by key. A standby that left while the lease was confirmed was not elected.

    def add_standby(key: str, entry: Entry | None) -> None:
        if entry and (record := decode_record(entry.value, LeaderRecord)).controller_id != election.controller_id:
            standbys[record.url], candidate_urls[key] = record, record.url

    async def probe_standbys() -> None:
        with closing(PrefixMirror(term.metadata, STANDBY_PREFIX, add_standby)) as mirror:
            await mirror.start()
            while True:
                if term.lease.is_confirmed():
                    election.has_unreachable_standby = False
                    for key in candidate_urls.keys() - mirror.entries.keys():
                        del candidate_urls[key]
                else:
                    reachable_urls = await asyncio.gather(*map(probe_standby, standbys.values()))
                    election.has_unreachable_standby = not set(candidate_urls.values()).issubset(reachable_urls)
                await asyncio.sleep(POLL_INTERVAL_S)

    async def probe_standby(standby: LeaderRecord) -> str | None:
        """Return the URL of standby if it answers."""
        health = await _fetch_health(standby, credentials)
        if health and health.has_confirmed_lease and not term.lease.is_confirmed():
            election.leader = standby
            term.lease.lost.set()
        return standby.url if health else None

    async with asyncio.TaskGroup() as tasks:
        probes = tasks.create_task(probe_standbys())
        await term.lease.lost.wait()
        probes.cancel()


async def _fetch_health(controller: LeaderRecord, credentials: Credentials) -> Health | None:
    """Return None if controller does not answer at its URL."""
    with suppress(ClientError, TimeoutError, InvalidInputError, msgspec.DecodeError):
        tls_context = credentials.get_client_context(urlsplit(controller.url).hostname or "") or True
        async with (
            ClientSession(timeout=ClientTimeout(total=_PROBE_TIMEOUT_S)) as session,
            session.get(f"{controller.url}/healthz", ssl=tls_context, allow_redirects=False) as response,
        ):
            health = msgspec.json.decode(await response.read(), type=Health)
            return health if health.controller_id == controller.controller_id else None
    return None
