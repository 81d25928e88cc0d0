"""Polls for a condition. The timeouts are generous, so that a slow machine does not fail a test."""

import asyncio
import time

POLL_INTERVAL_S = 0.02


def wait_until(condition, timeout_s=60.0, description="the condition", interval_s=POLL_INTERVAL_S):
    """Return the first truthy result of condition()."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"timed out after {timeout_s} s waiting for {description}"
        time.sleep(interval_s)
    return result


async def wait_until_async(condition, timeout_s=60.0, description="the condition"):
    """Like wait_until, but lets the event loop run. condition is a plain function."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"timed out after {timeout_s} s waiting for {description}"
        await asyncio.sleep(POLL_INTERVAL_S)
    return result
