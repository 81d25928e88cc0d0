"""The connected nodes: their health, reservations and free resources."""

import heapq
import math
from collections.abc import Iterable
from dataclasses import dataclass

from streamscale.cluster.coordinator.recovery.flapping import FlapDetector
from streamscale.cluster.coordinator.recovery.liveness import SilenceDetector
from streamscale.cluster.coordinator.recovery.start_spreading import StartSpreader
from streamscale.cluster.coordinator.recovery.store_faults import StoreFaultDetector
from streamscale.cluster.coordinator.recovery.zone_faults import ZoneFaultDetector
from streamscale.cluster.node_protocol import HostedJob, NodeStatus
from streamscale.scheduler.demand import NodeResources


@dataclass(slots=True)
class _Node:
    status: NodeStatus
    resources: NodeResources | None = None  # cached
    zone: str = ""


class NodeTable:
    def __init__(self, now_s: float) -> None:
        self._nodes: dict[str, _Node] = {}
        self._hosts: dict[str, set[str]] = {}  # by job, without empty sets
        self._min_seen_disk_bytes = 0
        self.disk_faults: dict[str, str] = {}  # NodeStatus.disk_error by node ID
        self.vacating_ids: set[str] = set()
        self.flaps = FlapDetector()
        self._zone_faults = ZoneFaultDetector()
        self.start_spreader = StartSpreader()
        self.liveness = SilenceDetector(now_s)
        self.store_faults = StoreFaultDetector(self.liveness, self._nodes.__len__)

    def __contains__(self, node_id: object) -> bool:
        return node_id in self._nodes

    def add_node(self, node_id: str, status: NodeStatus, now_s: float) -> None:
        self._nodes[node_id] = _Node(status)
        self.liveness.add_node(node_id, now_s)
        self.update_status(node_id, status, now_s)

    def set_zone(self, node_id: str, zone: str) -> None:
        self._nodes[node_id].zone = zone

    def remove_node(self, node_id: str) -> None:
        self._zone_faults.record_loss(node_id, self._nodes[node_id].zone, self.liveness.get_heartbeat_time_s(node_id))
        self._remove_host(node_id, self._nodes.pop(node_id).status.jobs)
        self.liveness.remove_node(node_id)
        self.store_faults.remove_node(node_id)
        self.disk_faults.pop(node_id, None)
        self.vacating_ids.discard(node_id)

    def update_status(self, node_id: str, status: NodeStatus, now_s: float) -> None:
        self.store_faults.record_status(node_id, status.store_error, now_s)
        self.disk_faults.pop(node_id, None)
        if status.disk_error:
            self.disk_faults[node_id] = status.disk_error
        if status.is_vacating:
            self.vacating_ids.add(node_id)
        node = self._nodes[node_id]
        self._remove_host(node_id, node.status.jobs.keys() - status.jobs.keys())
        for job in status.jobs:
            self._hosts.setdefault(job, set()).add(node_id)
        node.status, node.resources = status, None
        disk_bytes = status.capacity.disk_bytes
        self._min_seen_disk_bytes = min(self._min_seen_disk_bytes or disk_bytes, disk_bytes)

    def get_faulty_nodes(self) -> set[str]:
        """Return the nodes that cannot use the checkpoint store or their disks. Each tests that by itself."""
        return self.store_faults.faults.keys() | self.disk_faults.keys()

    def assume_hosted(self, node_id: str, job: str, hosted: HostedJob) -> None:
        """Count a reservation before the agent reports it, so that jobs which recover together spread out."""
        node = self._nodes[node_id]
        node.status.jobs[job], node.resources = hosted, None

    def get_hosts(self, job: str) -> set[str]:
        """Return the nodes that last reported workers of job."""
        return self._hosts.get(job, set())

    def count_hosted_jobs(self) -> int:
        """Return the number of jobs with workers, of all coordinators."""
        return len(self._hosts)

    def _remove_host(self, node_id: str, jobs: Iterable[str]) -> None:
        for job in self._hosts.keys() & jobs:
            self._hosts[job].discard(node_id)
            if not self._hosts[job]:
                del self._hosts[job]

    def get_reserved_slots(self, node_id: str, job: str) -> float:
        hosted = self._nodes[node_id].status.jobs.get(job)
        return sum(each.cpu for each in hosted.reservations.values()) if hosted else 0.0

    def get_disk_limit_bytes(self, node_id: str, job: str) -> int:
        """Return the part of the node's disk that other jobs leave to job."""
        status = self._nodes[node_id].status
        others = (each for name, hosted in status.jobs.items() if name != job for each in hosted.reservations.values())
        return status.capacity.disk_bytes - sum(each.disk_bytes for each in others)

    def get_max_disk_bytes(self, node_ids: Iterable[str]) -> float:
        """Return the largest disk of those node_ids that are connected."""
        return max((self._nodes[key].status.capacity.disk_bytes for key in node_ids if key in self), default=math.inf)

    def count_cores(self, node_ids: Iterable[str]) -> float:
        """A node whose cores are unknown counts as unlimited."""
        return sum([(key in self and self._nodes[key].status.core_count) or math.inf for key in node_ids])

    def get_min_disk_bytes(self) -> int:
        """Without a connected node, return the smallest disk of the earlier ones, or 0 if there were none."""
        sizes = (node.status.capacity.disk_bytes for node in self._nodes.values())
        return min(sizes, default=self._min_seen_disk_bytes)

    def get_free_resources(self, node_id: str) -> NodeResources:
        node = self._nodes[node_id]
        if node.resources is None:
            capacity = node.status.capacity
            reservations = [each for hosted in node.status.jobs.values() for each in hosted.reservations.values()]
            free_memory_bytes = capacity.memory_bytes - sum(each.memory_bytes for each in reservations)
            node.resources = NodeResources(
                slot_count=capacity.slot_count,
                free_slots=capacity.slot_count - sum(each.cpu for each in reservations),
                free_memory_bytes=free_memory_bytes if node.status.is_accepting else 0,
                free_disk_bytes=capacity.disk_bytes - sum(each.disk_bytes for each in reservations),
            )
        return node.resources

    def get_available_resources(self, excluded: Iterable[str], now_s: float) -> dict[str, NodeResources]:
        """Return those of the responsive nodes that accept workers."""
        resources = {
            node_id: self.get_free_resources(node_id)
            for node_id, node in self._nodes.items()
            if node.status.is_accepting
            and self.liveness.is_responsive(node_id, now_s)
            and not self._zone_faults.is_unconfirmed(node.zone, self.liveness.get_heartbeat_time_s(node_id))
        }
        for node_id in excluded:
            resources.pop(node_id, None)
        return resources

    def select_candidates(self, count: int, excluded: Iterable[str], now_s: float) -> set[str]:
        """Return the count available nodes with the most free CPU, and those with the most free memory and disk."""
        resources = self.get_available_resources(excluded, now_s)
        return {
            *heapq.nlargest(count, resources, key=lambda node_id: resources[node_id].free_slots),
            *heapq.nlargest(count, resources, key=lambda node_id: resources[node_id].free_memory_bytes),
            *heapq.nlargest(count, resources, key=lambda node_id: resources[node_id].free_disk_bytes),
        }
