"""The calls that a controller makes to an agent's port, other than a release. Each has a connection of its own."""

import asyncio
from contextlib import closing

import msgspec

from streamscale.protocol.profiles import Profile, ProfileRequest
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import connect

CALL_PREFIX = b"C"  # No MessagePack map or array starts with it.
MAX_CALL_BYTES = 8 << 20
# An agent answers within this time. It and the connection's time fit the timeout of an API request.
MAX_CALL_DURATION_S = 2.0
_TIMEOUT_S = MAX_CALL_DURATION_S + 1.0


class SetPackages(msgspec.Struct, tag=True):
    """Install these in the background, and remove the others once no worker needs them."""

    program_paths: dict[str, str]  # by the digest of a lock file: a program in the store that has it


class CheckPackages(msgspec.Struct, tag=True):
    """Install lock, which may be empty, and find modules."""

    lock: bytes
    modules: list[str]


class ProfileWorkers(msgspec.Struct, tag=True):
    job: str
    request: ProfileRequest


class Reply(msgspec.Struct, omit_defaults=True):
    error: str = ""
    is_installing: bool = False
    missing_modules: list[str] = []
    profile: Profile | None = None


Call = SetPackages | CheckPackages | ProfileWorkers


async def call_agent(address: str, credentials: Credentials, call: Call) -> Reply:
    """Raise OSError if the agent is unreachable."""
    reply = await send_request(address, credentials, CALL_PREFIX + msgspec.msgpack.encode(call))
    return msgspec.msgpack.decode(reply, type=Reply)


async def send_request(address: str, credentials: Credentials, request: bytes) -> bytearray:
    """Send one frame to an agent's port, and return the frame that answers it. Raise OSError if there is none."""
    frames: asyncio.Queue[bytearray | None] = asyncio.Queue()
    async with asyncio.timeout(_TIMEOUT_S):
        connection = await connect(
            address, credentials, lambda _, frame: frames.put_nowait(frame), lambda _: frames.put_nowait(None)
        )
        with closing(connection):
            connection.send([request])
            reply = await frames.get()
    if reply is None:
        raise ConnectionError(f"the agent at {address} did not reply")
    return reply
