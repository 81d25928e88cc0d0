"""Runs each node as an agent pod, created from a PodTemplate."""

import asyncio
import hashlib
import json
import os
import random
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import httpx2
import structlog
from lightkube import ApiError, AsyncClient, ConfigError, KubeConfig
from lightkube.models.core_v1 import (
    Affinity,
    NodeAffinity,
    NodeSelector,
    NodeSelectorRequirement,
    NodeSelectorTerm,
    PodSpec,
    PodStatus,
    PreferredSchedulingTerm,
)
from lightkube.models.meta_v1 import ObjectMeta, OwnerReference
from lightkube.resources.core_v1 import Pod, PodTemplate

from streamscale.backoff import compute_backoff_s
from streamscale.cluster.providers.base import NodeProvider, ProviderError, ZoneChoice
from streamscale.cluster.providers.machine_packing import MachinePacker
from streamscale.cluster.providers.rollout import Rollout
from streamscale.errors import InvalidInputError

TEMPLATE_LABEL = "streamscale/pod-template"
NODE_ID_LABEL = "streamscale/node-id"
TEMPLATE_HASH_LABEL = "streamscale/template-hash"
# Of machines. Kubernetes 1.35 and later copy it to a pod when they schedule it. The chart passes it to each role.
ZONE_LABEL = "topology.kubernetes.io/zone"
MAX_CONCURRENT_REQUESTS = 16
# A watch on a connection that died silently never ends, so pods are listed again at this interval.
RELIST_INTERVAL_S = 300.0
RETRY_DELAY_S = 2.0
TEMPLATE_POLL_INTERVAL_S = 5.0
MAX_CONFLICT_COUNT = 6
# A replacement costs an agent's start-up, so the room on other machines must first have lasted for several.
PACKING_DELAY_STARTUPS = 3
_INITIAL_CONFLICT_DELAY_S = 0.05

logger = structlog.get_logger()


class _PodObservation(NamedTuple):
    has_exited: bool
    is_terminating: bool  # it stays so for as long as its machine is unreachable
    start_problem: str
    machine: str  # empty until the pod is scheduled
    template_hash: str
    is_ready: bool


def create_kubernetes_client() -> AsyncClient:
    """Use $KUBECONFIG if it is set, as kubectl does, and else the pod's service account or ~/.kube/config."""
    try:
        return AsyncClient(KubeConfig.from_file(path) if (path := os.environ.get("KUBECONFIG")) else None)
    except ConfigError as error:
        raise InvalidInputError(f"--pod-template needs access to Kubernetes: {error}") from error


