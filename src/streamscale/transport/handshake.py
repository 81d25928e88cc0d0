"""Mutual proof that both ends of a connection hold the same token, which is never sent.

Each side sends the protocol version and a nonce, then an HMAC of its role and both nonces.
"""

import asyncio
import hmac
import secrets

from streamscale.transport.connection import Connection, ConnectionHandler

MAX_HANDSHAKE_FRAME_BYTES = 64
CREDENTIAL_MISMATCH = "the peer has a different cluster credential"
_GREETING = b"streamscale/1\n"
_TIMEOUT_S = 30.0


class Handshake:
    def __init__(self, token: str, is_server: bool, on_success: ConnectionHandler) -> None:
        self._key = token.encode()
        self._role, self._peer_role = (b"server", b"client") if is_server else (b"client", b"server")
        self._on_success = on_success
        self._greeting = _GREETING + secrets.token_bytes(16)
        self._expected_proof: bytes | None = None
        self._timer: asyncio.TimerHandle | None = None

    def send_greeting(self, connection: Connection) -> None:
        self._timer = asyncio.get_running_loop().call_later(_TIMEOUT_S, connection.abort, "the handshake timed out")
        connection.send([self._greeting])

    def handle_frame(self, connection: Connection, frame: bytearray) -> None:
        if self._expected_proof is None:
            self._handle_greeting(connection, bytes(frame))
        elif hmac.compare_digest(frame, self._expected_proof):
            self.cancel_timer()
            self._on_success(connection)
        else:
            # close() delivers this side's proof, from which the peer learns the cause.
            connection.close_reason = CREDENTIAL_MISMATCH
            connection.close()

    def cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _handle_greeting(self, connection: Connection, greeting: bytes) -> None:
        if not greeting.startswith(_GREETING) or len(greeting) != len(self._greeting):
            connection.abort(f"the peer does not speak protocol {_GREETING.decode().strip()}")
            return
        self._expected_proof = hmac.digest(self._key, self._peer_role + greeting + self._greeting, "sha256")
        connection.send([hmac.digest(self._key, self._role + self._greeting + greeting, "sha256")])
