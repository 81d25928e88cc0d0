"""The Helm chart on a real Kubernetes control plane. The tests share one release, and the last one uninstalls it."""

import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from lightkube.codecs import load_all_yaml
from lightkube.resources.core_v1 import Pod, PodTemplate, Secret, ServiceAccount
from lightkube.utils.quantity import parse_quantity

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.config import ClusterAccess
from streamscale.cluster.providers.base import ZoneChoice
from streamscale.cluster.providers.kubernetes import NODE_ID_LABEL, TEMPLATE_LABEL, ZONE_LABEL, restrict_zone
from streamscale.cluster.resource_limits import WORKER_MEMORY_FRACTION
from streamscale.cluster.submission import SubmitRequest
from streamscale.protocol.worker import JobProgram
from streamscale.scenario.bench.benchmark import BenchOptions, bench_running_cluster
from streamscale.scenario.bench.cluster import BenchCluster
from streamscale.scenario.report import count_violations
from streamscale.scheduler.demand import GroupDemand
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import load_job
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import load_credentials
from tests.support.kubernetes.control_plane import ControlPlane
from tests.support.kubernetes.kubelet import Kubelet, create_machine
from tests.support.scenarios import create_scenario
from tests.support.waiting import wait_until

CHART_DIRECTORY = Path(__file__).parents[2] / "deploy/helm/streamscale"
DAY_S = 60
PROGRAM = JobProgram(
    "job.py",
    """
from streamscale import Job
from streamscale.connectors import JsonLinesSource
job = Job("idle")
job.source("events", JsonLinesSource(".", pattern="absent")).sink("output")
""",
)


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


def count_agents_by_machine(release):
    pods = release.kubernetes.list(Pod, labels={TEMPLATE_LABEL: "test-agent"})
    return sorted(Counter(pod.spec.nodeName for pod in pods if pod.status.phase == "Running").values())


def test_released_agents_free_a_machine(release):
    for index in range(3):
        create_machine(release.kubernetes, f"machine-{index}", "2500m", "16Gi", "100Gi", pool="agents")
    volumes = {"volumes": [{"name": "input", "emptyDir": {}}], "volumeMounts": [{"name": "input", "mountPath": "/in"}]}
    agent = json.dumps({"slots": 1, "nodeSelector": {"pool": "agents"}, **volumes})
    previous_urls = release.get_controllers().keys()
    release.control_plane.run_helm("upgrade", "test", CHART_DIRECTORY, "--reuse-values", "--set-json", f"agent={agent}")
    wait_until(lambda: previous_urls.isdisjoint(release.get_controllers()), 180, interval_s=0.5)
    container = release.kubernetes.get(PodTemplate, "test-agent").template.spec.containers[0]
    assert "/in" in [mount.mountPath for mount in container.volumeMounts]
    graph, demand = build_job_graph(load_job(PROGRAM)), {"events": GroupDemand(1, 0.9)}
    for index in range(4):
        request = SubmitRequest(
            graph=graph, program=PROGRAM, initial_demand=demand, settings_patch={"policy": "static"}
        )
        release.client.submit_job(f"job-{index}", request)
    wait_until(lambda: count_agents_by_machine(release) == [2, 2], 120, interval_s=0.5)
    wait_until(lambda: [len(node.jobs) for node in release.client.list_nodes()] == [1] * 4, 120, interval_s=0.5)
    jobs_by_machine = {
        release.kubernetes.get(Pod, f"test-agent-{node.node_id}").spec.nodeName: node.jobs[0]
        for node in release.client.list_nodes()
    }
    for name in jobs_by_machine.values():
        release.client.cancel_job(name)
    wait_until(lambda: count_agents_by_machine(release) == [2], 120, interval_s=0.5)
    for job in release.client.list_jobs():
        release.client.cancel_job(job.name)


