"""Completes the node's status with the reasons for which jobs must leave it: a stalled disk, or the agent's exit."""

import asyncio
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from streamscale.cluster.agent.disk_monitor import DiskMonitor
from streamscale.cluster.agent.node import Node
from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S, NodeStatus

# The end of a drain that is left to coordinators: enough for a busy job's last checkpoint and its next attempt.
VACATING_S = 5.0
# Longer than the interval between the reports of a worker that runs.
_BLOCKED_WORKER_SILENCE_S = 4.0


class NodeCondition:
    def __init__(self, node: Node, directory: Path) -> None:
        self._node = node
        self._disk_monitor = DiskMonitor(directory)
        self._is_vacating = False

    def get_status(self) -> NodeStatus:
        status, error = self._node.get_status(), self._disk_monitor.error
        is_accepting = status.is_accepting and not error
        return replace(status, is_accepting=is_accepting, disk_error=error, is_vacating=self._is_vacating)

    def check_disk(self) -> None:
        """Call it once per heartbeat."""
        processes = [worker.process for worker in self._node.list_workers()]
        is_blocked = any(not each.address or each.silence_s >= _BLOCKED_WORKER_SILENCE_S for each in processes)
        self._disk_monitor.run_tick(are_workers_running=bool(processes) and not is_blocked)

    async def drain_node(self, timeout_s: float) -> None:
        """Return once the node has no worker, or after timeout_s."""
        self._node.refuse_new_workers()
        await self._wait_until_empty(timeout_s - VACATING_S)
        self._is_vacating = True
        await self._wait_until_empty(min(timeout_s, VACATING_S))

    async def _wait_until_empty(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self._node.list_workers():
                    await asyncio.sleep(HEARTBEAT_INTERVAL_S)
