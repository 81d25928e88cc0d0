"""A real Kubernetes control plane on loopback."""

import json
import os
import secrets
import subprocess
from contextlib import suppress

import httpx2
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from lightkube import Client, KubeConfig
from lightkube.resources.core_v1 import Namespace

from streamscale.cluster.metadata.local_etcd import ETCD_ENVIRONMENT
from streamscale.cluster.server_process import ServerProcess, allocate_port
from tests.support.waiting import wait_until

CONTROLLERS = "deployment,replicaset,disruption,garbagecollector,serviceaccount,root-ca-cert-publisher"


class ControlPlane:
    def __init__(self, directory):
        directory.mkdir()
        self._directory, self._servers = directory, []
        self._port = allocate_port()
        self._kubeconfig = directory / "kubeconfig"

    def start(self):
        token, client_url, peer_url = secrets.token_hex(), *(f"http://127.0.0.1:{allocate_port()}" for _ in range(2))
        key_format = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        (self._directory / "accounts.key").write_bytes(rsa.generate_private_key(65537, 2048).private_bytes(*key_format))
        (self._directory / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
        self.write_kubeconfig(self._kubeconfig, token)
        self._start_server(
            f"etcd --unsafe-no-fsync --listen-client-urls={client_url} --advertise-client-urls={client_url} "
            f"--listen-peer-urls={peer_url} --initial-advertise-peer-urls={peer_url} "
            f"--initial-cluster=default={peer_url}"
        )
        self._start_server(
            f"kube-apiserver --etcd-servers={client_url} --bind-address=127.0.0.1 --advertise-address=127.0.0.1 "
            f"--endpoint-reconciler-type=none --secure-port={self._port} --cert-dir=. --token-auth-file=tokens.csv "
            "--feature-gates=PodTopologyLabelsAdmission=true "  # the default from Kubernetes 1.35
            "--authorization-mode=RBAC --service-cluster-ip-range=192.0.2.0/24 --service-account-key-file=accounts.key "
            f"--service-account-signing-key-file=accounts.key --service-account-issuer=https://127.0.0.1:{self._port}"
        )
        self.client = wait_until(self._connect, 180, "the API server to start", interval_s=0.5)
        self.client.patch(
            Namespace, "default", {"metadata": {"labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}
        )
        options = "--kubeconfig=kubeconfig --secure-port=0 --leader-elect=false"
        self._start_server(f"kube-controller-manager {options} --controllers={CONTROLLERS}")
        self._start_server(f"kube-scheduler {options}")

    def stop(self):
        for server in reversed(self._servers):
            server.stop()

    def run_helm(self, *arguments):
        environment = {**os.environ, "KUBECONFIG": str(self._kubeconfig), "HOME": str(self._directory)}
        subprocess.run(["helm", *arguments], env=environment, check=True)

    def write_kubeconfig(self, path, token):
        cluster = {
            "server": f"https://127.0.0.1:{self._port}",
            "certificate-authority": str(self._directory / "apiserver.crt"),
        }
        config = {
            "current-context": "test",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        }
        path.write_text(json.dumps(config))

    def _start_server(self, command_line):
        command = command_line.split()
        self._servers.append(ServerProcess(command, self._directory / f"{command[0]}.log", ETCD_ENVIRONMENT))

    def _connect(self):
        for server in self._servers:
            server.verify_running()
        with suppress(OSError, httpx2.HTTPError):
            client = Client(KubeConfig.from_file(self._kubeconfig), timeout=httpx2.Timeout(60), trust_env=False)
            client.get(Namespace, "default")
            return client
        return None