class KubernetesProvider(NodeProvider):
    def __init__(self, client: AsyncClient, template_name: str) -> None:
        self._client, self._template_name = client, template_name
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._pods: dict[str, _PodObservation] = {}  # by node ID
        self._packer = MachinePacker()
        self._rollout = Rollout()
        self._template_hash = ""  # of the latest template that was read
        self._held_node_ids: set[str] = set()  # seen to exist, and not yet passed to stop_node
        self._stopping_node_ids: set[str] = set()  # passed to stop_node, and still existing

    async def start_node(self, node_id: str, choice: ZoneChoice) -> None:
        async with self._semaphore:
            with _translate_errors(f"create the pod of {node_id}", "AlreadyExists"):
                template = await self._read_template()
                pod = self._build_pod(template, node_id)
                restrict_zone(pod, choice)
                await self._create_pod(pod)

    async def _read_template(self) -> PodTemplate:
        template = await self._client.get(PodTemplate, self._template_name)
        self._template_hash = _hash_template(template)
        return template

    async def _create_pod(self, pod: Pod) -> None:
        """Concurrent updates of a ResourceQuota's usage fail with the same status 409 as an existing name does."""
        for conflict_count in range(MAX_CONFLICT_COUNT + 1):
            delay_s = compute_backoff_s(conflict_count, _INITIAL_CONFLICT_DELAY_S, RETRY_DELAY_S)
            await asyncio.sleep(random.uniform(0, delay_s))
            try:
                await self._client.create(pod)
                return
            except ApiError as error:
                if error.status.reason != "Conflict" or conflict_count == MAX_CONFLICT_COUNT:
                    raise

    async def stop_node(self, node_id: str) -> None:
        async with self._semaphore:
            with _translate_errors(f"delete the pod of {node_id}", "NotFound"):
                await self._client.delete(Pod, self._get_pod_name(node_id))
        self._held_node_ids.discard(node_id)
        self._stopping_node_ids |= self._pods.keys() & {node_id}

    def list_node_ids(self) -> Collection[str]:
        return {node_id for node_id, pod in self._pods.items() if not pod.is_terminating} - self._stopping_node_ids

    def is_node_stopped(self, node_id: str) -> bool:
        pod = self._pods.get(node_id)
        return pod.has_exited or pod.is_terminating if pod else node_id in self._held_node_ids

    def select_nodes_to_drain(self, node_startup_s: float, now_s: float) -> Collection[str]:
        machines = {node_id: self._pods[node_id].machine for node_id in self.list_node_ids()}
        if outdated_ids := {key for key in machines if self._template_hash not in ("", self._pods[key].template_hash)}:
            is_stalled = not all(self._pods[key].is_ready for key in machines.keys() - outdated_ids)
            return self._rollout.select_nodes_to_drain(outdated_ids, len(machines), is_stalled)
        return self._packer.select_nodes_to_drain(machines, PACKING_DELAY_STARTUPS * node_startup_s, now_s)

    def get_start_problem(self, node_id: str) -> str:
        problem = self._pods[node_id].start_problem if node_id in self._pods else ""
        return problem and f"pod {self._get_pod_name(node_id)}: {problem}"

    async def watch_nodes(self) -> None:
        polling = asyncio.create_task(self._poll_template())
        try:
            while True:
                try:
                    await asyncio.wait_for(self._follow_pods(), RELIST_INTERVAL_S)
                except TimeoutError:
                    continue
                except (httpx2.HTTPError, OSError) as error:
                    logger.warning("cannot watch the agent pods", error=str(error))
                    await asyncio.sleep(RETRY_DELAY_S)
        finally:
            polling.cancel()
            await self._client.close()

    async def _poll_template(self) -> None:
        while True:
            with suppress(httpx2.HTTPError, OSError):  # A failed start_node reports the same error.
                await self._read_template()
            await asyncio.sleep(TEMPLATE_POLL_INTERVAL_S)

    async def _follow_pods(self) -> None:
        listing = self._client.list(Pod, labels={TEMPLATE_LABEL: self._template_name})
        self._pods = {_get_node_id(pod): _observe_pod(pod) async for pod in listing}
        self._stopping_node_ids &= self._pods.keys()
        self._held_node_ids |= self._pods.keys() - self._stopping_node_ids
        async for event_type, pod in self._client.watch(
            Pod, labels={TEMPLATE_LABEL: self._template_name}, resource_version=listing.resourceVersion
        ):
            node_id = _get_node_id(pod)
            if event_type == "DELETED":
                self._pods.pop(node_id, None)
                self._stopping_node_ids.discard(node_id)
            else:
                self._pods[node_id] = _observe_pod(pod)
                self._held_node_ids |= {node_id} - self._stopping_node_ids

    def _get_pod_name(self, node_id: str) -> str:
        return f"{self._template_name}-{node_id}"

    def _build_pod(self, template: PodTemplate, node_id: str) -> Pod:
        assert template.metadata and template.metadata.uid and template.template
        template_hash, metadata = _hash_template(template), template.template.metadata or ObjectMeta()
        metadata.name = self._get_pod_name(node_id)
        metadata.labels = {**(metadata.labels or {}), TEMPLATE_LABEL: self._template_name, NODE_ID_LABEL: node_id}
        metadata.labels[TEMPLATE_HASH_LABEL] = template_hash
        # Kubernetes deletes the pods with their template, and `kubectl drain` refuses a pod without a controller.
        metadata.ownerReferences = [
            OwnerReference(
                apiVersion="v1",
                kind="PodTemplate",
                name=self._template_name,
                uid=template.metadata.uid,
                controller=True,
            )
        ]
        if (spec := template.template.spec) and (names := sorted(self._packer.emptying_machines)):
            fields = [NodeSelectorRequirement("metadata.name", "NotIn", [name]) for name in names]
            node_affinity = _ensure_node_affinity(spec)
            node_affinity.preferredDuringSchedulingIgnoredDuringExecution = [
                *(node_affinity.preferredDuringSchedulingIgnoredDuringExecution or ()),
                PreferredSchedulingTerm(NodeSelectorTerm(matchFields=fields), weight=100),
            ]
        return Pod(metadata=metadata, spec=spec)


