"""The Helm chart on a real Kubernetes control plane. The tests share one release, and the last one uninstalls it."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from lightkube.resources.core_v1 import Pod, PodTemplate, Secret

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.config import ClusterAccess
from streamscale.cluster.providers.kubernetes import NODE_ID_LABEL, TEMPLATE_LABEL
from streamscale.scenario.bench.benchmark import BenchOptions, bench_running_cluster
from streamscale.scenario.bench.cluster import BenchCluster
from streamscale.scenario.report import count_violations
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import load_credentials
from tests.support.kubernetes.control_plane import ControlPlane
from tests.support.kubernetes.kubelet import Kubelet
from tests.support.scenarios import create_scenario
from tests.support.waiting import wait_until

CHART_DIRECTORY = Path(__file__).parents[2] / "deploy/helm/streamscale"
DAY_S = 60


class Release:
    def __init__(self, directory, control_plane, kubelet, metadata_url):
        self.control_plane, self.kubelet, self.kubernetes = control_plane, kubelet, control_plane.client
        create_certificates(directory / "credentials", [])
        files = {path.name: path.read_text() for path in (directory / "credentials").iterdir()}
        self.kubernetes.create(Secret.from_dict({"metadata": {"name": "credentials"}, "stringData": files}))
        self.access = ClusterAccess(
            metadata_url=metadata_url,
            store_url=str(directory / "store"),
            credentials_directory=str(directory / "credentials"),
        )
        values = {
            "image": "streamscale",
            "metadata": metadata_url,
            "store": self.access.store_url,
            "credentialsSecret": "credentials",
            "bindHost": "$(STREAMSCALE_ADVERTISE_HOST)",
            "controller": {"maxNodes": 6, "nodeStartupSeconds": 3, "extraArgs": [f"--time-scale={86400 / DAY_S}"]},
            "coordinator": {"replicas": 1},
            "agent": {"slots": 2},
        }
        (directory / "values.json").write_text(json.dumps(values))
        control_plane.run_helm(
            "install", "test", CHART_DIRECTORY, "--wait", "--timeout=3m", "--values", directory / "values.json"
        )
        self.client = ClusterClient(lambda: list(self.get_controllers()), load_credentials(directory / "credentials"))

    def get_controllers(self):
        """Return the running controller pods by their URL."""
        pods = [pod for name, pod in list(self.kubelet.pods.items()) if "controller" in name]
        return {f"https://{pod.address}:7340": pod for pod in pods if pod.process.is_running()}

    def list_agent_pods(self):
        return {pod.metadata.name for pod in self.kubernetes.list(Pod, labels={TEMPLATE_LABEL: "test-agent"})}


@pytest.fixture(scope="module")
def release(tmp_path_factory, etcd_cluster):
    directory = tmp_path_factory.mktemp("kubernetes")
    with ExitStack() as stack:
        control_plane = ControlPlane(directory / "control-plane")
        stack.callback(control_plane.stop)
        control_plane.start()
        kubelet = Kubelet(control_plane, directory / "pods")
        stack.callback(kubelet.stop)
        yield Release(directory, control_plane, kubelet, f"{etcd_cluster.direct_url}/kubernetes")


def inject_disruptions(release):
    """Return the history of the job until an evicted agent had exited."""
    client = release.client
    try:
        error = wait_until(
            lambda: "".join(job.reason for job in client.list_jobs() if "pod" in job.reason), interval_s=0.2
        )
    finally:
        release.kubelet.set_schedulable(True)
    assert "Unschedulable: 0/1 nodes are available: 1 node(s) were unschedulable" in error
    (job,) = wait_until(lambda: [job.name for job in client.list_jobs() if job.source_rate], 120, interval_s=0.2)
    name = "test-agent-" + next(node.node_id for node in client.list_nodes() if node.jobs)
    release.kubernetes.create(Pod.Eviction.from_dict({"metadata": {"name": name}}), name=name)
    wait_until(lambda: name not in release.list_agent_pods(), 100, "the drain", interval_s=0.2)
    history = client.get_history(job)
    for pod in release.get_controllers().values():
        pod.process.stop()
    return history


def test_release_follows_a_day_through_an_eviction_and_a_controller_kill(release, tmp_path):
    (tmp_path / "day.csv").write_text("time_s,value\n0,1\n21600,1\n43200,5\n57600,5\n64800,1\n86400,1\n")
    scenario = create_scenario(
        tmp_path,
        duration_s=DAY_S,
        time_scale=86400 / DAY_S,
        source={"curve": "day.csv"},
        counter={"cost_us": 3000, "cost_mode": "wait", "initial_parallelism": 1},
    )
    release.kubelet.set_schedulable(False)
    with ThreadPoolExecutor(1) as executor:
        history = executor.submit(inject_disruptions, release)
        report = bench_running_cluster(scenario, BenchCluster(release.access, release.client), BenchOptions())
    assert count_violations(report) == 0
    assert not {entry.action for entry in history.result()} & {"crash", "recovery"}
    assert max(point["parallelism"]["counter"] for point in report["timeline"]) > 2
    assert sum("agent" in name for name in release.kubelet.pods) >= 3
    wait_until(lambda: not release.list_agent_pods(), 120, "the release of every node", interval_s=0.5)


def create_unschedulable_agent(release, node_id):
    spec = release.kubernetes.get(PodTemplate, "test-agent").template.spec.to_dict() | {"nodeSelector": {"a": "b"}}
    metadata = {"name": f"test-agent-{node_id}", "labels": {TEMPLATE_LABEL: "test-agent", NODE_ID_LABEL: node_id}}
    release.kubernetes.create(Pod.from_dict({"metadata": metadata, "spec": spec}))


def test_pod_that_no_record_covers_is_deleted(release):
    create_unschedulable_agent(release, "node-unrecorded")
    wait_until(lambda: not release.list_agent_pods(), 120, interval_s=0.5)


def test_uninstall_deletes_the_agent_pods(release):
    arguments = ["--reuse-values", "--set-json", 'controller.extraArgs=["--min-nodes=1"]']
    release.control_plane.run_helm("upgrade", "test", CHART_DIRECTORY, *arguments)
    wait_until(release.list_agent_pods, 120, interval_s=0.5)
    release.control_plane.run_helm("uninstall", "test")
    wait_until(lambda: not list(release.kubernetes.list(Pod)), 120, interval_s=0.5)
