"""Roles change between two builds, one at a time, while a job runs."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from streamscale import versions
from streamscale.checkpoint.versioning import decode_header
from streamscale.cluster.config import NodeSize, PoolProviderConfig
from streamscale.scheduler.demand import GroupDemand
from tests.support.builds import NEXT_PROTOCOL_VERSION, create_next_build, restart_role, select_build, start_pool_agent
from tests.support.cluster import CountingJob, rescale_and_wait, start_cluster, verify_counts, wait_for_state
from tests.support.waiting import wait_until

CONFIRMATION_DELAY_S = 2


@pytest.fixture(scope="module")
def next_build(tmp_path_factory):
    return select_build({}, create_next_build(tmp_path_factory.mktemp("builds"), CONFIRMATION_DELAY_S))


class UpgradedCluster:
    def __init__(self, cluster):
        self._cluster, self.job = cluster, CountingJob(cluster)
        self.client, self._store = self.job.client, cluster.directory.root / "store"
        agents = [start_pool_agent(cluster, f"agent-{index}", NodeSize(slot_count=1)) for index in range(3)]
        self.roles = {"controller": cluster.controllers, "coordinator": cluster.coordinators, "agent": agents}
        demand = {"events": GroupDemand(1, 0.3), "count": GroupDemand(2, 1.2)}
        self.job.submit(initial_demand=demand, settings_patch={"policy": "static"})
        self.job.log.set_rate(500)
        wait_for_state(self.client, self.job.name)

    def restart_role(self, process, environment, **changes):
        restart_role(self._cluster, process, environment, **changes)
        self.wait_for_commit()

    def wait_for_commit(self):
        def get_sequence():
            return max(int(path.name[-16:]) for path in self._store.glob("manifests/*/entries/*"))

        first_sequence = get_sequence()
        wait_until(lambda: get_sequence() > first_sequence + 1, description="a commit")
        wait_for_state(self.client, self.job.name)

    def find_format_versions(self):
        """Return the highest of the log entries, which coordinators write, and of the agents' bundles."""
        store, log_versions, bundle_versions = self._store, set(), set()
        for path in store.glob("manifests/*/entries/[0-9]*"):
            with suppress(FileNotFoundError):  # The running job truncates its log, and deletes superseded state.
                log_versions.add(decode_header(path.read_bytes()).version)
        for path in filter(Path.is_file, (*store.glob("state/**/*"), *store.glob("output/**/*"))):
            with suppress(FileNotFoundError):
                bundle_versions.add(path.read_bytes()[4])
        return max(log_versions), max(bundle_versions)

    def read_output(self, environment):
        command = [sys.executable, "-P", "-m", "streamscale", "read", self.job.name]
        command += ["--controller", ",".join(self._cluster.controller_urls)]
        command += ["--credentials", self._cluster.access.credentials_directory]
        lines = subprocess.check_output(command, env=os.environ | environment, timeout=120).splitlines()
        return list(map(msgspec.json.decode, lines))


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, provider=PoolProviderConfig(), controller_count=2, coordinator_count=2) as cluster:
        yield UpgradedCluster(cluster)


@pytest.mark.parametrize("order", [("controller", "coordinator", "agent"), ("agent", "coordinator", "controller")])
def test_new_formats_begin_after_the_last_role_is_upgraded(cluster, next_build, order):
    *processes, last_process = [process for role in order for process in cluster.roles[role]]
    for process in processes:
        cluster.restart_role(process, next_build)
    cluster.job.verify_output()  # by this build, which would refuse any new format
    cluster.job.log.set_rate(500)
    assert cluster.client.get_cluster_status().cluster_version == versions.PROTOCOL_VERSION
    log_version, bundle_version = versions.LOG_FORMAT.latest_version, versions.BUNDLE_FORMAT.latest_version
    assert cluster.find_format_versions() == (log_version, bundle_version)

    cluster.restart_role(last_process, next_build)
    wait_until(lambda: cluster.client.get_cluster_status().cluster_version == NEXT_PROTOCOL_VERSION)
    wait_until(lambda: cluster.find_format_versions() == (log_version + 1, bundle_version + 1))
    rescale_and_wait(cluster.client, cluster.job.name, {"count": 1})
    used_id = next(node.node_id for node in cluster.client.list_nodes() if node.jobs)
    (agent,) = [process for process in cluster.roles["agent"] if process.name == used_id]
    agent.kill()  # The recovery reads segments of both formats.
    agent.start()  # with the earlier build
    wait_until(lambda: not agent.is_running())
    assert f"the cluster has protocol version {NEXT_PROTOCOL_VERSION}" in agent.log_path.read_text()

    cluster.wait_for_commit()
    cluster.job.log.set_rate(0)
    event_count = cluster.job.log.count_events()
    wait_until(lambda: len(cluster.read_output(next_build)) >= event_count)
    verify_counts(cluster.read_output(next_build), event_count)


def test_held_upgrade_can_be_undone(cluster, next_build):
    for role, processes in cluster.roles.items():
        for process in processes:
            cluster.restart_role(process, next_build, **{"holds_cluster_version": True} if role == "controller" else {})
    wait_until(lambda: "--hold-cluster-version" in cluster.client.get_cluster_status().upgrade_reason)
    for role in ("agent", "coordinator", "controller"):
        cluster.restart_role(cluster.roles[role][0], {})
    cluster.job.verify_output()
