"""Reports changes to input files that may have lost or repeated records, and that stopping the job would not undo."""

import math
import sys
import time
from collections.abc import Callable

from streamscale.engine.connectors.compressed_files import has_compressed_copy
from streamscale.engine.connectors.directory_events import DirectoryWatcher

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
        self._discovery_times_s: dict[str, float] = {}  # by input name
        self._removed_names: list[str] = []

    def get_warning(self) -> str:
        text, time_s = self._latest
        return text if time.monotonic() - time_s < WARNING_DURATION_S else ""

    def add_warning(self, file_name: str, problem: str) -> None:
        self.add_message(f"file {file_name!r} {problem}")

    def add_message(self, text: str) -> None:
        self._latest = text, time.monotonic()
        print(f"warning: {self._directory}: {text}", file=sys.stderr, flush=True)

    def record_discovery(self, input_name: str) -> None:
        if self._watcher:
            self._discovery_times_s[input_name] = time.monotonic()

    def check_removed_files(self, is_primary: bool) -> None:
        """Call it at each discovery. Another worker gets until the next call to report that it has opened a file."""
        now_s, times_s = time.monotonic(), self._discovery_times_s
        for name in self._removed_names:
            if self._find_input_name(name) not in times_s and not has_compressed_copy(f"{self._directory}/{name}"):
                self.add_warning(name, "was removed before the job had opened it, so any records in it were not read")
        if not is_primary:
            self._watcher = None
        elif self._watcher is None:
            self._watcher = DirectoryWatcher(self._directory, self._find_input_name, _MAX_DISCOVERY_S)
        names = self._watcher.take_removed_names() if self._watcher else []
        self._removed_names = [name for name in names if self._find_input_name(name) not in times_s]
        self._discovery_times_s = {name: each for name, each in times_s.items() if now_s - each < 2 * _MAX_DISCOVERY_S}
