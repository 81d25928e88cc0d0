"""Answers the calls of `streamscale.cluster.agent_calls`."""

import asyncio
from contextlib import closing, suppress

import msgspec

from streamscale.cluster.agent.node import Node
from streamscale.cluster.agent.packages import NodePackages
from streamscale.cluster.agent_calls import (
    CALL_PREFIX,
    MAX_CALL_DURATION_S,
    Call,
    CheckPackages,
    ProfileWorkers,
    Reply,
    SetPackages,
)
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.error_messages import get_error_message
from streamscale.protocol.profiles import PROFILE_PREFIX, Profile, ProfileRequest, merge_profiles
from streamscale.transport.connection import Connection
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import derive_worker_token


class CallServer:
    def __init__(self, packages: NodePackages, node: Node, credentials: Credentials) -> None:
        self._node = node
        self._credentials = credentials
        self._packages = packages
        self._tasks: set[asyncio.Task[None]] = set()

    def handle_frame(self, connection: Connection, frame: bytearray) -> None:
        call = msgspec.msgpack.decode(frame[len(CALL_PREFIX) :], type=Call)
        self._tasks.add(task := asyncio.create_task(self._send_reply(connection, call)))
        task.add_done_callback(self._tasks.discard)

    async def _send_reply(self, connection: Connection, call: Call) -> None:
        try:
            reply = await self._run_call(call)
        except Exception as error:
            reply = Reply(get_error_message(error))
        connection.send([msgspec.msgpack.encode(reply)])
        connection.close()

    async def _run_call(self, call: Call) -> Reply:
        match call:
            case SetPackages(program_paths):
                self._packages.set_programs(program_paths)
                return Reply()
            case CheckPackages():
                return await self._packages.check_packages(call)
            case ProfileWorkers(job, request):
                credentials = Credentials(derive_worker_token(self._credentials.token, job), self._credentials.tls)
                addresses = self._node.list_worker_addresses(job)
                profiles = await asyncio.gather(*(_profile_worker(each, credentials, request) for each in addresses))
                return Reply(profile=merge_profiles(profiles))


async def _profile_worker(address: str, credentials: Credentials, request: ProfileRequest) -> Profile:
    """Return an empty profile if the worker exits, or does not answer in time."""
    frames: asyncio.Queue[bytearray | None] = asyncio.Queue()
    with suppress(OSError):
        async with asyncio.timeout(MAX_CALL_DURATION_S):
            connection = await PeerNetwork(credentials, lambda _: None).connect_for_requests(
                address, lambda _, frame: frames.put_nowait(frame), lambda _: frames.put_nowait(None)
            )
            with closing(connection):
                connection.send([PROFILE_PREFIX, msgspec.msgpack.encode(request)])
                if reply := await frames.get():
                    return msgspec.msgpack.decode(reply, type=Profile)
    return Profile()
