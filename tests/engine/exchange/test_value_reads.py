"""A borrower reads lent values over a real connection."""

import asyncio
import threading
from unittest import mock

import numpy as np
import pytest

from streamscale.engine.exchange import value_reads
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.engine.state.lent_values import LenderError
from streamscale.transport.credentials import create_credentials

VALUES = {row: bytes([row]) * 40_000 * row for row in range(1, 5)}


async def start_lender(directory, read_lent_values):
    """Return the client of a borrower, and a coroutine function that reads rows in attempt 1."""
    lender, borrower = (PeerNetwork(create_credentials(directory), pytest.fail) for _ in range(2))
    await lender.start("127.0.0.1", "127.0.0.1")
    lender.on_request = value_reads.ValueServer(read_lent_values).handle_request
    client = value_reads.ValueClient(borrower.connect_for_requests, asyncio.get_running_loop())
    return client, lambda *rows: asyncio.to_thread(client.read_values, 1, lender.address, 0, "value", np.array(rows))


@pytest.mark.parametrize("frame_bytes", [40_000, 1 << 20])
async def test_concurrent_requests_get_their_own_values_or_errors(tmp_path, monkeypatch, frame_bytes):
    monkeypatch.setattr(value_reads, "_FRAME_BYTES", frame_bytes)
    _, read_rows = await start_lender(tmp_path, lambda index, name, rows: [VALUES[row] for row in rows.tolist()])
    results = await asyncio.gather(read_rows(4, 1), read_rows(9), read_rows(2), return_exceptions=True)
    assert (results[0], results[2]) == (VALUES[4] + VALUES[1], VALUES[2])
    assert isinstance(results[1], LenderError) and "KeyError(9)" in str(results[1])


async def test_read_uses_the_connection_that_was_opened_for_it(tmp_path):
    lender, borrower = (PeerNetwork(create_credentials(tmp_path), pytest.fail) for _ in range(2))
    await lender.start("127.0.0.1", "127.0.0.1")
    lender.on_request = value_reads.ValueServer(lambda *_: [b"value"]).handle_request
    connect = mock.AsyncMock(wraps=borrower.connect_for_requests)
    client = value_reads.ValueClient(connect, asyncio.get_running_loop())
    client.connect_lenders([lender.address] * 2)
    await asyncio.sleep(0)
    assert connect.call_count == 1
    assert await asyncio.to_thread(client.read_values, 0, lender.address, 0, "value", np.array([1])) == b"value"
    assert connect.call_count == 1


async def test_next_attempt_ends_the_wait_for_a_silent_lender(tmp_path):
    has_request, may_reply = threading.Event(), threading.Event()
    client, read_rows = await start_lender(tmp_path, lambda *_: has_request.set() or may_reply.wait(60) or [])
    reads = asyncio.gather(read_rows(1), return_exceptions=True)
    assert await asyncio.to_thread(has_request.wait, 60)
    client.start_attempt(2)
    errors = [*await reads, *await asyncio.gather(read_rows(1), return_exceptions=True)]
    may_reply.set()
    assert [str(error).endswith("the attempt has ended") for error in errors] == [True, True]
