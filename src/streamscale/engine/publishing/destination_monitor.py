"""Detects that the destination of a sink without new output has lost published output."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from streamscale.api.connectors import CursorsLostError, RestorePendingError, SinkBehindError

VERIFICATION_INTERVAL_S = 3.0

Result = TypeVar("Result")


def start_thread(function: Callable[[], Result]) -> Future[Result]:
    """Run a long request, which must neither delay records nor look like a hung worker."""
    executor = ThreadPoolExecutor(1, "publisher")
    future = executor.submit(function)
    executor.shutdown(wait=False)
    return future


def find_loss(verify: Callable[[], None]) -> SinkBehindError | RestorePendingError | None:
    """Return None also if the destination is unreachable, or has rows without cursors."""
    for _ in range(2):  # The first call can use a connection from before a failover.
        try:
            verify()
        except CursorsLostError:
            break
        except (SinkBehindError, RestorePendingError) as error:
            return error
        except Exception:
            continue
        break
    return None


class DestinationMonitor:
    """One sink's periodic verification. An unreachable destination is no error while there is nothing to publish."""

    def __init__(self) -> None:
        self.is_restore_pending = False  # according to the latest verification that reached the destination
        self._due_at_s = time.monotonic() + VERIFICATION_INTERVAL_S
        self._verification: Future[None] | None = None

    def poll_loss(self, verify: Callable[[], None]) -> SinkBehindError | None:
        """Call verify in a thread if that is due. Return the loss that an earlier call has found."""
        if self._verification is None:
            if time.monotonic() >= self._due_at_s:
                self._verification = start_thread(verify)
        elif self._verification.done():
            error, self._verification = self._verification.exception(), None
            self._due_at_s = time.monotonic() + VERIFICATION_INTERVAL_S
            if isinstance(error, RestorePendingError | SinkBehindError | None):
                self.is_restore_pending = isinstance(error, RestorePendingError)
            return error if isinstance(error, SinkBehindError) else None
        return None
