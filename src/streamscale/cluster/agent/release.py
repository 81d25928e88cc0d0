"""The exchange in which a controller releases a node.

Only the agent can tell, without a race against a coordinator's reservation, that its node is empty.
"""

from collections.abc import Callable

import msgspec

from streamscale.cluster.agent_calls import CALL_PREFIX, MAX_CALL_BYTES, send_request
from streamscale.transport.connection import Connection, FrameHandler
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import Listener, listen


class _Request(msgspec.Struct):
    node_id: str
    is_released: bool


async def request_release(address: str, credentials: Credentials, node_id: str) -> bool:
    """Return True if the node has no workers; it then refuses new ones. Raise OSError if it is unreachable."""
    return await _send_request(address, credentials, _Request(node_id, is_released=True))


async def cancel_release(address: str, credentials: Credentials, node_id: str) -> None:
    """Make a released node accept workers again. Raise OSError if it is unreachable."""
    await _send_request(address, credentials, _Request(node_id, is_released=False))


async def serve_release_requests(
    credentials: Credentials,
    host: str,
    node_id: str,
    set_released: Callable[[bool], bool],
    port: int = 0,
    handle_call: FrameHandler = lambda connection, _: connection.close(),
) -> Listener:
    def handle_request(connection: Connection, frame: bytearray) -> None:
        if frame.startswith(CALL_PREFIX):
            handle_call(connection, frame)
            return
        request = msgspec.msgpack.decode(frame, type=_Request)
        if request.node_id == node_id:  # The address may have belonged to another node before.
            connection.send([msgspec.msgpack.encode(set_released(request.is_released))])
        connection.close()

    return await listen(
        credentials, handle_request, lambda _: None, host=host, port=port, max_frame_bytes=MAX_CALL_BYTES
    )


async def _send_request(address: str, credentials: Credentials, request: _Request) -> bool:
    return msgspec.msgpack.decode(await send_request(address, credentials, msgspec.msgpack.encode(request)), type=bool)
