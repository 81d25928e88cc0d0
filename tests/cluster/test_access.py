"""Every port of a real cluster requires the cluster's credential."""

import http.client
import socket
import stat
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from streamscale.cluster.api import API_PREFIX
from streamscale.transport.addresses import LOOPBACK_HOST
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import AuthenticationError, connect
from tests.support.cluster import CountingJob, rescale_and_wait, start_cluster
from tests.support.services import MinioServer, TlsEtcdServer


def list_listening_addresses(cluster):
    roles = [*cluster.controllers, *cluster.coordinators, *cluster.get_agents().values()]
    parents = [psutil.Process(role.get_pid()) for role in roles]
    return {
        connection.laddr
        for parent in parents
        for process in [parent, *parent.children(recursive=True)]
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    }


def get_http_status(port, context, headers):
    connection = (
        http.client.HTTPSConnection(LOOPBACK_HOST, port, context=context)
        if context
        else http.client.HTTPConnection(LOOPBACK_HOST, port)
    )
    connection.request("GET", f"{API_PREFIX}/jobs", headers=headers)
    with connection.getresponse() as response:
        return response.status


async def run_job_and_verify_ports(cluster):
    job = CountingJob(cluster)
    job.submit(settings_patch={"paused": True})
    job.log.append_events(5000)
    job.verify_output()
    rescale_and_wait(job.client, job.name, {"count": 2})
    job.log.append_events(5000)
    job.verify_output()

    addresses = list_listening_addresses(cluster)
    assert len(addresses) >= 5  # the controller, the coordinator, an agent and two workers
    assert {host for host, _ in addresses} == {LOOPBACK_HOST}
    context = cluster.credentials.get_client_context(LOOPBACK_HOST)
    wrong_credentials = Credentials("0" * 64, cluster.credentials.tls)
    for host, port in addresses:
        if port == urlsplit(cluster.controller_urls[0]).port:
            assert get_http_status(port, context, {}) == 401
            assert get_http_status(port, context, {"Authorization": f"Bearer {wrong_credentials.token}"}) == 401
        else:
            with pytest.raises(AuthenticationError):
                await connect(f"{host}:{port}", wrong_credentials, lambda *_: None, lambda _: None)
        if context:
            with context.wrap_socket(socket.create_connection((host, port))) as tls_socket:
                assert tls_socket.version() == "TLSv1.3"
    job.log.append_events(100)
    job.verify_output()


async def test_loopback_cluster(tmp_path):
    with start_cluster(tmp_path) as cluster:
        assert stat.S_IMODE(Path(cluster.access.credentials_directory, "token").stat().st_mode) == 0o600
        await run_job_and_verify_ports(cluster)


async def test_tls_cluster_on_etcd_and_minio(tmp_path, request, monkeypatch):
    tls = create_certificates(tmp_path / "credentials").tls
    etcd, minio = TlsEtcdServer(tmp_path / "etcd", tls), MinioServer(tmp_path / "minio", tls)
    request.addfinalizer(etcd.stop)
    minio.start()
    request.addfinalizer(minio.stop)
    for name, value in minio.environment.items():
        monkeypatch.setenv(name, value)
    with start_cluster(
        tmp_path, metadata_url=etcd.url, store_url=minio.create_url(), credentials_directory=tmp_path / "credentials"
    ) as cluster:
        await run_job_and_verify_ports(cluster)
