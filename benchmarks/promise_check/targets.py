"""Lists the possible targets of each kind of fault, with the functions that apply and undo it."""

import json
import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import NamedTuple

import psutil

from benchmarks.promise_check.background import repeat_in_background
from benchmarks.promise_check.disks import corrupt_files, fill_disk, freeze_disk, is_freezable
from benchmarks.promise_check.network import DRAIN_TIMEOUT_S, SERVICE_ADDRESS, drop_packets, get_address
from benchmarks.promise_check.workload import INITIAL_PARTITION_COUNT
from streamscale.cluster.metadata.local_etcd import MEMBER_COUNT
from streamscale.cluster.processes import RoleProcess
from streamscale.scenario.bench.fault_operations import get_member_operations, get_process_operations
from tests.support.builds import select_build

SLOW_SPEED_RANGE = (0.1, 0.6)
LOAN_TIMEOUT_S, INTERIM_TIMEOUT_S = 3, 8
# From the start of a shift's epoch: before its transfers, during its reads of values, and after its checkpoint.
SHIFT_DELAYS_S = (0, 0, 0.02, 0.1, 0.3, 1)
FLAP_DOWN_S, FLAP_UP_S = 2.5, 2.0


class Target(NamedTuple):
    name: str
    apply: Callable[[], None]
    undo: Callable[[], None] = lambda: None


class TargetCatalog:
    def __init__(self, deployment, producer, backups, administrator, shift_log, seed):
        self._deployment = deployment
        self._cluster = deployment.cluster
        self._producer = producer
        self._backups = backups
        self._administrator = administrator
        self._shift_log = shift_log
        self._random = random.Random(f"catalog-{seed}")

    def list_targets(self, role, action):
        cluster, etcd = self._cluster, self._deployment.etcd
        agents = list(cluster.get_agents().values())
        if "+" in role:
            first_role, second_role = role.split("+")
            outage = self.list_targets(first_role, "kill")
            return [
                combine_targets(target.name, [*outage, target]) for target in self.list_targets(second_role, action)
            ]
        match role:
            case "worker":
                workers = [worker for agent in agents for worker in list_workers(agent)]
                return [create_worker_target(f"worker-{worker.pid}", [worker], action) for worker in workers]
            case "workers":
                by_node = {agent.name: list_workers(agent) for agent in agents}
                return [create_worker_target(name, workers, action) for name, workers in by_node.items() if workers]
            case "node" | "coordinator" | "controller":
                processes = {"node": agents, "coordinator": cluster.coordinators, "controller": cluster.controllers}
                targets = [
                    self._create_role_target(process, action) for process in processes[role] if process.get_pid()
                ]
                return list(filter(None, targets))
            case "lender" | "borrower" | "loan" | "shift-coordinator":
                return self._list_loan_targets(role, action, self._shift_log.wait_for_loan(LOAN_TIMEOUT_S))
            case "interim-lender" | "interim-borrower" | "interim-loan" | "interim-shift-coordinator":
                self._administrator.request_interim_assignment()
                entry = self._shift_log.wait_for_loan(INTERIM_TIMEOUT_S, is_interim=True)
                return self._list_loan_targets(role.removeprefix("interim-"), action, entry)
            case "zone":
                return [self._create_zone_target(action)]
            case "minio" if action == "brownout":
                return [create_context_target(role, self._deployment.store_proxy.degrade_store())]
            case "controllers":
                return [combine_targets(role, self.list_targets("controller", action))]
            case "etcd-leader":
                return [create_member_target(etcd, etcd.get_leader_index(), action)]
            case "etcd-cluster":
                members = [create_member_target(etcd, index, action) for index in range(MEMBER_COUNT)]
                return [combine_targets("etcd", members)]
            case "minio" | "output" if action == "full-disk":
                return [create_context_target(role, fill_disk(cluster.directory.root.parent / role))]
            case "postgres" if action == "failover":
                return [Target(role, self._backups.copy_database, self._backups.fail_over_database)]
            case "input" if action == "costly-burst":
                return [Target(role, self._producer.request_costly_burst)]
            case "input":
                rotate_file = partial(self._producer.rotate_file, action=action)
                return [
                    Target(f"{index}.jsonl", partial(rotate_file, index)) for index in range(INITIAL_PARTITION_COUNT)
                ]
            case "everything" if action not in ("kill", "wipe"):
                return [Target(role, self._backups.stop_cluster, partial(self._backups.resume_cluster, action))]
            case "minio" | "postgres":
                server = getattr(self._deployment, role)
                if action == "pause":
                    return [Target(role, server.process.pause, server.process.resume)]
                return [Target(role, server.stop, server.start)]
            case "everything":
                roles = ("minio", "postgres", "etcd-cluster", "coordinator", "controller")
                targets = [target for role in roles for target in self.list_targets(role, "kill")]
                return [combine_targets("everything", targets + self.list_targets("node", action))]
        raise ValueError(f"unknown role {role!r}")

    def _list_loan_targets(self, role, action, entry):
        if entry is None:
            return []
        time.sleep(self._random.choice(SHIFT_DELAYS_S))
        pairs = [(lender, borrower) for lender, borrower in sorted(entry.loans) if lender != borrower]
        if role == "loan":
            links = [(lender, get_address(lender), get_address(borrower)) for lender, borrower in pairs]
            pattern = "from {0} to {1}" if action == "partition-outgoing" else "from {1} to {0}"
            return [create_context_target(name, drop_packets([pattern.format(*link)])) for name, *link in links]
        if role == "shift-coordinator":
            return [target for target in self.list_targets("coordinator", action) if target.name == entry.coordinator]
        names, action_role = {pair[role == "borrower"] for pair in pairs}, "workers" if "-workers" in action else "node"
        targets = self.list_targets(action_role, action.removesuffix("-workers"))
        return [target for target in targets if target.name in names]

    def _create_zone_target(self, action):
        """Return the nodes and the coordinator of one zone, the leading controller and etcd's leader.

        "terminate" is a wave of spot notices, which spares the two leaders.
        """
        zone = self._random.choice(self._cluster.options.zones)
        processes = [*self._cluster.get_agents().values(), *self._cluster.coordinators]
        names = {process.name for process in processes if process.spec.config.access.zone == zone}
        targets = [*self.list_targets("node", action), *self.list_targets("coordinator", action)]
        members = [target for target in targets if target.name in names]
        if action == "terminate":
            return combine_targets("zone", members)
        controller = max(self.list_targets("controller", action), key=self._get_election_time)
        return combine_targets("zone", [*members, controller, *self.list_targets("etcd-leader", action)])

    def _get_election_time(self, controller):
        lines = (self._cluster.directory.logs / f"{controller.name}.log").read_text(errors="replace").splitlines()
        return max((json.loads(line)["time"] for line in lines if '"became the leader"' in line), default="")

    def _create_role_target(self, process, action):
        if action in ("full-disk", "stalled-disk"):
            if is_freezable(process.data_directory) != (action == "stalled-disk"):
                return None
            apply_fault = fill_disk if action == "full-disk" else freeze_disk
            return create_context_target(process.name, apply_fault(process.data_directory))
        if action == "terminate":
            _, restart_process = get_process_operations(self._cluster, process)["kill"]
            return create_context_target(process.name, terminate_process(process, restart_process))
        if action == "upgrade":  # Any later restart of the process downgrades it.
            environment = select_build(self._cluster.options.environment, self._deployment.next_build)
            successor = RoleProcess(self._cluster.directory, process.name, process.spec, environment)
            _, restart_process = get_process_operations(self._cluster, successor)["kill"]
            return create_context_target(process.name, terminate_process(process, restart_process))
        if action == "flap":
            return create_context_target(process.name, repeat_in_background(partial(pause_process, process), FLAP_UP_S))
        if action == "corrupt-files":
            return Target(process.name, partial(corrupt_files, process.data_directory, self._random))
        if not action.startswith("partition"):
            operations = get_process_operations(self._cluster, process, self._random.uniform(*SLOW_SPEED_RANGE))
            return Target(process.name, *operations[action])
        if selectors := self._list_packet_selectors(process.name, action):
            return create_context_target(process.name, drop_packets(selectors))
        return None

    def _list_packet_selectors(self, name, action):
        address, deployment = get_address(name), self._deployment
        to_service = f"from {address} to {SERVICE_ADDRESS} dport"
        peers = sorted({get_address(node_id) for node_id in self._cluster.get_agents()} - {address})
        coordinators = [get_address(process.name) for process in self._cluster.coordinators]
        return {
            "partition": [f"from {address}", f"to {address}"],
            "partition-outgoing": [f"from {address}"],
            "partition-incoming": [f"to {address}"],
            "partition-store": [f"{to_service} {deployment.store_proxy.port}"],
            # Requests on open connections take effect, but their responses are lost.
            "partition-store-responses": [f"from {SERVICE_ADDRESS} sport {deployment.store_proxy.port} to {address}"],
            "partition-metadata": [f"{to_service} {url.split(':')[-1]}" for url in deployment.etcd.url.split(",")],
            "partition-postgres": [f"{to_service} {deployment.postgres.port}"],
            "partition-one-node": peers and [f"from {address} to {self._random.choice(peers)}"],
            "partition-all-nodes": [f"from {address} to {peer}" for peer in peers],
            "partition-coordinators": [f"from {address} to {coordinator}" for coordinator in coordinators],
        }[action]


