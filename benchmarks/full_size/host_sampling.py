"""Samples one host's cumulative CPU, disk and network counters."""

import re
import time
import urllib.request
from collections import Counter
from contextlib import suppress

import psutil

COMMAND_ROLES = ("controller", "coordinator", "agent")
PROCESS_ROLES = (*COMMAND_ROLES, "worker", "bench", "minio", "other")
CPU_MODES = ("user", "nice", "system", "softirq", "iowait", "steal", "idle")
REQUEST_APIS = {"puts": "PutObject", "lists": "ListObjects", "gets": "GetObject"}


def get_process_role(name, command):
    if name == "minio":
        return name
    if command[1:2] == ["-m"] and command[2:3] == ["benchmarks.sampled_bench"]:
        return "bench"
    if command[1:3] == ["-m", "streamscale"] and command[3] in COMMAND_ROLES:
        return command[3]
    return "worker" if any("streamscale.engine." in argument for argument in command) else "other"


def count_requests(metrics, api):
    return sum(map(float, re.findall(rf'^minio_api_requests_total{{name="{api}.*}} (\S+)$', metrics, re.MULTILINE)))


class HostSampler:
    def __init__(self, host, role, disk_directory, store_urls=()):
        self._store_metrics = dict.fromkeys(store_urls, "")
        self._labels = {"host": host, "role": role}
        self._disk_directory = disk_directory
        self._processes = {}  # by PID, also after their exit: (role, CPU seconds)

    def take_sample(self):
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                if command := process.cmdline():  # That of an exiting process is empty.
                    role = get_process_role(process.name(), command)
                    self._processes[process.pid] = role, sum(process.cpu_times()[:2])
        for url in self._store_metrics:
            with suppress(OSError), urllib.request.urlopen(f"{url}/minio/metrics/v3/api/requests", timeout=1) as reply:
                self._store_metrics[url] = reply.read().decode()
        role_cpu_s = Counter()
        for role, cpu_s in self._processes.values():
            role_cpu_s[role] += cpu_s
        cpu, disk, memory = psutil.cpu_times(), psutil.disk_io_counters(), psutil.virtual_memory()
        # The traffic of a tunnel appears on two interfaces.
        interfaces = [each for name, each in psutil.net_io_counters(pernic=True).items() if name != "lo"]
        return {
            "time_s": time.time(),
            **self._labels,
            **{f"{mode}_s": getattr(cpu, mode) for mode in CPU_MODES},
            **{f"{role}_s": role_cpu_s[role] for role in PROCESS_ROLES},
            "disk_busy_s": disk.busy_time / 1000 if disk else 0,
            "read_mb": disk.read_bytes / 1e6 if disk else 0,
            "written_mb": disk.write_bytes / 1e6 if disk else 0,
            "sent_mb": max((each.bytes_sent for each in interfaces), default=0) / 1e6,
            "received_mb": max((each.bytes_recv for each in interfaces), default=0) / 1e6,
            **{name: count_requests("".join(self._store_metrics.values()), api) for name, api in REQUEST_APIS.items()},
            "used_memory_mb": (memory.total - memory.available) / 1e6,
            "free_disk_mb": psutil.disk_usage(self._disk_directory).free / 1e6,
        }
