"""Gives each role process its own network namespace, behind a router namespace that can drop packets. Needs root.

The run's own namespace has the clients, MinIO, etcd and PostgreSQL. All addresses are in 127.0.0.0/8, routed with
route_localnet, so the servers of the test suite work unchanged. Nothing connects these namespaces to the host's.
"""

import ctypes
import itertools
import json
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from benchmarks.promise_check.disks import mount_disk, mount_freezable_disk
from benchmarks.promise_check.shifts import LOG_PATH_VARIABLE, install_random_shifts
from streamscale.scenario.bench.wrapping import build_preload_environment

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
SERVICE_ADDRESS = "127.0.0.1"
GATEWAY_ADDRESS = "192.0.2.1"
NAMESPACE_COUNT = 200
# The first namespaces belong to the controllers and coordinators. Nodes use the others in rotation.
PERMANENT_COUNT = 5
# The disks of these namespaces can stall, and the others can fill up. Each of these takes a loop device.
FREEZABLE_INDEXES = range(PERMANENT_COUNT, NAMESPACE_COUNT, 3)
# Short enough that some drains are left to the coordinators.
DRAIN_TIMEOUT_S = 6
PROCESS_NAMES_PATH = Path("/run/process-names")
SHIFT_LOG_PATH = Path("/run/shifts.jsonl")
# A new namespace inherits these settings from the host.
ENABLE_ROUTING = (
    "cd /proc/sys/net/ipv4; echo 1 > conf/all/route_localnet; "
    "for path in conf/*/arp_ignore conf/*/arp_announce conf/*/rp_filter; do echo 0 > $path; done"
)
# `ip rule delete` treats an omitted selector as a wildcard, so each rule is deleted by a priority of its own.
_rule_priorities = itertools.count(1)


def call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}; the check needs root")


def run_ip_commands(namespace, commands, setup="true"):
    prefix = ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []
    subprocess.run([*prefix, "sh", "-ec", f"{setup}; ip -batch -"], input="\n".join(commands), text=True, check=True)


def create_network():
    """Move this process, which must have one thread, into new network and mount namespaces, and build the network."""
    call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", "/run"], check=True)
    addresses = {f"host{index}": format_address(index) for index in range(NAMESPACE_COUNT)}
    run_ip_commands(None, [f"netns add {namespace}" for namespace in ("router", *addresses)])
    addresses[None] = SERVICE_ADDRESS
    commands = ["link set lo up", "address flush dev lo", f"address add {GATEWAY_ADDRESS} dev lo"]
    for index, (namespace, address) in enumerate(addresses.items()):
        commands += [
            f"link add port{index} up type veth peer name eth0 netns {namespace or os.getpid()}",
            f"route add {address} dev port{index}",
        ]
    run_ip_commands("router", commands, f"{ENABLE_ROUTING}; echo 1 > ip_forward")
    for namespace, address in addresses.items():
        commands = ["link set lo up", "address flush dev lo", f"address add {address} dev eth0 scope global"]
        commands += ["link set eth0 up", f"route add default via {GATEWAY_ADDRESS} dev eth0 onlink"]
        run_ip_commands(namespace, commands, ENABLE_ROUTING)
    # Kafka's client resolves addresses with AI_ADDRCONFIG, for which 127.0.0.1 does not count as an IPv4 address.
    run_ip_commands(None, ["address add 127.0.0.2 dev lo"])


def format_address(namespace_index):
    return f"127.1.0.{namespace_index + 1}"


def assign_namespace(process_name):
    """Return the index of the process's namespace, which is the same in every process that asks."""
    with PROCESS_NAMES_PATH.open("a") as file:
        file.write(f"{process_name}\n")
    index = list(dict.fromkeys(PROCESS_NAMES_PATH.read_text().split())).index(process_name)
    return min(index, PERMANENT_COUNT + (index - PERMANENT_COUNT) % (NAMESPACE_COUNT - PERMANENT_COUNT))


def get_address(process_name):
    return format_address(assign_namespace(process_name))


def enter_role_namespace():
    """The preload function of every cluster process. An agent also gets its own disk, and its workers inherit both."""
    if "streamscale.cluster.role_main" not in sys.orig_argv:
        return
    install_random_shifts()
    spec_path = Path(os.environ["STREAMSCALE_PID_FILE"]).with_suffix(".json")
    index = assign_namespace(spec_path.stem)
    with open(f"/run/netns/host{index}") as file:
        call_libc("setns", file.fileno(), CLONE_NEWNET)
    spec = json.loads(spec_path.read_text())
    spec["config"]["access"].update(bind_host=format_address(index), advertise_host=format_address(index))
    if data_directory := spec["config"].get("data_directory"):
        (mount_freezable_disk if index in FREEZABLE_INDEXES else mount_disk)(Path(data_directory))
        spec["config"]["drain_timeout_s"] = DRAIN_TIMEOUT_S
    spec_path.with_suffix(".new").write_text(json.dumps(spec))
    spec_path.with_suffix(".new").replace(spec_path)


@contextmanager
def drop_packets(selectors):
    """Discard the packets that match the `ip rule` selectors. Their sender gets no error."""
    rules = [f"priority {next(_rule_priorities)} {selector} blackhole" for selector in selectors]
    run_ip_commands("router", [f"rule add {rule}" for rule in rules])
    yield
    run_ip_commands("router", [f"rule delete {rule}" for rule in rules])


ROLE_ENVIRONMENT = build_preload_environment(enter_role_namespace, str(Path(__file__).parents[2]))
ROLE_ENVIRONMENT[LOG_PATH_VARIABLE] = str(SHIFT_LOG_PATH)
