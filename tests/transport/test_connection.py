import asyncio
import random
import socket
import ssl
import struct

import numpy as np
import pytest

from streamscale.errors import InvalidInputError
from streamscale.transport.addresses import parse_address
from streamscale.transport.certificates import create_certificates
from streamscale.transport.connection import MAX_FRAME_BYTES, Connection, FrameTooLargeError
from streamscale.transport.credentials import Credentials, create_credentials, load_credentials
from streamscale.transport.endpoints import AuthenticationError, adopt_socket, connect, listen
from tests.support.waiting import wait_until_async

CREDENTIALS = Credentials("0123456789abcdef")


class Recorder:
    def __init__(self, echoes=False):
        self.echoes = echoes
        self.frames = []
        self.close_reasons = []
        self.handlers = (self.record_frame, lambda connection: self.close_reasons.append(connection.close_reason))

    def record_frame(self, connection, frame):
        self.frames.append(frame)
        if self.echoes:
            connection.send([frame])


def generate_frames(generator, count):
    return [generator.randbytes(generator.choice([0, 1, 3, 100, 16_383, 16_385, 300_000])) for _ in range(count)]


@pytest.mark.parametrize("seed", range(20))
def test_frames_survive_any_split_of_the_stream(seed):
    generator = random.Random(seed)
    frames = generate_frames(generator, 30)
    stream = memoryview(b"".join(struct.pack("<I", len(frame)) + frame for frame in frames))
    recorder = Recorder()
    connection = Connection(None, *recorder.handlers, MAX_FRAME_BYTES)
    while stream:
        buffer = connection.get_buffer(-1)
        size = min(len(buffer), len(stream), generator.choice([1, 2, 5, 104, 16_384, 1 << 20]))
        buffer[:size], stream = stream[:size], stream[size:]
        connection.buffer_updated(size)
    assert recorder.frames == frames


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_frames_are_echoed_in_order(tmp_path, uses_tls):
    credentials = create_certificates(tmp_path) if uses_tls else CREDENTIALS
    server, client = Recorder(echoes=True), Recorder()
    listener = await listen(credentials, *server.handlers)
    connection = await connect(listener.address, credentials, *client.handlers)
    assert (connection.transport.get_extra_info("ssl_object") is not None) == uses_tls
    frames = generate_frames(random.Random(0), 100)
    for frame in frames:
        connection.send([frame[:2], memoryview(frame)[2:]])
    column = np.arange(2_000_000)
    connection.send([column.data])
    await wait_until_async(lambda: len(client.frames) == 101)
    assert client.frames == [*frames, column.tobytes()]
    listener.close()
    await wait_until_async(lambda: client.close_reasons and server.close_reasons)


async def test_close_delivers_queued_frames():
    sender, receiver = Recorder(), Recorder()
    left, right = socket.socketpair()
    connection = await adopt_socket(left, *sender.handlers)
    await adopt_socket(right, *receiver.handlers)
    connection.send([bytes(8 << 20)])
    connection.close()
    connection.send([b"after close"])
    await wait_until_async(lambda: receiver.close_reasons)
    assert [len(frame) for frame in receiver.frames] == [8 << 20]


async def test_wrong_token_reaches_no_handler():
    recorder = Recorder()
    listener = await listen(CREDENTIALS, *recorder.handlers)
    with pytest.raises(AuthenticationError, match="different cluster credential"):
        await connect(listener.address, Credentials("another cluster's token"), *recorder.handlers)
    assert recorder.frames == recorder.close_reasons == []
    listener.close()


@pytest.mark.parametrize("request_bytes", [b"GET / HTTP/1.1\r\n\r\n", struct.pack("<I", 5) + b"hello"])
async def test_client_without_a_handshake_is_disconnected(request_bytes):
    server = Recorder()
    listener = await listen(CREDENTIALS, *server.handlers)
    reader, writer = await asyncio.open_connection(*parse_address(listener.address))
    writer.write(request_bytes)
    assert CREDENTIALS.token.encode() not in await reader.read()
    assert server.frames == []
    writer.close()
    listener.close()


async def test_certificate_of_another_cluster_is_refused(tmp_path):
    trusted, untrusted = create_certificates(tmp_path / "trusted"), create_certificates(tmp_path / "untrusted")
    listener = await listen(Credentials(trusted.token, untrusted.tls), *Recorder().handlers)
    with pytest.raises(ssl.SSLCertVerificationError):
        await connect(listener.address, trusted, *Recorder().handlers)
    listener.close()


def test_host_outside_loopback_requires_tls():
    with pytest.raises(InvalidInputError, match="requires TLS"):
        CREDENTIALS.get_server_context("0.0.0.0")


async def test_frame_limit_applies_to_both_directions():
    server = Recorder()
    listener = await listen(CREDENTIALS, *server.handlers, max_frame_bytes=100)
    connection = await connect(listener.address, CREDENTIALS, *Recorder().handlers, max_frame_bytes=200)
    with pytest.raises(FrameTooLargeError):
        connection.send([bytes(201)])
    connection.send([bytes(101)])
    await wait_until_async(lambda: server.close_reasons)
    assert (server.frames, server.close_reasons) == ([], ["received a frame of 101 bytes; the limit is 100"])
    listener.close()


def test_credentials_are_private_and_never_overwritten(tmp_path):
    directory = tmp_path / "credentials"
    token = create_credentials(directory).token
    credentials = create_certificates(directory, ["controller.internal"])
    assert credentials.token == token
    assert token not in repr(credentials)
    assert all(path.stat().st_mode & 0o077 == 0 for path in [directory, *directory.iterdir()])
    with pytest.raises(InvalidInputError, match="already exists"):
        create_certificates(directory)


def test_missing_or_empty_token_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="cannot read"):
        load_credentials(tmp_path)
    (tmp_path / "token").write_text("\n")
    with pytest.raises(InvalidInputError, match="fewer than"):
        load_credentials(tmp_path)
