"""Answers the calls of `streamscale.cluster.agent_calls`."""

import asyncio

import msgspec

from streamscale.cluster.agent.packages import NodePackages
from streamscale.cluster.agent_calls import CALL_PREFIX, Call, CheckPackages, Reply, SetPackages
from streamscale.error_messages import get_error_message
from streamscale.transport.connection import Connection


class CallServer:
    def __init__(self, packages: NodePackages) -> None:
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
