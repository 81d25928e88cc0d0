"""`streamscale submit --wait`: waits until a bounded job has finished."""

import time
from contextlib import suppress

from streamscale.cluster.api import JobDetail
from streamscale.cluster.client import ClusterClient
from streamscale.errors import ClusterUnavailableError, InvalidInputError

POLL_INTERVAL_S = 0.2
# The status can still be that of the previous version, and the first retries may succeed.
FAILURE_TIMEOUT_S = 10.0


def wait_until_finished(client: ClusterClient, name: str) -> JobDetail:
    """Raise InvalidInputError if the job is cancelled, or keeps failing. It runs on while no controller answers."""
    healthy_at_s = time.monotonic()
    while True:
        with suppress(ClusterUnavailableError):
            status = (detail := client.get_job(name)).status
            if status.state == "finished":
                return detail
            if status.state in ("cancelling", "cancelled", "deleting"):
                raise InvalidInputError(f"job {name!r} is {status.state}, and has not finished")
            if status.state != "failing":
                healthy_at_s = time.monotonic()
            elif time.monotonic() - healthy_at_s > FAILURE_TIMEOUT_S:
                raise InvalidInputError(f"job {name!r} is failing, and retries until it is cancelled: {status.reason}")
        time.sleep(POLL_INTERVAL_S)
