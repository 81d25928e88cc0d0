"""Runs each node as an agent process on the controller's machine."""

import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from streamscale.cluster.config import ClusterAccess, LocalProviderConfig, NodeSize
from streamscale.cluster.processes import ClusterDirectory, RoleProcess, create_agent_process
from streamscale.cluster.providers.base import NodeProvider, ZoneChoice


class LocalProvider(NodeProvider):
    def __init__(self, config: LocalProviderConfig, access: ClusterAccess, size: NodeSize) -> None:
        self._directory = ClusterDirectory(Path(config.cluster_directory))
        self._access = access
        self._size = size

    async def start_node(self, node_id: str, choice: ZoneChoice) -> None:
        start_time_s = time.time() + float(self._directory.node_startup_delay.read_text())
        await asyncio.to_thread(self._get_process(node_id, start_time_s, choice.zone).start)

    async def stop_node(self, node_id: str) -> None:
        await asyncio.to_thread(self._get_process(node_id).remove)

    def is_node_stopped(self, node_id: str) -> bool:
        return not self._get_process(node_id).is_running()

    def _get_process(self, node_id: str, start_time_s: float = 0.0, zone: str = "") -> RoleProcess:
        access = replace(self._access, zone=zone)
        return create_agent_process(self._directory, access, node_id, self._size, start_time_s)
