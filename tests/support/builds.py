"""A second build that stands for the next release. It is derived from this one, so it follows every change."""

import os
import shutil
import signal
from pathlib import Path

from msgspec.structs import replace

import streamscale
from streamscale import versions
from streamscale.cluster.config import AgentConfig
from streamscale.cluster.processes import LaunchSpec, RoleProcess
from tests.support.waiting import wait_until

NEXT_PROTOCOL_VERSION = versions.PROTOCOL_VERSION + 1

# Source code to append, by module. Every stored format gets a version that this build refuses to read, and the
# heartbeat gets a field that it does not know.
_ADDITIONS = {
    "versions.py": """
MIN_PROTOCOL_VERSION, PROTOCOL_VERSION = PROTOCOL_VERSION, PROTOCOL_VERSION + 1
for _name, _format in list(globals().items()):
    if isinstance(_format, StoredFormat):
        globals()[_name] = StoredFormat(_format.latest_version + 1, _format.latest_version)
""",
    "engine/state/segments.py": """
_CLASS_COUNTS[_VERSION], _INDEX_ENTRIES[_VERSION] = _CLASS_COUNTS[_VERSION - 1], _INDEX_ENTRIES[_VERSION - 1]
""",
    "cluster/node_protocol.py": """
class NodeReport(NodeReport):
    added_field: int = 1
""",
}


def create_next_build(directory, confirmation_delay_s):
    """Return the directory to put on PYTHONPATH. confirmation_delay_s is that of its VersionGate."""
    package = shutil.copytree(Path(streamscale.__file__).parent, directory / "next-build" / "streamscale")
    gate_addition = {"cluster/controller/version_gate.py": f"CONFIRMATION_DELAY_S = {confirmation_delay_s}\n"}
    for name, text in (_ADDITIONS | gate_addition).items():
        (package / name).write_text((package / name).read_text() + text)
    return package.parent


def select_build(environment, build_directory):
    """Return environment for a process that runs the build in build_directory."""
    paths = [str(build_directory), environment.get("PYTHONPATH", os.environ.get("PYTHONPATH"))]
    return {**environment, "PYTHONPATH": os.pathsep.join(filter(None, paths))}


def start_pool_agent(cluster, name, size):
    """Return the RoleProcess of a new agent that drains after SIGTERM, as one that a service manager starts does."""
    directory = str(cluster.directory.nodes / name)
    config = AgentConfig(access=cluster.access, node_id=name, data_directory=directory, size=size, drain_timeout_s=25)
    process = RoleProcess(cluster.directory, name, LaunchSpec(config), cluster.options.environment)
    process.start()
    return process


def restart_role(cluster, process, environment, **config_changes):
    """Stop process with SIGTERM, start it with environment, and return once it has joined the cluster."""
    offset = len(process.log_path.read_text())
    if pid := process.get_pid():
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not process.is_running(), description=f"the exit of {process.name}")
    spec = LaunchSpec(replace(process.spec.config, **config_changes))
    RoleProcess(cluster.directory, process.name, spec, environment).start()
    wait_until(lambda: '"joined the cluster"' in process.log_path.read_text()[offset:], description="the start")
