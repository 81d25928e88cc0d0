"""Confines each node of a local cluster to cores of its own, so that it cannot borrow those of an idle node."""

import os
from contextlib import suppress

import psutil

from streamscale.errors import InvalidInputError
from streamscale.scenario.format import ClusterTable


class CorePinner:
    def __init__(self, table: ClusterTable) -> None:
        cores, count = sorted(os.sched_getaffinity(0), reverse=True), table.slots_per_node
        if len(cores) <= table.max_nodes * count:
            raise InvalidInputError(
                f"--pin-cores needs more than max_nodes * slots_per_node = {table.max_nodes * count} cores, "
                f"but this process may use {len(cores)}"
            )
        self._free_core_sets = [cores[index * count : (index + 1) * count] for index in range(table.max_nodes)]
        self._core_sets: dict[int, list[int]] = {}

    def pin_nodes(self, pids_by_group: dict[int, list[int]]) -> None:
        """pids_by_group has the process group of each running node. Later threads and children inherit the cores."""
        for group in self._core_sets.keys() - pids_by_group.keys():
            self._free_core_sets.append(self._core_sets.pop(group))
        for group in sorted(pids_by_group.keys() - self._core_sets.keys())[: len(self._free_core_sets)]:
            self._core_sets[group] = self._free_core_sets.pop(0)
        for group, cores in self._core_sets.items():
            for pid in pids_by_group[group]:
                with suppress(ProcessLookupError, psutil.NoSuchProcess):
                    for thread in psutil.Process(pid).threads():
                        # An agent confines some of its workers further.
                        if not os.sched_getaffinity(thread.id).issubset(cores):
                            os.sched_setaffinity(thread.id, cores)
