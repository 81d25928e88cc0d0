"""Reports changes to input files that may have lost records, and that stopping the job would not undo."""

import math
import sys
import time

WARNING_DURATION_S = 900.0


class InputWarnings:
    """It outlives attempts. A warning goes to the job's log, and makes the job unhealthy for WARNING_DURATION_S."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._latest = "", -math.inf  # with its monotonic time

    def get_warning(self) -> str:
        text, time_s = self._latest
        return text if time.monotonic() - time_s < WARNING_DURATION_S else ""

    def add_warning(self, file_name: str, problem: str) -> None:
        self.add_message(f"file {file_name!r} {problem}")

    def add_message(self, text: str) -> None:
        if text != self.get_warning():
            print(f"warning: {self._directory}: {text}", file=sys.stderr, flush=True)
        self._latest = text, time.monotonic()
