"""Keeps workers' deleted input files readable after those workers exit.

See journal/bugs/deleted-file-after-a-crash.md.
"""

import asyncio
import os
import resource

from streamscale.cluster.agent.worker_process import WorkerProcess
from streamscale.connectors.files.departed_file import HANDOVER_TIMEOUT_S, find_entry
from streamscale.protocol.worker import InputFileDeleted

_POLL_INTERVAL_S = 1.0
# A worker closes a file before the checkpoint with its last records is committed.
_COMMIT_TIMEOUT_S = 15.0
_MAX_DESCRIPTOR_FRACTION = 0.25  # of RLIMIT_NOFILE


class DeletedFileHolder:
    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._descriptor_count = 0

    def hold_file(self, process: WorkerProcess, event: InputFileDeleted) -> None:
        if self._descriptor_count >= resource.getrlimit(resource.RLIMIT_NOFILE)[0] * _MAX_DESCRIPTOR_FRACTION:
            return
        try:
            descriptor = os.open(event.process_path, os.O_PATH)  # O_PATH references the inode without opening it.
        except OSError:
            return  # The worker has closed the file or exited.
        self._descriptor_count += 1
        self._tasks.create_task(self._close_when_unused(descriptor, process, event))

    async def _close_when_unused(self, descriptor: int, process: WorkerProcess, event: InputFileDeleted) -> None:
        while await asyncio.to_thread(find_entry, event.process_path, event.inode):
            await asyncio.sleep(_POLL_INTERVAL_S)
        await asyncio.sleep(_COMMIT_TIMEOUT_S)
        if process.exit:
            await asyncio.sleep(HANDOVER_TIMEOUT_S - _COMMIT_TIMEOUT_S)
        await asyncio.to_thread(os.close, descriptor)  # It frees the file's blocks.
        self._descriptor_count -= 1