def _hash_template(template: PodTemplate) -> str:
    assert template.template
    return hashlib.sha256(json.dumps(template.template.to_dict(), sort_keys=True).encode()).hexdigest()[:16]


def _ensure_node_affinity(spec: PodSpec) -> NodeAffinity:
    affinity = spec.affinity = spec.affinity or Affinity()
    affinity.nodeAffinity = affinity.nodeAffinity or NodeAffinity()
    return affinity.nodeAffinity


def restrict_zone(pod: Pod, choice: ZoneChoice) -> None:
    """The machines of a failed zone stay schedulable until Kubernetes misses their heartbeats, for almost a minute."""
    assert pod.metadata and pod.metadata.labels and pod.spec
    if choice.zone:
        pod.metadata.labels[ZONE_LABEL] = choice.zone
        requirement = NodeSelectorRequirement(ZONE_LABEL, "In", [choice.zone])
    elif choice.excluded_zones:
        requirement = NodeSelectorRequirement(ZONE_LABEL, "NotIn", list(choice.excluded_zones))
    else:
        return
    affinity = _ensure_node_affinity(pod.spec)
    selector = affinity.requiredDuringSchedulingIgnoredDuringExecution or NodeSelector([NodeSelectorTerm()])
    affinity.requiredDuringSchedulingIgnoredDuringExecution = selector
    for term in selector.nodeSelectorTerms:  # A machine must match one of them.
        term.matchExpressions = [*(term.matchExpressions or ()), requirement]


@contextmanager
def _translate_errors(action: str, accepted_reason: str) -> Iterator[None]:
    try:
        yield
    except httpx2.HTTPError as error:
        if not (isinstance(error, ApiError) and error.status.reason == accepted_reason):
            raise ProviderError(f"cannot {action}: {type(error).__name__}: {error}") from error


def _get_node_id(pod: Pod) -> str:
    assert pod.metadata and pod.metadata.labels
    return str(pod.metadata.labels[NODE_ID_LABEL])


def _observe_pod(pod: Pod) -> _PodObservation:
    status = pod.status or PodStatus()
    problems = [
        (status.reason, status.message),
        *((each.reason, each.message) for each in status.conditions or () if each.type == "PodScheduled"),
        *(
            (each.state.waiting.reason, each.state.waiting.message)
            for each in status.containerStatuses or ()
            if each.state and each.state.waiting
        ),
    ]
    text = "; ".join(f"{reason}: {message}" for reason, message in problems if message)
    is_terminating = bool(pod.metadata and pod.metadata.deletionTimestamp)
    machine = (pod.spec.nodeName if pod.spec else None) or ""
    template_hash = ((pod.metadata and pod.metadata.labels) or {}).get(TEMPLATE_HASH_LABEL, "")
    is_ready = any(each.type == "Ready" and each.status == "True" for each in status.conditions or ())
    has_exited = status.phase in ("Succeeded", "Failed")
    return _PodObservation(has_exited, is_terminating, text, machine, template_hash, is_ready)
