"""Runs garbage collection in a child process, where its threads cannot starve the event loop of the GIL."""

import asyncio
import os
import select
import sys
import time
from collections.abc import Callable

import structlog

from streamscale.checkpoint.garbage import GarbageCollector
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.version_sharing import inherit_cluster_version
from streamscale.logs import configure_logging
from streamscale.storage.base import StoreError
from streamscale.storage.factory import open_store

COLLECTION_INTERVAL_S = 10.0
_BACKLOG_INTERVAL_S = 1.0
_SUPERVISION_INTERVAL_S = 2.0
_NICENESS = 10


async def supervise_collector(store_url: str, should_run: Callable[[], bool]) -> None:
    """Keep a collector process running while should_run returns True."""
    while True:
        await asyncio.sleep(_SUPERVISION_INTERVAL_S)
        if not should_run():
            continue
        command = [sys.executable, "-P", "-m", __name__, store_url]
        process = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE)
        try:
            while should_run() and process.returncode is None:
                await asyncio.sleep(_SUPERVISION_INTERVAL_S)
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()


def collect_until_parent_exits(store_url: str) -> None:
    configure_logging("garbage-collector")
    inherit_cluster_version()
    os.nice(_NICENESS)
    store, collector, delay_s = open_store(store_url), None, COLLECTION_INTERVAL_S
    # The parent writes nothing, so standard input becomes readable only when the parent's end closes.
    while not select.select([sys.stdin], [], [], delay_s)[0]:
        started_s, delay_s = time.monotonic(), COLLECTION_INTERVAL_S
        try:
            collector = collector or GarbageCollector(store)
            collector.collect_garbage()
            # At a fixed rate, a pass reads the entries of a busy shard before they are truncated.
            remaining_s = 0.0 if collector.has_backlog else started_s + COLLECTION_INTERVAL_S - time.monotonic()
            delay_s = max(_BACKLOG_INTERVAL_S, remaining_s)
        except (StoreError, StoredFormatError) as error:
            structlog.get_logger().warning("garbage collection failed", error=str(error))


if __name__ == "__main__":
    collect_until_parent_exits(sys.argv[1])
