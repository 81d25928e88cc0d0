"""Markers through which a JobSource asks a sink to store its large parts in blocks. See journal/job-source.md.

Blocks cost the writer CPU time, so a sink without a reader stores none. A missing or stale marker costs only speed.
"""

import math
import threading
import time
from contextlib import suppress

from streamscale.storage.base import ObjectNotFoundError, ObjectStore, StoreError

RENEWAL_INTERVAL_S = 600.0
LOOKUP_INTERVAL_S = 30.0
MAX_AGE_S = 7 * 86_400  # A reader that was stopped for this long still finds blocks in its backlog.


class ReaderMarker:
    """An object with the Unix time at which a job last read sink."""

    def __init__(self, store: ObjectStore, job: str, sink: str) -> None:
        self._store, self._path = store, f"readers/{job}+{sink}"
        self._renewal_due_s = self._lookup_due_s = 0.0
        self._is_current = False

    def renew_if_due(self) -> None:
        if time.monotonic() >= self._renewal_due_s:
            self._renewal_due_s = time.monotonic() + RENEWAL_INTERVAL_S
            with suppress(StoreError):
                self._store.put(self._path, b"%d" % time.time())

    def is_current(self) -> bool:
        """Return the result of the last lookup, without blocking. Start the next one if it is due."""
        if time.monotonic() >= self._lookup_due_s:
            self._lookup_due_s = math.inf
            threading.Thread(target=self._load_marker, name="reader-marker", daemon=True).start()
        return self._is_current

    def _load_marker(self) -> None:
        try:
            self._is_current = time.time() - int(self._store.get(self._path)) < MAX_AGE_S
        except (ObjectNotFoundError, ValueError):
            self._is_current = False
        except StoreError:
            pass
        self._lookup_due_s = time.monotonic() + LOOKUP_INTERVAL_S
