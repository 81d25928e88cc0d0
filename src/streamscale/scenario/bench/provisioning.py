"""Logs a local cluster's node requests, and makes a fraction of them fail for the fail_provisioning action."""

import json
import random
from functools import cache
from typing import TYPE_CHECKING, Any

from streamscale.scenario.bench.wrapping import Function, WrapperTable

if TYPE_CHECKING:
    from streamscale.cluster.processes import ClusterDirectory

_FILE_NAME = "provisioning-failures"
_REQUEST_LOG_NAME = "node-requests"
_get_generator = cache(random.Random)


def set_failure_fraction(directory: "ClusterDirectory", fraction: float, seed: int) -> None:
    staged_path = directory.root / f"{_FILE_NAME}.new"
    staged_path.write_text(json.dumps([fraction, seed]))
    staged_path.replace(directory.root / _FILE_NAME)


def log_node_request(directory: "ClusterDirectory", node_id: str) -> None:
    with (directory.root / _REQUEST_LOG_NAME).open("a") as file:
        file.write(f"{node_id}\n")


def list_requested_nodes(directory: "ClusterDirectory") -> list[str]:
    """Return the node IDs of the requests that did not fail, in order."""
    path = directory.root / _REQUEST_LOG_NAME
    return path.read_text().split("\n")[:-1] if path.exists() else []


def _wrap_start(start_node: Function) -> Function:
    from streamscale.cluster.providers.base import ProviderError, ZoneChoice

    async def start_or_fail(provider: Any, node_id: str, choice: ZoneChoice) -> None:
        if (path := provider._directory.root / _FILE_NAME).exists():
            fraction, seed = json.loads(path.read_text())
            if _get_generator(seed).random() < fraction:
                raise ProviderError(f"the request for {node_id} met an injected provisioning failure")
        log_node_request(provider._directory, node_id)
        await start_node(provider, node_id, choice)

    return start_or_fail


WRAPPERS: WrapperTable = {"streamscale.cluster.providers.local": {"LocalProvider.start_node": _wrap_start}}
