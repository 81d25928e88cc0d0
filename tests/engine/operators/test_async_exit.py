import asyncio
import sys

import pytest

from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError


async def call_exit(_record):
    sys.exit("no API key")


async def call_exit_in_task(record):
    await asyncio.gather(call_exit(record))


@pytest.mark.parametrize("function", [call_exit, call_exit_in_task])
def test_system_exit_fails_the_attempt_with_its_message(start_workers, function):
    harness = start_workers(define_job([("a", 0, 0)] * 3, lambda stream: stream.map("call", function)))
    with pytest.raises(WorkerFailedError, match=r"'call' raised SystemExit.*no API key"):
        harness.checkpoint()