def render_agent_spec():
    values = "image=a,metadata=b,store=c,credentialsSecret=d"
    command = ["helm", "template", CHART_DIRECTORY, "--set", values, "--show-only", "templates/agent.yaml"]
    (template,) = load_all_yaml(subprocess.check_output(command, text=True))
    return template.template.spec


def test_default_agent_fits_a_default_eks_machine_with_a_memory_margin():
    (container,) = render_agent_spec().containers
    for name, allocatable in {"cpu": "1700m", "memory": "3Gi", "ephemeral-storage": "16Gi"}.items():
        assert parse_quantity(str(container.resources.requests[name])) <= parse_quantity(allocatable)
    assert "--node-memory-mb=2048" in container.args
    assert parse_quantity(container.resources.limits["memory"]) >= (2048 << 20) / WORKER_MEMORY_FRACTION


@pytest.mark.parametrize(
    ("name", "choice", "expected_zone"),
    [("chosen", ZoneChoice("west"), "west"), ("excluded", ZoneChoice(excluded_zones=("west", "north")), "east")],
)
def test_agent_pod_starts_in_an_allowed_zone(release, name, choice, expected_zone):
    client = release.kubernetes
    for zone in ("east", "west", "north"):
        create_machine(client, f"{name}-{zone}", "4", "16Gi", "100Gi", pool=name, **{ZONE_LABEL: zone})
    spec = client.get(PodTemplate, "test-agent").template.spec.to_dict() | {"nodeSelector": {"pool": name}}
    spec["containers"][0].update(command=["sleep", "600"], args=[])
    pod = Pod.from_dict({"metadata": {"name": name, "labels": {NODE_ID_LABEL: name}}, "spec": spec})
    restrict_zone(pod, choice)
    client.create(pod)
    assert wait_until(lambda: client.get(Pod, name).spec.nodeName, 120, interval_s=0.2) == f"{name}-{expected_zone}"
    assert client.get(Pod, name).metadata.labels[ZONE_LABEL] == expected_zone
    client.delete(Pod, name)


def test_upgrade_replaces_the_agent_pods_and_uninstall_deletes_them(release):
    arguments = ["--reuse-values", "--set-json", 'controller.extraArgs=["--min-nodes=1"]']
    release.control_plane.run_helm("upgrade", "test", CHART_DIRECTORY, *arguments)
    first_pods = wait_until(release.list_agent_pods, 120, interval_s=0.5)
    release.control_plane.run_helm("upgrade", "test", CHART_DIRECTORY, "--reuse-values", "--set", "agent.diskMb=9000")
    wait_until(lambda: (pods := release.list_agent_pods()) and not pods & first_pods, 120, interval_s=0.5)
    release.control_plane.run_helm("uninstall", "test")
    wait_until(lambda: not list(release.kubernetes.list(Pod)), 120, interval_s=0.5)


def test_kubelet_removes_a_pod_that_lost_its_service_account_before_its_start(release):
    """`helm uninstall` does this to a pod that has just been scheduled."""
    client, name = release.kubernetes, "never-started"
    client.create(ServiceAccount.from_dict({"metadata": {"name": name}}))
    client.create(Secret.from_dict({"metadata": {"name": "d"}, "stringData": {"UNUSED": "1"}}))
    account = {"serviceAccountName": name, "automountServiceAccountToken": True}
    spec = render_agent_spec().to_dict() | account | {"schedulingGates": [{"name": "test"}]}
    client.create(Pod.from_dict({"metadata": {"name": name, "labels": {NODE_ID_LABEL: name}}, "spec": spec}))
    client.delete(ServiceAccount, name)
    client.patch(Pod, name, {"spec": {"schedulingGates": None}})
    wait_until((release.kubelet._directory / name).exists, 120, "an attempt to start the pod")
    client.delete(Pod, name)
    wait_until(lambda: not list(client.list(Pod, fields={"metadata.name": name})), 120, interval_s=0.5)
    assert name not in release.kubelet.pods
