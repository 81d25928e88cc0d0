"""Runs a controller, a coordinator or an agent in the current process."""

import asyncio
import gc
import os
import resource
import signal
import sys
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

import uvloop

from streamscale.cluster.config import AgentConfig, ControllerConfig, CoordinatorConfig, RoleConfig
from streamscale.cluster.version_sharing import share_cluster_version
from streamscale.logs import configure_logging

# Reports live for a second. At the default of 700, that is long enough to cause frequent full collections.
PYTHON_GC_THRESHOLD = 100_000

# While the controller's planning thread runs, each system call of its event loop waits this long for the GIL. At the
# default of 5 ms, a few hundred calls outlast the leader's lease. See journal/controller-scale.md.
CONTROLLER_GIL_SWITCH_INTERVAL_S = 0.0003

# NumPy and the S3 client would each start a thread per core, in every process.
THREAD_LIMITS = {"OPENBLAS_NUM_THREADS": "1", "TOKIO_WORKER_THREADS": "4"}


def run_role(config: RoleConfig, start_time_s: float = 0.0) -> None:
    """Run the role from the Unix time start_time_s until SIGINT or SIGTERM."""
    for name, value in THREAD_LIMITS.items():
        os.environ.setdefault(name, value)
    # A coordinator's connections to nodes, and a worker's to its peers, can exceed the usual soft limit of 1,024.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    if not isinstance(config, AgentConfig):
        gc.set_threshold(PYTHON_GC_THRESHOLD)
    if isinstance(config, ControllerConfig):
        sys.setswitchinterval(CONTROLLER_GIL_SWITCH_INTERVAL_S)
    share_cluster_version()
    uvloop.run(_run_until_signal(_create_service(config), start_time_s))


def _create_service(config: RoleConfig) -> Coroutine[Any, Any, None]:
    # Each role imports only its own modules, which shortens a node's start-up.
    if isinstance(config, ControllerConfig):
        from streamscale.cluster.controller.service import run_controller

        configure_logging("controller", controller_id=config.controller_id)
        return run_controller(config)
    if isinstance(config, CoordinatorConfig):
        from streamscale.cluster.coordinator.service.process import run_coordinator

        configure_logging("coordinator", coordinator_id=config.coordinator_id)
        return run_coordinator(config)
    from streamscale.cluster.agent.service import run_agent

    configure_logging("agent", node_id=config.node_id)
    return run_agent(config)


async def _run_until_signal(service: Coroutine[Any, Any, None], start_time_s: float) -> None:
    await asyncio.sleep(max(0.0, start_time_s - time.time()))
    task = asyncio.create_task(service)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task
