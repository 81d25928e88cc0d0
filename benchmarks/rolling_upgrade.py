"""Upgrade every role of a pool cluster while a scenario runs, and print its freshness and the check of its output.

The second build is derived from this checkout, with a new version of every stored format. The scenario must last
until the cluster version has increased.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import streamscale
from streamscale import versions
from streamscale.cluster.config import NodeSize, PoolProviderConfig
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.scenario.bench.benchmark import BenchOptions, bench_running_cluster
from streamscale.scenario.bench.cluster import BenchCluster
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import count_violations
from tests.support.builds import create_next_build, restart_role, select_build, start_pool_agent
from tests.support.tools import extend_path
from tests.support.waiting import wait_until

CONFIRMATION_DELAY_S = 10
SETTLING_TIME_S = 3  # between two restarts
_OLD_BUILD_VARIABLE = "STREAMSCALE_OLD_BUILD"


def upgrade_roles(cluster, processes, warmup_s):
    """Return the Unix times of the first restart and of the new cluster version."""
    client = cluster.create_client()
    wait_until(lambda: any(job.source_rate for job in client.list_jobs()), 300, "the traffic", interval_s=0.5)
    time.sleep(warmup_s)
    start_time_s = time.time()
    for process in processes:
        restart_role(cluster, process, {})
        time.sleep(SETTLING_TIME_S)
    wait_until(lambda: client.get_cluster_status().cluster_version == versions.PROTOCOL_VERSION, interval_s=0.5)
    return start_time_s, time.time()


def measure_upgrade(arguments, directory):
    scenario = read_scenario(arguments.scenario)
    table = scenario.table
    with ExitStack() as stack:
        (etcd := LocalEtcdCluster(directory / "etcd")).start()
        stack.callback(etcd.stop)
        options = LocalClusterOptions(
            metadata_url=etcd.url,
            environment={"PYTHONPATH": os.environ[_OLD_BUILD_VARIABLE]},
            provider=PoolProviderConfig(),
            max_nodes=table.cluster.max_nodes,
            controller_count=2,
            coordinator_count=2,
            time_scale=table.time_scale,
        )
        cluster = stack.enter_context(LocalCluster(directory / "cluster", options))
        size = NodeSize(slot_count=table.cluster.slots_per_node)
        agents = [start_pool_agent(cluster, f"agent-{index}", size) for index in range(table.cluster.max_nodes)]
        processes = [*cluster.controllers, *cluster.coordinators, *agents][:: -1 if arguments.agents_first else 1]
        upgrade = stack.enter_context(ThreadPoolExecutor(1)).submit(upgrade_roles, cluster, processes, table.warmup_s)
        bench_cluster = BenchCluster(cluster.access, cluster.create_client())
        report = bench_running_cluster(scenario, bench_cluster, BenchOptions(is_quiet=True))
        start_s, end_s = (time_s - report["start_time_s"] for time_s in upgrade.result())
    freshness = report["freshness"]
    print(f"The upgrade ran from {start_s:.0f} to {end_s:.0f} s of {table.duration_s:g} s.")
    print(f"The worst job was at most {freshness['max_s']:.1f} s behind, and {freshness['over_target_s']:.1f} s late.")
    print(f"{report['events_appended']:,} events, {count_violations(report)} violations.")
    return bool(count_violations(report) or end_s > table.duration_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--agents-first", action="store_true", help="by default, controllers are first")
    arguments = parser.parse_args()
    extend_path()
    with tempfile.TemporaryDirectory() as directory:
        if _OLD_BUILD_VARIABLE in os.environ:
            return measure_upgrade(arguments, Path(directory))
        # The checker must run the new build, to read its formats.
        environment = select_build(os.environ, create_next_build(Path(directory), CONFIRMATION_DELAY_S))
        environment[_OLD_BUILD_VARIABLE] = str(Path(streamscale.__file__).parents[1])
        return subprocess.run([sys.executable, "-m", __spec__.name, *sys.argv[1:]], env=environment).returncode


if __name__ == "__main__":
    sys.exit(main())
