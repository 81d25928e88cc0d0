"""A kubelet without a container runtime: each pod is a process with a loopback address of its own."""

import base64
import os
import random
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx2
from lightkube import ApiError
from lightkube.operators import not_equal
from lightkube.resources.core_v1 import Node, Pod, Secret, ServiceAccount

from streamscale.cluster.providers.kubernetes import ZONE_LABEL
from streamscale.cluster.server_process import ServerProcess

NODE_NAME = "test-node"
SYNC_INTERVAL_S = 0.25


def create_machine(client, name, cpu, memory, disk, **labels):
    capacity = {"cpu": cpu, "memory": memory, "ephemeral-storage": disk, "pods": "100"}
    metadata = {"name": name, "labels": {"kubernetes.io/hostname": name, **labels}}
    client.create(Node.from_dict({"metadata": metadata, "status": {"capacity": capacity}}))
    client.patch(Node, name, {"spec": {"taints": []}})


class PodProcess:
    def __init__(self, control_plane, pod, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self._client = control_plane.client
        (self._container,) = pod.spec.containers
        self.address = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        self.is_ready = False
        self._kill_time_s = None
        environment = self._build_environment(pod)
        if pod.spec.automountServiceAccountToken:
            request = ServiceAccount.Token.from_dict({"metadata": {}, "spec": {"audiences": []}})
            token = self._client.create(request, name=pod.spec.serviceAccountName).status.token
            control_plane.write_kubeconfig(directory / "kubeconfig", token)
            environment["KUBECONFIG"] = str(directory / "kubeconfig")
        replacements = {f"$({name})": value for name, value in environment.items()} | self._mount_volumes(
            pod, directory
        )

        def expand(text):
            return re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], text)

        command = list(map(expand, self._container.command + (self._container.args or [])))
        environment = {name: expand(value) for name, value in environment.items()}
        self.process = ServerProcess(command, directory / "container.log", environment)

    def terminate(self, grace_period_s):
        if self._kill_time_s is None:
            self._kill_time_s = time.monotonic() + grace_period_s
            os.kill(self.process.pid, signal.SIGTERM)
        elif time.monotonic() > self._kill_time_s:
            self.process.stop()

    def probe_readiness(self):
        port, request = self._container.ports[0].containerPort, self._container.readinessProbe.httpGet
        with suppress(OSError, httpx2.HTTPError):
            if request:
                url = f"{request.scheme}://{self.address}:{port}{request.path}"
                httpx2.get(url, verify=False, trust_env=False).raise_for_status()
            else:
                socket.create_connection((self.address, port), 5).close()
            self.is_ready = True

    def _read_secret(self, name):
        return {key: base64.b64decode(value).decode() for key, value in self._client.get(Secret, name).data.items()}

    def _build_environment(self, pod):
        fields = {"metadata.name": pod.metadata.name, "status.podIP": self.address}
        fields[f"metadata.labels['{ZONE_LABEL}']"] = ""  # A kubelet gives an absent label as an empty string.
        fields |= {f"metadata.labels['{name}']": value for name, value in pod.metadata.labels.items()}
        environment = {}
        for source in self._container.envFrom or ():
            environment |= self._read_secret(source.secretRef.name)
        for each in self._container.env:
            environment[each.name] = fields[each.valueFrom.fieldRef.fieldPath] if each.valueFrom else each.value
        return environment

    def _mount_volumes(self, pod, directory):
        """Return the host directory of each mount path."""
        for volume in pod.spec.volumes:
            (directory / volume.name).mkdir(exist_ok=True)
            for name, text in self._read_secret(volume.secret.secretName).items() if volume.secret else ():
                (directory / volume.name / name).write_text(text)
        return {mount.mountPath: str(directory / mount.name) for mount in self._container.volumeMounts}


class Kubelet:
    """It never restarts a container: a pod whose process exits has failed."""

    def __init__(self, control_plane, directory):
        self._control_plane, self._client, self._directory = control_plane, control_plane.client, directory
        self.pods = {}  # name -> PodProcess, for every pod that ever ran
        create_machine(self._client, NODE_NAME, "64", "256Gi", "4Ti")
        self._stopped = threading.Event()
        self._future = ThreadPoolExecutor(1).submit(self._sync_pods)

    def set_schedulable(self, is_schedulable):
        self._client.patch(Node, NODE_NAME, {"spec": {"unschedulable": not is_schedulable}})

    def stop(self):
        self._stopped.set()
        try:
            self._future.result()
        finally:
            for pod in self.pods.values():
                pod.process.stop()

    def _sync_pods(self):
        while not self._stopped.wait(SYNC_INTERVAL_S):
            for pod in self._client.list(Pod, fields={"spec.nodeName": not_equal("")}):
                try:
                    self._sync_pod(pod)
                except ApiError as error:
                    # The pod is gone, or its start waits for a missing service account or secret.
                    if error.status.reason != "NotFound":
                        raise

    def _sync_pod(self, pod):
        name = pod.metadata.name
        if name not in self.pods:
            if pod.metadata.deletionTimestamp:
                self._client.delete(Pod, name, grace_period=0)
                return
            self.pods[name] = PodProcess(self._control_plane, pod, self._directory / name)
        running = self.pods[name]
        if pod.metadata.deletionTimestamp and running.process.is_running():
            running.terminate(pod.metadata.deletionGracePeriodSeconds)
        elif pod.metadata.deletionTimestamp:
            self._client.delete(Pod, name, grace_period=0)
        elif not running.process.is_running():
            self._client.patch(Pod.Status, name, {"status": {"phase": "Failed"}})
        elif pod.status.phase == "Pending":
            running.probe_readiness()
            if running.is_ready:
                status = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
                self._client.patch(Pod.Status, name, {"status": status})
