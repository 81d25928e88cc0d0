"""How each fault action is applied to a process of a local cluster, and undone."""

from collections.abc import Callable
from functools import partial

from streamscale.cluster.config import AgentConfig
from streamscale.cluster.local import LocalCluster
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.cluster.processes import RoleProcess
from streamscale.scenario.bench.partition import set_partitioned
from streamscale.scenario.bench.throttling import Throttle

# By action: a blocking function that applies it to one process, and one that undoes it.
FaultOperations = dict[str, tuple[Callable[[], None], Callable[[], None]]]


def get_process_operations(cluster: LocalCluster, process: RoleProcess, slow_speed: float = 0.5) -> FaultOperations:
    throttle = Throttle(process.pause, process.resume, slow_speed)

    def restart_process() -> None:
        # A node that the controller has released in the meantime no longer exists.
        if not isinstance(process.spec.config, AgentConfig) or process.name in cluster.get_agents():
            process.start()

    return {
        "kill": (process.kill, restart_process),
        "wipe": (process.wipe, restart_process),
        "pause": (process.pause, process.resume),
        "slow": (throttle.start, throttle.stop),
        "partition": (partial(set_partitioned, process, True), partial(set_partitioned, process, False)),
    }


def get_member_operations(etcd: LocalEtcdCluster, index: int) -> FaultOperations:
    return {
        "kill": (partial(etcd.kill_member, index), partial(etcd.restart_member, index)),
        "wipe": (partial(etcd.kill_member, index), partial(etcd.restart_member, index, wipe=True)),
        "pause": (partial(etcd.pause_member, index), partial(etcd.resume_member, index)),
        "partition": (partial(etcd.partition_member, index), partial(etcd.heal_member, index)),
    }