def create_context_target(name, context_manager):
    stack = ExitStack()
    return Target(name, partial(stack.enter_context, context_manager), stack.close)


@contextmanager
def terminate_process(process, restart_process):
    """Send SIGTERM, and SIGKILL after the grace period, as a service manager does."""
    deadline_s = time.monotonic() + DRAIN_TIMEOUT_S + 1
    with suppress(ProcessLookupError):
        if pid := process.get_pid():
            os.kill(pid, signal.SIGTERM)
    yield
    while process.is_running() and time.monotonic() < deadline_s:
        time.sleep(0.1)
    process.kill()
    restart_process()


def pause_process(process):
    process.pause()
    time.sleep(FLAP_DOWN_S)
    process.resume()


def list_workers(agent):
    """Return the children of the agent's fork server."""
    with suppress(psutil.NoSuchProcess):
        if pid := agent.get_pid():
            return [worker for child in psutil.Process(pid).children() for worker in child.children()]
    return []


def create_worker_target(name, workers, action):
    def send_signal(signal_number):
        for worker in workers:
            with suppress(psutil.NoSuchProcess):
                worker.send_signal(signal_number)

    signal_number = signal.SIGKILL if action == "kill" else signal.SIGSTOP
    return Target(name, partial(send_signal, signal_number), partial(send_signal, signal.SIGCONT))


def create_member_target(etcd, index, action):
    return Target("etcd", *get_member_operations(etcd, index)[action])


def combine_targets(name, targets):
    def call_concurrently(functions):
        with ThreadPoolExecutor(len(functions)) as executor:
            list(executor.map(lambda function: function(), functions))

    _, apply_functions, undo_functions = zip(*targets, strict=True)
    return Target(name, partial(call_concurrently, apply_functions), partial(call_concurrently, undo_functions))
