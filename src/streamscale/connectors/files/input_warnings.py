"""Reports changes to input files that may have lost or repeated records, and that stopping the job would not undo."""

import math
import sys
import time
from collections.abc import Callable

from streamscale.connectors.files.directory_events import DirectoryWatcher
from streamscale.connectors.files.file_names import PartitionName

WARNING_DURATION_S = 900.0
# A file that exists for this long becomes a partition.
_MAX_DISCOVERY_S = 10.0


class InputWarnings:
    """It outlives attempts. A warning goes to the job's log, and makes the job unhealthy for WARNING_DURATION_S."""

    def __init__(self, directory: str, find_input_name: Callable[[str], str | None]) -> None:
        self._directory = directory
        self._find_input_name = find_input_name
        self._watcher: DirectoryWatcher | None = None
        self._latest = "", -math.inf  # with its monotonic time
        self._partitions: set[PartitionName] = set()
        self._new_partitions: list[PartitionName] = []  # since the previous check_removed_files

    def get_warning(self) -> str:
        text, time_s = self._latest
        return text if time.monotonic() - time_s < WARNING_DURATION_S else ""

    def add_warning(self, file_name: str, problem: str) -> None:
        self.add_message(f"file {file_name!r} {problem}")

    def add_message(self, text: str) -> None:
        self._latest = text, time.monotonic()
        print(f"warning: {self._directory}: {text}", file=sys.stderr, flush=True)

    def record_discovery(self, partition: PartitionName) -> None:
        if self._watcher and partition not in self._partitions:
            self._new_partitions.append(partition)
        self._partitions.add(partition)

    def check_removed_files(self, is_primary: bool) -> None:
        """Call it at each discovery."""
        partitions, self._new_partitions = self._new_partitions, []
        if not (is_primary or (self._watcher and self._watcher.has_removed_files())):
            self._watcher = None
            return
        self._watcher = self._watcher or DirectoryWatcher(self._directory, self._find_input_name, _MAX_DISCOVERY_S)
        for file in self._watcher.take_removed_files(partitions):
            if file.is_replaced:
                problem = "was replaced before the job had opened it, so records that its successor lacks were not read"
                self.add_warning(file.name, problem)
            elif not (file.is_empty and self._partitions):  # ListingComparer knows whether it stayed empty.
                problem = "was removed before the job had opened it, so any records in it were not read"
                self.add_warning(file.name, problem)
        if self._watcher.has_overflowed:
            self._watcher.has_overflowed = False
            self.add_message(
                "the directory changed too often between two listings to tell whether files were removed unread"
            )
