"""Measures a local cluster's processes: each node's use of its capacity, and the CPU time of each role."""

import os
import re
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from streamscale.cluster.local import LocalCluster
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.scenario.measurements import CAPACITY_INTERVAL_S
from streamscale.scenario.synthetic.metrics import BUSY_LOG_ENTRY, BUSY_LOG_NAME
from streamscale.scheduler.demand import NodeCapacity
from streamscale.storage.disk_usage import measure_disk_bytes

MAX_SLOT_TIME_FRACTION = 1.05
UNRECLAIMABLE_MEMORY_PATTERN = re.compile(r"^Pss_(?:Anon|Shmem):\s+(\d+) kB", re.MULTILINE)


class ResourceMonitor:
    def __init__(self, cluster: LocalCluster, etcd: LocalEtcdCluster | None, capacity: NodeCapacity) -> None:
        self._cluster = cluster
        self._etcd = etcd
        self._capacity = capacity
        self._control_cpu_s: dict[int, float] = {}
        self._node_cpu_s: dict[int, float] = {}
        # Resource -> (the agent's process group, interval index) -> the largest fraction of the capacity in use.
        self._fractions: dict[str, dict[tuple[int, int], float]] = {"slots": {}, "memory": {}, "disk": {}}

    def sample_processes(self, time_s: float) -> None:
        control_pids = [process.get_pid() for process in (*self._cluster.controllers, *self._cluster.coordinators)]
        _sample_cpu([*filter(None, control_pids), *(self._etcd.get_pids() if self._etcd else ())], self._control_cpu_s)
        groups = list_node_pids(self._cluster)
        for agent in self._cluster.get_agents().values():
            if (group := agent.get_pid()) in groups:
                _sample_cpu(groups[group], self._node_cpu_s)
                memory_bytes = sum(map(measure_unreclaimable_bytes, groups[group]))
                self._record_use("memory", group, time_s, memory_bytes / self._capacity.memory_bytes)
                disk_bytes = measure_disk_bytes(agent.data_directory)
                self._record_use("disk", group, time_s, disk_bytes / self._capacity.disk_bytes)

    def load_busy_log(self, duration_s: float) -> None:
        """Add the slot time that workers have logged."""
        entries = np.fromfile(self._cluster.directory.root / BUSY_LOG_NAME, BUSY_LOG_ENTRY)
        for start_s in np.arange(0, duration_s, CAPACITY_INTERVAL_S).tolist():
            for group, busy_s in sum_busy_time(entries, start_s, start_s + CAPACITY_INTERVAL_S).items():
                self._record_use("slots", group, start_s, busy_s / (CAPACITY_INTERVAL_S * self._capacity.slot_count))

    def count_over_capacity(self) -> int:
        return len(
            {
                key
                for resource, fractions in self._fractions.items()
                for key, fraction in fractions.items()
                if fraction > (MAX_SLOT_TIME_FRACTION if resource == "slots" else 1)
            }
        )

    def get_node_figures(self) -> dict[str, float]:
        peaks = {f"max_{name}_fraction": max(each.values(), default=0.0) for name, each in self._fractions.items()}
        return {"cpu_s": sum(self._node_cpu_s.values()), **peaks}

    def get_control_cpu_s(self) -> float:
        return sum(self._control_cpu_s.values())

    def _record_use(self, resource: str, group: int, time_s: float, fraction: float) -> None:
        key = (group, int(time_s // CAPACITY_INTERVAL_S))
        self._fractions[resource][key] = max(fraction, self._fractions[resource].get(key, 0))


def list_node_pids(cluster: LocalCluster) -> dict[int, list[int]]:
    """Return the processes of each running node, by its process group."""
    groups = defaultdict(list)
    for pid in psutil.pids():
        with suppress(OSError):
            groups[os.getpgid(pid)].append(pid)
    return {group: groups[group] for agent in cluster.get_agents().values() if (group := agent.get_pid())}


def sum_busy_time(entries: np.typing.NDArray[np.void], start_s: float, end_s: float) -> dict[int, float]:
    """Return each process group's busy time from start_s to end_s. An entry's time is spread over its interval."""
    entries = entries[(entries["end_s"] > start_s) & (entries["start_s"] < end_s)]
    overlaps_s = np.minimum(entries["end_s"], end_s) - np.maximum(entries["start_s"], start_s)
    busy_s = entries["busy_s"] * overlaps_s / np.maximum(entries["end_s"] - entries["start_s"], 1e-9)
    groups, group_indexes = np.unique(entries["process_group"], return_inverse=True)
    return dict(zip(groups.tolist(), np.bincount(group_indexes, busy_s).tolist(), strict=True))


def measure_unreclaimable_bytes(pid: int) -> int:
    """Return the process's anonymous and shared memory, with each page divided among the processes that map it."""
    try:
        return 1024 * sum(map(int, UNRECLAIMABLE_MEMORY_PATTERN.findall(Path(f"/proc/{pid}/smaps_rollup").read_text())))
    except OSError:
        return 0


def _sample_cpu(pids: list[int], cpu_s: dict[int, float]) -> None:
    for pid in pids:
        with suppress(psutil.Error):
            times = psutil.Process(pid).cpu_times()
            cpu_s[pid] = times.user + times.system
