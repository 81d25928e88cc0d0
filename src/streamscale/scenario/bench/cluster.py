"""The cluster that a run uses: one that bench starts on this machine, or one that is already running."""

import math
import shutil
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.config import ClusterAccess, NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.errors import InvalidInputError
from streamscale.scenario.bench.pinning import CorePinner
from streamscale.scenario.bench.request_log import build_bench_environment
from streamscale.scenario.format import FAULT_ACTIONS, EventTable
from streamscale.scenario.model import Scenario

MAX_COORDINATOR_COUNT = 3


@dataclass(frozen=True)
class BenchCluster:
    access: ClusterAccess
    client: ClusterClient
    # None for a cluster that was already running: bench cannot signal or measure its processes.
    local: LocalCluster | None = None
    etcd: LocalEtcdCluster | None = None
    pinner: CorePinner | None = None


def _list_faults(scenario: Scenario, role: str) -> list[EventTable]:
    return [event for event in scenario.table.events if event.action in FAULT_ACTIONS and event.target == role]


@contextmanager
def start_local_cluster(
    scenario: Scenario, directory: Path, use_etcd: bool = False, store_url: str | None = None
) -> Iterator[BenchCluster]:
    """Start the scenario's cluster. Its objects go to a new prefix of store_url or, by default, into directory."""
    table = scenario.table
    coordinator_fault_count = sum(int(event.get_value()) for event in _list_faults(scenario, "coordinator"))
    for event in _list_faults(scenario, "metadata"):
        if event.action == "wipe" and event.get_value() > 1:
            raise InvalidInputError(
                f"events[{table.events.index(event)}]: value is {event.value:g}; expected 1, because a three-member "
                "etcd cannot recover once two members have lost their disks"
            )
    with ExitStack() as stack:
        etcd = None
        if use_etcd or _list_faults(scenario, "metadata"):
            if shutil.which("etcd") is None:
                raise InvalidInputError("--etcd and events with the target 'metadata' need the etcd program on PATH")
            etcd = LocalEtcdCluster(directory / "etcd")
            stack.callback(etcd.stop)
            etcd.start()
        options = LocalClusterOptions(
            metadata_url=etcd.url if etcd else None,
            store_url=store_url and f"{store_url.rstrip('/')}/bench-{uuid.uuid4().hex[:12]}",
            environment=build_bench_environment(
                directory.resolve(), any(event.action == "partition" for event in table.events)
            ),
            node_size=NodeSize(
                slot_count=table.cluster.slots_per_node,
                memory_mb=math.ceil(table.cluster.memory_per_node_mb),
                disk_mb=math.ceil(table.cluster.disk_per_node_mb),
            ),
            max_nodes=table.cluster.max_nodes,
            coordinator_count=min(1 + coordinator_fault_count, MAX_COORDINATOR_COUNT),
            time_scale=table.time_scale,
            node_startup_s=table.cluster.node_startup_s / table.time_scale,
            min_billing_s=table.cluster.min_billing_s / table.time_scale,
        )
        local = stack.enter_context(LocalCluster(directory, options))
        # The run starts only once the initial nodes are up, so their start-up delay would change no figure.
        local.set_node_startup_delay(0.0)
        yield BenchCluster(local.access, local.create_client(), local, etcd)
