"""A connection that carries frames: a little-endian uint32 length, then that many bytes.

Open one with `streamscale.transport.endpoints`. Use it only from its event loop's thread.
"""

import asyncio
import socket
import struct
import threading
from collections.abc import Callable, Sequence
from typing import cast

from streamscale.buffers import Buffer, count_bytes

MAX_FRAME_BYTES = 256 << 20
_LENGTH = struct.Struct("<I")
_READ_BUFFER_BYTES = 128 << 10
_MIN_DIRECT_READ_BYTES = 16 << 10

# The handler owns the frame, which is writable and aligned for any NumPy type. If it raises, the connection closes.
FrameHandler = Callable[["Connection", bytearray], None]
ConnectionHandler = Callable[["Connection"], None]


class FrameTooLargeError(ValueError):
    pass


class _ThreadState(threading.local):
    """All connections of an event loop read into one buffer, so an idle connection holds none."""

    read_buffer: memoryview | None = None

    def get_read_buffer(self) -> memoryview:
        if self.read_buffer is None:
            self.read_buffer = memoryview(bytearray(_READ_BUFFER_BYTES))
        return self.read_buffer


_thread_state = _ThreadState()


class Connection(asyncio.BufferedProtocol):
    """on_frame runs for each frame in order. on_close runs once, whichever side closes. Both can be replaced."""

    def __init__(
        self,
        on_open: ConnectionHandler | None,
        on_frame: FrameHandler,
        on_close: ConnectionHandler,
        max_frame_bytes: int,
    ) -> None:
        self.on_frame = on_frame
        self.on_close = on_close
        self.max_frame_bytes = max_frame_bytes
        self.is_closed = False
        self.close_reason = ""
        self.transport: asyncio.Transport
        self._on_open = on_open
        self._read_buffer = _thread_state.get_read_buffer()
        self._partial_length = b""
        self._partial_frame: bytearray | None = None
        self._missing_bytes = 0

    def send(self, buffers: Sequence[Buffer]) -> None:
        """Queue the concatenation of buffers as one frame. Never blocks; does nothing once closed.

        The buffers must be contiguous, and are not copied: do not modify them afterwards.
        """
        size_bytes = count_bytes(buffers)
        if size_bytes > self.max_frame_bytes:
            raise FrameTooLargeError(f"a frame of {size_bytes} bytes exceeds the limit of {self.max_frame_bytes}")
        if self.is_closed:
            return
        chunks: list[Buffer] = [_LENGTH.pack(size_bytes)]
        for buffer in buffers:
            if not isinstance(buffer, memoryview):
                chunks.append(buffer)
            elif buffer.nbytes:
                chunks.append(buffer.cast("B"))
        self._write_chunks(chunks)

    def get_buffered_bytes(self) -> int:
        """Return the bytes queued by send that the kernel has not accepted yet."""
        return 0 if self.transport.is_closing() else self.transport.get_write_buffer_size()

    def close(self) -> None:
        """Stop receiving, and close after the queued frames are sent."""
        self._shut_down("closed locally", self.transport.close)

    def abort(self, reason: str = "aborted locally") -> None:
        """Close at once and discard the queued frames."""
        self._shut_down(reason, self.transport.abort)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._on_open:
            self._on_open(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._partial_frame = None
        self._report_close(repr(exc) if exc else "closed by the peer")

    def eof_received(self) -> bool:
        return False

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._partial_frame is not None and self._missing_bytes >= _MIN_DIRECT_READ_BYTES:
            return memoryview(self._partial_frame)[-self._missing_bytes :]
        return self._read_buffer[len(self._partial_length) :]

    def buffer_updated(self, nbytes: int) -> None:
        frame = self._partial_frame
        if frame is None:
            self._read_buffer[: len(self._partial_length)] = self._partial_length
            self._parse_frames(0, len(self._partial_length) + nbytes)
            return
        consumed_bytes = min(nbytes, self._missing_bytes)
        if self._missing_bytes < _MIN_DIRECT_READ_BYTES:
            offset = len(frame) - self._missing_bytes
            memoryview(frame)[offset : offset + consumed_bytes] = self._read_buffer[:consumed_bytes]
        self._missing_bytes -= consumed_bytes
        if not self._missing_bytes:
            self._partial_frame = None
            self._deliver_frame(frame)
            self._parse_frames(consumed_bytes, nbytes)

    def _parse_frames(self, offset: int, end: int) -> None:
        data = self._read_buffer
        self._partial_length = b""
        while end - offset >= _LENGTH.size:
            (size_bytes,) = _LENGTH.unpack_from(data, offset)
            offset += _LENGTH.size
            if size_bytes > self.max_frame_bytes:
                self.abort(f"received a frame of {size_bytes} bytes; the limit is {self.max_frame_bytes}")
                return
            if offset + size_bytes > end:
                self._partial_frame = bytearray(size_bytes)
                memoryview(self._partial_frame)[: end - offset] = data[offset:end]
                self._missing_bytes = offset + size_bytes - end
                return
            self._deliver_frame(bytearray(data[offset : offset + size_bytes]))
            offset += size_bytes
        self._partial_length = bytes(data[offset:end])

    def _deliver_frame(self, frame: bytearray) -> None:
        if self.is_closed:
            return
        try:
            self.on_frame(self, frame)
        except Exception as error:
            self.abort(f"the frame handler raised {error!r}")
            asyncio.get_running_loop().call_exception_handler({"message": "frame handler failed", "exception": error})

    def _write_chunks(self, chunks: list[Buffer]) -> None:
        if not self.transport.is_closing():
            self.transport.writelines(chunks)

    def _shut_down(self, reason: str, close_transport: Callable[[], None]) -> None:
        self.is_closed = True
        self.close_reason = self.close_reason or reason
        close_transport()

    def _report_close(self, reason: str) -> None:
        self.is_closed = True
        self.close_reason = self.close_reason or reason
        self.on_close(self)


def read_frame_blocking(local_socket: socket.socket) -> bytes:
    """Read exactly one frame from a blocking socket that no Connection has adopted yet."""
    (size_bytes,) = _LENGTH.unpack(_receive_exactly(local_socket, _LENGTH.size))
    return _receive_exactly(local_socket, size_bytes)


def _receive_exactly(local_socket: socket.socket, size_bytes: int) -> bytes:
    data = b""
    while len(data) < size_bytes:
        chunk = local_socket.recv(size_bytes - len(data), socket.MSG_WAITALL)
        if not chunk:
            raise ConnectionError("the socket was closed by the peer")
        data += chunk
    return data
