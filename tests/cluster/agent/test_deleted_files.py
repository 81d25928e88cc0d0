"""The agent holds a deleted input file for a limited time after its worker has closed it."""

import asyncio
import os
from pathlib import Path
from unittest import mock

import pytest

from streamscale.cluster.agent.deleted_files import DeletedFileHolder
from streamscale.connectors.files.departed_file import find_held_entry, get_process_path
from streamscale.protocol.worker import InputFileDeleted


@pytest.mark.parametrize(("has_exited", "expected_s"), [(False, 16), (True, 151)])
def test_deleted_file_is_readable_until_its_timeout(tmp_path, monkeypatch, has_exited, expected_s):
    (path := tmp_path / "events.jsonl").write_text("content")
    file, inode, delays_s = path.open(), path.stat().st_ino, []
    path.unlink()

    async def advance_time(delay_s):
        file.close()
        delays_s.append(delay_s)
        assert Path(os.fsdecode(find_held_entry(os.getpid(), inode).path)).read_text() == "content"

    async def hold_file():
        async with asyncio.TaskGroup() as tasks:
            event = InputFileDeleted(0, get_process_path(file.fileno()), inode)
            DeletedFileHolder(tasks).hold_file(mock.Mock(exit=has_exited), event)

    monkeypatch.setattr("streamscale.cluster.agent.deleted_files.asyncio", mock.Mock(wraps=asyncio, sleep=advance_time))
    asyncio.run(hold_file())
    assert (sum(delays_s), find_held_entry(os.getpid(), inode)) == (expected_s, None)
