"""A coordinator starts on a full directory store, so that it can report the store's error."""

import asyncio
import errno
from unittest import mock

from streamscale.cluster.coordinator import service
from streamscale.storage import directory


async def test_start_does_not_wait_for_space(object_store, monkeypatch):
    monkeypatch.setattr(service, "verify_store_binding", verify_binding := mock.AsyncMock())
    monkeypatch.setattr(directory, "write_new_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    monkeypatch.setattr(object_store, "is_full", lambda: True)
    await asyncio.wait_for(service._verify_store(mock.Mock(), object_store), 10)
    verify_binding.assert_awaited_once()
